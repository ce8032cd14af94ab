package io.flipstore.coordinator.bucket;

import static java.util.Objects.requireNonNullElse;

import io.flipstore.adminapi.status.VersionKind;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.objectstore.PublishRecord;
import io.flipstore.objectstore.UnreadableRecordException;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.Limits;
import io.flipstore.reconciler.UnwrittenRecord;
import io.flipstore.reconciler.restore.TableWitness;
import io.flipstore.reconciler.state.Publication;
import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Converts between a version's facts and the attributes of its publish record. */
final class PublishRecordCodec {
  private static final String ZXID = "zxid";
  private static final String DATASET = "dataset";
  private static final String DATA_TIME = "data_time_millis";
  private static final String EARLIER_DATA_TIME = "earlier_data_time_millis";
  private static final String KIND = "kind";
  private static final String IDEMPOTENCY_KEY = "idempotency_key";
  private static final String IS_FORCED = "is_forced";
  private static final String IS_CARRIED = "is_carried";
  private static final String IS_URGENT = "is_urgent";

  /** Only for the record: a restore gives every new version the newest list. */
  private static final String SUPPRESSION_LIST = "suppression_list";

  /** Followed by the name of another table in the same version. */
  private static final String BUILD_ID_PREFIX = "build_id.";

  /** {@code zxid} is the ZooKeeper transaction that reserved the version. */
  record DecodedRecord(TableWitness.RecordedVersion record, long zxid) {}

  private PublishRecordCodec() {}

  static PublishRecord encodeRecord(UnwrittenRecord record, long zxid) {
    Publication publication = record.publication();
    Map<String, String> attributes = new HashMap<>();
    putIfNotNull(attributes, ZXID, zxid);
    putIfNotNull(attributes, DATASET, publication.dataset());
    putIfNotNull(attributes, DATA_TIME, publication.dataTimeMillis());
    putIfNotNull(attributes, EARLIER_DATA_TIME, publication.earlierDataTimeMillis());
    putIfNotNull(attributes, KIND, publication.kind().name());
    putIfNotNull(attributes, IDEMPOTENCY_KEY, publication.idempotencyKey());
    putIfNotNull(attributes, IS_FORCED, publication.isForced());
    putIfNotNull(attributes, IS_CARRIED, publication.isCarried());
    putIfNotNull(attributes, IS_URGENT, publication.isUrgent());
    if (!publication.suppressionList().isNone()) {
      attributes.put(SUPPRESSION_LIST, publication.suppressionList().digest());
    }
    record
        .datasetBuilds()
        .forEach((table, buildId) -> attributes.put(BUILD_ID_PREFIX + table, buildId.toString()));
    attributes.remove(BUILD_ID_PREFIX + publication.table());
    return new PublishRecord(
        publication.table(),
        publication.version(),
        publication.build().buildId(),
        Instant.now(),
        attributes);
  }

  static Optional<DecodedRecord> readRecord(BuildRepository repository, String table, long version)
      throws IOException {
    try {
      return repository
          .readPublishRecord(table, version)
          .map(record ->
              new DecodedRecord(
                  decodeRecord(record), requireNonNullElse(findNumber(record, ZXID), 0L)));
    } catch (IllegalArgumentException e) {
      throw new UnreadableRecordException(
          "Publish record "
              + BucketLayout.getPublishRecordKey(table, version)
              + " has an invalid attribute",
          e);
    }
  }

  private static TableWitness.RecordedVersion decodeRecord(PublishRecord record) {
    Map<String, BuildId> builds = new TreeMap<>(Map.of(record.table(), record.buildId()));
    record
        .attributes()
        .forEach((name, value) -> {
          if (name.startsWith(BUILD_ID_PREFIX)) {
            builds.put(
                Limits.checkTableName(name.substring(BUILD_ID_PREFIX.length())),
                BuildId.parse(value));
          }
        });
    String kind = record.attributes().get(KIND);
    return new TableWitness.RecordedVersion(
        record.version(),
        record.attributes().get(DATASET),
        builds,
        findNumber(record, DATA_TIME),
        findNumber(record, EARLIER_DATA_TIME),
        record.publishTime().toEpochMilli(),
        kind == null ? null : VersionKind.valueOf(kind),
        record.attributes().getOrDefault(IDEMPOTENCY_KEY, ""),
        Boolean.parseBoolean(record.attributes().get(IS_FORCED)),
        Boolean.parseBoolean(record.attributes().get(IS_CARRIED)),
        Boolean.parseBoolean(record.attributes().get(IS_URGENT)));
  }

  private static @Nullable Long findNumber(PublishRecord record, String name) {
    String value = record.attributes().get(name);
    return value == null ? null : Long.valueOf(value);
  }

  private static void putIfNotNull(
      Map<String, String> attributes, String name, @Nullable Object value) {
    if (value != null) {
      attributes.put(name, value.toString());
    }
  }
}
