package io.flipstore.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.cli.admin.KeysFile.Syntax;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeysFileTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "a@b.c\nzoë 7\n",
        "a@b.c\nzoë 7",
        "a@b.c\r\nzoë 7\r\n",
        "a@b.c\rzoë 7\r",
        "\ufeffa@b.c\r\r\n\n\ufeffzoë 7\n\n"
      })
  void readsTheSameKeysFromEveryVariant(String content) throws IOException {
    assertThat(readKeys(content.getBytes(UTF_8), Syntax.TEXT))
        .containsExactly("a@b.c".getBytes(UTF_8), "zoë 7".getBytes(UTF_8));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "secret ",
        " secret",
        "secret\u00a0",
        "sec\u200bret",
        "\"secret\"",
        "'secret",
        "=\"secret\"",
        "secret,2027",
        "secret;",
        "secret\u00a07",
        "secrete\u0308",
        "secret\t1",
        "{\"id\":\"secret\"}",
        "secret\u001a",
        "1.23457E+11",
        "123.0"
      })
  void refusesALineThatMayNotBeTheKeyUnlessItIsVerbatim(String line) throws IOException {
    byte[] content = ("first\r\n" + line + "\r\n").getBytes(UTF_8);
    assertThatThrownBy(() -> readKeys(content, Syntax.TEXT))
        .hasMessageContainingAll("keys.txt, line 2", "--verbatim")
        .hasMessageNotContaining("secret");
    assertThat(readKeys(content, Syntax.VERBATIM).getLast()).isEqualTo(line.getBytes(UTF_8));
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-16", "UTF-16LE", "windows-1252"})
  void refusesOtherEncodings(String encoding) {
    byte[] content = "zoe\nzoë\n".getBytes(Charset.forName(encoding));
    assertThatThrownBy(() -> readKeys(content, Syntax.VERBATIM)).hasMessageContaining("not UTF-8");
  }

  @Test
  void readsBinaryKeysInBase64() throws IOException {
    assertThat(readKeys("\ufeff/wAK \r\n".getBytes(UTF_8), Syntax.BASE64))
        .containsExactly(new byte[] {-1, 0, '\n'});
    assertThatThrownBy(() -> readKeys("a-b".getBytes(UTF_8), Syntax.BASE64))
        .hasMessageContainingAll("line 1", "not valid Base64");
  }

  @Test
  void refusesAnEmptyFileAndLongKeys() {
    assertThatThrownBy(() -> readKeys("\n".getBytes(UTF_8), Syntax.TEXT))
        .hasMessageContaining("no keys");
    for (int length : List.of(4097, 100_000)) {
      assertThatThrownBy(() -> readKeys("k".repeat(length).getBytes(UTF_8), Syntax.TEXT))
          .hasMessageContainingAll("line 1", "bytes");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"cookie", "\ufeffCookie", "\n\"COOKIE\""})
  void refusesTheKeyColumnAsFirstLineUnlessItIsDeclared(String header) throws IOException {
    byte[] content = (header + "\r\ncookie\r\n").getBytes(UTF_8);
    assertThatThrownBy(() -> readKeys(content, Syntax.TEXT)).hasMessageContaining("--header");
    assertThat(readKeys(content, Syntax.VERBATIM)).hasSize(2);
    assertThat(readKeys(content, Syntax.TEXT, true)).containsExactly("cookie".getBytes(UTF_8));
  }

  private static List<byte[]> readKeys(byte[] content, Syntax syntax) throws IOException {
    return readKeys(content, syntax, false);
  }

  private static List<byte[]> readKeys(byte[] content, Syntax syntax, boolean hasHeader)
      throws IOException {
    return KeysFile.readKeys(
        new ByteArrayInputStream(content),
        "keys.txt",
        syntax,
        new KeysFile.Header(hasHeader, "cookie"));
  }
}
