package io.flipstore.storage.benchmarks;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdDictTrainer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;

/** The alternative to alphabet packing: one zstd frame per 4 KiB block. Arguments: SHAPE... */
public final class ZstdExperiment {
  private static final int BLOCK_BYTES = 4096;
  private static final int FRAME_BYTES = BLOCK_BYTES - Short.BYTES - Integer.BYTES;

  private final ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(1);
  private final ZstdDecompressCtx decompressor = new ZstdDecompressCtx();
  private final ByteBuffer records = ByteBuffer.allocate(64 << 20);
  private final ByteBuffer file = ByteBuffer.allocate(64 << 20);
  private final ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
  private final byte[] decoded = new byte[1 << 16];
  private final CRC32C checksum = new CRC32C();
  private final int[] offsets;
  private final long[] hashes;
  private long[] firstHashes;

  private ZstdExperiment(SamplePartition partition) {
    List<Map.Entry<byte[], byte[]>> sorted =
        partition.records().stream()
            .sorted(
                Comparator.comparingLong(record -> SamplePartition.HASHER.hashKey(record.getKey())))
            .toList();
    offsets = new int[sorted.size() + 1];
    hashes = new long[sorted.size()];
    for (int index = 0; index < sorted.size(); index++) {
      byte[] key = sorted.get(index).getKey();
      byte[] value = sorted.get(index).getValue();
      records.put((byte) key.length).put((byte) value.length).put(key).put(value);
      offsets[index + 1] = records.position();
      hashes[index] = SamplePartition.HASHER.hashKey(key);
    }
  }

  public static void main(String[] shapes) throws IOException {
    for (String shape : shapes) {
      try (SamplePartition partition = SamplePartition.create(shape)) {
        for (int dictionaryBytes : new int[] {0, 4096}) {
          ZstdExperiment experiment = new ZstdExperiment(partition);
          if (dictionaryBytes > 0) {
            experiment.trainDictionary(dictionaryBytes);
          }
          experiment.writeBlocks();
          System.out.printf(
              "zstd/%d %s: %.3fx, %s%n",
              dictionaryBytes,
              shape,
              (double) experiment.file.position() / partition.info().rawBytes(),
              FormatBenchmark.timeLookups(partition, experiment::getValue, 50_000, 0.7));
        }
      }
    }
  }

  private void trainDictionary(int dictionaryBytes) {
    ZstdDictTrainer trainer = new ZstdDictTrainer(4 << 20, dictionaryBytes);
    for (int start = 0; start < 20_000; start += 100) {
      trainer.addSample(copyRecords(start, 100));
    }
    byte[] dictionary = trainer.trainSamples();
    compressor.loadDict(dictionary);
    decompressor.loadDict(dictionary);
  }

  private byte[] copyRecords(int start, int count) {
    return Arrays.copyOfRange(records.array(), offsets[start], offsets[start + count]);
  }

  private void writeBlocks() {
    LongStream.Builder index = LongStream.builder();
    int count = 1;
    for (int start = 0; start < hashes.length; start += count) {
      count = Math.min(count, hashes.length - start);
      while (start + count < hashes.length
          && compressor.compress(copyRecords(start, count + 1)).length <= FRAME_BYTES) {
        count++;
      }
      byte[] frame = compressor.compress(copyRecords(start, count));
      while (frame.length > FRAME_BYTES) {
        frame = compressor.compress(copyRecords(start, --count));
      }
      block.put(0, frame).putShort(FRAME_BYTES, (short) frame.length);
      file.put(block.putInt(FRAME_BYTES + Short.BYTES, computeChecksum()).array());
      index.add(hashes[start]);
    }
    firstHashes = index.build().toArray();
  }

  private int computeChecksum() {
    checksum.reset();
    checksum.update(block.array(), 0, FRAME_BYTES + Short.BYTES);
    return (int) checksum.getValue();
  }

  private byte[] getValue(byte[] key) throws IOException {
    int found = Arrays.binarySearch(firstHashes, SamplePartition.HASHER.hashKey(key));
    file.get((found >= 0 ? found : Math.max(0, -found - 2)) * BLOCK_BYTES, block.array());
    if (computeChecksum() != block.getInt(FRAME_BYTES + Short.BYTES)) {
      throw new IOException("Block checksum mismatch");
    }
    int length =
        decompressor.decompressByteArray(
            decoded, 0, decoded.length, block.array(), 0, block.getShort(FRAME_BYTES));
    for (int offset = 0; offset < length; offset += 2 + decoded[offset] + decoded[offset + 1]) {
      int keyEnd = offset + 2 + decoded[offset];
      if (Arrays.equals(key, 0, key.length, decoded, offset + 2, keyEnd)) {
        return Arrays.copyOfRange(decoded, keyEnd, keyEnd + decoded[offset + 1]);
      }
    }
    return null;
  }
}
