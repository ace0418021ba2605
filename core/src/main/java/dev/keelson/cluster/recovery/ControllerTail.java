package dev.keelson.cluster.recovery;

import dev.keelson.cluster.AccountKeys;
import dev.keelson.cluster.metadata.Change;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.MetadataUpdate;
import dev.keelson.cluster.metadata.MetadataUpdate.Delta;
import dev.keelson.cluster.metadata.MetadataUpdate.Snapshot;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.record.RecordBatches;
import dev.keelson.record.decode.RecordReader;
import dev.keelson.schema.Feature;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What a survivor's log of the controller adds to a copy of the metadata.
 *
 * <p>Every decision rests on committed metadata, so a delta that another follows has committed.
 * Only the last is in doubt: it may have been answered, or the absent voters may have committed
 * another in its place. Unless something vouches for it, it is applied only as far as that does no
 * harm in either case.
 */
final class ControllerTail {
  private final ControllerRecovery.Start start;
  private Metadata metadata;
  private @Nullable Delta last;
  private long offsetAfterLast;

  ControllerTail(Metadata known, ControllerRecovery.Start start) {
    this.start = start;
    metadata = Snapshot.of(known).toMetadata();
  }

  /** Takes the log's next batch. */
  void add(ByteBuffer batch) {
    RecordReader.forEachValue(
        batch,
        value -> {
          switch (MetadataUpdate.decode(RecordBatches.copy(value))) {
            case Snapshot whole -> add(whole);
            case Delta delta -> add(delta, RecordBatches.offsetAfter(batch));
          }
        });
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

  /** The metadata from which the new history starts. Call this once, at the log's end. */
  Metadata finish(RandomGenerator random) {
    if (last != null) {
      List<Change> changes = last.changes();
      if (offsetAfterLast > start.certainOffset()
          && !hasMadeALog(changes)
          && !changes.stream().allMatch(this::isHarmless)) {
        changes = settingsThatKeepMore(changes, random);
      }
      if (!changes.isEmpty()) {
        metadata.apply(last.version(), changes);
      }
    }
    return metadata;
  }

  /** A node makes a replica only once its partition's creation has committed. */
  private boolean hasMadeALog(List<Change> changes) {
    Set<Long> logs = Set.copyOf(start.unknownLogs());
    return hasUniqueIds()
        && changes.stream()
            .anyMatch(
                change ->
                    change instanceof Change.Placed(var placement)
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
              && metadata.nodes().stream().allMatch(node -> start.present().contains(node.id()));
      case Change.ValuePut(String key, _) -> AccountKeys.userOf(key) == null;
      case Change.ValueDeleted(String key) -> AccountKeys.userOf(key) == null;
      case Change.Receipt _, Change.Copysets _, Change.CleanupGranted _, Change.CleanupEnded _ ->
          true;
      default -> false;
    };
  }

  private boolean hasUniqueIds() {
    return metadata.isOn(Feature.MORE_SAFEGUARDS);
  }

  /** The receipts stay to tell a merge of the commands' targets, but no longer answer a retry. */
  private List<Change> settingsThatKeepMore(List<Change> changes, RandomGenerator random) {
    var kept = new ArrayList<Change>();
    for (Change change : changes) {
      if (change instanceof Change.TopicPut(Topic topic)
          && metadata.topic(topic.id()) instanceof Topic before) {
        TopicSettings settings = before.settings();
        for (TopicSetting setting : TopicSetting.values()) {
          TopicSettings edited = settings.withSettingOf(topic.settings(), setting);
          settings = edited.keepsAsMuchAs(settings) ? edited : settings;
        }
        if (!settings.equals(before.settings())) {
          kept.add(
              new Change.TopicPut(
                  new Topic(before.name(), before.id(), before.partitionIds(), settings)));
        }
      }
    }
    for (Change change : changes) {
      if (!kept.isEmpty() && change instanceof Change.Receipt(_, long version, _, var footprint)) {
        kept.add(new Change.Receipt(random.nextLong(), version, List.of(), footprint));
      }
    }
    return kept;
  }
}
