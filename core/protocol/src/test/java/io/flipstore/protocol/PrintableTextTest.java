package io.flipstore.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PrintableTextTest {
  @Test
  void escapesControlCharactersOnly() {
    assertThat(PrintableText.escapeControls("é$\\\033[2J\233\n" + (char) 0x202e))
        .isEqualTo("é$\\\\u001b[2J\\u009b\\u000a\\u202e");
    assertThat(PrintableText.escapeLines("a\r\nb\n")).isEqualTo("a\\u000d\nb\n");
  }
}
