package dev.keelson.door;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What an operator is shown of an MQTT session's subscriptions.
 *
 * @param filters the first few of them
 * @param offsets how far they have got, by partition. It is empty if there are too many.
 */
public record Subscriptions(int count, List<String> filters, Map<Long, Long> offsets) {
  public static final Subscriptions NONE = new Subscriptions(0, List.of(), Map.of());

  private static final int MAX_FILTERS = 5;
  private static final int MAX_PARTITIONS = 256;

  public static Subscriptions of(List<String> filters, Map<Long, Long> offsets) {
    return new Subscriptions(
        filters.size(),
        filters.stream().limit(MAX_FILTERS).toList(),
        offsets.size() > MAX_PARTITIONS ? Map.of() : new TreeMap<>(offsets));
  }

  public Encoder write(Encoder out) {
    return out.number(count)
        .list(filters, out::text)
        .list(
            offsets.entrySet(),
            each -> out.number(each.getKey().longValue()).number(each.getValue().longValue()))
        .end();
  }

  public static Subscriptions read(Decoder in) {
    var read = new Subscriptions(in.integer(), in.list(in::text), new TreeMap<>());
    in.list(() -> Map.entry(in.number(), in.number()))
        .forEach(each -> read.offsets.put(each.getKey(), each.getValue()));
    return in.end(read);
  }
}
