package io.flipstore.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.protocol.wire.ProtocolException;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RespDecoderTest {
  @Test
  void decodesTheSameCommandsFromSlicesOfAnySize() {
    byte[] input =
        "*2\r\n$3\r\nGET\r\n$12\r\nt:a\r\n*$bcdef\r\n*0\r\n*-1\r\n\r\nPING  x\r\n*2\r\n$4\r\nECHO\r\n$0\r\n\r\n"
            .getBytes(UTF_8);
    for (int sliceBytes = 1; sliceBytes <= input.length; sliceBytes++) {
      EmbeddedChannel channel = createChannel();
      for (int offset = 0; offset < input.length; offset += sliceBytes) {
        channel.writeInbound(
            Unpooled.copiedBuffer(input, offset, Math.min(sliceBytes, input.length - offset)));
      }
      assertThat(listCommands(channel))
          .containsExactly(
              List.of("GET", "t:a\r\n*$bcdef"), List.of("PING", "x"), List.of("ECHO", ""));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "*\r\n",
        "*x\r\n",
        "*-2\r\n",
        "*1\n$1\r\n",
        "*18446744073709551617\r\n",
        "*1\r\n$-1\r\n",
        "*1\r\n$4294967297\r\n",
        "*1\r\n$1\r\nab\r\n",
        "*1\r\n*1\r\n",
        "*1\r\nPING\r\n",
        "$1\r\na\r\n",
        ":1\r\n",
        "PING\n",
        "\n"
      })
  void malformedInputEndsAllDecoding(String input) {
    EmbeddedChannel channel = createChannel();
    assertThatThrownBy(() -> channel.writeInbound(Unpooled.copiedBuffer(input, UTF_8)))
        .hasCauseInstanceOf(ProtocolException.class);
    channel.writeInbound(Unpooled.copiedBuffer("PING\r\n", UTF_8));
    assertThat(listCommands(channel)).isEmpty();
  }

  @Test
  void refusesAnEndlessInlineCommand() {
    assertThatThrownBy(
            () -> createChannel().writeInbound(Unpooled.copiedBuffer("x".repeat(65_537), UTF_8)))
        .hasMessageContaining("inline command exceeds 65536 bytes");
  }

  private static EmbeddedChannel createChannel() {
    EmbeddedChannel channel = new EmbeddedChannel();
    MemoryAccount memory =
        new MemoryAccount(new MemoryBudget(1 << 20), channel, () -> {}, () -> {});
    channel.pipeline().addLast(new RespDecoder(new PartialRequest(memory)));
    return channel;
  }

  private static List<List<String>> listCommands(EmbeddedChannel channel) {
    return channel.inboundMessages().stream()
        .map(command ->
            ((RespCommand) command).words().stream().map(word -> new String(word, UTF_8)).toList())
        .toList();
  }
}
