package io.flipstore.server.transfer;

import io.flipstore.format.CorruptFileException;
import io.flipstore.format.Manifest;
import io.flipstore.format.ManifestCodec;
import io.flipstore.runtime.AtomicFiles;
import io.flipstore.runtime.RepeatedErrorLog;
import io.flipstore.server.cluster.ClusterView;
import io.flipstore.server.source.FileSources;
import io.flipstore.server.source.SourceException;
import io.flipstore.server.storage.BuildIdentity;
import io.flipstore.server.storage.BuildKey;
import io.flipstore.server.storage.DataDirectory;
import io.flipstore.server.storage.FileKey;
import io.flipstore.server.storage.Volume;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Fetches a build's manifest and stores it, for restarts and for peers. */
final class ManifestDownload extends Transfer {
  private static final RepeatedErrorLog ERRORS =
      new RepeatedErrorLog(LoggerFactory.getLogger(ManifestDownload.class));

  /** Decoding takes many times a manifest's size in heap, so larger ones are decoded serially. */
  private static final int MAX_CONCURRENTLY_DECODED_BYTES = 256 << 10;

  private static final Object LARGE_MANIFEST_LOCK = new Object();

  private final FileKey file;
  private final FileSources.RemoteFile remoteFile;
  private final Volume volume;
  private final Supplier<ClusterView> view;
  private @Nullable CompactManifest result;
  private long storedAtMillis;

  ManifestDownload(BuildKey build, FileSources sources, Volume volume, Supplier<ClusterView> view) {
    this.view = view;
    this.volume = volume;
    file = new FileKey(build, FileKey.MANIFEST);
    remoteFile = sources.locateFile(file);
  }

  /** Verifies that {@code content} is the manifest named by {@code file}. */
  static CompactManifest decodeManifest(byte[] content, FileKey file) throws IOException {
    if (content.length <= MAX_CONCURRENTLY_DECODED_BYTES) {
      return decodeContent(content, file);
    }
    synchronized (LARGE_MANIFEST_LOCK) {
      return decodeContent(content, file);
    }
  }

  private static CompactManifest decodeContent(byte[] content, FileKey file) throws IOException {
    Manifest manifest = ManifestCodec.decode(content, file.toString());
    BuildKey actual = new BuildKey(manifest.table(), manifest.buildId());
    if (!actual.equals(file.build())) {
      throw new CorruptFileException(file.toString(), "it describes build " + actual);
    }
    return new CompactManifest(manifest, content);
  }

  CompactManifest getResult() {
    return Objects.requireNonNull(result);
  }

  long getStoredAtMillis() {
    return storedAtMillis;
  }

  @Override
  void runAttempt() throws IOException {
    remoteFile.readFrom(
        0,
        stream -> {
          byte[] content = Channels.newInputStream(stream).readNBytes(ManifestCodec.MAX_BYTES);
          try {
            result = decodeManifest(content, file);
          } catch (IOException e) {
            throw new SourceException(e);
          }
          if (view.get()
              .assignment()
              .namesOtherBuild(file.build(), BuildIdentity.fromManifest(result.layout))) {
            throw new SourceException("the manifest is of another build with the same id");
          }
          storeManifest(content);
        });
  }

  private void storeManifest(byte[] content) throws IOException {
    DataDirectory directory = volume.getDirectory();
    directory.createBuildDirectory(file.build());
    Path path = directory.getFile(file);
    try {
      Volume.awaitOperation(volume.submitChange(() -> AtomicFiles.write(path, content)));
      storedAtMillis = Files.getLastModifiedTime(path).toMillis();
    } catch (FileSystemException e) {
      if (Files.isRegularFile(path) || Files.notExists(path)) {
        throw e;
      }
      // Only fsck can free the name of a corrupt inode. Until then, each start repeats the
      // download.
      volume.verifyIdentity();
      ERRORS.warn("Keeping a manifest in memory only, because " + volume + " needs fsck", e);
      storedAtMillis = System.currentTimeMillis();
    }
  }
}
