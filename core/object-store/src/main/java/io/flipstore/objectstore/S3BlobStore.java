package io.flipstore.objectstore;

import io.flipstore.format.CorruptFileException;
import io.flipstore.format.FileHandle;
import io.flipstore.format.Sha256;
import io.flipstore.objectstore.S3Location.PutOption;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.services.s3.model.ChecksumMode;
import software.amazon.awssdk.services.s3.model.HeadObjectRequest;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListMultipartUploadsRequest;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsRequest;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;

/** Implements {@link BlobStore} with the S3 API. */
final class S3BlobStore implements BlobStore {
  static final long MAX_SINGLE_PUT_BYTES = 5_000_000_000L;
  private static final int PAGE_ENTRY_COUNT = 1_000;

  private final S3Bucket bucket;
  private final @Nullable BlobStore longRetryView;

  S3BlobStore(S3Bucket bucket) {
    this.bucket = bucket;
    longRetryView =
        bucket.retryPolicy == RetryPolicy.LONG
            ? null
            : new S3BlobStore(new S3Bucket(bucket, RetryPolicy.LONG));
  }

  @Override
  public BlobStore openWithReceiveBuffer(int bufferBytes) throws IOException {
    return new S3BlobStore(new S3Bucket(bucket.settings, bufferBytes));
  }

  @Override
  public BlobStore withLongRetries() {
    return longRetryView == null ? this : longRetryView;
  }

  @Override
  public RetryPolicy getRetryPolicy() {
    return bucket.retryPolicy;
  }

  @Override
  public Optional<String> findRetriedError() {
    return bucket.requests.findRetriedError();
  }

  @Override
  public void put(String key, byte[] content) throws IOException {
    bucket
        .locateObject(key)
        .putObject(RequestBody.fromBytes(content), Sha256.hashBytes(content), Set.of());
  }

  @Override
  public void putFile(String key, Path file, Sha256 sha256) throws IOException {
    try (FileHandle handle = FileHandle.open(file)) {
      putVerifiedFile(key, handle, sha256, Set.of(PutOption.UNSIGNED_BODY));
    }
  }

  private void putVerifiedFile(String key, FileHandle file, Sha256 sha256, Set<PutOption> options)
      throws IOException {
    S3Location location = bucket.locateObject(key).withLongRetries();
    if (file.getSizeBytes() > MAX_SINGLE_PUT_BYTES) {
      try (S3Upload upload = new S3Upload(location, S3Upload.PART_BYTES, S3Upload.MAX_PART_COUNT)) {
        file.openStream(0).transferTo(upload);
        upload.complete(options);
      }
      verifyContent(key, file, sha256); // No store computes the SHA-256 of a multipart upload.
    } else if (!location.putObject(
        RequestBody.fromContentProvider(
            () -> file.openStream(0), file.getSizeBytes(), "application/octet-stream"),
        sha256,
        options)) {
      verifyContent(key, file, sha256);
    }
  }

  private void verifyContent(String key, FileHandle file, Sha256 expected) throws IOException {
    S3Location location = bucket.locateObject(key).withLongRetries();
    Sha256 actual =
        location.readObject(location.createOverrides(file.getSizeBytes()), Sha256::hashStream);
    if (!actual.equals(expected)) {
      throw new CorruptFileException(location.toString(), "SHA-256 checksum", expected, actual);
    }
  }

  @Override
  public boolean putIfAbsent(String key, byte[] content) throws IOException {
    try {
      bucket
          .locateObject(key)
          .putObject(
              RequestBody.fromBytes(content),
              Sha256.hashBytes(content),
              Set.of(PutOption.IF_ABSENT));
      return true;
    } catch (S3Errors.ObjectExistsException e) {
      return false;
    }
  }

  @Override
  public List<String> createKeysOnOtherEndpoints(String key) {
    return bucket.createKeysOnOtherEndpoints(key);
  }

  @Override
  public int getEndpointCount() {
    return Math.max(1, bucket.settings.endpoints().size());
  }

  @Override
  public int getEndpointIndex(String key) {
    return bucket.getEndpointIndex(key);
  }

  @Override
  public boolean putFileIfAbsent(String key, FileHandle file, Sha256 sha256) throws IOException {
    // Some stores apply the condition only to a single PUT.
    if (file.getSizeBytes() > MAX_SINGLE_PUT_BYTES && withLongRetries().head(key).isPresent()) {
      return false;
    }

    try {
      putVerifiedFile(key, file, sha256, Set.of(PutOption.IF_ABSENT, PutOption.UNSIGNED_BODY));
      return true;
    } catch (S3Errors.ObjectExistsException e) {
      return false;
    }
  }

  @Override
  public BlobUpload startUpload(String key) {
    return new S3Upload(bucket.locateObject(key), S3Upload.PART_BYTES, S3Upload.MAX_PART_COUNT);
  }

