package dev.keelson.metrics;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.group.Groups;
import dev.keelson.group.state.CommittedOffset;
import dev.keelson.group.state.GroupSurvey;
import dev.keelson.group.state.GroupSurvey.GroupSize;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Slices;
import dev.keelson.partition.OffsetJump;
import dev.keelson.partition.RecoveryPoint.Cut;
import dev.keelson.partition.ReplicaStatus;
import dev.keelson.status.NodeMonitor;
import dev.keelson.status.StatusCollector;
import dev.keelson.status.streams.StreamView;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The metrics of consumer groups. Lag is computed from two of them: a group's coordinator knows the
 * committed offset, and a partition's leader knows the end offset. Prometheus subtracts them, so
 * that no node has to ask the others.
 */
public final class GroupMetrics {
  /** Bounds the memory and the size of a scrape. */
  private static final int MAX_SERIES = 30_000;

  private record EndOffset(Topic topic, ReplicaStatus led) {
    /**
     * The partition's index in its topic. A topic's partition ids ascend, so a binary search finds
     * it.
     */
    int partition() {
      return Collections.binarySearch(topic.partitionIds(), led.partitionId());
    }
  }

  /** How many offsets a partition jumps over, beyond where a group is. */
  private record Skipped(CommittedOffset at, long offsets) {}

  private final Loop loop;
  private final Groups groups;
  private final Cluster cluster;
  private final StatusCollector collector;
  private final List<Runnable> awaitingSurvey = new ArrayList<>();

  /** Held only while the scrapes that waited for it take their samples. */
  private GroupSurvey.Result survey = GroupSurvey.Result.EMPTY;

  private List<Skipped> skipped = List.of();

  private GroupMetrics(Loop loop, Groups groups, Cluster cluster, StatusCollector collector) {
    this.collector = collector;
    this.loop = loop;
    this.cluster = cluster;
    this.groups = groups;
  }

  public static void register(
      Metrics metrics,
      Loop loop,
      NodeMonitor monitor,
      Cluster cluster,
      Groups groups,
      StatusCollector collector) {
    metrics.<EndOffset>gauges(
        "partition_end_offset",
        "The offset after the last saved message, of each partition led here.",
        () -> ends(monitor, cluster),
        end ->
            new Metrics.Series(
                labels(end.topic().name(), end.partition()), (double) end.led().endOffset()));
    metrics.<EndOffset>gauges(
        "partition_messages",
        "The offsets from the start to the end of each partition led here, less those that it has jumped over.",
        () -> ends(monitor, cluster),
        end ->
            new Metrics.Series(
                labels(end.topic().name(), end.partition()), (double) end.led().messages()));
    new GroupMetrics(loop, groups, cluster, collector).registerSurveyed(metrics);
  }

  private void registerSurveyed(Metrics metrics) {
    metrics.prepareWith(this::whenSurveyed);
    metrics.<CommittedOffset>manyGauges(
        "group_committed_offset",
        "The offset that a group coordinated here will read next.",
        () -> survey.offsets(),
        (out, at) -> labelled(out, at).value(at.offset()));
    metrics.<Skipped>manyGauges(
        "group_skipped_offsets",
        "The offsets ahead of a group that its partition has jumped over, if there are any.",
        () -> skipped,
        (out, each) -> labelled(out, each.at()).value(each.offsets()));
    metrics.<GroupSize>manyGauges(
        "group_members",
        "The members of each consumer group that is coordinated here.",
        () -> survey.groups(),
        (out, size) -> out.label("group", size.group()).value(size.members()));
    metrics.<GroupSize>manyGauges(
        "group_rebalancing",
        "1 while a group's partitions are being given out again, and otherwise 0.",
        () -> survey.groups(),
        (out, size) -> out.label("group", size.group()).value(size.rebalancing() ? 1 : 0));
    metrics.gauge(
        "groups_omitted",
        "Groups coordinated here that these metrics leave out, because there are too many series.",
        () -> survey.omittedGroups());
  }

