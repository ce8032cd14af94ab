package io.flipstore.server.storage;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MountTableTest {
  @Test
  void refusesOnlyPathsBeneathDeclaredMountPointThatIsNotMounted(@TempDir Path directory)
      throws IOException {
    Path root = directory.toRealPath();
    Files.createDirectory(root.resolve("new disk"));
    Files.createSymbolicLink(root.resolve("link"), Files.createDirectory(root.resolve("mounted")));
    String declared =
        """
        /dev/a / ext4 defaults
        /dev/b none swap sw

        #/dev/c ROOT/comment ext4 defaults
          /dev/d\tROOT/new\\040disk/ ext4 nofail
        /dev/e ROOT/link ext4 defaults
        """;
    MountTable table =
        new MountTable(
            Files.writeString(root.resolve("fstab"), declared.replace("ROOT", root.toString())),
            Files.writeString(root.resolve("mounts"), "/dev/e " + root + "/mounted ext4 rw 0 0\n"));

    assertThatThrownBy(() -> table.checkMounted(root.resolve("new disk/flipstore")))
        .hasMessageContaining("no file system is mounted at " + root + "/new disk.");
    for (String name : new String[] {"link/flipstore", "comment", "new disk 2"}) {
      assertThatCode(() -> table.checkMounted(root.resolve(name))).doesNotThrowAnyException();
    }
  }
}
