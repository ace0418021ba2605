package dev.keelson.mqtt.feed;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.loop.Loops;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.loop.PerLoop;
import dev.keelson.mqtt.topic.KnownRules;
import dev.keelson.mqtt.topic.RuleLists;
import dev.keelson.mqtt.topic.TopicFilter;
import dev.keelson.partition.Partitions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/** A node's readers of the partitions that its clients subscribe to. Any loop may call. */
public final class Feeds {
  private final Loops loops;
  private final Cluster cluster;
  private final Partitions partitions;
  private final PageMaker pages;
  private final KnownRules rules;
  private final AtomicLong awaitingSaveBytes = new AtomicLong();
  private final MemoryAccount.Share memory;
  private final PerLoop<Map<FeedSource, Feed>> feeds;

  /** {@code memory} is for all the inboxes. */
  public Feeds(
      Loops loops,
      Cluster cluster,
      Partitions partitions,
      KnownRules rules,
      Executor workers,
      MemoryAccount.Share memory) {
    this.loops = loops;
    this.cluster = cluster;
    this.partitions = partitions;
    this.memory = memory;
    this.rules = rules;
    pages = new PageMaker(rules.history().own(), workers);
    feeds = loops.each(_ -> new HashMap<>());
  }

  /** For reads outside any feed, on the caller's loop. */
  public StreamReads reads() {
    return new StreamReads(loops.current(), partitions, pages);
  }

  public Inbox newInbox(Executor home, Runnable onItems) {
    return new Inbox(memory, home, onItems);
  }

  /**
   * Puts each message from {@code offset} on that matches one of the filters in the inbox, by any
   * of the lists.
   */
  public Tap open(
      Object owner,
      FeedSource source,
      long offset,
      long historyId,
      List<TopicFilter> filters,
      RuleLists lists,
      Inbox inbox) {
    var tap = new Tap(owner, source, offset, historyId, filters, lists, inbox);
    loops
        .shardOf(source.partitionId())
        .execute(() -> feeds.get().computeIfAbsent(source, this::newFeed).add(tap));
    return tap;
  }

  private Feed newFeed(FeedSource source) {
    return new Feed(
        loops.current(),
        partitions,
        pages,
        rules,
        source.stream(),
        source.partitionId(),
        () -> isRenamed(source),
        () -> feeds.get().remove(source));
  }

  private boolean isRenamed(FeedSource source) {
    Topic now = cluster.metadata().topicOf(source.partitionId());
    return !source.isFormerName() && now != null && !now.name().equals(source.stream());
  }

  /** A few more of its messages may still reach the inbox. */
  public void close(Tap tap) {
    loops
        .shardOf(tap.source.partitionId())
        .execute(
            () -> {
              Feed feed = feeds.get().get(tap.source);
              if (feed != null) {
                feed.remove(tap);
              }
            });
  }

  /** Charges for messages that have left their inboxes, and are sent once a session is saved. */
  public void chargeAwaitingSave(long bytes) {
    memory.charge(bytes);
    awaitingSaveBytes.addAndGet(bytes);
  }

  public long awaitingSaveBytes() {
    return awaitingSaveBytes.get();
  }

  public MemoryAccount.Share memory() {
    return memory;
  }

  /** The offsets that were deleted before subscribers here had read them, or cannot be read. */
  public long skippedOffsets() {
    return pages.skipped.sum();
  }
}