  private void whenSurveyed(Runnable reader) {
    awaitingSurvey.add(reader);
    if (awaitingSurvey.size() == 1) {
      groups.survey(
          MAX_SERIES,
          result -> {
            var restored = new TreeMap<String, Topic>();
            Slices.forEach(
                loop,
                result.offsets(),
                at -> noteIfBeforeAJump(at, restored),
                () -> askForJumps(List.copyOf(restored.values()), result));
          });
    }
  }

  private void noteIfBeforeAJump(CommittedOffset at, Map<String, Topic> restored) {
    Topic topic = cluster.metadata().topic(at.topic());
    if (topic == null) {
      return;
    }
    Placement placement = cluster.metadata().placement(topic.partitionId(at.partition()));
    long recoveredAt =
        placement != null && placement.recovery().isOfRecovery()
            ? placement.recovery().resumeOffset()
            : 0;
    if (Math.max(topic.resumption().offset(), recoveredAt) > Math.max(0, at.offset())) {
      restored.put(topic.name(), topic);
    }
  }

  /**
   * The metadata does not say where a restored stream or a survivor had ended, so its leaders are
   * asked.
   */
  private void askForJumps(List<Topic> restored, GroupSurvey.Result result) {
    if (restored.isEmpty()) {
      countSkipped(List.of(), result);
    } else {
      collector.describe(restored, () -> false, views -> countSkipped(views.get(), result));
    }
  }

  private void countSkipped(List<StreamView> restored, GroupSurvey.Result result) {
    var byName = new HashMap<String, StreamView>();
    restored.forEach(stream -> byName.put(stream.name(), stream));
    var found = new ArrayList<Skipped>();
    Slices.forEach(
        loop,
        result.offsets(),
        at -> addSkipped(at, byName.get(at.topic()), found),
        () -> runReaders(result, found));
  }

  private void runReaders(GroupSurvey.Result result, List<Skipped> found) {
    List<Runnable> readers = List.copyOf(awaitingSurvey);
    awaitingSurvey.clear();
    survey = result;
    skipped = found;
    readers.forEach(Runnable::run);
    survey = GroupSurvey.Result.EMPTY;
    skipped = List.of();
  }

  /**
   * If no leader has answered, the metadata has the end of what a recovery's survivor knew to be
   * saved. The last few messages before that jump then count as skipped.
   */
  private void addSkipped(CommittedOffset at, @Nullable StreamView restored, List<Skipped> found) {
    StreamView.Log log =
        restored == null || at.partition() >= restored.partitions().size()
            ? null
            : restored.partitions().get(at.partition()).log();
    if (log != null) {
      found.add(new Skipped(at, OffsetJump.skipped(log.jumps(), at.offset(), Long.MAX_VALUE)));
      return;
    }
    Topic topic = cluster.metadata().topic(at.topic());
    Placement placement =
        topic == null ? null : cluster.metadata().placement(topic.partitionId(at.partition()));
    if (placement == null || placement.recovery().resumeOffset() <= Math.max(0, at.offset())) {
      return;
    }
    var jumps = new ArrayList<>(List.of(new OffsetJump(0, placement.recovery().firstOffset())));
    for (Cut cut : placement.recovery().knownCuts()) {
      jumps.add(new OffsetJump(cut.savedOffset(), cut.resumeOffset()));
    }
    found.add(new Skipped(at, OffsetJump.skipped(jumps, at.offset(), Long.MAX_VALUE)));
  }

  private static SeriesWriter labelled(SeriesWriter out, CommittedOffset at) {
    return out.label("group", at.group())
        .label("partition", Integer.toString(at.partition()))
        .label("stream", at.topic());
  }

  private static List<EndOffset> ends(NodeMonitor monitor, Cluster cluster) {
    var ends = new ArrayList<EndOffset>();
    for (ReplicaStatus replica : monitor.replicas()) {
      Topic topic = cluster.metadata().topicOf(replica.partitionId());
      if (topic != null && replica.leader() == cluster.self()) {
        ends.add(new EndOffset(topic, replica));
      }
    }
    return ends;
  }

  private static Labels labels(String topic, int partition) {
    return Labels.of("stream", topic, "partition", Integer.toString(partition));
  }
}
