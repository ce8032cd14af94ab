package io.flipstore.blobservice;

import org.gaul.s3proxy.AccessGrant;
import org.gaul.s3proxy.BlobStoreLocator;
import org.gaul.s3proxy.S3ErrorCode;
import org.gaul.s3proxy.S3ProxyException;
import org.jspecify.annotations.Nullable;

/**
 * Admits one access key and no unsigned request. By default S3Proxy treats the file permissions of
 * other local users as a public ACL.
 */
final class PrivateAccessLocator implements BlobStoreLocator {
  private final String accessKey;
  private final AccessGrant grant;

  PrivateAccessLocator(String accessKey, AccessGrant grant) {
    this.accessKey = accessKey;
    this.grant = grant;
  }

  @Override
  public @Nullable AccessGrant locateBlobStore(
      @Nullable String identity, @Nullable String bucket, @Nullable String key) {
    return accessKey.equals(identity) ? grant : null;
  }

  @Override
  public AccessGrant locateAnonymousBlobStore(@Nullable String bucket, @Nullable String key) {
    throw new S3ProxyException(S3ErrorCode.ACCESS_DENIED);
  }
}
