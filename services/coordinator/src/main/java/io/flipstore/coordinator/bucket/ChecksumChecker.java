package io.flipstore.coordinator.bucket;

import static java.util.Objects.requireNonNull;

import io.flipstore.format.CorruptFileException;
import io.flipstore.format.FileVerifier;
import io.flipstore.format.Manifest;
import io.flipstore.format.PartitionInfo;
import io.flipstore.format.Sha256;
import io.flipstore.objectstore.BlobInfo;
import io.flipstore.objectstore.BlobReader;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.runtime.Errors;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Compares the partition files in the bucket with the checksums of one manifest.
 *
 * <p>Builders verify each file in the store before they write the manifest. So a file is read only
 * if the store reports no SHA-256, and no builder verified it: it was written after the manifest,
 * or by release 0.1.0.
 */
final class ChecksumChecker {
  private static final int CONCURRENT_REQUEST_COUNT = 32;
  private static final int READ_BUFFER_BYTES = 64 * 1024;

  /** Bounds what a coordinator reads of one build. Servers verify every file in any case. */
  private static final long MAX_READ_BYTES = 1L << 30;

  private final BlobStore store;
  private final Manifest manifest;
  private final Map<String, BlobInfo> objectsByKey;
  private final AtomicLong readBytes = new AtomicLong();

  ChecksumChecker(BlobStore store, Manifest manifest, Map<String, BlobInfo> objectsByKey) {
    this.objectsByKey = objectsByKey;
    this.store = store;
    this.manifest = manifest;
  }

  /** Returns the error message of the first corrupt file. */
  Optional<String> findCorruption() throws IOException {
    List<Integer> partitions = IntStream.range(0, manifest.getPartitionCount()).boxed().toList();
    return BucketFunction.mapConcurrently(
            partitions, CONCURRENT_REQUEST_COUNT, this::checkPartition)
        .stream()
        .flatMap(Optional::stream)
        .findFirst();
  }

  private Optional<String> checkPartition(int partition) {
    String key = BucketLayout.getPartitionKey(manifest.table(), manifest.buildId(), partition);
    PartitionInfo expected = manifest.partitions().get(partition);
    try {
      Sha256 expectedSha256 = expected.sha256();
      Sha256 storedSha256 = expectedSha256 == null ? null : store.getStoredSha256(key).orElse(null);
      if (expectedSha256 != null && storedSha256 != null) {
        if (!storedSha256.equals(expectedSha256)) {
          throw new CorruptFileException(key, "SHA-256 checksum", expectedSha256, storedSha256);
        }
      } else if ((expectedSha256 == null || isNewerThanManifest(key))
          && readBytes.getAndAdd(expected.sizeBytes()) < MAX_READ_BYTES) {
        verifyContent(key, expected);
      }
      return Optional.empty();
    } catch (CorruptFileException e) {
      return Optional.of(Errors.describe(e));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean isNewerThanManifest(String key) {
    BlobInfo manifestObject =
        objectsByKey.get(BucketLayout.getManifestKey(manifest.table(), manifest.buildId()));
    return manifestObject == null
        || requireNonNull(objectsByKey.get(key))
            .lastModified()
            .isAfter(manifestObject.lastModified());
  }

  private void verifyContent(String key, PartitionInfo expected) throws IOException {
    FileVerifier verifier = new FileVerifier(expected);
    byte[] buffer = new byte[READ_BUFFER_BYTES];
    try (InputStream content = new BlobReader(store, key).openStream()) {
      for (int length = content.read(buffer); length >= 0; length = content.read(buffer)) {
        verifier.addBytes(ByteBuffer.wrap(buffer, 0, length));
      }
    }
    verifier.verifyFile(key);
  }
}