  @Override
  public Optional<byte[]> get(String key, int maxBytes) throws IOException {
    S3Location location = bucket.locateObject(key);
    try {
      byte[] content =
          location.readObject(location.createOverrides(), body -> readBody(body, maxBytes));
      UnreadableRecordException.checkSize(key, content, maxBytes);
      return Optional.of(content);
    } catch (BlobNotFoundException e) {
      return Optional.empty();
    }
  }

  /** Reads at most one byte more than {@code maxBytes}. */
  private static byte[] readBody(AbortableInputStream body, int maxBytes) throws IOException {
    byte[] content = body.readNBytes(maxBytes + 1);
    if (content.length > maxBytes) {
      // Closing the body would first read the rest of it.
      body.abort();
    }
    return content;
  }

  @Override
  public BlobDownload openRange(String key, long offset, long length, Duration progressTimeout)
      throws IOException {
    if (offset < 0 || length < 0) {
      throw new IllegalArgumentException("Invalid range: offset " + offset + ", length " + length);
    }
    S3Location location = bucket.locateObject(key);
    try {
      if (length > 0) {
        return S3Download.open(location, offset, length, progressTimeout);
      }
    } catch (IOException e) {
      if (!S3Errors.hasStatus(e.getCause(), S3Errors.RANGE_NOT_SATISFIABLE)) {
        throw e;
      }
    }
    if (head(key).isEmpty()) {
      throw new BlobNotFoundException(location.toString());
    }
    return new EmptyDownload();
  }

  @Override
  public Optional<BlobInfo> head(String key) throws IOException {
    try {
      HeadObjectResponse response = headObject(key, null);
      return Optional.of(
          new BlobInfo(
              key,
              response.contentLength(),
              response.lastModified(),
              Objects.toString(response.eTag(), "")));
    } catch (BlobNotFoundException e) {
      return Optional.empty();
    }
  }

  @Override
  public Optional<Sha256> getStoredSha256(String key) throws IOException {
    // The checksum of a multipart upload ends with "-PART_COUNT", and is not that of the content.
    return Optional.ofNullable(headObject(key, ChecksumMode.ENABLED).checksumSHA256())
        .filter(checksum -> checksum.matches("[A-Za-z0-9+/]{43}="))
        .map(checksum -> Sha256.fromBytes(Base64.getDecoder().decode(checksum)));
  }

  private HeadObjectResponse headObject(String key, @Nullable ChecksumMode checksumMode)
      throws IOException {
    S3Location location = bucket.locateObject(key);
    HeadObjectRequest request =
        HeadObjectRequest.builder()
            .bucket(location.bucket())
            .key(location.key())
            .checksumMode(checksumMode)
            .overrideConfiguration(location.createOverrides())
            .build();
    return location.sendRequest("read metadata of", client -> client.headObject(request));
  }

  @Override
  public List<BlobVersion> listNoncurrentVersions(String keyPrefix) throws IOException {
    List<BlobVersion> versions = new ArrayList<>();
    for (S3Location location : bucket.locatePrefix(keyPrefix)) {
      for (ListObjectVersionsResponse page : listVersionPages(location)) {
        page.versions().stream()
            .filter(version -> !version.isLatest())
            .forEach(version ->
                versions.add(
                    new BlobVersion(
                        bucket.getRelativeKey(version.key()), version.versionId(), false)));
        page.deleteMarkers()
            .forEach(marker ->
                versions.add(
                    new BlobVersion(
                        bucket.getRelativeKey(marker.key()), marker.versionId(), true)));
      }
    }
    return versions;
  }

  private static List<ListObjectVersionsResponse> listVersionPages(S3Location location)
      throws IOException {
    ListObjectVersionsRequest request =
        ListObjectVersionsRequest.builder()
            .bucket(location.bucket())
            .prefix(location.key())
            .overrideConfiguration(location.createOverrides())
            .build();
    try {
      return location.readPages(
          "list versions of",
          Long.MAX_VALUE,
          client -> client.listObjectVersionsPaginator(request));
    } catch (IOException e) {
      if (S3Errors.hasStatus(e.getCause(), S3Errors.NOT_IMPLEMENTED)) {
        return List.of();
      }
      throw e;
    }
  }

  @Override
  public List<BlobInfo> list(String keyPrefix) throws IOException {
    return listObjects(keyPrefix, null);
  }

  @Override
  public List<BlobInfo> listFiles(String keyPrefix) throws IOException {
    return listObjects(keyPrefix, "/");
  }

  private List<BlobInfo> listObjects(String keyPrefix, @Nullable String delimiter)
      throws IOException {
    return getObjects(listPages(keyPrefix, delimiter, Long.MAX_VALUE));
  }

  private List<BlobInfo> getObjects(List<ListObjectsV2Response> pages) {
    return pages.stream()
        .flatMap(page -> page.contents().stream())
        .map(object ->
            new BlobInfo(
                bucket.getRelativeKey(object.key()),
                object.size(),
                object.lastModified(),
                Objects.toString(object.eTag(), "")))
        .sorted(Comparator.comparing(BlobInfo::key))
        .toList();
  }

