package io.flipstore.format;

import io.flipstore.protocol.BuildId;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.List;

/** Two builds of one partition, and the patch between them. */
final class PatchFixture {
  private static final PartitionSpec TARGET_SPEC =
      new PartitionSpec(new BuildId(0x5678), InMemoryPartition.SPEC.hashSeed(), 0, 1);

  final InMemoryPartition base;
  final InMemoryPartition target;
  final PatchSpec spec;
  final boolean isEncoded;
  final byte[] patch;
  final int readBaseBytes;

  PatchFixture(List<HashedRecord> baseRecords, List<HashedRecord> targetRecords)
      throws IOException {
    this(InMemoryPartition.of(baseRecords), InMemoryPartition.of(TARGET_SPEC, targetRecords));
  }

  PatchFixture(InMemoryPartition base, InMemoryPartition target) throws IOException {
    this.base = base;
    this.target = target;
    spec = PatchSpec.between(base.loadIndex(), target.loadIndex());
    ByteArrayInputStream baseFile = new ByteArrayInputStream(base.bytes);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    isEncoded =
        new PatchEncoder(
                base.loadIndex(),
                baseFile,
                target.loadIndex(),
                new ByteArrayInputStream(target.bytes),
                output)
            .tryEncodePatch();
    patch = output.toByteArray();
    readBaseBytes = base.bytes.length - baseFile.available();
  }

  /**
   * Applies {@code patchBytes} through buffers of {@code bufferBytes}, without verifying the
   * result.
   */
  byte[] applyPatch(byte[] patchBytes, int bufferBytes) throws IOException {
    ByteBuffer baseFile = ByteBuffer.wrap(base.bytes);
    InputStream patchFile =
        new ByteArrayInputStream(patchBytes) {
          @Override
          public synchronized int read(byte[] destination, int offset, int length) {
            return super.read(destination, offset, Math.min(length, bufferBytes));
          }
        };
    PatchReader reader =
        new PatchReader(
            patchFile,
            "test-patch",
            spec,
            () -> {
              ByteBuffer chunk =
                  baseFile.slice().limit(Math.min(bufferBytes, baseFile.remaining()));
              baseFile.position(baseFile.position() + chunk.limit());
              return chunk;
            });
    ByteArrayOutputStream result = new ByteArrayOutputStream();
    ByteBuffer buffer = ByteBuffer.allocate(bufferBytes);
    do {
      reader.readTarget(buffer.clear());
      baseFile.position(baseFile.position() - reader.releaseBaseBuffer());
      result.write(buffer.array(), 0, buffer.position());
    } while (buffer.position() > 0);
    return result.toByteArray();
  }

  double getSizeRatio() {
    return (double) patch.length / target.bytes.length;
  }
}
