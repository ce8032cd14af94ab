package io.flipstore.bench.history;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** Converts latency histograms to and from HdrHistogram's compressed encoding in base64. */
public final class Histograms {
  /** Gives an error below 1%, and a few hundred bytes per histogram. */
  public static final int SIGNIFICANT_DIGITS = 2;

  private Histograms() {}

  public static String encodeHistogram(Histogram histogram) {
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    int length = histogram.encodeIntoCompressedByteBuffer(buffer);
    return Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length));
  }

  public static Histogram decodeHistogram(String text) {
    try {
      return Histogram.fromString(text);
    } catch (DataFormatException e) {
      throw new IllegalArgumentException("Corrupt latency histogram: " + e.getMessage(), e);
    }
  }
}
