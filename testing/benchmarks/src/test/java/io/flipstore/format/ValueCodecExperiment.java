package io.flipstore.format;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;

/**
 * Compares ways to compress values. Each learns from the first lines of a file and is measured on
 * the others. Arguments: FILE..., each with lines of a key, a tab and a value, in random order.
 */
public final class ValueCodecExperiment {
  private static final int SAMPLE_COUNT = Integer.getInteger("sample", 4096);
  private static final int FSST_SYMBOL_COUNT = 255;

  private final List<byte[]> sample;
  private final List<byte[]> values;
  private final ByteBuffer output = ByteBuffer.allocateDirect(1 << 20).order(LITTLE_ENDIAN);

  private ValueCodecExperiment(List<byte[]> allValues) {
    sample = allValues.subList(0, SAMPLE_COUNT);
    values = allValues.subList(SAMPLE_COUNT, allValues.size());
  }

  public static void main(String[] files) throws IOException {
    for (String file : files) {
      ValueCodecExperiment experiment =
          new ValueCodecExperiment(
              Files.readAllLines(Path.of(file), ISO_8859_1).stream()
                  .map(line -> line.substring(line.indexOf('\t') + 1).getBytes(ISO_8859_1))
                  .filter(value -> value.length <= Alphabet.MAX_FIELD_BYTES)
                  .toList());
      System.out.println(file);
      experiment.measureDictionary();
      if (!Boolean.getBoolean("quick")) {
        experiment.measureAlphabet();
        experiment.measureFsst();
        experiment.measureColumnDictionaries();
        experiment.measureZstd();
      }
    }
  }

  private void measureDictionary() {
    long startNanos = System.nanoTime();
    ValueDictionary dictionary = DictionaryTrainer.trainDictionary(sample, 100_000);
    long trainingMillis = (System.nanoTime() - startNanos) / 1_000_000;
    ValueCompressor compressor = new ValueCompressor(dictionary);
    List<ByteBuffer> stored = new ArrayList<>();
    for (byte[] value : values) {
      int length = compressor.tryCompress(value, 0, 0, value.length);
      if (length >= 0) {
        ByteBuffer data = ByteBuffer.wrap(Arrays.copyOf(compressor.getRecord(), length + 8));
        stored.add(data);
        int decodedLength = dictionary.getDecoder().decodeValue(data, 0, length, output);
        if (!output.slice(0, decodedLength).equals(ByteBuffer.wrap(value))) {
          throw new AssertionError("A value decodes to other bytes");
        }
      }
    }
    ValueDecoder decoder = dictionary.getDecoder();
    printResult(
        "dictionary of %d bytes, %d in memory, trained in %d ms, encodes in %.0f ns"
            .formatted(
                dictionary.getSerializedBytes(),
                dictionary.getMemoryBytes(),
                trainingMillis,
                timeCalls(values.size(), index -> compressor.getStoredLength(values.get(index)))),
        values.stream().mapToLong(compressor::getStoredLength).sum(),
        timeCalls(
            stored.size(),
            index ->
                decoder.decodeValue(stored.get(index), 0, stored.get(index).limit() - 8, output)));
  }

  private void measureAlphabet() {
    Alphabet alphabet = AlphabetSelector.chooseAlphabet(sample, null);
    byte[] packed = new byte[Alphabet.MAX_FIELD_BYTES + Bytes.PADDING];
    printResult("raw", values.stream().mapToLong(value -> value.length).sum(), 0);
    printResult(
        "alphabet",
        values.stream()
            .mapToLong(value ->
                alphabet.getStoredLength(
                    value.length, alphabet.tryPack(value, 0, value.length, packed, 0)))
            .sum(),
        alphabet.getSize() == 0
            ? 0
            : timeCalls(
                values.size(),
                index -> {
                  alphabet.unpackField(
                      ByteBuffer.wrap(packed), 0, values.get(index).length, output);
                  return 0;
                }));
  }

  /** 255 symbols of up to 8 bytes, with one-byte codes and an escape. Size only. */
  private void measureFsst() {
    List<String> symbols = List.of();
    for (int round = 0; round < 8; round++) {
      Map<String, Long> gains = new HashMap<>();
      var table = new HashSet<>(symbols);
      for (byte[] value : sample) {
        String previous = "";
        for (String token : splitValue(value, table)) {
          String joined = previous + token;
          for (String symbol :
              new HashSet<>(
                  List.of(
                      token,
                      token.substring(0, 1),
                      joined.substring(0, Math.min(8, joined.length()))))) {
            gains.merge(symbol, symbol.length() == 1 ? 4L : symbol.length(), Long::sum);
          }
          previous = token;
        }
      }
      symbols =
          gains.entrySet().stream()
              .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
              .limit(FSST_SYMBOL_COUNT)
              .map(Map.Entry::getKey)
              .toList();
    }
    var table = new HashSet<>(symbols);
    printResult(
        "FSST",
        values.stream()
            .flatMap(value -> splitValue(value, table).stream())
            .mapToLong(token -> table.contains(token) ? 1 : 2)
            .sum(),
        0);
  }

