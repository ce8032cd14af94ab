package io.flipstore.localcluster.init;

import io.flipstore.runtime.AtomicFiles;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.SignatureException;
import java.security.interfaces.ECPublicKey;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.bouncycastle.util.io.pem.PemWriter;

/** A cluster's private certificate authority, stored as PEM files. Keys are ECDSA P-256. */
final class CertificateAuthority {
  static final String CA_FILE = "ca.pem";
  static final String CA_KEY_FILE = "ca-key.pem";
  static final String HOST_CERTIFICATE_FILE = "host.pem";
  static final String HOST_KEY_FILE = "host-key.pem";

  private static final Duration CA_VALIDITY = Duration.ofDays(3650);
  private static final Duration HOST_VALIDITY = Duration.ofDays(820);
  private static final Duration CLOCK_SKEW_ALLOWANCE = Duration.ofDays(1);
  private static final String SIGNATURE_ALGORITHM = "SHA256withECDSA";
  private static final int MAX_COMMON_NAME_LENGTH = 64;

  private final Path directory;

  CertificateAuthority(Path directory) {
    this.directory = directory;
  }

  void createIfMissing() throws IOException {
    if (Files.exists(directory.resolve(CA_FILE))) {
      return;
    }
    try {
      KeyPair keys = generateKeyPair();
      X500Name name = createName("Flipstore cluster CA");
      X509v3CertificateBuilder certificate =
          startCertificate(name, name, keys, CA_VALIDITY)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      writePrivateKey(directory.resolve(CA_KEY_FILE), keys);
      writeCertificate(directory.resolve(CA_FILE), certificate, keys.getPrivate());
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("Cannot create the certificate authority: " + e.getMessage(), e);
    }
  }

  /**
   * Writes a key and a certificate for {@code host} and loopback to {@code outputDirectory}.
   *
   * @param isClusterMember whether the certificate may also authenticate a client, as ZooKeeper's
   *     connections require
   */
  void issueCertificate(String host, boolean isClusterMember, Path outputDirectory)
      throws IOException {
    KeyPurposeId[] purposes =
        isClusterMember
            ? new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth}
            : new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth};
    try {
      PrivateKey issuerKey =
          KeyFactory.getInstance("EC")
              .generatePrivate(new PKCS8EncodedKeySpec(readPem(CA_KEY_FILE).getFirst()));
      X509CertificateHolder issuer = findIssuer(issuerKey);
      KeyPair keys = generateKeyPair();
      X509v3CertificateBuilder certificate =
          startCertificate(issuer.getSubject(), createName(host), keys, HOST_VALIDITY)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
              .addExtension(Extension.subjectAlternativeName, false, createAlternativeNames(host))
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils()
                      .createAuthorityKeyIdentifier(issuer.getSubjectPublicKeyInfo()));
      writePrivateKey(outputDirectory.resolve(HOST_KEY_FILE), keys);
      writeCertificate(outputDirectory.resolve(HOST_CERTIFICATE_FILE), certificate, issuerKey);
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("Cannot issue a certificate for " + host + ": " + e.getMessage(), e);
    }
  }

  /** Returns the certificate of {@code key}. While a CA is being replaced, the file holds two. */
  private X509CertificateHolder findIssuer(PrivateKey key)
      throws IOException, GeneralSecurityException {
    Signature signature = Signature.getInstance(SIGNATURE_ALGORITHM);
    signature.initSign(key);
    byte[] signed = signature.sign();
    for (byte[] encoded : readPem(CA_FILE)) {
      X509CertificateHolder candidate = new X509CertificateHolder(encoded);
      PublicKey publicKey =
          new JcaX509CertificateConverter().getCertificate(candidate).getPublicKey();
      if (publicKey instanceof ECPublicKey) {
        Signature verifier = Signature.getInstance(SIGNATURE_ALGORITHM);
        verifier.initVerify(publicKey);
        try {
          if (verifier.verify(signed)) {
            return candidate;
          }
        } catch (SignatureException e) {
          // The candidate's key is on a smaller curve.
        }
      }
    }
    throw new IOException(
        "No certificate in %s matches %s"
            .formatted(directory.resolve(CA_FILE), directory.resolve(CA_KEY_FILE)));
  }

  private static X509v3CertificateBuilder startCertificate(
      X500Name issuer, X500Name subject, KeyPair keys, Duration validity)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(128, new SecureRandom()),
            Date.from(now.minus(CLOCK_SKEW_ALLOWANCE)),
            Date.from(now.plus(validity)),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static X500Name createName(String commonName) {
    int length = Math.min(commonName.length(), MAX_COMMON_NAME_LENGTH);
    return new X500NameBuilder().addRDN(BCStyle.CN, commonName.substring(0, length)).build();
  }

  private static GeneralNames createAlternativeNames(String host) {
    return new GeneralNames(
        Stream.of(host, "localhost", "127.0.0.1")
            .distinct()
            .map(name ->
                new GeneralName(
                    IPAddress.isValid(name) ? GeneralName.iPAddress : GeneralName.dNSName, name))
            .toArray(GeneralName[]::new));
  }

  private static KeyPair generateKeyPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  /** Returns the content of each block. There is at least one. */
  private List<byte[]> readPem(String fileName) throws IOException {
    Path file = directory.resolve(fileName);
    try (PemReader reader = new PemReader(Files.newBufferedReader(file))) {
      List<byte[]> blocks = new ArrayList<>();
      for (PemObject object = reader.readPemObject();
          object != null;
          object = reader.readPemObject()) {
        blocks.add(object.getContent());
      }
      if (blocks.isEmpty()) {
        throw new IOException(file + " is not a PEM file");
      }
      return blocks;
    }
  }

  private static void writePrivateKey(Path file, KeyPair keys) throws IOException {
    writePem(file, new PemObject("PRIVATE KEY", keys.getPrivate().getEncoded()));
  }

  private static void writeCertificate(
      Path file, X509v3CertificateBuilder certificate, PrivateKey issuerKey)
      throws IOException, OperatorCreationException {
    var signer = new JcaContentSignerBuilder(SIGNATURE_ALGORITHM).build(issuerKey);
    writePem(file, new PemObject("CERTIFICATE", certificate.build(signer).getEncoded()));
  }

  private static void writePem(Path file, PemObject object) throws IOException {
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      writer.writeObject(object);
    }
    AtomicFiles.writeString(file, text.toString());
  }
}
