package dev.keelson.door;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Spreads;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.partition.BatchSender;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.ProducerAnswer;
import dev.keelson.partition.ProducerQuestion;
import dev.keelson.schema.Feature;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Ends a stream's former placement of keys. A batch that a node has placed by key says among how
 * many partitions it chose, and a partition that is <i>closed</i> at a higher count refuses it. So
 * whoever reads a closed partition to its end has all that nodes will ever place there by a former
 * count.
 *
 * <p>A partition is closed when a reader first relies on that. So a growth waits for no partition,
 * and one that is down holds up only its own keys. Any loop may call.
 */
public final class GrowthBarrier {
  /** A recovery or a restore can undo any of this. */
  private record Findings(
      long historiesVersion,
      Map<Long, Integer> closedAt,
      Set<Long> withLostGrowth,
      Set<Long> withOwnPartitioner) {
    Findings(long historiesVersion) {
      this(
          historiesVersion,
          new ConcurrentHashMap<>(),
          ConcurrentHashMap.newKeySet(),
          ConcurrentHashMap.newKeySet());
    }

    int size() {
      return closedAt.size() + withLostGrowth.size() + withOwnPartitioner.size();
    }
  }

  private final Cluster cluster;
  private final Partitions partitions;
  private volatile Findings findings = new Findings(0);

  GrowthBarrier(Cluster cluster, Partitions partitions) {
    this.cluster = cluster;
    this.partitions = partitions;
  }

  /**
   * Tells true once the partition is closed at the count that this node knows, and all that it took
   * before has committed. The answer comes on the caller's loop, perhaps inside the call.
   */
  public void close(long partitionId, Consumer<Boolean> isClosed) {
    Metadata metadata = cluster.metadata();
    Topic stream = metadata.topicOf(partitionId);
    Map<Long, Integer> closedAt = findings().closedAt;
    if (stream == null
        || !metadata.isOn(Feature.GROWTH_BARRIER)
        || closedAt.getOrDefault(partitionId, 1) >= stream.partitions()
        || !predatesLastGrowth(metadata, stream, partitionId)) {
      isClosed.accept(true);
      return;
    }
    Consumer<Boolean> note =
        isDone -> {
          if (isDone) {
            closedAt.merge(partitionId, stream.partitions(), Math::max);
          }
          isClosed.accept(isDone);
        };
    // To close waits as a publish does, and a partition that saves nothing can still be read.
    partitions.findClosedAt(
        partitionId,
        count -> {
          if (count == null || count >= stream.partitions()) {
            note.accept(count != null);
          } else {
            ask(
                stream,
                partitionId,
                ProducerQuestion.CLOSE,
                answer -> note.accept(answer instanceof ProducerAnswer.Value));
          }
        });
  }

  private static boolean predatesLastGrowth(Metadata metadata, Topic stream, long partitionId) {
    Integer former = Spreads.of(metadata, stream).lower(stream.partitions());
    return former != null && stream.numberOf(partitionId) < former;
  }

  void ask(
      Topic stream, long partitionId, ProducerQuestion question, Consumer<ProducerAnswer> done) {
    var asker = new BatchSender(0, true, stream.partitions(), 0);
    partitions.ask(
        partitionId, Partitions.NO_PRODUCER, asker, cluster.metadata().version(), question, done);
  }

  /** Whether batches with no numbers are to say among how many partitions they were placed. */
  boolean holdsFor(Topic stream) {
    return cluster.metadata().isOn(Feature.GROWTH_BARRIER)
        && !findings().withLostGrowth.contains(idOfCount(stream));
  }

  /**
   * A partition has refused a batch that was placed by {@code stream}. This runs {@code then} once
   * another attempt may fare better. If the controller knows of no more partitions, a recovery has
   * lost them, and batches with no numbers go on without the barrier.
   */
  void awaitGrowth(Topic stream, Confirmations confirmations, Runnable then) {
    confirmations.awaitUnless(
        () -> hasChanged(stream),
        isConfirmed -> {
          if (isConfirmed && !hasChanged(stream)) {
            findings().withLostGrowth.add(idOfCount(stream));
          }
          then.run();
        });
  }

  private boolean hasChanged(Topic stream) {
    Topic now = cluster.metadata().topic(stream.id());
    return now == null || now.partitions() != stream.partitions();
  }

  /** Whether some producer places the stream's keys in its own way. */
  public boolean hasOwnPartitioner(Topic stream) {
    return findings().withOwnPartitioner.contains(idOfCount(stream));
  }

  public void noteOwnPartitioner(Topic stream) {
    findings().withOwnPartitioner.add(idOfCount(stream));
  }

  /** Stands for both the stream and its number of partitions. */
  private static Long idOfCount(Topic stream) {
    return stream.partitionIds().getLast();
  }

  /** They begin again when most are about partitions that are gone. */
  private Findings findings() {
    Metadata metadata = cluster.metadata();
    Findings known = findings;
    if (known.historiesVersion != metadata.historiesVersion()
        || known.size() > 4L * metadata.partitionCount()) {
      known = new Findings(metadata.historiesVersion());
      findings = known;
    }
    return known;
  }
}
