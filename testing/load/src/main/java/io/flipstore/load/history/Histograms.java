package io.flipstore.load.history;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** Converts latency histograms to and from HdrHistogram's compressed encoding in base64. */
public final class Histograms {
  /** Gives an error below 1%, and a few hundred bytes per histogram. */
  public static final int SIGNIFICANT_DIGITS = 2;

  /**
   * One hour. The range is fixed because a histogram that several threads resize can be encoded
   * with a smaller range than its values have.
   */
  public static final long MAX_MICROS = 3_600_000_000L;

  private Histograms() {}

  public static String encodeHistogram(Histogram histogram) {
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    int length = histogram.encodeIntoCompressedByteBuffer(buffer);
    return Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length));
  }

  public static Histogram decodeHistogram(String text) {
    try {
      return Histogram.decodeFromCompressedByteBuffer(
          ByteBuffer.wrap(Base64.getDecoder().decode(text)), MAX_MICROS);
    } catch (DataFormatException e) {
      throw new IllegalArgumentException("Corrupt latency histogram: " + e.getMessage(), e);
    }
  }
}
