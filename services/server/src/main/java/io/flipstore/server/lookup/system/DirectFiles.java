package io.flipstore.server.lookup.system;

import io.flipstore.format.PartitionIndex;
import io.flipstore.runtime.Errors;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Opens files with O_DIRECT. */
public final class DirectFiles {
  public static final OpenOption DIRECT = findDirectOption();

  private DirectFiles() {}

  /**
   * Returns null if {@code path} cannot be opened with O_DIRECT. The caller then opens it normally,
   * which reports any cause other than missing support.
   */
  public static @Nullable FileChannel openIfSupported(Path path, OpenOption... options) {
    Set<OpenOption> allOptions = new HashSet<>(List.of(options));
    allOptions.add(DIRECT);
    try {
      return FileChannel.open(path, allOptions);
    } catch (IOException | UnsupportedOperationException e) {
      return null;
    }
  }

  // Naming this class in source code causes a javac warning that cannot be suppressed.
  private static OpenOption findDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("The jdk.unsupported module is missing", e);
    }
  }

  /** Returns why an aligned direct read of {@code file} fails, or null if it succeeds. */
  public static @Nullable String probeDirectIo(Path file) {
    try {
      readFirstBlock(file, DIRECT);
      return null;
    } catch (IOException | UnsupportedOperationException e) {
      return Errors.describe(e);
    }
  }

  public static void readFirstBlock(Path file, OpenOption option) throws IOException {
    int blockBytes = PartitionIndex.ALIGNMENT_BYTES;
    try (Arena arena = Arena.ofConfined();
        FileChannel channel = FileChannel.open(file, option)) {
      channel.read(arena.allocate(blockBytes, blockBytes).asByteBuffer(), 0);
    }
  }
}
