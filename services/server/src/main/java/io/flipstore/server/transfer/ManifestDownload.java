package io.flipstore.server.transfer;

import io.flipstore.server.source.FileSources;
import io.flipstore.server.source.SourceException;
import io.flipstore.server.storage.BuildKey;
import io.flipstore.server.storage.DataDirectory;
import io.flipstore.server.storage.FileKey;
import io.flipstore.service.AtomicFiles;
import io.flipstore.storage.Manifest;
import io.flipstore.storage.ManifestCodec;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Fetches a build's manifest and stores it, for restarts and for peers. */
final class ManifestDownload extends Transfer {
  /** Twice the size of a manifest with the maximum partition count. */
  private static final int MAX_MANIFEST_BYTES = 16 << 20;

  private final FileKey file;
  private final FileSources.RemoteFile remoteFile;
  private final DataDirectory directory;
  private @Nullable Manifest result;

  ManifestDownload(BuildKey build, FileSources sources, DataDirectory directory) {
    this.directory = directory;
    file = new FileKey(build, FileKey.MANIFEST);
    remoteFile = sources.locateFile(file);
  }

  /** Verifies that {@code content} is the manifest named by {@code file}. */
  static Manifest decodeManifest(byte[] content, FileKey file) throws IOException {
    Manifest manifest = ManifestCodec.decode(content, file.toString());
    BuildKey actual = new BuildKey(manifest.table(), manifest.buildId());
    if (!actual.equals(file.build())) {
      throw new IOException(file + " describes build " + actual);
    }
    return manifest;
  }

  Manifest getResult() {
    return Objects.requireNonNull(result);
  }

  @Override
  void runAttempt() throws IOException {
    remoteFile.readFrom(
        0,
        stream -> {
          byte[] content = stream.readNBytes(MAX_MANIFEST_BYTES);
          try {
            result = decodeManifest(content, file);
          } catch (IOException e) {
            throw new SourceException(e);
          }
          directory.createBuildDirectory(file.build());
          AtomicFiles.write(directory.getFile(file), content);
        });
  }
}
