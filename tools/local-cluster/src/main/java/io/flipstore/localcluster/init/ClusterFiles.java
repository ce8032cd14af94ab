package io.flipstore.localcluster.init;

import static io.flipstore.localcluster.init.CertificateAuthority.CA_FILE;
import static io.flipstore.localcluster.init.CertificateAuthority.CA_KEY_FILE;
import static io.flipstore.localcluster.init.CertificateAuthority.HOST_CERTIFICATE_FILE;
import static io.flipstore.localcluster.init.CertificateAuthority.HOST_KEY_FILE;

import io.flipstore.runtime.AtomicFiles;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.CoordinatorAddress;
import io.flipstore.runtime.FileLocks;
import io.flipstore.runtime.auth.Principal;
import io.flipstore.runtime.auth.Right;
import io.flipstore.runtime.auth.TokenLimits;
import io.flipstore.runtime.auth.TokenSet;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** The directory that holds a cluster's configuration files, tokens and certificates. */
public final class ClusterFiles {
  /** The default of a new cluster, whose configuration always states its count. */
  public static final int DEFAULT_GROUPS_PER_ZONE = 1;

  private static final String TOKENS_FILE = "tokens.yaml";
  private static final List<String> READER_OVERRIDES = List.of("blob_store=", "coordinators=");
  private static final Pattern HOST_NAME =
      Pattern.compile("(\\*\\.)?[A-Za-z0-9][A-Za-z0-9.-]{0,252}");

  private final Path directory;

  public ClusterFiles(Path directory) {
    this.directory = directory;
  }

  /** Returns the settings that every cluster has, except for the blob store. */
  public static Configuration createClusterConfiguration(
      String clusterId,
      List<String> bootstrap,
      List<CoordinatorAddress> coordinators,
      int groupsPerZone) {
    return Configuration.createEmpty()
        .withSetting("cluster_id", clusterId)
        .withSetting("bootstrap", bootstrap)
        .withSetting("coordinators", coordinators)
        .withOverrides(List.of("swap.groups_per_zone=" + groupsPerZone));
  }

  /** Returns the overrides that select the bundled blob service at {@code address}. */
  public static List<String> createBlobServiceOverrides(
      String address, String secretKey, boolean isTlsEnabled) {
    return List.of(
        "blob_store.bucket=flipstore",
        "blob_store.region=us-east-1",
        "blob_store.endpoints=[\"" + (isTlsEnabled ? "https://" : "http://") + address + "\"]",
        "blob_store.access_key=flipstore",
        "blob_store.secret_key=" + secretKey,
        "blob_store.ca_file=" + (isTlsEnabled ? CA_FILE : ""));
  }

  /**
   * Returns {@code host} if it is a DNS name, which may start with {@code *.}, or an IP address.
   */
  public static String checkHost(String host) {
    if (!HOST_NAME.matcher(host).matches()
        && !(host.matches("[0-9A-Fa-f:.]+") && NetUtil.isValidIpV6Address(host))) {
      throw new IllegalArgumentException(
          "Invalid host '" + host + "': expected a DNS name or an IP address");
    }
    return host;
  }

  public Path getConfigFile(ConfigProfile profile) {
    return directory.resolve(profile.getConfigFileName());
  }

  public Path getTokensFile() {
    return directory.resolve(TOKENS_FILE);
  }

  /** Fails if a new cluster would overwrite one of its files, or one of {@code otherFileNames}. */
  public void checkNoFileExists(String... otherFileNames) throws IOException {
    List<String> fileNames = new ArrayList<>(List.of(otherFileNames));
    fileNames.addAll(
        List.of(TOKENS_FILE, CA_FILE, CA_KEY_FILE, HOST_CERTIFICATE_FILE, HOST_KEY_FILE));
    for (ConfigProfile profile : ConfigProfile.values()) {
      fileNames.addAll(List.of(profile.getConfigFileName(), profile.getTokenFileName()));
    }
    for (String fileName : fileNames) {
      if (Files.exists(directory.resolve(fileName))) {
        throw new IOException(
            "Refusing to overwrite " + directory.resolve(fileName) + ". Choose another --dir");
      }
    }
  }

  /** Creates one token for each profile, unless the tokens file exists. */
  public void createTokensIfMissing() throws IOException {
    if (Files.exists(getTokensFile())) {
      return;
    }
    TokenSet tokens = TokenSet.EMPTY;
    for (ConfigProfile profile : ConfigProfile.values()) {
      String token = TokenSet.generateToken();
      AtomicFiles.writeString(directory.resolve(profile.getTokenFileName()), token + "\n");
      List<Right> rights = List.of(profile.getRight());
      tokens = tokens.withToken(profile.toString(), token, rights, List.of(Principal.ALL_TABLES));
    }
    tokens.write(getTokensFile());
  }

  /** Edits the tokens file under a lock, so that a concurrent edit cannot undo a revocation. */
  public void updateTokens(UnaryOperator<TokenSet> update) throws IOException {
    if (!Files.exists(getTokensFile())) {
      throw new NoSuchFileException(getTokensFile().toString());
    }
    try (var _ = FileLocks.acquireLock(directory.resolve("tokens.lock"))) {
      update.apply(TokenSet.load(getTokensFile())).write(getTokensFile());
      copyTokensToHostBundles();
    }
  }

