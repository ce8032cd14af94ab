package io.flipstore.format;

import java.io.IOException;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;

/** Opens the files of a {@link PartitionWriter}. */
@FunctionalInterface
interface ChannelOpener {
  SeekableByteChannel openChannel(Path path, OpenOption... options) throws IOException;
}
