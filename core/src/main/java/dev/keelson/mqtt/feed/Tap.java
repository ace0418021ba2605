package dev.keelson.mqtt.feed;

import dev.keelson.mqtt.topic.RuleLists;
import dev.keelson.mqtt.topic.TopicFilter;
import dev.keelson.partition.ReadHistory;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** One subscriber's reading of one partition, until it is closed or its inbox is full. */
public final class Tap {
  /** What its subscriber knows it by. */
  public final Object owner;

  final FeedSource source;
  final List<TopicFilter> filters;
  final RuleLists lists;
  final Inbox inbox;

  /** Taps that have got equally far share one, so that moving them all costs nothing. */
  volatile AtomicLong position;

  /** The history against which its first offset has been held, or 0. */
  final long historyId;

  volatile @Nullable ReadHistory newHistory;

  final AtomicInteger itemsInInbox = new AtomicInteger();

  Tap(
      Object owner,
      FeedSource source,
      long offset,
      long historyId,
      List<TopicFilter> filters,
      RuleLists lists,
      Inbox inbox) {
    this.owner = owner;
    this.source = source;
    this.filters = filters;
    this.lists = lists;
    this.inbox = inbox;
    this.historyId = historyId;
    position = new AtomicLong(offset);
  }

  /** Not null if the tap has stopped because the partition has been recovered. */
  public @Nullable ReadHistory newHistory() {
    return newHistory;
  }

  public boolean hasItemsInInbox() {
    return itemsInInbox.get() > 0;
  }

  /** All that matches before this offset has been put in the inbox. Any loop may ask. */
  public long offset() {
    return position.get();
  }
}