  @Override
  public List<String> listDirectories(String keyPrefix) throws IOException {
    return listPages(keyPrefix, "/", Long.MAX_VALUE).stream()
        .flatMap(page -> page.commonPrefixes().stream())
        .map(directory -> bucket.getRelativeKey(directory.prefix()))
        .map(directory -> directory.substring(keyPrefix.length(), directory.length() - 1))
        .distinct()
        .sorted()
        .toList();
  }

  @Override
  public BlobListing listFirstEntries(String keyPrefix, int maxCount) throws IOException {
    long maxPageCount = (maxCount + PAGE_ENTRY_COUNT - 1L) / PAGE_ENTRY_COUNT;
    List<ListObjectsV2Response> pages = listPages(keyPrefix, "/", maxPageCount);
    long lastPageCount =
        pages.stream().filter(page -> page.nextContinuationToken() == null).count();
    return new BlobListing(
        getObjects(pages),
        pages.stream()
            .flatMap(page -> page.commonPrefixes().stream())
            .map(directory -> bucket.getRelativeKey(directory.prefix()))
            .distinct()
            .toList(),
        lastPageCount < bucket.locatePrefix(keyPrefix).size());
  }

  private List<ListObjectsV2Response> listPages(
      String keyPrefix, @Nullable String delimiter, long maxPageCount) throws IOException {
    return bucket.queryServers(
        keyPrefix,
        location -> {
          ListObjectsV2Request request =
              ListObjectsV2Request.builder()
                  .bucket(location.bucket())
                  .prefix(location.key())
                  .delimiter(delimiter)
                  .overrideConfiguration(location.createOverrides())
                  .build();
          return location.readPages(
              "list", maxPageCount, client -> client.listObjectsV2Paginator(request));
        });
  }

  @Override
  public void delete(String key) throws IOException {
    S3Location location = bucket.locateObject(key);
    location.sendRequest(
        "delete",
        client ->
            client.deleteObject(request ->
                request
                    .bucket(location.bucket())
                    .key(location.key())
                    .overrideConfiguration(location.createOverrides())));
  }

  @Override
  public void deleteAll(List<String> keys) throws IOException {
    deleteObjects(keys.stream().map(key -> ObjectIdentifier.builder().key(key).build()));
  }

  @Override
  public void deleteVersions(List<BlobVersion> versions) throws IOException {
    deleteObjects(
        versions.stream()
            .map(version ->
                ObjectIdentifier.builder()
                    .key(version.key())
                    .versionId(version.versionId())
                    .build()));
  }

  /** {@code objects} have relative keys. */
  private void deleteObjects(Stream<ObjectIdentifier> objects) throws IOException {
    Map<S3Location, List<ObjectIdentifier>> objectsByServer = new HashMap<>();
    objects.forEach(object -> {
      S3Location location = bucket.locateObject(object.key());
      objectsByServer
          .computeIfAbsent(location.withKey(""), unused -> new ArrayList<>())
          .add(object.toBuilder().key(location.key()).build());
    });
    bucket.queryServers(
        "",
        server -> {
          S3BatchDeletion.deleteObjects(
              server, objectsByServer.getOrDefault(server.withKey(""), List.of()));
          return List.of();
        });
  }

  @Override
  public void abortUploads(String keyPrefix) throws IOException {
    for (S3Location location : bucket.locatePrefix(keyPrefix)) {
      List<MultipartUpload> uploads = listUploads(location, location.key());
      if (uploads.isEmpty()) {
        try {
          uploads = listUploads(location, null); // MinIO takes a prefix for a whole key.
        } catch (BlobAccessDeniedException e) {
          continue; // A policy that checks the prefix has answered the first listing.
        }
      }
      for (MultipartUpload upload : uploads) {
        if (upload.key().startsWith(location.key())) {
          S3Upload.abortUpload(location.withKey(upload.key()), upload.uploadId());
        }
      }
    }
  }

  private static List<MultipartUpload> listUploads(S3Location location, @Nullable String prefix)
      throws IOException {
    ListMultipartUploadsRequest request =
        ListMultipartUploadsRequest.builder()
            .bucket(location.bucket())
            .prefix(prefix)
            .overrideConfiguration(location.createOverrides())
            .build();
    return location
        .readPages(
            "list uploads of",
            Long.MAX_VALUE,
            client -> client.listMultipartUploadsPaginator(request))
        .stream()
        .flatMap(page -> page.uploads().stream())
        .toList();
  }

  @Override
  public void close() {
    bucket.close();
  }

  /** A range without bytes, which HTTP cannot express. */
  private static final class EmptyDownload extends BlobDownload {
    @Override
    public int read(byte[] target, int offset, int length) {
      return length == 0 ? 0 : -1;
    }

    @Override
    public void close() {}
  }
}
