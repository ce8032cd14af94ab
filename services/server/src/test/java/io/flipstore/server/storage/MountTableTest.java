package io.flipstore.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  @ParameterizedTest
  @ValueSource(strings = {"disk", "link", "link/flipstore"})
  void initializesNoDirectoryBeneathUnmountedMountPoint(String name, @TempDir Path directory)
      throws IOException {
    Path root = directory.toRealPath();
    Path disk = Files.createDirectory(root.resolve("disk"));
    Files.createSymbolicLink(root.resolve("link"), disk);
    Path mounts = Files.createFile(root.resolve("mounts"));
    MountTable table =
        new MountTable(Files.writeString(root.resolve("fstab"), "/dev/d " + disk), root, mounts);
    DataDirectory data = new DataDirectory(root.resolve(name), "cluster", "server");

    assertThatThrownBy(() -> data.initializeDirectory(table))
        .hasMessageContaining("no file system is mounted at " + disk + ".");
    assertThat(disk).isEmptyDirectory();
    Files.writeString(mounts, "/dev/d " + disk);
    data.initializeDirectory(table);
    assertThat(data.getIdentityFile()).exists();
  }

  @ParameterizedTest
  @ValueSource(strings = {"parent-link/disk", "link"})
  void refusesMountPointThatIsDeclaredThroughLink(String declared, @TempDir Path directory)
      throws IOException {
    Path root = directory.toRealPath();
    Path disk = Files.createDirectories(root.resolve("parent/disk"));
    Files.createSymbolicLink(root.resolve("parent-link"), disk.getParent());
    Files.createSymbolicLink(root.resolve("link"), disk);
    Path mounts = Files.createFile(root.resolve("mounts"));
    Path declaredFile =
        Files.writeString(root.resolve("fstab"), "/dev/d " + root.resolve(declared));
    MountTable table = new MountTable(declaredFile, root, mounts);

    assertThatThrownBy(() -> table.checkMounted(disk.resolve("flipstore")))
        .hasMessageContaining("no file system is mounted at " + root.resolve(declared) + ".");
    Files.writeString(mounts, "/dev/d " + disk);
    assertThatCode(() -> table.checkMounted(disk.resolve("flipstore"))).doesNotThrowAnyException();
  }

  @Test
  @ExpectedToFail("An undeclared, empty mount point is indistinguishable from an empty directory")
  void refusesUnmountedDiskWithoutDeclaration(@TempDir Path directory) throws IOException {
    Path mountPoint = Files.createDirectory(directory.resolve("disk"));
    Path emptyFile = Files.createFile(directory.resolve("empty"));
    DataDirectory data = new DataDirectory(mountPoint, "cluster", "server");

    assertThatThrownBy(
            () -> data.initializeDirectory(new MountTable(emptyFile, directory, emptyFile)))
        .hasMessageContaining("no file system is mounted");
  }
}
