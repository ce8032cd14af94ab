package io.flipstore.input.row;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import org.junit.jupiter.api.Test;

class JsonStringsTest {
  /** The search and the copy read whole words, which can extend past a field. */
  @Test
  void quotesEverySliceWithoutItsNeighbours() {
    String text = "ab\"c\\0123456789abcdefghij\n\u0001klmnopqrstuvwx\"yz";
    byte[] bytes = text.getBytes(UTF_8);
    for (int start = 0; start <= bytes.length; start++) {
      for (int end = start; end <= bytes.length; end++) {
        ByteBuilder output = new ByteBuilder();
        JsonStrings.appendQuoted(output, bytes, start, end - start);
        output.appendDecimal(Long.MIN_VALUE);

        char[] escaped = JsonStringEncoder.getInstance().quoteAsString(text.substring(start, end));
        assertThat(new String(output.getArray(), 0, output.getLength(), UTF_8))
            .isEqualTo('"' + new String(escaped) + '"' + Long.MIN_VALUE);
      }
    }
  }
}
