package io.flipstore.server.storage;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The mount points that a host declares and those that it has. Both files have the format of
 * fstab(5), and {@code unitDirectory} holds units in that of systemd.mount(5).
 */
record MountTable(Path declaredFile, Path unitDirectory, Path mountedFile) {
  static final MountTable SYSTEM =
      new MountTable(
          Path.of("/etc/fstab"), Path.of("/etc/systemd/system"), Path.of("/proc/self/mounts"));

  private static final Pattern UNIT_MOUNT_POINT =
      Pattern.compile("(?m)^\\h*Where\\h*=\\h*(/.*?)/*\\h*$");
  private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\([0-7]{3})");

  /** Throws if {@code path} leads beneath a declared mount point at which nothing is mounted. */
  void checkMounted(Path path) throws IOException {
    if (!Files.isReadable(mountedFile)) {
      return;
    }
    if (Files.isReadable(declaredFile)) {
      checkMounted(path, readMountPoints(declaredFile), declaredFile);
    }
    if (Files.isReadable(unitDirectory)) {
      try (DirectoryStream<Path> units = Files.newDirectoryStream(unitDirectory, "*.mount")) {
        for (Path unit : units) {
          if (Files.isReadable(unit)) {
            checkMounted(
                path,
                UNIT_MOUNT_POINT
                    .matcher(readText(unit))
                    .results()
                    .map(match -> match.group(1))
                    .toList(),
                unit);
          }
        }
      }
    }
  }

  private void checkMounted(Path path, List<String> mountPoints, Path sourceFile)
      throws IOException {
    List<String> pathTexts = List.of(path + "/", resolveLinks(path) + "/");
    List<String> mounted = readMountPoints(mountedFile);
    for (String declared : mountPoints) {
      String resolved = resolveMountPoint(declared, mounted);
      // Compared as text, because another entry may be no valid path in this locale.
      if (!declared.isEmpty()
          && pathTexts.stream()
              .anyMatch(
                  text -> text.startsWith(declared + "/") || text.startsWith(resolved + "/"))) {
        Path mountPoint = Path.of(declared);
        if (Files.notExists(mountPoint) || !mounted.contains(mountPoint.toRealPath().toString())) {
          throw new IOException(
              "no file system is mounted at %s. Mount it, or remove it from %s"
                  .formatted(mountPoint, sourceFile));
        }
      }
    }
  }

  /**
   * Returns {@code declared} without symbolic links, or unchanged if it cannot be resolved. Avoids
   * accessing a mount point in {@code mounted}, whose file system may hang.
   */
  private static String resolveMountPoint(String declared, List<String> mounted) {
    if (!declared.startsWith("/") || mounted.contains(declared)) {
      return declared;
    }
    try {
      Path path = Path.of(declared);
      Path resolved =
          resolveLinks(Objects.requireNonNull(path.getParent())).resolve(path.getFileName());
      return (mounted.contains(resolved.toString()) ? resolved : resolveLinks(resolved)).toString();
    } catch (IOException | InvalidPathException e) {
      return declared;
    }
  }

  private static Path resolveLinks(Path path) throws IOException {
    return Files.notExists(path)
        ? resolveLinks(Objects.requireNonNull(path.getParent())).resolve(path.getFileName())
        : path.toRealPath();
  }

  private static String readText(Path file) throws IOException {
    return new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
  }

  /** Returns the mount points without a trailing slash. */
  private static List<String> readMountPoints(Path file) throws IOException {
    return readText(file)
        .lines()
        .map(line -> line.strip().split("\\s+", -1))
        .filter(fields -> fields.length > 1 && !fields[0].startsWith("#"))
        .map(fields ->
            OCTAL_ESCAPE
                .matcher(fields[1].replaceFirst("/+$", ""))
                .replaceAll(escape ->
                    Matcher.quoteReplacement(
                        Character.toString(Integer.parseInt(escape.group(1), 8)))))
        .toList();
  }
}