  private static List<String> splitValue(byte[] value, Set<String> symbols) {
    String text = new String(value, ISO_8859_1);
    List<String> tokens = new ArrayList<>();
    for (int offset = 0, length; offset < text.length(); offset += length) {
      length = Math.min(8, text.length() - offset);
      while (length > 1 && !symbols.contains(text.substring(offset, offset + length))) {
        length--;
      }
      tokens.add(text.substring(offset, offset + length));
    }
    return tokens;
  }

  /** A column with up to 255 values has one byte each; any other, a length and an alphabet. */
  private void measureColumnDictionaries() {
    Map<String, List<String>> columns = new HashMap<>();
    for (byte[] value : values) {
      String text = new String(value, ISO_8859_1);
      for (String member : text.split("\", ?\"", -1)) {
        int separator = text.startsWith("{") ? member.indexOf("\":") : -1;
        columns
            .computeIfAbsent(member.substring(0, separator + 1), _ -> new ArrayList<>())
            .add(
                separator < 0
                    ? member
                    : member.substring(separator + 2).replaceAll("^ ?\"|\"}$", ""));
      }
    }
    double bytes = 0;
    for (List<String> column : columns.values()) {
      double byteBits =
          Math.log((double) column.stream().flatMapToInt(String::chars).distinct().count())
              / Math.log(2);
      bytes +=
          column.size()
              + (new HashSet<>(column).size() <= 255
                  ? 0
                  : column.stream()
                      .mapToDouble(field -> Math.ceil(field.length() * byteBits / 8))
                      .sum());
    }
    printResult("column dictionaries", (long) bytes, 0);
  }

  /** Level 3, with a trained dictionary of 16 KiB: for each value, and for blocks of 4 KiB. */
  private void measureZstd() {
    byte[] dictionary = new byte[16 << 10];
    Zstd.trainFromBuffer(sample.toArray(byte[][]::new), dictionary);
    try (ZstdCompressCtx encoder = new ZstdCompressCtx();
        ZstdDecompressCtx decoder = new ZstdDecompressCtx()) {
      encoder
          .setLevel(3)
          .setMagicless(true)
          .setDictID(false)
          .setContentSize(false)
          .loadDict(dictionary);
      decoder.setMagicless(true).loadDict(dictionary);
      byte[] decoded = new byte[1 << 20];
      for (int count = 1; ; count = Math.max(count + 1, count * 9 / 8)) {
        List<byte[]> frames = new ArrayList<>();
        for (int start = 0; start < values.size(); start += count) {
          ByteArrayOutputStream block = new ByteArrayOutputStream();
          values.subList(start, Math.min(values.size(), start + count)).forEach(block::writeBytes);
          frames.add(encoder.compress(block.toByteArray()));
        }
        long bytes = frames.stream().mapToLong(frame -> frame.length).sum();
        // Keys take 17 bytes each, and are left out of the frames.
        boolean isFull = bytes / frames.size() + 17L * count > 3800;
        if (count == 1 || isFull) {
          printResult(
              "zstd, " + count + " per frame",
              bytes,
              timeCalls(frames.size(), index -> decoder.decompress(decoded, frames.get(index))));
        }
        if (isFull) {
          return;
        }
      }
    }
  }

  /** Returns the median of five passes, in nanoseconds per call. */
  private static double timeCalls(int count, IntUnaryOperator call) {
    double[] nanos = new double[5];
    long sum = 0;
    for (int pass = 0; pass < nanos.length; pass++) {
      long startNanos = System.nanoTime();
      for (int index = 0; index < count; index++) {
        sum += call.applyAsInt(index);
      }
      nanos[pass] = (System.nanoTime() - startNanos + (sum & 1)) / (double) count;
    }
    Arrays.sort(nanos);
    return nanos[nanos.length / 2];
  }

  private void printResult(String name, long bytes, double decodingNanos) {
    System.out.printf(
        "  %6.1f bytes  %6.0f ns  %s%n", (double) bytes / values.size(), decodingNanos, name);
  }
}
