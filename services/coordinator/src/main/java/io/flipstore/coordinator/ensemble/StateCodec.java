package io.flipstore.coordinator.ensemble;

import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.reconciler.state.PlacementRecord;
import io.flipstore.reconciler.state.ServerRecord;
import io.flipstore.reconciler.state.TableRecord;
import io.flipstore.service.Json;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * Splits a {@link ClusterState} into named documents, so that a commit writes only those that
 * changed. Each is stored as gzip-compressed JSON in one child znode of {@link #ROOT_PATH}.
 */
public final class StateCodec {
  /** The znode that holds the {@link StateHeader}. Its version guards every commit. */
  public static final String ROOT_PATH = "/flipstore";

  public static final String SERVERS_NAME = "servers";
  private static final String TABLE_PREFIX = "table-";
  private static final String PLACEMENT_PREFIX = "placement-";

  private StateCodec() {}

  public static String getPath(String documentName) {
    return ROOT_PATH + "/" + documentName;
  }

  public static Map<String, Object> splitState(ClusterState state) {
    Map<String, Object> documents = new HashMap<>();
    documents.put(SERVERS_NAME, state.servers());
    state.tables().forEach(table -> documents.put(TABLE_PREFIX + table.name(), table));
    for (PlacementRecord placement : state.placements()) {
      documents.put(PLACEMENT_PREFIX + placement.table() + "-" + placement.buildId(), placement);
    }
    return documents;
  }

  public static byte[] encodeDocument(Object document) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (GZIPOutputStream output = new GZIPOutputStream(bytes)) {
      output.write(Json.toBytes(document));
    }
    return bytes.toByteArray();
  }

  public static ClusterState decodeState(Map<String, byte[]> documents) throws IOException {
    List<ServerRecord> servers = List.of();
    List<TableRecord> tables = new ArrayList<>();
    List<PlacementRecord> placements = new ArrayList<>();
    for (Map.Entry<String, byte[]> document : new TreeMap<>(documents).entrySet()) {
      String name = document.getKey();
      if (name.equals(SERVERS_NAME)) {
        servers = List.of(decodeDocument(document.getValue(), ServerRecord[].class));
      } else if (name.startsWith(TABLE_PREFIX)) {
        tables.add(decodeDocument(document.getValue(), TableRecord.class));
      } else if (name.startsWith(PLACEMENT_PREFIX)) {
        placements.add(decodeDocument(document.getValue(), PlacementRecord.class));
      } else {
        throw new IOException("The coordinator state has an unknown document '" + name + "'");
      }
    }
    return new ClusterState(servers, List.copyOf(tables), List.copyOf(placements));
  }

  private static <T> T decodeDocument(byte[] bytes, Class<T> type) throws IOException {
    try (GZIPInputStream input = new GZIPInputStream(new ByteArrayInputStream(bytes))) {
      return Json.parse(input.readAllBytes(), type);
    }
  }
}
