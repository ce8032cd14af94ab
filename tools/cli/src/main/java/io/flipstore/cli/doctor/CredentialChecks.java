package io.flipstore.cli.doctor;

import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.HostCertificate;
import io.flipstore.runtime.TlsSettings;
import io.flipstore.runtime.auth.TokenSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidator;
import java.security.cert.CertPathValidatorException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Checks the token and certificate files of a configuration. */
final class CredentialChecks {

  private CredentialChecks() {}

  static void checkTokens(Configuration configuration, Findings findings) throws IOException {
    Optional<TokenSet> acceptedTokens = configuration.findPath("tokens_file").map(TokenSet::load);
    Optional<String> token = configuration.readToken();
    if (token.isEmpty()) {
      findings.addWarning("token_file is not set, so only lookups without TLS can work");
      return;
    }
    Path tokenFile = configuration.getPath("token_file");
    checkPrivate(tokenFile, findings);
    if (acceptedTokens.isPresent() && acceptedTokens.get().authenticate(token.get()).isEmpty()) {
      findings.addError("The token in " + tokenFile + " is not in tokens_file");
    } else {
      findings.addOk(tokenFile.toString());
    }
  }

  static void checkTls(TlsSettings tls, Findings findings)
      throws IOException, GeneralSecurityException {
    tls.createSslContext();
    Instant expiry = tls.readEarliestExpiry();
    if (expiry.isBefore(Instant.now())) {
      findings.addError("A certificate expired at " + expiry);
      return;
    }
    if (tls.certificateFile() != null) {
      checkPrivate(tls.requireKeyFile(), findings);
      checkChain(tls.certificateFile(), tls.caFile());
    }
    if (HostCertificate.isExpiryWarningDue(expiry)) {
      findings.addWarning("A certificate expires at " + expiry);
    } else {
      findings.addOk("Valid until " + expiry);
    }
  }

  private static void checkChain(Path certificateFile, Path caFile)
      throws GeneralSecurityException {
    List<X509Certificate> chain = TlsSettings.readCertificates(certificateFile);
    PKIXParameters parameters =
        new PKIXParameters(
            TlsSettings.readCertificates(caFile).stream()
                .map(authority -> new TrustAnchor(authority, null))
                .collect(Collectors.toSet()));
    parameters.setRevocationEnabled(false);
    try {
      CertPathValidator.getInstance("PKIX")
          .validate(CertificateFactory.getInstance("X.509").generateCertPath(chain), parameters);
    } catch (CertPathValidatorException e) {
      throw new GeneralSecurityException(
          certificateFile + " is not valid under " + caFile + ": " + e.getMessage(), e);
    }
  }

  private static void checkPrivate(Path file, Findings findings) throws IOException {
    if (Files.getPosixFilePermissions(file).contains(PosixFilePermission.OTHERS_READ)) {
      findings.addWarning("Every user can read " + file);
    }
  }
}
