package io.flipstore.spark;

import io.flipstore.input.file.StreamedFile;
import io.flipstore.protocol.PrintableText;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.Serializable;
import java.net.URI;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.compress.BZip2Codec;
import org.apache.hadoop.io.compress.CompressionCodec;
import org.apache.hadoop.io.compress.CompressionCodecFactory;
import org.apache.hadoop.io.compress.Lz4Codec;
import org.apache.hadoop.io.compress.SnappyCodec;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.util.SerializableConfiguration;

/** A listed file, which the driver and the executors open through Hadoop. */
record HadoopFile(
    Broadcast<SerializableConfiguration> configuration,
    URI uri,
    long sizeBytes,
    long modificationMillis)
    implements Serializable {

  Path getPath() {
    return new Path(uri);
  }

  String getName() {
    return PrintableText.escapeControls(getPath().toString());
  }

  Configuration getConfiguration() {
    return configuration.value().value();
  }

  FSDataInputStream openStream() throws IOException {
    return getPath().getFileSystem(getConfiguration()).open(getPath());
  }

  /** Uses Hadoop's codecs only for the compression formats that Flipstore's readers lack. */
  StreamedFile toStreamedFile(CompressionCodecFactory codecs) {
    if (StreamedFile.hasSupportedCompression(getName()) || codecs.getCodec(getPath()) == null) {
      return new StreamedFile(getName(), sizeBytes, false, this::openStream);
    }
    return new StreamedFile(getName(), sizeBytes, true, this::openDecompressed);
  }

  private InputStream openDecompressed() throws IOException {
    CompressionCodec codec = new CompressionCodecFactory(getConfiguration()).getCodec(getPath());
    if (codec instanceof BZip2Codec) {
      // Hadoop's stream reports a normal end if the file is truncated near the start of a block.
      return new BZip2CompressorInputStream(
          new BufferedInputStream(openStream()), /* decompressConcatenated= */ true);
    }
    return codec instanceof SnappyCodec || codec instanceof Lz4Codec
        ? new CheckedBlockStream(openStream(), sizeBytes, codec.createDecompressor())
        : codec.createInputStream(openStream());
  }
}
