package io.flipstore.format.benchmarks;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import io.flipstore.builder.BuildProgress;
import io.flipstore.builder.BuildSettings;
import io.flipstore.builder.TableBuilder;
import io.flipstore.format.PartitionIndex;
import io.flipstore.format.PatchEncoder;
import io.flipstore.format.PatchReader;
import io.flipstore.format.PatchSpec;
import io.flipstore.format.Sha256;
import io.flipstore.load.data.GeneratedRecordSource;
import io.flipstore.load.data.GeneratedTable;
import io.flipstore.load.data.RecordShape;
import io.flipstore.objectstore.BlobReader;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.InMemoryBlobStore;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.Digests;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/**
 * Compares the patch format with zstd frames whose dictionary is the base, on one partition in
 * memory. Arguments: CHANGED_PERCENT SHAPE...
 */
public final class PatchCodecBenchmark {
  private static final int RECORD_COUNT = 1_000_000;
  private static final int SEGMENT_BYTES = 256 * 1024;

  /** How far a record may have moved between the base and the target. */
  private static final int DICTIONARY_MARGIN_BYTES = 32 * 1024;

  private static final int ROUND_COUNT = 9;

  private final PartitionIndex[] indexes = new PartitionIndex[2];
  private final byte[] base;
  private final byte[] target;
  private final ByteBuffer segment = ByteBuffer.allocate(SEGMENT_BYTES);

  private PatchCodecBenchmark(GeneratedTable table) throws IOException {
    BlobStore store = new InMemoryBlobStore();
    base = buildGeneration(store, table, 1);
    target = buildGeneration(store, table, 2);
  }

  public static void main(String[] arguments) throws Exception {
    for (String shape : Arrays.copyOfRange(arguments, 1, arguments.length)) {
      new PatchCodecBenchmark(
              new GeneratedTable(
                  1,
                  "t",
                  RecordShape.valueOf(shape),
                  RECORD_COUNT,
                  Double.parseDouble(arguments[0])))
          .compareCodecs(shape);
    }
  }

  private void compareCodecs(String shape) throws Exception {
    byte[] patch = encodePatch();
    List<byte[]> frames = compressSegments();
    MessageDigest patched = Digests.createSha256();
    MessageDigest decompressed = Digests.createSha256();
    applyPatch(patch, patched::update);
    decompressSegments(frames, decompressed::update);
    Sha256 expected = Sha256.hashBytes(target);
    if (!Sha256.fromDigest(patched).equals(expected)
        || !Sha256.fromDigest(decompressed).equals(expected)) {
      throw new AssertionError("A codec does not reproduce the target");
    }
    System.out.printf(
        "%s: merge %.2f%%, encode %.2f, apply %.2f s/GB; zstd %.2f%%, encode %.2f, apply %.2f s/GB; SHA-256 %.2f s/GB%n",
        shape,
        100.0 * patch.length / target.length,
        measureSecondsPerGigabyte(this::encodePatch),
        measureSecondsPerGigabyte(() -> applyPatch(patch, _ -> {})),
        100.0 * frames.stream().mapToInt(frame -> frame.length).sum() / target.length,
        measureSecondsPerGigabyte(this::compressSegments),
        measureSecondsPerGigabyte(() -> decompressSegments(frames, _ -> {})),
        measureSecondsPerGigabyte(() -> Sha256.hashBytes(target)));
  }

  private byte[] buildGeneration(BlobStore store, GeneratedTable table, int generation)
      throws IOException {
    BuildId buildId =
        new TableBuilder(store, BuildSettings.DEFAULTS.withPartitionCount(1), BuildProgress.NONE)
            .build(table.getName(), new GeneratedRecordSource(table, generation))
            .buildId();
    String key = BucketLayout.getPartitionKey(table.getName(), buildId, 0);
    byte[] content = store.get(key, /* maxBytes= */ 1 << 30).orElseThrow();
    indexes[generation - 1] =
        PartitionIndex.load(new BlobReader(store, key), content.length, key, buildId, 0);
    return content;
  }

  private byte[] encodePatch() throws IOException {
    ByteArrayOutputStream patch = new ByteArrayOutputStream();
    if (!new PatchEncoder(
            indexes[0],
            new ByteArrayInputStream(base),
            indexes[1],
            new ByteArrayInputStream(target),
            patch)
        .tryEncodePatch()) {
      throw new IOException("Too many rows changed for a patch");
    }
    return patch.toByteArray();
  }

  private ByteBuffer applyPatch(byte[] patch, Consumer<ByteBuffer> output) throws IOException {
    PatchReader reader =
        new PatchReader(
            new ByteArrayInputStream(patch),
            "patch",
            PatchSpec.between(indexes[0], indexes[1]),
            () -> ByteBuffer.wrap(base));
    for (int offset = 0; offset < target.length; offset += SEGMENT_BYTES) {
      reader.readTarget(segment.clear());
      output.accept(segment.flip());
    }
    return segment;
  }

  private List<byte[]> compressSegments() {
    List<byte[]> frames = new ArrayList<>();
    try (ZstdCompressCtx context = new ZstdCompressCtx()) {
      context.setLevel(3).setHashLog(19).setChainLog(19).setMinMatch(5);
      for (int offset = 0; offset < target.length; offset += SEGMENT_BYTES) {
        frames.add(
            context
                .loadDict(getDictionary(offset))
                .compress(
                    Arrays.copyOfRange(
                        target, offset, Math.min(target.length, offset + SEGMENT_BYTES))));
      }
    }
    return frames;
  }

  private ByteBuffer decompressSegments(List<byte[]> frames, Consumer<ByteBuffer> output) {
    try (ZstdDecompressCtx context = new ZstdDecompressCtx()) {
      for (int index = 0; index < frames.size(); index++) {
        int length =
            context
                .loadDict(getDictionary(index * SEGMENT_BYTES))
                .decompress(segment.array(), frames.get(index));
        output.accept(segment.clear().limit(length));
      }
    }
    return segment;
  }

  private byte[] getDictionary(int targetOffset) {
    int offset = (int) ((long) targetOffset * base.length / target.length);
    return Arrays.copyOfRange(
        base,
        Math.max(0, offset - DICTIONARY_MARGIN_BYTES),
        Math.min(base.length, offset + SEGMENT_BYTES + DICTIONARY_MARGIN_BYTES));
  }

  /** Returns the median of several rounds. */
  private double measureSecondsPerGigabyte(Callable<?> task) throws Exception {
    long[] nanos = new long[ROUND_COUNT];
    for (int round = 0; round < ROUND_COUNT; round++) {
      long startNanos = System.nanoTime();
      task.call();
      nanos[round] = System.nanoTime() - startNanos;
    }
    Arrays.sort(nanos);
    return (double) nanos[ROUND_COUNT / 2] / target.length;
  }
}
