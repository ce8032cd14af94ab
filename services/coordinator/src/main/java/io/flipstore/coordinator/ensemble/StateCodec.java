package io.flipstore.coordinator.ensemble;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.DeserializationFeature;
import io.flipstore.adminapi.status.ClusterEvent;
import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.reconciler.state.ControlRecord;
import io.flipstore.reconciler.state.PlacementRecord;
import io.flipstore.reconciler.state.ServerRecord;
import io.flipstore.reconciler.state.TableRecord;
import io.flipstore.reconciler.state.TicketKeyRing;
import io.flipstore.runtime.Json;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Splits a {@link ClusterState} into named documents, so that a commit writes only those that
 * changed. Each is one child znode of {@link #ROOT_PATH}, in gzip-compressed JSON or, for a group's
 * copy of a build, in the form of {@link GroupCopyCodec}.
 */
public final class StateCodec {
  /** The znode that holds the {@link StateHeader}. Its version guards every commit. */
  public static final String ROOT_PATH = "/flipstore";

  public static final String SERVERS_NAME = "servers";
  public static final String EVENTS_NAME = "events";
  private static final String TABLE_PREFIX = "table-";
  private static final String PLACEMENT_PREFIX = "placement-";

  private static final String COPY_PREFIX = "copy-";

  private static final int BUFFER_BYTES = 8192;

  /** Holds more than events, because release 0.4.0 refuses a document that it does not know. */
  private record EventsDocument(
      List<ClusterEvent> events,
      @Nullable ControlRecord control,
      @Nullable TicketKeyRing ticketKeys) {}

  private StateCodec() {}

  public static String getPath(String documentName) {
    return ROOT_PATH + "/" + documentName;
  }

  public static boolean isTableName(String documentName) {
    return documentName.startsWith(TABLE_PREFIX);
  }

  public static Map<String, Object> splitState(ClusterState state) {
    Map<String, Object> documents = new HashMap<>();
    documents.put(SERVERS_NAME, state.servers());
    documents.put(
        EVENTS_NAME, new EventsDocument(state.events(), state.control(), state.ticketKeys()));
    state.tables().forEach(table -> documents.put(TABLE_PREFIX + table.name(), table));
    for (PlacementRecord placement : state.placements()) {
      documents.put(
          PLACEMENT_PREFIX + placement.table() + "-" + placement.buildId(),
          placement.withGroups(List.of()));
      for (int index = 0; index < placement.groups().size(); index++) {
        documents.put(getCopyName(placement, index), placement.groups().get(index));
      }
    }
    return documents;
  }

  public static byte[] encodeDocument(Object document) throws IOException {
    if (document instanceof PlacementRecord.Group copy) {
      return GroupCopyCodec.encodeCopy(copy);
    }
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (GZIPOutputStream output = new FastGzipOutputStream(bytes)) {
      Json.MAPPER.writeValue(output, document);
    }
    return bytes.toByteArray();
  }

  public static Object decodeDocument(String name, byte[] bytes) throws IOException {
    if (name.equals(SERVERS_NAME)) {
      return decodeServers(bytes);
    } else if (name.equals(EVENTS_NAME)) {
      return decodeJson(bytes, EventsDocument.class);
    } else if (isTableName(name)) {
      return decodeJson(bytes, TableRecord.class);
    } else if (name.startsWith(PLACEMENT_PREFIX)) {
      return decodeJson(bytes, PlacementRecord.class);
    } else if (name.startsWith(COPY_PREFIX)) {
      return GroupCopyCodec.decodeCopy(bytes);
    }
    throw new IOException("The coordinator state has an unknown document '" + name + "'");
  }

  public static List<ServerRecord> decodeServers(byte[] bytes) throws IOException {
    return List.of(decodeJson(bytes, ServerRecord[].class));
  }

  /** Decodes the part of the document {@link #EVENTS_NAME} that is not events. */
  public static ControlRecord decodeControl(byte[] bytes) throws IOException {
    return requireNonNullElse(
        decodeJson(bytes, EventsDocument.class).control(), ControlRecord.EMPTY);
  }

  /** Reverses {@link #splitState}. */
  public static ClusterState joinDocuments(Map<String, Object> documents) {
    List<ServerRecord> servers = new ArrayList<>();
    List<TableRecord> tables = new ArrayList<>();
    List<ClusterEvent> events = List.of();
    ControlRecord control = ControlRecord.EMPTY;
    TicketKeyRing ticketKeys = null;
    List<PlacementRecord> placements = new ArrayList<>();
    for (Object document : new TreeMap<>(documents).values()) {
      if (document instanceof List<?> records) {
        records.forEach(record -> servers.add((ServerRecord) record));
      } else if (document instanceof TableRecord table) {
        tables.add(table);
      } else if (document instanceof EventsDocument stored) {
        events = List.copyOf(stored.events());
        control = requireNonNullElse(stored.control(), control);
        ticketKeys = stored.ticketKeys();
      } else if (document instanceof PlacementRecord placement) {
        // Format 1 has the copies inside the placement's document.
        List<PlacementRecord.Group> groups = new ArrayList<>(placement.groups());
        while (documents.get(getCopyName(placement, groups.size()))
            instanceof PlacementRecord.Group copy) {
          groups.add(copy);
        }
        placements.add(placement.withGroups(List.copyOf(groups)));
      }
    }
    return new ClusterState(
        List.copyOf(servers),
        List.copyOf(tables),
        List.copyOf(placements),
        events,
        control,
        ticketKeys);
  }

  private static String getCopyName(PlacementRecord placement, int index) {
    return COPY_PREFIX + placement.table() + "-" + placement.buildId() + "-" + index;
  }

  private static <T> T decodeJson(byte[] bytes, Class<T> type) throws IOException {
    try (GZIPInputStream input =
        new GZIPInputStream(new ByteArrayInputStream(bytes), BUFFER_BYTES)) {
      // Release 0.3.0 may have stored hundreds of megabytes, which VersionRecord shrinks one by
      // one.
      return Json.MAPPER
          .readerFor(type)
          .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS) // Reaches the gzip checksum.
          .readValue(input);
    }
  }

  /** Compression runs on the leader's only thread. */
  private static final class FastGzipOutputStream extends GZIPOutputStream {
    FastGzipOutputStream(OutputStream output) throws IOException {
      super(output, BUFFER_BYTES);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
