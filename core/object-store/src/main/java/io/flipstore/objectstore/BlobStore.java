package io.flipstore.objectstore;

import io.flipstore.format.FileHandle;
import io.flipstore.format.Sha256;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * A bucket of objects. Keys are relative to the configured prefix. An object becomes visible whole
 * or not at all. Every call blocks, retries transient errors by its {@link RetryPolicy} and has a
 * timeout. Thread-safe.
 */
public interface BlobStore extends AutoCloseable {
  /**
   * The size limit of every object other than partition files, patches, manifests and snapshots.
   */
  int MAX_RECORD_BYTES = 1 << 20;

  /** Creates a client without sending a request. */
  static BlobStore open(BlobStoreSettings settings) throws IOException {
    return new S3BlobStore(new S3Bucket(settings));
  }

  /**
   * Creates another client of this store, whose connections have a receive buffer of {@code
   * bufferBytes}. The store then cannot send a burst to a reader that paces itself, but a
   * connection carries only about one buffer per round trip. The caller closes both clients.
   */
  default BlobStore openWithReceiveBuffer(int bufferBytes) throws IOException {
    return this;
  }

  /**
   * Returns a view of this store with {@link RetryPolicy#LONG}, which is the same object at each
   * call. Closing either closes both.
   */
  default BlobStore withLongRetries() {
    return this;
  }

  default RetryPolicy getRetryPolicy() {
    return RetryPolicy.SHORT;
  }

  /** Returns the kind of error, such as "status 503", that has been delaying a running request. */
  default Optional<String> findRetriedError() {
    return Optional.empty();
  }

  void put(String key, byte[] content) throws IOException;

  /**
   * Uploads a file without buffering it in the heap, always with {@link RetryPolicy#LONG}. It fails
   * unless the stored object has the digest {@code sha256}. If the store does not confirm that
   * digest, the object is read back.
   */
  void putFile(String key, Path file, Sha256 sha256) throws IOException;

  /** Uploads a file whose digest is not known yet. */
  default void putFile(String key, Path file) throws IOException {
    putFile(key, file, Sha256.hashFile(file));
  }

  /**
   * Creates the object atomically unless it exists.
   *
   * @return false if the object exists, which may be the result of an earlier attempt of this call
   */
  boolean putIfAbsent(String key, byte[] content) throws IOException;

  /**
   * Returns, for each endpoint that does not store {@code key}, an unused key that starts with
   * {@code key} and that this endpoint stores.
   */
  default List<String> createKeysOnOtherEndpoints(String key) {
    return List.of();
  }

  /** Returns the length of {@code blob_store.endpoints}, or 1 if it is empty. */
  default int getEndpointCount() {
    return 1;
  }

  /** Returns the index in {@code blob_store.endpoints} of the endpoint that stores {@code key}. */
  default int getEndpointIndex(String key) {
    return 0;
  }

  /** Combines {@link #putIfAbsent} and {@code putFile}. */
  boolean putFileIfAbsent(String key, FileHandle file, Sha256 sha256) throws IOException;

  /** Starts a streaming upload of unknown size. */
  BlobUpload startUpload(String key) throws IOException;

  /**
   * Returns the content of an object, or empty if it does not exist.
   *
   * @throws UnreadableRecordException if it has more than {@code maxBytes}
   */
  Optional<byte[]> get(String key, int maxBytes) throws IOException;

  /** Reads an object of at most {@link #MAX_RECORD_BYTES}. */
  default Optional<byte[]> get(String key) throws IOException {
    return get(key, MAX_RECORD_BYTES);
  }

  /**
   * Streams {@code length} bytes from {@code offset}, or fewer if the object ends first. Each
   * attempt to open it and each read fail once they have been blocked for {@code progressTimeout}.
   * With {@link RetryPolicy#SHORT}, that also ends the retries. {@link BlobReader} resumes a failed
   * read.
   *
   * @param length {@link Long#MAX_VALUE} reads to the end
   * @throws BlobNotFoundException if the object does not exist
   */
  BlobDownload openRange(String key, long offset, long length, Duration progressTimeout)
      throws IOException;

  /** Returns the object's metadata, or empty if it does not exist. */
  Optional<BlobInfo> head(String key) throws IOException;

  /**
   * Returns the SHA-256 that the store verified when the object was uploaded, or empty if it keeps
   * none.
   *
   * @throws BlobNotFoundException if the object does not exist
   */
  Optional<Sha256> getStoredSha256(String key) throws IOException;

  /** Returns every object whose key starts with {@code keyPrefix}, sorted by key. */
  List<BlobInfo> list(String keyPrefix) throws IOException;

  /** Like {@link #list}, without the objects whose key has a slash after {@code keyPrefix}. */
  default List<BlobInfo> listFiles(String keyPrefix) throws IOException {
    return list(keyPrefix).stream()
        .filter(object -> object.key().indexOf('/', keyPrefix.length()) < 0)
        .toList();
  }

  /**
   * Returns the sorted names between {@code keyPrefix}, which ends in a slash, and the next slash.
   */
  List<String> listDirectories(String keyPrefix) throws IOException;

  /**
   * Lists the objects and directories that start with {@code keyPrefix} and have no further slash.
   * It reads the first {@code maxCount} of each endpoint, rounded up to whole requests.
   */
  BlobListing listFirstEntries(String keyPrefix, int maxCount) throws IOException;

  /** Deletes the object if it exists. */
  void delete(String key) throws IOException;

  /** Deletes the objects that exist, in batches and in any order. */
  default void deleteAll(List<String> keys) throws IOException {
    for (String key : keys) {
      delete(key);
    }
  }

  /**
   * Returns the noncurrent versions and delete markers under {@code keyPrefix}, which a bucket with
   * versioning keeps of replaced and deleted objects, even after it is suspended. A store that does
   * not implement versioning has none.
   */
  List<BlobVersion> listNoncurrentVersions(String keyPrefix) throws IOException;

  /** Deletes the versions permanently, in batches and in any order. */
  void deleteVersions(List<BlobVersion> versions) throws IOException;

  /** Discards the parts of all incomplete uploads under {@code keyPrefix}. */
  void abortUploads(String keyPrefix) throws IOException;

  @Override
  void close();
}
