package io.flipstore.objectstore;

import java.util.concurrent.CompletableFuture;
import software.amazon.awssdk.http.auth.aws.scheme.AwsV4AuthScheme;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.AsyncSignRequest;
import software.amazon.awssdk.http.auth.spi.signer.AsyncSignedRequest;
import software.amazon.awssdk.http.auth.spi.signer.SignRequest;
import software.amazon.awssdk.http.auth.spi.signer.SignedRequest;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.identity.spi.IdentityProvider;
import software.amazon.awssdk.identity.spi.IdentityProviders;

/**
 * Signature Version 4 for a request whose signed headers already hold the body's SHA-256. Without
 * TLS the SDK would also sign each chunk of the body, so both sides would hash it once more.
 *
 * <p>A request selects it with a header, and all others are signed as usual. The plugin of one
 * request cannot install it, because that changes the schemes of the whole client.
 */
final class UnsignedBodyScheme implements AwsV4AuthScheme, AwsV4HttpSigner {
  static final UnsignedBodyScheme INSTANCE = new UnsignedBodyScheme();
  static final String HEADER_NAME = "x-amz-content-sha256";
  static final String HEADER_VALUE = "UNSIGNED-PAYLOAD";

  private final AwsV4AuthScheme standardScheme = AwsV4AuthScheme.create();

  private UnsignedBodyScheme() {}

  @Override
  public String schemeId() {
    return standardScheme.schemeId();
  }

  @Override
  public IdentityProvider<AwsCredentialsIdentity> identityProvider(IdentityProviders providers) {
    return standardScheme.identityProvider(providers);
  }

  @Override
  public AwsV4HttpSigner signer() {
    return this;
  }

  @Override
  public SignedRequest sign(SignRequest<? extends AwsCredentialsIdentity> request) {
    if (!request.request().matchingHeaders(HEADER_NAME).contains(HEADER_VALUE)) {
      return standardScheme.signer().sign(request);
    }
    SignedRequest headers =
        standardScheme
            .signer()
            .sign(
                request.toBuilder()
                    .payload(null)
                    .putProperty(PAYLOAD_SIGNING_ENABLED, false)
                    .putProperty(CHUNK_ENCODING_ENABLED, false)
                    .build());
    return headers.toBuilder().payload(request.payload().orElse(null)).build();
  }

  @Override
  public CompletableFuture<AsyncSignedRequest> signAsync(
      AsyncSignRequest<? extends AwsCredentialsIdentity> request) {
    return standardScheme.signer().signAsync(request);
  }
}
