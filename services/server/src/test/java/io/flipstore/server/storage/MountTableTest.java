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
            root.resolve("absent"),
            Files.writeString(root.resolve("mounts"), "/dev/e " + root + "/mounted ext4 rw 0 0\n"));

    assertThatThrownBy(() -> table.checkMounted(root.resolve("new disk/flipstore")))
        .hasMessageContaining("no file system is mounted at " + root + "/new disk.");
    for (String name : new String[] {"link/flipstore", "comment", "new disk 2"}) {
      assertThatCode(() -> table.checkMounted(root.resolve(name))).doesNotThrowAnyException();
    }
  }

  @Test
  void refusesPathBeneathMountUnitThatIsNotMounted(@TempDir Path directory) throws IOException {
    Path root = directory.toRealPath();
    Path disk = Files.createDirectory(root.resolve("disk"));
    Files.writeString(root.resolve("disk.mount"), "[Mount]\nWhat=/dev/d\nWhere = " + disk + "/\n");
    Files.createSymbolicLink(root.resolve("dangling.mount"), root.resolve("absent"));
    Path mounts = Files.createFile(root.resolve("mounts"));
    MountTable table = new MountTable(root.resolve("absent"), root, mounts);

    assertThatThrownBy(() -> table.checkMounted(disk.resolve("flipstore")))
        .hasMessageContaining("no file system is mounted at " + disk + ".");
    Files.writeString(mounts, "/dev/d " + disk + " ext4 rw 0 0\n");
    assertThatCode(() -> table.checkMounted(disk.resolve("flipstore"))).doesNotThrowAnyException();
  }
}
