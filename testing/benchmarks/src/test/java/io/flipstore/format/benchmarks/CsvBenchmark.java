package io.flipstore.format.benchmarks;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import io.flipstore.input.InputSettings;
import io.flipstore.input.RecordSink;
import io.flipstore.input.SplitReader;
import io.flipstore.input.reader.FileSource;
import io.flipstore.objectstore.BlobStoreSettings;
import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;

/**
 * Times the CSV reader against FastCSV on one thread, alternately, from a cached file to the UTF-8
 * bytes of each key and value. Arguments: DIRECTORY RECORD_COUNT.
 */
public final class CsvBenchmark {
  private static final int RUN_COUNT = 5;

  private enum Shape {
    PLAIN,
    QUOTED_JSON,
    WIDE
  }

  /** Receives the records, and sums them so that the readers can be compared. */
  private static final class Checksum {
    long sum;

    void addField(byte[] array, int offset, int length) {
      sum =
          31 * sum
              + length
              + array[offset]
              + array[offset + length / 2]
              + array[offset + length - 1];
    }
  }

  /** FastCSV's fastest use: no strings, and only the selected fields are encoded. */
  private static final class EncodingHandler extends AbstractBaseCsvCallbackHandler<Checksum> {
    private final Checksum checksum = new Checksum();
    private final CharsetEncoder encoder = UTF_8.newEncoder();
    private final ByteBuffer bytes = ByteBuffer.allocate(1024);

    @Override
    protected void handleField(int index, char[] text, int offset, int length, boolean isQuoted) {
      if (index < 2 && getStartingLineNumber() > 1) {
        encoder.reset().encode(CharBuffer.wrap(text, offset, length), bytes.clear(), true);
        checksum.addField(bytes.array(), 0, bytes.position());
      }
    }

    @Override
    protected Checksum buildRecord() {
      return checksum;
    }
  }

  private CsvBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    int recordCount = Integer.parseInt(arguments[1]);
    System.out.println(
        "shape, reader, million records/s: median (range of " + RUN_COUNT + " runs)");
    for (Shape shape : Shape.values()) {
      Path file = Files.createTempFile(Path.of(arguments[0]), "benchmark", ".csv");
      try {
        writeFile(file, shape, recordCount);
        compareReaders(file, shape, recordCount);
      } finally {
        Files.delete(file);
      }
    }
  }

  private static void compareReaders(Path file, Shape shape, int recordCount) throws Exception {
    Map<String, Callable<Long>> readers =
        new TreeMap<>(
            Map.of(
                "flipstore",
                () -> readWithFlipstore(file),
                "fastcsv-callback",
                () -> readWithCallback(file),
                "fastcsv-strings",
                () -> readWithStrings(file)));
    Map<String, List<Double>> ratesByReader = new TreeMap<>();
    long expectedSum = readWithStrings(file);
    // Run 0 compiles the code.
    for (int run = 0; run <= RUN_COUNT; run++) {
      for (Map.Entry<String, Callable<Long>> reader : readers.entrySet()) {
        long startNanos = System.nanoTime();
        if (reader.getValue().call() != expectedSum) {
          throw new AssertionError(reader.getKey() + " read different records");
        }
        if (run > 0) {
          ratesByReader
              .computeIfAbsent(reader.getKey(), _ -> new ArrayList<>())
              .add(1e3 * recordCount / (double) (System.nanoTime() - startNanos));
        }
      }
    }
    ratesByReader.forEach((name, rates) -> {
      Collections.sort(rates);
      System.out.printf(
          "%-11s %-16s %5.2f (%.2f-%.2f)%n",
          shape, name, rates.get(RUN_COUNT / 2), rates.getFirst(), rates.getLast());
    });
  }

  private static long readWithFlipstore(Path file) throws IOException {
    Checksum checksum = new Checksum();
    RecordSink sink =
        (key, keyOffset, keyLength, value, valueOffset, valueLength, _) -> {
          checksum.addField(key, keyOffset, keyLength);
          checksum.addField(value, valueOffset, valueLength);
        };
    try (FileSource source =
            FileSource.open(
                List.of(file.toString()), InputSettings.DEFAULTS, BlobStoreSettings.DEFAULTS);
        SplitReader reader = source.openReader()) {
      while (reader.readNextSplit(sink)) {}
      reader.checkComplete();
    }
    return checksum.sum;
  }

  private static long readWithCallback(Path file) throws IOException {
    EncodingHandler handler = new EncodingHandler();
    try (CsvReader<Checksum> reader = CsvReader.builder().build(handler, file)) {
      reader.forEach(_ -> {});
    }
    return handler.checksum.sum;
  }

  private static long readWithStrings(Path file) throws IOException {
    Checksum checksum = new Checksum();
    try (CsvReader<CsvRecord> reader = CsvReader.builder().ofCsvRecord(file)) {
      reader.skipLines(1);
      for (CsvRecord record : reader) {
        for (int index = 0; index < 2; index++) {
          byte[] bytes = record.getField(index).getBytes(UTF_8);
          checksum.addField(bytes, 0, bytes.length);
        }
      }
    }
    return checksum.sum;
  }

  private static void writeFile(Path file, Shape shape, int recordCount) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    try (BufferedWriter writer = Files.newBufferedWriter(file)) {
      writer.write(shape == Shape.WIDE ? "key,value,a,b,c,d,e,f,g,h,i,j\n" : "key,value\n");
      for (int row = 0; row < recordCount; row++) {
        String value =
            switch (shape) {
              case PLAIN ->
                  Long.toHexString(random.nextLong()) + (random.nextLong() >>> random.nextInt(8));
              case QUOTED_JSON ->
                  "\"{\"\"city\"\":\"\"Zürich\"\",\"\"ids\"\":["
                      + random.nextInt()
                      + ","
                      + random.nextInt(1000)
                      + "]}\"";
              case WIDE ->
                  random
                      .ints(11, 0, 20_000)
                      .mapToObj(Integer::toString)
                      .collect(Collectors.joining(","));
            };
        writer.write(HexFormat.of().toHexDigits(random.nextLong()) + "," + value + "\n");
      }
    }
  }
}
