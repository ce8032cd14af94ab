package io.flipstore.coordinator.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.runtime.AtomicFiles;
import io.flipstore.runtime.TlsSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import org.apache.zookeeper.server.auth.X509AuthenticationProvider;

/** The ZooKeeper settings that exist only as system properties. */
final class ZooKeeperProperties {
  /**
   * The limit on one transaction, and so on one commit of the state. It is five times the limit of
   * the reconciler on one version of all tables' columns.
   */
  static final int MAX_TRANSACTION_BYTES = 256 << 20;

  /**
   * The credentials of this member's superuser. They never leave the process, and no ACL admits
   * anyone else, so nothing else can read or write through the client port.
   */
  static final String SUPERUSER_CREDENTIALS = "super:" + UUID.randomUUID();

  private static final String CA_FILE_NAME = "zookeeper-ca.pem";

  private ZooKeeperProperties() {}

  /** Must run before any other ZooKeeper class is initialized. */
  static void applyDefaults() {
    // The coordinator logs role changes itself; ZooKeeper warns at each attempt to reach a peer.
    setDefault("org.slf4j.simpleLogger.log.org.apache.zookeeper", "error");
    setDefault(
        "org.slf4j.simpleLogger.log.org.apache.zookeeper.server.quorum.LearnerHandler", "off");
    setDefault("jute.maxbuffer", MAX_TRANSACTION_BYTES);
    setDefault("zookeeper.admin.enableServer", false);
    setDefault("zookeeper.sasl.client", false);
    // An empty directory must read as "no data", not as a valid empty database.
    setDefault("zookeeper.db.autocreate", false);
    setDefault("zookeeper.snapCount", 10_000);
    setDefault("zookeeper.snapSizeLimitInKb", 32 * 1024);
    setDefault("zookeeper.preAllocSize", 1024);
    setDefault("zookeeper.fastleader.maxNotificationInterval", 1000);
    setDefault("zookeeper.cnxTimeout", 2000);
    setDefault("zookeeper.tcpKeepAlive", true);
    // Closing a TLS socket to a paused peer would otherwise delay the next election.
    setDefault("zookeeper.learner.closeSocketAsync", true);
    setDefault("zookeeper.leader.closeSocketAsync", true);
    setDefault("zookeeper.commitProcessor.numWorkerThreads", 1);
    setDefault("zookeeper.nio.numSelectorThreads", 1);
    setDefault("zookeeper.nio.numWorkerThreads", 1);
    System.setProperty("zookeeper.DigestAuthenticationProvider.superDigest", createSuperDigest());
  }

  /** Requires TLS with a certificate of the cluster's CA, on both sides of every connection. */
  static void applyTls(Supplier<TlsSettings.Contents> tls, Path dataDirectory) throws IOException {
    Path identityFile = writeIdentity(tls, dataDirectory);
    for (String prefix : List.of("zookeeper.ssl.", "zookeeper.ssl.quorum.")) {
      System.setProperty(prefix + "keyStore.location", identityFile.toString());
      System.setProperty(prefix + "keyStore.type", "PEM");
      System.setProperty(
          prefix + "trustStore.location", dataDirectory.resolve(CA_FILE_NAME).toString());
      System.setProperty(prefix + "trustStore.type", "PEM");
      System.setProperty(prefix + "clientAuth", "need");
      System.setProperty(prefix + "protocol", "TLSv1.3");
      System.setProperty(prefix + "enabledProtocols", "TLSv1.3");
    }
    System.setProperty("zookeeper.authProvider.x509", X509AuthenticationProvider.class.getName());
    System.setProperty("zookeeper.client.certReload", "true");
    // The client port is on loopback, which the certificate need not name.
    System.setProperty("zookeeper.ssl.hostnameVerification", "false");
    // A connecting peer is identified by the cluster's CA. Its reverse DNS name may differ from
    // the name in its certificate.
    System.setProperty("zookeeper.ssl.quorum.clientHostnameVerification", "false");
  }

  /**
   * Writes the files that ZooKeeper watches, and returns the one with the key and the certificate
   * chain. It reads {@code tls} under the lock, so that a starting member cannot undo a reload.
   */
  static synchronized Path writeIdentity(Supplier<TlsSettings.Contents> tls, Path dataDirectory)
      throws IOException {
    TlsSettings.Contents contents = tls.get();
    AtomicFiles.writeString(dataDirectory.resolve(CA_FILE_NAME), contents.authorities());
    Path identityFile = dataDirectory.resolve("zookeeper-identity.pem");
    AtomicFiles.writeString(identityFile, contents.identity());
    return identityFile;
  }

  private static void setDefault(String name, Object value) {
    System.getProperties().putIfAbsent(name, value.toString());
  }

  // DigestAuthenticationProvider.generateDigest would initialize its class, which reads the
  // superDigest property only once.
  private static String createSuperDigest() {
    try {
      byte[] hash =
          MessageDigest.getInstance("SHA-1").digest(SUPERUSER_CREDENTIALS.getBytes(UTF_8));
      return "super:" + Base64.getEncoder().encodeToString(hash);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
