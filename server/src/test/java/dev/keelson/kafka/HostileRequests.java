package dev.keelson.kafka;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.Struct;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.protocol.types.Type;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/**
 * Makes requests from an API's schema alone, so that an API which is added later is covered too.
 * One list in the request is long, and every other list has one item.
 *
 * @param longList the path of the long list
 * @param topicId the ID of the topic {@code scans}
 * @param producerId the producer that holds the transactional ID {@code scans}, in epoch 1
 */
record HostileRequests(
    ApiKeys api, short version, String longList, Keys keys, Uuid topicId, long producerId) {
  /** How the items of the long list differ. */
  enum Keys {
    EQUAL,
    /** Different names and IDs, with equal hash codes. */
    COLLIDING,
    /** Neighbouring hash codes, which fill a run of slots in a table that probes. */
    CONSECUTIVE,
    /** As those, with one name that is too long to repeat once it has been read as UTF-8. */
    MALFORMED
  }

  private static final int MALFORMED_BYTES = 20_000;

  /** The paths of all the lists in a request. */
  static List<String> listsOf(ApiKeys api, short version) {
    var paths = new ArrayList<String>();
    findLists(api.messageType.requestSchemas()[version], "", paths);
    return paths;
  }

  private static void findLists(Type type, String path, List<String> paths) {
    if (type.isArray()) {
      paths.add(path);
      findLists(type.arrayElementType().orElseThrow(), path, paths);
    } else if (type instanceof Schema schema) {
      for (BoundField field : schema.fields()) {
        findLists(field.def.type, path + "/" + field.def.name, paths);
      }
    }
  }

  /** A whole frame, from its length on. */
  byte[] frame(int items) {
    Schema schema = api.messageType.requestSchemas()[version];
    var body = (Struct) value(schema, "", items, 0);
    boolean hasTags = api.requestHeaderVersion(version) > 1;
    var frame = ByteBuffer.allocate((hasTags ? 15 : 14) + schema.sizeOf(body));
    frame.putInt(frame.capacity() - 4).putShort(api.id).putShort(version).putInt(1);
    schema.write(frame.position(hasTags ? 15 : 14), body);
    int malformedAt = new String(frame.array(), ISO_8859_1).indexOf("?".repeat(MALFORMED_BYTES));
    if (malformedAt >= 0) {
      Arrays.fill(frame.array(), malformedAt, malformedAt + MALFORMED_BYTES, (byte) 0xff);
    }
    return frame.array();
  }

  private @Nullable Object value(Type type, String path, int items, int item) {
    if (type.isArray()) {
      Type element = type.arrayElementType().orElseThrow();
      return (path.equals(longList) ? IntStream.range(0, items) : IntStream.of(item))
          .mapToObj(each -> value(element, path, items, each))
          .toArray();
    } else if (type instanceof Schema schema) {
      var struct = new Struct(schema);
      for (BoundField field : schema.fields()) {
        struct.set(field, value(field.def.type, path + "/" + field.def.name, items, item));
      }
      return struct;
    } else if (type instanceof TaggedFields) {
      return new TreeMap<Integer, Object>();
    }
    return scalar(type.toString(), path, keys == Keys.EQUAL ? 0 : item);
  }

  /** The values are sensible, so that as little as possible is refused at once. */
  private @Nullable Object scalar(String type, String path, int item) {
    return switch (type.replace("COMPACT_", "").replace("NULLABLE_", "")) {
      case "STRING" -> type.contains("NULLABLE") && path.endsWith("_id") ? null : name(item);
      case "UUID" -> item == 0 ? topicId : new Uuid(keys == Keys.COLLIDING ? item : 0, item);
      case "INT32" -> number(path, keys == Keys.CONSECUTIVE ? item : 0);
      case "INT8" -> (byte) (path.contains("resource_type") ? 2 : 0);
      case "UINT16" -> 1;
      case "INT16" -> (short) 1;
      case "INT64" ->
          path.endsWith("timestamp") ? -1L : path.endsWith("producer_id") ? producerId : 0L;
      case "FLOAT64" -> 1.0;
      case "BOOLEAN" -> true;
      case "BYTES" -> ByteBuffer.allocate(0);
      case "RECORDS" -> MemoryRecords.readableRecords(KafkaRequests.batch("a"));
      default -> throw new IllegalArgumentException(type);
    };
  }

  private static int number(String path, int item) {
    if (path.endsWith("timeout_ms")) {
      return 10_000;
    } else if (path.endsWith("epoch")
        || path.endsWith("generation_id")
        || path.endsWith("num_partitions")) {
      return -1;
    }
    return item;
  }

  private String name(int item) {
    if (item == 0) {
      return "scans";
    } else if (keys != Keys.COLLIDING) {
      return keys == Keys.MALFORMED && item == 1 ? "?".repeat(MALFORMED_BYTES) : "s" + item;
    }
    // "Aa" and "BB" have the same hash code.
    return Integer.toBinaryString(item | 1 << 18).replace("0", "Aa").replace("1", "BB");
  }

  @Override
  public String toString() {
    return "%s v%d with %s %s".formatted(api.name, version, keys, longList);
  }
}