  /** Writes each profile's file: the settings of {@code cluster} that it needs, and its secrets. */
  public void writeConfigFiles(Configuration cluster, boolean isTlsEnabled) throws IOException {
    if (isTlsEnabled) {
      new CertificateAuthority(directory).createIfMissing();
    }
    for (ConfigProfile profile : ConfigProfile.values()) {
      List<String> overrides = new ArrayList<>();
      overrides.add("token_file=" + profile.getTokenFileName());
      if (profile.getRight() == Right.READ) {
        overrides.addAll(READER_OVERRIDES);
      }
      if (profile.isService()) {
        overrides.add("tokens_file=" + TOKENS_FILE);
      }
      if (isTlsEnabled) {
        overrides.add("tls.ca_file=" + CA_FILE);
      }
      if (isTlsEnabled && profile.isService()) {
        overrides.add("tls.certificate_file=" + HOST_CERTIFICATE_FILE);
        overrides.add("tls.key_file=" + HOST_KEY_FILE);
      }
      cluster.withOverrides(overrides).write(getConfigFile(profile));
    }
  }

  /** Issues the certificate of processes that run from this directory, on loopback. */
  public void issueLoopbackCertificate() throws IOException {
    new CertificateAuthority(directory).issueCertificate("localhost", true, directory);
  }

  /**
   * Writes the files that {@code host} needs, with a new certificate, and returns their directory.
   */
  public Path writeHostBundle(ConfigProfile profile, String host) throws IOException {
    Path bundle =
        directory.resolve(profile + "s").resolve(checkHost(host).replace("*", "_wildcard"));
    copyProfile(profile, bundle);
    copyFile(TOKENS_FILE, bundle);
    if (isTlsEnabled()) {
      new CertificateAuthority(directory)
          .issueCertificate(host, profile == ConfigProfile.NODE, bundle);
    }
    return bundle;
  }

  /** Writes the files that an application needs, and returns their directory. */
  public Path writeClientBundle() throws IOException {
    Path bundle = directory.resolve(ConfigProfile.CLIENT.toString());
    copyProfile(ConfigProfile.CLIENT, bundle);
    if (isTlsEnabled()) {
      Path file = bundle.resolve(ConfigProfile.CLIENT.getConfigFileName());
      Configuration.load(file)
          .withOverrides(List.of("gateway.require_caller_token=true"))
          .write(file);
    }
    return bundle;
  }

  /**
   * Creates the token {@code name} for {@code tables}, writes the files that its holder needs, and
   * returns their directory.
   *
   * @param isPublisher whether the holder also builds and publishes, and so gets the bucket's
   *     settings
   */
  public Path writeScopedBundle(
      String name, List<String> tables, boolean isPublisher, TokenLimits limits)
      throws IOException {
    String baseName = isPublisher ? "publisher" : "client";
    Configuration configuration =
        Configuration.load(getConfigFile(isPublisher ? ConfigProfile.ADMIN : ConfigProfile.CLIENT))
            .withOverrides(isPublisher ? List.of() : READER_OVERRIDES)
            .withSetting("token_file", baseName + ".token");
    String token = TokenSet.generateToken();
    List<Right> rights = isPublisher ? List.of(Right.READ, Right.PUBLISH) : List.of(Right.READ);
    updateTokens(tokens -> tokens.withToken(name, token, rights, tables).withLimits(name, limits));
    Path bundle = directory.resolve(baseName + "s").resolve(name);
    AtomicFiles.writeString(bundle.resolve(baseName + ".token"), token + "\n");
    configuration.write(bundle.resolve(baseName + ".yaml"));
    if (isTlsEnabled()) {
      copyFile(CA_FILE, bundle);
    }
    return bundle;
  }

  private void copyTokensToHostBundles() throws IOException {
    for (ConfigProfile profile : List.of(ConfigProfile.NODE, ConfigProfile.GATEWAY)) {
      Path parent = directory.resolve(profile + "s");
      if (Files.isDirectory(parent)) {
        try (var bundles =
            Files.newDirectoryStream(parent, bundle -> Files.exists(bundle.resolve(TOKENS_FILE)))) {
          for (Path bundle : bundles) {
            copyFile(TOKENS_FILE, bundle);
          }
        }
      }
    }
  }

  private boolean isTlsEnabled() {
    return Files.exists(directory.resolve(CA_FILE));
  }

  private void copyProfile(ConfigProfile profile, Path bundle) throws IOException {
    copyFile(profile.getConfigFileName(), bundle);
    copyFile(profile.getTokenFileName(), bundle);
    if (isTlsEnabled()) {
      copyFile(CA_FILE, bundle);
    }
  }

  private void copyFile(String fileName, Path bundle) throws IOException {
    AtomicFiles.write(bundle.resolve(fileName), Files.readAllBytes(directory.resolve(fileName)));
  }
}
