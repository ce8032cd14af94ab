package io.flipstore.input.file;

import io.flipstore.input.InputFormat;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.regex.Pattern;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.compress.compressors.zstandard.ZstdUtils;

/** Removes gzip or zstd compression from a stream. */
public final class Decompression {
  private static final Pattern COMPRESSED_NAME =
      Pattern.compile(
          "(?i)("
              + InputFormat.COMPRESSION_EXTENSIONS
              + "|\\.bz2|\\.xz|\\.zip|\\.lz4|\\.lzo|\\.snappy|\\.deflate)$");
  private static final Pattern SUPPORTED_NAME =
      Pattern.compile("(?i)(" + InputFormat.COMPRESSION_EXTENSIONS + ")$");
  private static final int SIGNATURE_BYTES = 16;
  private static final int BUFFER_BYTES = 64 * 1024;

  private Decompression() {}

  /**
   * Returns the buffered content of {@code stored}. Concatenated members or frames are all read.
   */
  static BufferedInputStream openContent(BufferedInputStream stored) throws IOException {
    byte[] signature = peekSignature(stored);
    if (GzipCompressorInputStream.matches(signature, signature.length)) {
      // Unlike the JDK's, this decoder reports a damaged member header instead of ending there.
      return new BufferedInputStream(
          GzipCompressorInputStream.builder()
              .setInputStream(stored)
              .setDecompressConcatenated(true)
              .get());
    }
    if (ZstdUtils.matches(signature, signature.length)) {
      return new BufferedInputStream(new ZstdStream(stored));
    }
    return stored;
  }

  public static BufferedInputStream addBuffer(InputStream input) {
    return new BufferedInputStream(input, BUFFER_BYTES);
  }

  public static boolean hasCompressedName(String fileName) {
    return COMPRESSED_NAME.matcher(fileName).find();
  }

  static boolean hasSupportedName(String fileName) {
    return SUPPORTED_NAME.matcher(fileName).find();
  }

  public static byte[] peekSignature(BufferedInputStream input) throws IOException {
    input.mark(SIGNATURE_BYTES);
    byte[] signature = input.readNBytes(SIGNATURE_BYTES);
    input.reset();
    return signature;
  }
}
