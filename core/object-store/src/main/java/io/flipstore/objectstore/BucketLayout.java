package io.flipstore.objectstore;

import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.Limits;
import java.util.Locale;

/**
 * The object keys of a cluster.
 *
 * <pre>
 * tables/TABLE/builds/BUILD_ID/in-progress.json   refreshed while the builder runs
 * tables/TABLE/builds/BUILD_ID/00000.partition
 * tables/TABLE/builds/BUILD_ID/00000.patch        optional
 * tables/TABLE/builds/BUILD_ID/FILE.upload        empty; precedes a multipart upload of FILE
 * tables/TABLE/builds/BUILD_ID/inputs.jsonl.gz    the files that the build read; optional
 * tables/TABLE/builds/BUILD_ID/manifest.json      written last
 * tables/TABLE/builds/pushes/BUILD_ID-MILLIS.json see {@link PushMarkers}
 * tables/TABLE/versions/N.json                    publish record
 * tables/TABLE/versions/N.lost.json               an operator accepted the loss of that record
 * build-ids/BUILD_ID.json                         the one manifest that the id may name
 * tables/TABLE/versions/dropped.json              drop record
 * tables/TABLE/versions/settings.json            freeze, policy and dataset
 * tables/TABLE/versions/snapshots/ZXID-REVISION.json   settings and version history
 * tables/TABLE/versions/suppression/commits/SEQUENCE.json   see {@link SuppressionStore}
 * tables/TABLE/versions/suppression/files/SHA256
 * servers/ZXID-REVISION.json                      registered servers
 * endpoints/COUNT/marker-K.json, complete-K.json  see {@link EndpointMarkers}
 * </pre>
 */
public final class BucketLayout {
  public static final String TABLES_PREFIX = "tables/";
  public static final String SERVERS_PREFIX = "servers/";
  static final String ENDPOINTS_PREFIX = "endpoints/";
  public static final String MANIFEST_FILE_NAME = "manifest.json";
  static final String PATCH_SUFFIX = ".patch";
  static final String UPLOAD_SUFFIX = ".upload";

  private BucketLayout() {}

  public static String getBuildsPrefix(String table) {
    return getTablePrefix(table) + "builds/";
  }

  public static String getBuildPrefix(String table, BuildId buildId) {
    return getBuildsPrefix(table) + buildId + "/";
  }

  static String getPushesPrefix(String table) {
    return getBuildsPrefix(table) + "pushes/";
  }

  public static String getPartitionKey(String table, BuildId buildId, int partition) {
    return getBuildPrefix(table, buildId) + getPartitionFileName(partition);
  }

  public static String getPatchKey(String table, BuildId buildId, int partition) {
    return getBuildPrefix(table, buildId)
        + String.format(Locale.ROOT, "%05d", partition)
        + PATCH_SUFFIX;
  }

  static String getBuildIdKey(BuildId buildId) {
    return "build-ids/" + buildId + ".json";
  }

  public static String getPartitionFileName(int partition) {
    return String.format(Locale.ROOT, "%05d.partition", partition);
  }

  public static String getManifestKey(String table, BuildId buildId) {
    return getBuildPrefix(table, buildId) + MANIFEST_FILE_NAME;
  }

  public static String getInputListKey(String table, BuildId buildId) {
    return getBuildPrefix(table, buildId) + "inputs.jsonl.gz";
  }

  public static String getMarkerKey(String table, BuildId buildId) {
    return getBuildPrefix(table, buildId) + "in-progress.json";
  }

  public static String getVersionsPrefix(String table) {
    return getTablePrefix(table) + "versions/";
  }

  public static String getPublishRecordKey(String table, long version) {
    return getVersionsPrefix(table) + version + ".json";
  }

  public static String getAcceptedLossKey(String table, long version) {
    return getVersionsPrefix(table) + version + ".lost.json";
  }

  public static String getDropKey(String table) {
    return getVersionsPrefix(table) + "dropped.json";
  }

  public static String getSettingsKey(String table) {
    return getVersionsPrefix(table) + "settings.json";
  }

  public static String getSnapshotsPrefix(String table) {
    return getVersionsPrefix(table) + "snapshots/";
  }

  static String getSuppressionPrefix(String table) {
    return getVersionsPrefix(table) + "suppression/";
  }

  private static String getTablePrefix(String table) {
    return TABLES_PREFIX + Limits.checkTableName(table) + "/";
  }
}
