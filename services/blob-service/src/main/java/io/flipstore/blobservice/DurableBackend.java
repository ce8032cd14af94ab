package io.flipstore.blobservice;

import io.flipstore.format.Sha256;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.runtime.Errors;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.gaul.s3proxy.blobstore.ForwardingBlobStore;
import org.gaul.s3proxy.blobstore.S3Exceptions;
import org.gaul.s3proxy.blobstore.domain.MultipartUpload;
import org.gaul.s3proxy.checksum.FlexChecksum;
import org.gaul.s3proxy.nio2blob.AbstractNio2BlobStore;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.CopyObjectRequest;
import software.amazon.awssdk.services.s3.model.CopyObjectResponse;
import software.amazon.awssdk.services.s3.model.DeleteObjectRequest;
import software.amazon.awssdk.services.s3.model.DeleteObjectResponse;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectRequest;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;

/**
 * S3Proxy's file system backend, changed so that a write or delete of an object is on disk before
 * it is acknowledged. {@link SyncingFileSystemProvider} syncs contents; this class syncs names.
 */
final class DurableBackend extends ForwardingBlobStore {
  private static final Pattern BUILD_OBJECT = Pattern.compile("/builds/[0-9a-f]{16}/");

  private final Path rootDirectory;
  private final PathSyncer syncer;
  private final DiskReserve reserve;
  private final Counter requestCount;
  private final Counter requestedBytes;

  DurableBackend(Path rootDirectory, PathSyncer syncer, PrometheusRegistry registry)
      throws IOException {
    Path syncingRoot =
        new SyncingFileSystemProvider(syncer).newFileSystem(rootDirectory, Map.of()).getPath("/");
    super(new FileSystemBackend(syncingRoot));
    this.rootDirectory = rootDirectory;
    this.syncer = syncer;
    reserve =
        new DiskReserve(
            rootDirectory.resolveSibling("reserve"), rootDirectory.toFile()::getUsableSpace);
    requestCount =
        Counter.builder()
            .name("flipstore_blob_requests_total")
            .help("Object requests")
            .labelNames("operation")
            .register(registry);
    requestedBytes =
        Counter.builder()
            .name("flipstore_blob_requested_bytes_total")
            .help("Size of the ranges that clients started to download")
            .register(registry);
  }

  @Override
  public ResponseInputStream<GetObjectResponse> getBlob(GetObjectRequest request) {
    requestCount.labelValues("get").inc();
    ResponseInputStream<GetObjectResponse> body = super.getBlob(request);
    requestedBytes.inc(Objects.requireNonNullElse(body.response().contentLength(), 0L));
    return body;
  }

  @Override
  public PutObjectResponse putBlob(PutObjectRequest request, InputStream payload) {
    if (!BUILD_OBJECT.matcher(request.key()).find()) {
      long length = Objects.requireNonNullElse(request.contentLength(), 0L);
      reserve.adjustReserve(Math.min(length, BlobStore.MAX_RECORD_BYTES));
    }
    PutObjectResponse response =
        applyDurably("put", request.bucket(), request.key(), () -> super.putBlob(request, payload));
    ModificationStamps.stampFile(getFile(request.bucket(), request.key()));
    return response;
  }

  /** Reports the SHA-256 of the present content if another program has written to the file. */
  @Override
  public HeadObjectResponse blobMetadata(HeadObjectRequest request) {
    HeadObjectResponse response = super.blobMetadata(request);
    Path file = getFile(request.bucket(), request.key());
    if (request.checksumMode() == null || !ModificationStamps.isModified(file)) {
      return response;
    }
    try {
      String checksum = FlexChecksum.SHA256.encodeRaw(Sha256.hashFile(file).toBytes());
      Map<String, String> metadata = new HashMap<>(response.metadata());
      if (checksum.equals(metadata.put(FlexChecksum.SHA256.metadataKey(), checksum))) {
        ModificationStamps.stampFile(file); // Only its time has changed.
      }
      return response.toBuilder().metadata(metadata).checksumSHA256(checksum).build();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public CopyObjectResponse copyBlob(CopyObjectRequest request) {
    return applyDurably(
        "put",
        request.destinationBucket(),
        request.destinationKey(),
        () -> super.copyBlob(request));
  }

  @Override
  public CompleteMultipartUploadResponse completeMultipartUpload(
      MultipartUpload upload, CompleteMultipartUploadRequest request) {
    return applyDurably(
        "put",
        upload.containerName(),
        upload.blobName(),
        () -> super.completeMultipartUpload(upload, request));
  }

  @Override
  public DeleteObjectResponse removeBlob(DeleteObjectRequest request) {
    return applyDurably("delete", request.bucket(), request.key(), () -> super.removeBlob(request));
  }

  private <T> T applyDurably(String operation, String bucket, String key, Supplier<T> change) {
    requestCount.labelValues(operation).inc();
    try {
      return change.get();
    } catch (RuntimeException e) {
      String reason = Errors.describe(e);
      if (!reason.contains("No space left on device")) {
        throw e;
      }
      // S3Proxy would reply only "An internal error occurred".
      throw S3Exceptions.withCode(
          500, "InternalError", "The blob service's disk is full: " + reason, e);
    } finally {
      // Also after a failure, because status 412 tells a conditional writer that the object exists.
      syncAncestors(getFile(bucket, key));
    }
  }

  private Path getFile(String bucket, String key) {
    return rootDirectory.resolve(bucket + "/" + key).normalize();
  }

  private void syncAncestors(Path file) {
    for (Path directory = file.getParent();
        directory != null && directory.startsWith(rootDirectory);
        directory = directory.getParent()) {
      try {
        if (Files.isDirectory(directory)) {
          syncer.syncPath(directory);
        }
      } catch (NoSuchFileException _) {
        // A concurrent delete removed the empty directory.
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private static final class FileSystemBackend extends AbstractNio2BlobStore {
    FileSystemBackend(Path root) {
      super(root);
    }
  }
}
