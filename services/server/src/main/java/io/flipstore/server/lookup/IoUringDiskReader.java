package io.flipstore.server.lookup;

import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.unix.Errors;
import io.netty.channel.uring.IoUringIoEvent;
import io.netty.channel.uring.IoUringIoHandle;
import io.netty.channel.uring.IoUringIoOps;
import java.io.EOFException;

/** Reads through the ring of the event loop's sockets, so that one system call serves both. */
final class IoUringDiskReader implements DiskReader, IoUringIoHandle {
  private static final byte IORING_OP_READ = 22;
  private static final int EINTR = 4;
  private static final int EAGAIN = 11;

  private final DiskRead[] readsBySlot = new DiskRead[ReadScheduler.SLOT_COUNT];
  private final Listener listener;
  private final DiskReader blockingReader;
  private final IoRegistration registration;

  /**
   * Registers with {@code eventLoop}, which must outlive every read.
   *
   * @param blockingReader reads the files that must be opened first
   */
  IoUringDiskReader(IoEventLoop eventLoop, Listener listener, DiskReader blockingReader) {
    this.listener = listener;
    this.blockingReader = blockingReader;
    registration = eventLoop.register(this).syncUninterruptibly().getNow();
  }

  @Override
  public void submitRead(DiskRead read) {
    readsBySlot[read.slot] = read;
    read.completedBytes = 0;
    submitRemainder(read);
  }

  private void submitRemainder(DiskRead read) {
    int descriptor = read.partition.getDescriptor();
    if (descriptor == FileHandle.NO_DESCRIPTOR) {
      blockingReader.submitRead(read);
      return;
    }
    int done = read.completedBytes;
    IoUringIoOps operation =
        new IoUringIoOps(
            IORING_OP_READ,
            (byte) 0,
            (short) 0,
            descriptor,
            read.fileOffset + done,
            read.dataAddress + done,
            read.length - done,
            0,
            (long) read.slot,
            (short) 0,
            (short) 0,
            0,
            0);
    if (registration.submit(operation) == 0) {
      throw new IllegalStateException("A read was submitted after the event loop shut down");
    }
  }

  @Override
  public void handle(IoRegistration source, IoEvent event) {
    IoUringIoEvent completion = (IoUringIoEvent) event;
    DiskRead read = readsBySlot[(int) completion.userData()];
    int result = completion.res();
    if (result == 0) {
      listener.completeRead(
          read, new EOFException("File ends at offset " + (read.fileOffset + read.completedBytes)));
    } else if (result < 0 && result != -EINTR && result != -EAGAIN) {
      listener.completeRead(read, Errors.newIOException("read", result));
    } else {
      read.completedBytes += Math.max(result, 0);
      if (read.completedBytes == read.length) {
        listener.completeRead(read, null);
      } else {
        submitRemainder(read);
      }
    }
  }

  @Override
  public void close() {
    registration.cancel();
  }
}
