package io.flipstore.objectstore;

import io.flipstore.format.Sha256;
import io.flipstore.protocol.Digests;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.AbortMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.NoSuchUploadException;
import software.amazon.awssdk.services.s3.model.UploadPartRequest;

/** Buffers one part at a time. An object that fits in one part is sent with a single PUT. */
final class S3Upload extends BlobUpload {
  /** S3 requires at least 5 MiB in every part but the last. */
  static final int PART_BYTES = 8 * 1024 * 1024;

  static final int MAX_PART_COUNT = 10_000;
  private static final int INITIAL_BUFFER_BYTES = 64 * 1024;

  private final S3Location location;
  private final int partBytes;
  private final int maxPartCount;
  private final List<CompletedPart> parts = new ArrayList<>();
  private byte[] buffer;
  private int bufferedBytes;
  private @Nullable String uploadId;
  private boolean isClosed;

  S3Upload(S3Location location, int partBytes, int maxPartCount) {
    this.location = location;
    this.partBytes = partBytes;
    this.maxPartCount = maxPartCount;
    buffer = new byte[Math.min(INITIAL_BUFFER_BYTES, partBytes)];
  }

  @Override
  public void write(byte[] source, int offset, int length) throws IOException {
    Objects.checkFromIndexSize(offset, length, source.length);
    checkOpen();
    int copiedBytes = 0;
    while (copiedBytes < length) {
      if (bufferedBytes == partBytes) {
        uploadPart();
      } else if (bufferedBytes == buffer.length) {
        buffer = Arrays.copyOf(buffer, partBytes);
      }
      int count = Math.min(length - copiedBytes, buffer.length - bufferedBytes);
      System.arraycopy(source, offset + copiedBytes, buffer, bufferedBytes, count);
      bufferedBytes += count;
      copiedBytes += count;
    }
  }

  @Override
  public void complete() throws IOException {
    complete(Set.of());
  }

  void complete(Set<S3Location.PutOption> options) throws IOException {
    checkOpen();
    if (uploadId == null) {
      location.withLongRetries().putObject(createBody(), hashBuffer(), options);
    } else {
      uploadPart();
      CompleteMultipartUploadRequest request =
          CompleteMultipartUploadRequest.builder()
              .bucket(location.bucket())
              .key(location.key())
              .uploadId(uploadId)
              .multipartUpload(upload -> upload.parts(parts))
              .ifNoneMatch(options.contains(S3Location.PutOption.IF_ABSENT) ? "*" : null)
              .overrideConfiguration(location.createOverrides((long) parts.size() * partBytes))
              .build();
      location
          .withLongRetries()
          .sendRequest("complete upload of", client -> client.completeMultipartUpload(request));
    }
    isClosed = true;
  }

  @Override
  public void close() throws IOException {
    boolean wasClosed = isClosed;
    isClosed = true;
    if (!wasClosed && uploadId != null) {
      abortUpload(location, uploadId);
    }
  }

  static void abortUpload(S3Location location, String uploadId) throws IOException {
    AbortMultipartUploadRequest request =
        AbortMultipartUploadRequest.builder()
            .bucket(location.bucket())
            .key(location.key())
            .uploadId(uploadId)
            .overrideConfiguration(location.createOverrides())
            .build();
    try {
      location.sendRequest("abort upload of", client -> client.abortMultipartUpload(request));
    } catch (IOException e) {
      if (!(e.getCause() instanceof NoSuchUploadException)) {
        throw e;
      }
    }
  }

  private void uploadPart() throws IOException {
    if (parts.size() == maxPartCount) {
      throw new IOException(
          "Object "
              + location
              + " exceeds the limit of "
              + (long) maxPartCount * partBytes
              + " bytes");
    }
    if (uploadId == null) {
      CreateMultipartUploadRequest request =
          CreateMultipartUploadRequest.builder()
              .checksumAlgorithm(ChecksumAlgorithm.SHA256)
              .bucket(location.bucket())
              .key(location.key())
              .overrideConfiguration(location.createOverrides())
              .build();
      uploadId =
          location
              .withLongRetries()
              .sendRequest("start upload of", client -> client.createMultipartUpload(request))
              .uploadId();
    }
    int partNumber = parts.size() + 1;
    String checksum = S3Location.encodeChecksum(hashBuffer());
    UploadPartRequest request =
        UploadPartRequest.builder()
            .bucket(location.bucket())
            .key(location.key())
            .uploadId(uploadId)
            .partNumber(partNumber)
            .checksumSHA256(checksum)
            .overrideConfiguration(location.createOverrides(bufferedBytes))
            .build();
    String entityTag =
        location
            .withLongRetries()
            .sendRequest(
                "write part " + partNumber + " of",
                client -> client.uploadPart(request, createBody()))
            .eTag();
    parts.add(
        CompletedPart.builder()
            .partNumber(partNumber)
            .eTag(entityTag)
            .checksumSHA256(checksum)
            .build());
    bufferedBytes = 0;
  }

  private Sha256 hashBuffer() {
    MessageDigest digest = Digests.createSha256();
    digest.update(buffer, 0, bufferedBytes);
    return Sha256.fromDigest(digest);
  }

  /** Wraps the buffer, which {@link RequestBody#fromBytes} would copy. */
  private RequestBody createBody() {
    return RequestBody.fromContentProvider(
        () -> new ByteArrayInputStream(buffer, 0, bufferedBytes),
        bufferedBytes,
        "application/octet-stream");
  }

  private void checkOpen() throws IOException {
    if (isClosed) {
      throw new IOException("Upload of " + location + " is closed");
    }
  }
}
