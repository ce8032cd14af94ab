package io.flipstore.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.runtime.TlsSettings;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.apache.zookeeper.util.PemReader;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemberIdentityTest {
  /** Each layout of the key file has the key as {@code %1$s}, and an old certificate. */
  @ParameterizedTest
  @ValueSource(strings = {"%1$s%2$s", "Bag Attributes\r\n%2$s\r\nKey Attributes\r\n%1$s"})
  @SuppressWarnings("deprecation") // Its replacement is in another artifact.
  void certificateInTheKeyFileIsNotPresented(String layout, @TempDir Path directory)
      throws Exception {
    var expected = new io.netty.handler.ssl.util.SelfSignedCertificate("new.example.test");
    var old = new io.netty.handler.ssl.util.SelfSignedCertificate("old.example.test");
    try {
      Path keyFile =
          Files.writeString(
              directory.resolve("key.pem"),
              layout.formatted(
                  Files.readString(expected.privateKey().toPath()),
                  Files.readString(old.certificate().toPath())));
      Path certificateFile = expected.certificate().toPath();
      TlsSettings tls = new TlsSettings(certificateFile, certificateFile, keyFile);

      File identityFile = ZooKeeperProperties.writeIdentity(tls::readContents, directory).toFile();

      assertThat(PemReader.readCertificateChain(identityFile)).containsExactly(expected.cert());
      assertThat(PemReader.loadPrivateKey(identityFile, Optional.empty()).getEncoded())
          .isEqualTo(expected.key().getEncoded());
    } finally {
      expected.delete();
      old.delete();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", " \n", "\t\r\n", "\n  ", "\n \n"})
  @SuppressWarnings("deprecation") // Its replacement is in another artifact.
  void whitespaceBeforeTheFooterIsIgnored(String whitespace, @TempDir Path directory)
      throws Exception {
    var expected = new io.netty.handler.ssl.util.SelfSignedCertificate("new.example.test");
    try {
      Path certificateFile = expected.certificate().toPath();
      Path keyFile = expected.privateKey().toPath();
      for (Path file : List.of(certificateFile, keyFile)) {
        Files.writeString(
            file, Files.readString(file).replace("\n-----END", whitespace + "-----END"));
      }
      Path caFile =
          Files.writeString(
              directory.resolve("ca.pem"), Files.readString(certificateFile).repeat(2));
      TlsSettings tls = new TlsSettings(caFile, certificateFile, keyFile);

      File identityFile = ZooKeeperProperties.writeIdentity(tls::readContents, directory).toFile();

      assertThat(PemReader.readCertificateChain(identityFile)).containsExactly(expected.cert());
      assertThat(PemReader.loadPrivateKey(identityFile, Optional.empty()).getEncoded())
          .isEqualTo(expected.key().getEncoded());
      assertThat(PemReader.readCertificateChain(directory.resolve("zookeeper-ca.pem").toFile()))
          .containsExactly(expected.cert(), expected.cert());
    } finally {
      expected.delete();
    }
  }
}
