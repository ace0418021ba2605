package dev.keelson.door;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/**
 * What this node has sent its clients of each stream. A partition cannot count that, since it reads
 * whole batches, and also for caches and searches. Any loop may call.
 */
public final class SentCounts {
  private record Counts(LongAdder messages, LongAdder bytes) {}

  private final Map<String, Counts> byStream = new ConcurrentHashMap<>();

  void add(String stream, long messages, long bytes) {
    Counts counts = byStream.get(stream);
    if (counts == null) {
      counts = addStream(stream);
    }
    counts.messages.add(messages);
    counts.bytes.add(bytes);
  }

  private Counts addStream(String stream) {
    return byStream.computeIfAbsent(stream, _ -> new Counts(new LongAdder(), new LongAdder()));
  }

  /** The counts since the last call. A stream that has been idle that long is forgotten. */
  public Map<String, Rates> take() {
    var all = new HashMap<String, Rates>();
    byStream.forEach(
        (stream, counts) -> {
          long bytes = counts.bytes.sumThenReset();
          long messages = counts.messages.sumThenReset();
          if (bytes + messages == 0) {
            byStream.remove(stream);
          } else {
            all.put(stream, new Rates(0, 0, (double) messages, (double) bytes));
          }
        });
    return all;
  }
}
