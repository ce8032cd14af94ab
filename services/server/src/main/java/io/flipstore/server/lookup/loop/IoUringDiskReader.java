package io.flipstore.server.lookup.loop;

import io.flipstore.server.lookup.disk.FileHandle;
import io.flipstore.server.lookup.request.DiskRead;
import io.flipstore.server.lookup.request.DiskReader;
import io.flipstore.server.lookup.request.ReadScheduler;
import io.flipstore.server.lookup.system.IoUring;
import java.util.ArrayList;
import java.util.List;

/** Runs the reads of one event loop on its {@link IoUring}. Confined to that loop. */
final class IoUringDiskReader implements IoUring.CompletionHandler {
  private final IoUring ring;
  private final List<SchedulerReads> schedulers = new ArrayList<>();

  IoUringDiskReader(IoUring ring) {
    this.ring = ring;
  }

  /**
   * Returns the reader for one {@link ReadScheduler}.
   *
   * @param blockingReader reads the files that must be opened first, and what the ring refuses
   */
  DiskReader createReader(DiskReader.Listener listener, DiskReader blockingReader) {
    schedulers.add(new SchedulerReads(schedulers.size(), listener, blockingReader));
    return schedulers.getLast();
  }

  @Override
  public void handleCompletion(long userData, int result) {
    schedulers.get((int) (userData >>> Integer.SIZE)).completeRead((int) userData, result);
  }

  private final class SchedulerReads implements DiskReader {
    private final DiskRead[] readsBySlot = new DiskRead[ReadScheduler.SLOT_COUNT];
    private final long schedulerIndex;
    private final Listener listener;
    private final DiskReader blockingReader;

    SchedulerReads(long schedulerIndex, Listener listener, DiskReader blockingReader) {
      this.schedulerIndex = schedulerIndex;
      this.listener = listener;
      this.blockingReader = blockingReader;
    }

    @Override
    public void submitRead(DiskRead read) {
      readsBySlot[read.slot] = read;
      int descriptor = read.partition.getDescriptor();
      long userData = (schedulerIndex << Integer.SIZE) | read.slot;
      if (descriptor == FileHandle.NO_DESCRIPTOR
          || !ring.queueRead(
              descriptor, read.fileOffset, read.dataAddress, read.length, userData)) {
        blockingReader.submitRead(read);
      }
    }

    void completeRead(int slot, int result) {
      DiskRead read = readsBySlot[slot];
      if (result == read.length) {
        listener.completeRead(read, null);
      } else {
        // A short read, EAGAIN or ENOMEM is no sign of damage. A real fault recurs in this read.
        blockingReader.submitRead(read);
      }
    }
  }
}
