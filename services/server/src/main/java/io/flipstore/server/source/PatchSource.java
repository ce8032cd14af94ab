package io.flipstore.server.source;

import io.flipstore.format.PartitionIndex;
import io.flipstore.format.PatchReader;
import io.flipstore.format.PatchSpec;
import io.flipstore.objectstore.BlobDownload;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.storage.BuildKey;
import io.flipstore.server.storage.FileKey;
import io.flipstore.server.storage.Inventory;
import io.flipstore.server.storage.PacedFile;
import io.flipstore.server.storage.Volumes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds one partition file from its patch in the blob store and the local file of the base
 * build. It keeps its position when a channel is closed, so a paused transfer repeats no work. For
 * one thread at a time.
 */
final class PatchSource implements PartitionSource {
  private final BucketSource bucket;
  private final Volumes volumes;
  private final Supplier<Inventory> inventory;
  private final PatchSpec spec;

  private @Nullable PatchedFile current;

  PatchSource(BucketSource bucket, Volumes volumes, Supplier<Inventory> inventory, PatchSpec spec) {
    this.bucket = bucket;
    this.volumes = volumes;
    this.inventory = inventory;
    this.spec = spec;
  }

  @Override
  public String getName() {
    return "the patch against build " + spec.baseBuildId();
  }

  /**
   * Returns null without the base, or unless {@code offset} is 0 or where the last channel stopped.
   */
  @Override
  public @Nullable ReadableByteChannel openFile(FileKey file, long offset) {
    OpenPartition base =
        inventory
            .get()
            .getPartitions(new BuildKey(file.build().table(), spec.baseBuildId()))
            .get(spec.partition());
    // Reads of the base would queue behind the hung writes of its disk.
    if (base == null || !volumes.getVolume(base).isHealthy()) {
      return null;
    }
    if (offset == 0) {
      current =
          new PatchedFile(
              BucketLayout.getPatchKey(file.build().table(), spec.buildId(), spec.partition()),
              base);
    }
    return current != null && current.targetOffset == offset ? current : null;
  }

  /** Opens the patch and the base when it reads, and again after {@link #close}. */
  private final class PatchedFile implements ReadableByteChannel {
    private final String patchKey;
    private final OpenPartition base;

    private @Nullable PatchReader reader;
    private @Nullable SourceStream patchStream;
    private @Nullable PacedFile baseFile;
    private long patchOffset;
    private long baseOffset;
    private long targetOffset;

    PatchedFile(String patchKey, OpenPartition base) {
      this.patchKey = patchKey;
      this.base = base;
    }

    @Override
    public int read(ByteBuffer target) throws SourceException {
      if (targetOffset == spec.targetBytes()) {
        return -1;
      }
      int start = target.position();
      try {
        if (reader == null) {
          reader = new PatchReader(new PatchInput(), patchKey, spec, this::readBase);
        }
        reader.readTarget(target);
      } catch (IOException e) {
        throw new SourceException(e);
      }
      targetOffset += target.position() - start;
      return target.position() - start;
    }

    @Override
    public boolean isOpen() {
      return true;
    }

    @Override
    public void close() throws IOException {
      try (var _ = patchStream;
          var _ = baseFile) {
        patchStream = null;
        baseFile = null;
        if (reader != null) {
          baseOffset -= reader.releaseBaseBuffer();
        }
      }
    }

    private ByteBuffer readBase() throws IOException {
      if (baseFile == null) {
        baseFile = volumes.getVolume(base).openForReading(base.getPath());
      }
      int skippedBytes = (int) (baseOffset % PartitionIndex.ALIGNMENT_BYTES);
      // The budget and the deadlines count written bytes, and about one byte is read per byte
      // written.
      ByteBuffer chunk = baseFile.readChunk(baseOffset - skippedBytes, /* usesBudget= */ false);
      chunk.position(Math.min(skippedBytes, chunk.limit()));
      baseOffset += chunk.remaining();
      return chunk;
    }

    private final class PatchInput extends BlobDownload {
      @Override
      public int read(byte[] target, int offset, int length) throws IOException {
        if (patchStream == null) {
          patchStream = bucket.openObject(patchKey, patchOffset);
        }
        int byteCount = patchStream.read(target, offset, length);
        patchOffset += Math.max(0, byteCount);
        return byteCount;
      }

      @Override
      public void close() {}
    }
  }
}
