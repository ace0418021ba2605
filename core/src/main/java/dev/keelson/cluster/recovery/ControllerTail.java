package dev.keelson.cluster.recovery;

import static dev.keelson.cluster.Cluster.CONTROLLER_PARTITION;
import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.AccountKeys;
import dev.keelson.cluster.Migration;
import dev.keelson.cluster.controller.ControllerLog;
import dev.keelson.cluster.metadata.Change;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.MetadataUpdate;
import dev.keelson.cluster.metadata.MetadataUpdate.Delta;
import dev.keelson.cluster.metadata.MetadataUpdate.Snapshot;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.cluster.transfer.FragmentJoiner;
import dev.keelson.loop.Loop;
import dev.keelson.partition.ReplicaRecovery;
import dev.keelson.record.RecordBatches;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a node's log of the controller adds to a copy of the metadata.
 *
 * <p>Every decision rests on committed metadata, so a delta that another follows has committed.
 * Only the last is in doubt: it may have taken effect, or the absent voters may have committed
 * another in its place. Unless something vouches for it, it is applied only as far as that does no
 * harm in either case.
 */
final class ControllerTail {
  /**
   * What is known of the last delta.
   *
   * @param certainOffset below this offset a majority of the logs vouches for it
   * @param present the nodes that can return with no other delta in its place
   * @param logs partitions of which a node has a log
   */
  record Evidence(long certainOffset, List<Integer> present, List<Long> logs) {}

  private final Loop loop;
  private final ReplicaRecovery replicas;
  private final Evidence evidence;
  private final FragmentJoiner joiner = new FragmentJoiner();
  private Metadata metadata;
  private @Nullable Delta last;
  private long offsetAfterLast;

  private ControllerTail(Loop loop, ReplicaRecovery replicas, Metadata copy, Evidence evidence) {
    this.loop = loop;
    this.replicas = replicas;
    this.evidence = evidence;
    metadata = copy;
  }

  /** Calls back with a copy of {@code known} to which this node's log, if any, has been applied. */
  static void read(
      Loop loop,
      ReplicaRecovery replicas,
      Metadata known,
      Evidence evidence,
      Consumer<Metadata> done) {
    long offset = ControllerLog.offsetAfter(known);
    Snapshot.of(known)
        .toMetadataInSlices(
            loop,
            copy -> new ControllerTail(loop, replicas, copy, evidence).readFrom(offset, done));
  }

  private void readFrom(long offset, Consumer<Metadata> done) {
    replicas.read(
        CONTROLLER_PARTITION,
        offset,
        batches -> {
          batches.forEach(this::add);
          long next = batches.isEmpty() ? offset : RecordBatches.offsetAfter(batches.getLast());
          loop.schedule(
              0, next == offset ? () -> done.accept(finish()) : () -> readFrom(next, done));
        });
  }

  private void add(ByteBuffer batch) {
    ByteBuffer bytes = ControllerLog.updateEndingIn(batch, joiner, metadata.version());
    if (bytes != null) {
      switch (MetadataUpdate.decode(bytes)) {
        case Snapshot whole -> add(whole);
        case Delta delta -> add(delta, RecordBatches.offsetAfter(batch));
      }
    }
  }

  private void add(Snapshot whole) {
    if (whole.version() > metadata.version()) {
      metadata = whole.toMetadata();
      last = null;
    }
  }

  private void add(Delta delta, long offsetAfter) {
    long version = last == null ? metadata.version() : last.version();
    if (delta.previous() == version && delta.version() > version) {
      if (last != null) {
        metadata.apply(last.version(), last.changes());
      }
      last = delta;
      offsetAfterLast = offsetAfter;
    }
  }

  private Metadata finish() {
    if (last != null) {
      List<Change> changes = last.changes();
      if (offsetAfterLast > evidence.certainOffset()
          && !hasMadeALog(changes)
          && !changes.stream().allMatch(this::isHarmless)) {
        changes = settingsThatKeepMore(changes);
      }
      if (!changes.isEmpty() || last.changes().isEmpty()) {
        metadata.apply(last.version(), changes);
      }
    }
    return metadata;
  }

  /** A node makes a replica only once its partition's creation has committed. */
  private boolean hasMadeALog(List<Change> changes) {
    Set<Long> logs = Set.copyOf(evidence.logs());
    return hasUniqueIds()
        && changes.stream()
            .anyMatch(
                change ->
                    change instanceof Change.Placed(var placement)
                        && metadata.placement(placement.partitionId()) == null
                        && logs.contains(placement.partitionId()));
  }

  private boolean isHarmless(Change change) {
    return switch (change) {
      case Change.TopicPut(Topic topic) -> {
        Topic before = metadata.topic(topic.id());
        yield before == null || topic.settings().keepsAsMuchAs(before.settings());
      }
      // An absent node may return with a stream that was created under the same name instead.
      case Change.Placed(var placement) ->
          metadata.placement(placement.partitionId()) == null
              && hasUniqueIds()
              && metadata.nodes().stream().allMatch(node -> evidence.present().contains(node.id()));
      case Change.ValuePut(String key, _) -> AccountKeys.userOf(key) == null;
      case Change.ValueDeleted(String key) -> AccountKeys.userOf(key) == null;
      case Change.Receipt _, Change.Copysets _, Change.CleanupGranted _, Change.CleanupEnded _ ->
          true;
      default -> false;
    };
  }

  /** The controllers that wrote an older folder made no claims to ids. */
  private boolean hasUniqueIds() {
    return !Migration.isFromBeforeGrants(metadata);
  }

  private List<Change> settingsThatKeepMore(List<Change> changes) {
    var kept = new ArrayList<Change>();
    for (Change change : changes) {
      if (change instanceof Change.TopicPut(Topic topic) && metadata.topic(topic.id()) != null) {
        Topic before = requireNonNull(metadata.topic(topic.id()));
        TopicSettings settings = before.settings().withWhatKeepsMore(topic.settings());
        if (!settings.equals(before.settings())) {
          kept.add(new Change.TopicPut(before.withSettings(settings)));
        }
      }
    }
    return kept;
  }
}
