package io.flipstore.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LookupReportTest {
  @Test
  void everyLatencyFallsInTheBucketWhoseBoundsContainIt() {
    for (int bucket = 0; bucket < LookupHistogram.BUCKET_COUNT - 1; bucket++) {
      long boundNanos = Math.round(LookupHistogram.getUpperBoundSeconds(bucket) * 1e9);
      LookupHistogram histogram = new LookupHistogram();
      histogram.recordCall(boundNanos, 1, 0, 0);
      histogram.recordCall(boundNanos + 1, 1, 0, 0);
      assertThat(Arrays.copyOfRange(histogram.getCallCounts(), bucket, bucket + 2))
          .containsExactly(1, 1);
    }
  }

  @Test
  void quantilesOfUniformLatenciesAreExact() {
    LookupHistogram histogram = new LookupHistogram();
    assertThat(histogram.computeQuantileMicros(0.99)).isZero();
    for (long micros = 1; micros <= 40_000; micros++) {
      histogram.recordCall(1000 * micros, 1, 0, 0);
    }
    assertThat(histogram.computeQuantileMicros(0.9)).isEqualTo(36_000);
    assertThat(histogram.computeQuantileMicros(0.99)).isEqualTo(39_600);
  }

  @Test
  void largestReportSplitsIntoFramesThatServersAccept() {
    LookupHistogram histogram = new LookupHistogram();
    for (long nanos = 1; nanos < 20_000_000_000L; nanos += 1 + nanos / 10) {
      histogram.recordCall(nanos, 1, 2, 3);
    }
    for (int doubling = 0; doubling < 30; doubling++) {
      histogram.addCounts(histogram);
    }
    Map<String, LookupHistogram> tables = new HashMap<>();
    for (int index = 0; index < 200; index++) {
      tables.put("t".repeat(125) + index, histogram);
    }
    ByteBuf frames = Unpooled.buffer();
    new LookupReport("z".repeat(128), tables).writeFrames(frames);

    Map<String, LookupHistogram> received = new HashMap<>();
    while (frames.isReadable()) {
      received.putAll(
          LookupReport.readPayload(Frames.slicePayload(frames, frames.readerIndex())).tables());
      frames.skipBytes(Frames.getCompleteFrameSize(frames, Frames.MAX_REQUEST_BYTES));
    }
    assertThat(received)
        .containsOnlyKeys(tables.keySet())
        .allSatisfy((table, counts) -> {
          assertThat(counts)
              .usingRecursiveComparison()
              .ignoringFields("totalMicros")
              .isEqualTo(histogram);
          assertThat(counts.getTotalMicros()).as("saturated").isEqualTo((1L << 49) - 1);
        });
  }

  @Test
  void ageEntryHasTheLayoutOfAnEmptyHistogram() {
    ByteBuf frame = Unpooled.buffer();
    new LookupReport("a", Map.of("t", new LookupHistogram()), 61_000).writeFrames(frame);

    LookupReport report = LookupReport.readPayload(Frames.slicePayload(frame, 0));
    assertThat(report.ageMillis()).isEqualTo(61_000);
    assertThat(report.tables()).containsOnlyKeys("t");

    ByteBuf payload = Frames.slicePayload(frame, 0);
    assertThat(Fields.readString(payload)).isEqualTo("a");
    for (String expectedName : List.of("t", "")) {
      assertThat(Fields.readString(payload)).isEqualTo(expectedName);
      assertThat(LookupHistogram.readCounts(payload).getCallCount()).isZero();
    }
    assertThat(payload.isReadable()).isFalse();
  }

  @Test
  void timelineKeepsAnHourOfCountsInTenSecondSlots() {
    LookupHistogram failure = new LookupHistogram();
    failure.recordCall(1_000, 0, 0, 1);
    LookupTimeline timeline = new LookupTimeline();
    for (long timeMillis = -1_800_000; timeMillis < 1_800_000; timeMillis += 500) {
      timeline.addCounts(timeMillis, "t", failure);
    }

    List<LookupReport> reports = timeline.drainReports("a", 1_800_000);

    assertThat(reports)
        .hasSize(360)
        .allMatch(report -> report.tables().get("t").getErrorCount() == 20);
    assertThat(reports).extracting(LookupReport::ageMillis).startsWith(3_590_500L).endsWith(500L);
    assertThat(timeline.drainReports("a", 1_800_000)).isEmpty();
  }

  @Test
  void sumsSaturate() {
    LookupHistogram histogram = new LookupHistogram();
    for (long nanos = 1; nanos < 20_000_000_000L; nanos += 1 + nanos / 10) {
      histogram.recordCall(nanos, 1, 1, 1);
    }
    assertThat(histogram.isPlausibleReport()).isTrue();
    for (int doubling = 0; doubling < 100; doubling++) {
      long previousCount = histogram.getCallCount();
      histogram.addCounts(histogram);
      assertThat(histogram.getCallCount()).isGreaterThanOrEqualTo(previousCount);
      assertThat(histogram.getErrorCount()).isPositive();
      assertThat(histogram.getTotalMicros()).isPositive();
    }
    assertThat(histogram.isPlausibleReport()).isFalse();
  }

  @Test
  void damagedReportsParseOrThrowProtocolException() {
    LookupHistogram histogram = new LookupHistogram();
    histogram.recordCall(3_000_000, 300, 2, 1);
    byte[] intact = new LookupReport("a", Map.of("t", histogram, "u", histogram)).toBytes();
    SplittableRandom random = new SplittableRandom(1);
    int refusedCount = 0;
    for (int run = 0; run < 20_000; run++) {
      byte[] damaged = Arrays.copyOf(intact, random.nextInt(1, intact.length + 2));
      damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
      try {
        assertThat(LookupReport.fromBytes(damaged).tables().values())
            .allMatch(counts -> counts.getCallCount() >= 0 && counts.getErrorCount() >= 0);
      } catch (ProtocolException e) {
        refusedCount++;
      }
    }
    assertThat(refusedCount).isPositive();
  }

  @Test
  void helloReplyOfThePreviousReleaseIssuesNoTickets() {
    ByteBuf payload = Unpooled.buffer();
    Fields.writeString(payload, "cluster");
    Fields.writeString(payload, "server");
    payload.writeByte(1);
    assertThat(HelloReply.readPayload(payload))
        .isEqualTo(new HelloReply("cluster", "server", false));
  }
}
