package dev.keelson.kafka.fetch;

import dev.keelson.kafka.fetch.FetchRequest.PartitionList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A session's cursors by partition. It is searched with the fields of a request, so that no key is
 * made, and its chains run through the cursors themselves. The hash is seeded, since clients choose
 * the keys.
 */
final class CursorTable {
  private final long multiplier;
  private @Nullable FetchCursor[] buckets = new FetchCursor[4];
  private int size;

  CursorTable(long seed) {
    this.multiplier = seed | 1;
  }

  int size() {
    return size;
  }

  @Nullable FetchCursor find(PartitionList list, int i) {
    String topic = list.topic(i);
    long idHigh = list.topicIdHigh(i);
    long idLow = list.topicIdLow(i);
    int partition = list.partition(i);
    FetchCursor cursor = buckets[bucket(topic, idHigh, idLow, partition)];
    while (cursor != null && !cursor.key.is(topic, idHigh, idLow, partition)) {
      cursor = cursor.nextInBucket;
    }
    return cursor;
  }

  void add(FetchCursor cursor) {
    if (size == buckets.length) {
      List<FetchCursor> all = toList();
      buckets = new FetchCursor[2 * size];
      all.forEach(this::link);
    }
    link(cursor);
    size++;
  }

  /** The cursor must be in the table. */
  void remove(FetchCursor cursor) {
    int bucket = bucket(cursor.key);
    if (cursor.equals(buckets[bucket])) {
      buckets[bucket] = cursor.nextInBucket;
    }
    for (FetchCursor other = buckets[bucket]; other != null; other = other.nextInBucket) {
      if (cursor.equals(other.nextInBucket)) {
        other.nextInBucket = cursor.nextInBucket;
      }
    }
    cursor.nextInBucket = null;
    size--;
  }

  List<FetchCursor> toList() {
    var all = new ArrayList<FetchCursor>(size);
    for (FetchCursor first : buckets) {
      for (FetchCursor cursor = first; cursor != null; cursor = cursor.nextInBucket) {
        all.add(cursor);
      }
    }
    return all;
  }

  private void link(FetchCursor cursor) {
    int bucket = bucket(cursor.key);
    cursor.nextInBucket = buckets[bucket];
    buckets[bucket] = cursor;
  }

  private int bucket(FetchCursor.Key key) {
    return bucket(key.topic(), key.idHigh(), key.idLow(), key.partition());
  }

  private int bucket(String topic, long idHigh, long idLow, int partition) {
    long hash = mix(mix(multiplier, idHigh), idLow);
    for (int i = 0; i < topic.length(); i++) {
      hash = mix(hash, topic.charAt(i));
    }
    return (int) mix(hash, partition) & (buckets.length - 1);
  }

  /** Folds both halves of a 128-bit product, so that every bit of the value moves the result. */
  private long mix(long hash, long value) {
    return ((hash ^ value) * multiplier) ^ Math.multiplyHigh(hash ^ value, multiplier);
  }
}
