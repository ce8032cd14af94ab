package io.flipstore.promisecheck.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** Reissues host certificates with the cluster's CA. */
public final class Certificates {
  private Certificates() {}

  /** Replaces the certificate of {@code node} by one that differs only in its expiry. */
  public static void setExpiry(Configuration configuration, Node node, Instant expiry)
      throws IOException, OperatorCreationException {
    Path file = configuration.getHostDirectory(node).resolve("host.pem");
    var original = (X509CertificateHolder) readPem(file);
    var builder =
        new X509v3CertificateBuilder(
            original.getIssuer(),
            original.getSerialNumber(),
            original.getNotBefore(),
            Date.from(expiry),
            original.getSubject(),
            original.getSubjectPublicKeyInfo());
    for (ASN1ObjectIdentifier id : original.getExtensions().getExtensionOIDs()) {
      builder.addExtension(original.getExtension(id));
    }
    PrivateKey key =
        new JcaPEMKeyConverter()
            .getPrivateKey(
                (PrivateKeyInfo) readPem(configuration.directory().resolve("ca-key.pem")));
    try (var writer = new JcaPEMWriter(Files.newBufferedWriter(file))) {
      writer.writeObject(builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
    }
  }

  private static Object readPem(Path file) throws IOException {
    try (var parser = new PEMParser(Files.newBufferedReader(file))) {
      return parser.readObject();
    }
  }
}
