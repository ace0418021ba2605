package dev.keelson.door;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What an operator is shown of an MQTT session's subscriptions.
 *
 * @param filters the first few of them
 * @param packedOffsets a page has hundreds of these, which as maps would take megabytes
 */
public record Subscriptions(int count, List<String> filters, ByteBuffer packedOffsets) {
  public static final int MAX_PARTITIONS = 256;
  public static final Subscriptions NONE = of(List.of(), Map.of());

  private static final int MAX_FILTERS = 5;

  public static Subscriptions of(List<String> filters, Map<Long, Long> offsets) {
    return new Subscriptions(
        filters.size(),
        filters.stream().limit(MAX_FILTERS).toList(),
        pack(offsets.size() > MAX_PARTITIONS ? Map.of() : offsets));
  }

  /** How far they have got, by partition. It is empty if there are too many, or one is unknown. */
  public Map<Long, Long> offsets() {
    return readOffsets(new Decoder(packedOffsets.duplicate()));
  }

  public Encoder write(Encoder out) {
    return writeOffsets(offsets(), out.number(count).list(filters, out::text)).end();
  }

  public static Subscriptions read(Decoder in) {
    return in.end(new Subscriptions(in.integer(), in.list(in::text), pack(readOffsets(in))));
  }

  private static ByteBuffer pack(Map<Long, Long> offsets) {
    return ByteBuffer.wrap(writeOffsets(offsets, new Encoder()).toArray());
  }

  private static Encoder writeOffsets(Map<Long, Long> offsets, Encoder out) {
    return out.list(
        offsets.entrySet(),
        each -> out.number(each.getKey().longValue()).number(each.getValue().longValue()));
  }

  private static Map<Long, Long> readOffsets(Decoder in) {
    var offsets = new TreeMap<Long, Long>();
    in.list(() -> Map.entry(in.number(), in.number()))
        .forEach(each -> offsets.put(each.getKey(), each.getValue()));
    return offsets;
  }
}
