package io.flipstore.cli.doctor;

import com.sun.management.UnixOperatingSystemMXBean;
import io.flipstore.runtime.ByteSize;
import io.flipstore.runtime.Errors;
import io.flipstore.server.lookup.LookupTransport;
import io.flipstore.server.lookup.socket.PacketSockets;
import io.flipstore.server.lookup.system.DirectFiles;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.DatagramSocket;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Checks whether a server on this machine could use its fast paths. */
final class MachineChecks {
  private static final long MIN_OPEN_FILES = 16_384;

  private MachineChecks() {}

  static void checkIoUring(Findings findings) {
    try {
      LookupTransport.checkIoUring();
      findings.addOk("Available");
    } catch (IOException e) {
      findings.addWarning(
          "Unavailable, so servers read from a thread pool. Check kernel.io_uring_disabled and the seccomp profile: "
              + Errors.describe(e));
    }
  }

  static void checkDirectIo(Path directory, Findings findings) throws IOException {
    FileStore store = Files.getFileStore(directory);
    String description =
        "%s (%s, %s free)"
            .formatted(directory, store.type(), ByteSize.format(store.getUsableSpace()));
    if (!Files.isWritable(directory)) {
      findings.addWarning("Not tested: no permission to write to " + description);
      return;
    }
    Path file = Files.createTempFile(directory, ".flipstore-doctor", null);
    try (FileChannel channel = DirectFiles.openIfSupported(file, StandardOpenOption.READ)) {
      if (channel == null) {
        findings.addWarning(
            "Unavailable in "
                + description
                + ", so swaps go through the page cache and slow lookups down");
      } else {
        findings.addOk("Available in " + description);
      }
    } finally {
      Files.delete(file);
    }
  }

  static void checkSocketBufferLimits(Findings findings) throws IOException {
    int requestedBytes = PacketSockets.BUFFER_BYTES;
    try (DatagramSocket socket = new DatagramSocket(null)) {
      socket.setReceiveBufferSize(requestedBytes);
      socket.setSendBufferSize(requestedBytes);
      int grantedBytes = Math.min(socket.getReceiveBufferSize(), socket.getSendBufferSize());
      if (grantedBytes < requestedBytes) {
        findings.addWarning(
            "The limit is %s, so a server drops datagrams in a burst. Set net.core.rmem_max and net.core.wmem_max to %d"
                .formatted(ByteSize.format(grantedBytes), requestedBytes));
      } else {
        findings.addOk("The limit is at least " + ByteSize.format(requestedBytes));
      }
    }
  }

  static void checkOpenFileLimit(Findings findings) {
    long limit =
        ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
            .getMaxFileDescriptorCount();
    if (limit < MIN_OPEN_FILES) {
      findings.addWarning(
          "The limit is %d, expected at least %d: a server needs one for each connection and partition"
              .formatted(limit, MIN_OPEN_FILES));
    } else {
      findings.addOk("The limit is " + limit);
    }
  }
}
