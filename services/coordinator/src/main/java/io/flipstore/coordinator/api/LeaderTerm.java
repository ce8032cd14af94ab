package io.flipstore.coordinator.api;

import io.flipstore.coordinator.bucket.BucketCleaner;
import io.flipstore.coordinator.bucket.BucketPurger;
import io.flipstore.coordinator.bucket.PublishService;
import io.flipstore.coordinator.bucket.SuppressionService;
import io.flipstore.coordinator.bucket.TableRecorder;
import io.flipstore.coordinator.latency.SwapLatencyRecorder;
import io.flipstore.coordinator.leader.LeaderLoop;
import io.flipstore.coordinator.traffic.FleetTraffic;

/** The services that exist only while this coordinator leads. */
public record LeaderTerm(
    LeaderLoop loop,
    PublishService publishes,
    BucketPurger purger,
    SuppressionService suppressions,
    BucketCleaner cleaner,
    TableRecorder recorder,
    SwapLatencyRecorder swapLatency,
    FleetTraffic traffic) {}
