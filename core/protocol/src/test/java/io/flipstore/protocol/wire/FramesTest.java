package io.flipstore.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FramesTest {
  private static final ErrorReply ERROR = new ErrorReply(ErrorCode.LEASE_EXPIRED, 7, 8, "détail");

  @Test
  void decodesEveryFrameThatWasEncoded() {
    assertThat(decodeFrames(encodeFrames()))
        .containsExactly(
            new Hello("token"),
            new HelloReply("cluster", "server"),
            ERROR,
            List.of(4, 5L, -6L, 9000L, 3000L, Lane.BATCH),
            1.0,
            9L,
            List.of(10L, 300, 1));
  }

  @Test
  void ignoresUnknownFlagsAndTrailingBytesOfHello() {
    String payload = "464c4950" + "0002" + "0174";
    ByteBuf out = Unpooled.buffer();
    new Hello("t").writeFrame(out);
    assertThat(ByteBufUtil.hexDump(Frames.slicePayload(out, 0))).isEqualTo(payload);
    assertThat(
            Hello.readPayload(Unpooled.wrappedBuffer(ByteBufUtil.decodeHexDump(payload + "e807"))))
        .isEqualTo(new Hello("t"));
  }

  @Test
  void originKeepsTheOtherFieldsOfALookup() {
    ByteBuf out = Unpooled.buffer().writeByte(0);
    Frames.writeTimedLookup(out, 3, 5, -6, new byte[4], 9000, 3000, Lane.BATCH);
    assertThat(Frames.hasLookupOrigin(out, 1)).isFalse();
    Frames.addLookupOrigin(out, 1, -77, 1234);
    assertThat(Frames.hasLookupOrigin(out, 1)).isTrue();
    assertThat(Frames.getLookupCallerId(out, 1)).isEqualTo(-77);
    assertThat(Frames.getLookupCachedCount(out, 1)).isEqualTo(1234);
    assertThat(decodeFrames(out.skipBytes(1)))
        .containsExactly(List.of(4, 5L, -6L, 9000L, 3000L, Lane.BATCH));
  }

  @Test
  void rateLimitIsAnOverloadWithoutItsLastByte() {
    ErrorReply error = new ErrorReply(ErrorCode.RATE_LIMITED, 7, 0, "limit");
    ByteBuf out = Unpooled.buffer();
    error.writeFrame(out, 1);
    assertThat(ErrorReply.readPayload(Frames.slicePayload(out, 0))).isEqualTo(error);
    ByteBuf payload = Frames.slicePayload(out, 0);
    assertThat(ErrorReply.readPayload(payload.writerIndex(payload.writerIndex() - 1)))
        .isEqualTo(new ErrorReply(ErrorCode.OVERLOADED, 7, 0, "limit"));
  }

  @Test
  void namesBothVersionsOnAMismatch() {
    ByteBuf frames = encodeFrames().setShort(Frames.HEADER_BYTES + Integer.BYTES, 3);
    assertThatThrownBy(() -> decodeFrames(frames))
        .hasMessage("Unsupported wire protocol version 3, expected 2");
  }

  @Test
  void refusesAnOversizedFrameBeforeItsPayloadArrives() {
    ByteBuf size = Unpooled.buffer().writeInt(Frames.MAX_REQUEST_BYTES + 1);
    assertThatThrownBy(() -> decodeFrames(size)).isInstanceOf(ProtocolException.class);
  }

  @Test
  void mutatedFramesThrowOnlyProtocolException() {
    Random random = new Random(1);
    int refusedCount = 0;
    for (int i = 0; i < 200_000; i++) {
      ByteBuf frames = encodeFrames();
      for (int remaining = 1 + random.nextInt(4); remaining > 0; remaining--) {
        frames.setByte(
            random.nextInt(frames.writerIndex()), random.nextInt(random.nextBoolean() ? 256 : 16));
      }
      try {
        decodeFrames(frames);
      } catch (ProtocolException e) {
        refusedCount++;
      }
    }
    assertThat(refusedCount).isGreaterThan(50_000);
  }

  private static ByteBuf encodeFrames() {
    ByteBuf out = Unpooled.buffer();
    new Hello("token").writeFrame(out);
    new HelloReply("cluster", "server").writeFrame(out);
    ERROR.writeFrame(out, 1);
    Frames.writeTimedLookup(out, 3, 5, -6, new byte[4], 9000, 3000, Lane.BATCH);
    LoadSignal load = new LoadSignal();
    load.setShare(1, 0);
    load.writeFrame(out, 0);
    new Subscription(9, Subscription.LargeUpdateMode.OMIT).writeFrame(out);
    new RoutingPush(10, 300, List.of(new byte[4])).writeFrame(out);
    return out;
  }

  private static List<Object> decodeFrames(ByteBuf in) {
    List<Object> decoded = new ArrayList<>();
    for (int size;
        (size = Frames.getCompleteFrameSize(in, Frames.MAX_REQUEST_BYTES)) != 0;
        in.skipBytes(size)) {
      int index = in.readerIndex();
      ByteBuf payload = Frames.slicePayload(in, index);
      decoded.add(
          switch (Frames.getType(in, index)) {
            case HELLO -> Hello.readPayload(payload);
            case HELLO_REPLY -> HelloReply.readPayload(payload);
            case ERROR -> ErrorReply.readPayload(payload);
            case TIMED_LOOKUP ->
                List.of(
                    Frames.getLookupKeyLength(in, index),
                    Frames.getLookupVersion(in, index),
                    Frames.getLookupBuildId(in, index),
                    Frames.getLookupTimeoutNanos(in, index),
                    Frames.getLookupMaxWaitNanos(in, index),
                    Frames.getLookupLane(in, index));
            case LOAD -> {
              LoadSignal load = new LoadSignal();
              load.readPayload(payload, 0);
              yield load.getShare(0);
            }
            case SUBSCRIBE -> Subscription.readPayload(payload).revision();
            case ROUTING -> {
              RoutingPush push = RoutingPush.readPayload(payload);
              yield List.of(push.revision(), push.ageMillis(), push.updates().size());
            }
            default -> size;
          });
    }
    return decoded;
  }
}
