package dev.keelson.cluster.archive;

import static java.util.Objects.requireNonNull;

import dev.keelson.archive.Bucket;
import dev.keelson.archive.BucketClient;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.archive.CutSteps.Step;
import dev.keelson.cluster.archive.CutSteps.Tally;
import dev.keelson.cluster.metadata.Hash;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.archive.Archive;
import dev.keelson.partition.archive.Stamp;
import dev.keelson.schema.Feature;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Makes a {@link ConsistentCut} a little more often than partitions write points by themselves, so
 * that they need write no others. It runs on the node that leads the controller, and only in a
 * cluster that has transactions. A cut that fails is soon tried again.
 *
 * <p>It can do without a partition that has no leader, if the last cut had no point of it and no
 * coordinator has committed there since. A restore then treats that partition as it would have by
 * the last cut.
 */
public final class ConsistentCuts {
  private final Loop loop;
  private final Cluster cluster;
  private final Partitions partitions;
  private final Archive archive;
  private final CutSteps steps;
  private final MetadataBackup metadataBackup;
  private final long intervalNanos;
  private long count;
  private long lastCutNanos;
  private long dueAtNanos;
  private boolean isBusy;

  /** False while {@link #lastCutNanos} only says when this node began to lead. */
  private boolean knowsLastCut;

  /**
   * What a cut relies on. It has nothing of a stream whose uploads were off, and the bucket may
   * have lost it, so a change in either outdates it.
   */
  private record Basis(long losses, Set<UUID> withoutUploads) {
    boolean holdsIn(Basis now) {
      return losses == now.losses && now.withoutUploads.containsAll(withoutUploads);
    }
  }

  /** That of this leader's last cut, or of the last time when it needed none. */
  private @Nullable Basis basis;

  private Set<UUID> withoutUploads = Set.of();
  private long countedVersion = -1;
  private long uploadsChangedAt;

  public ConsistentCuts(
      Loop loop,
      Cluster cluster,
      Partitions partitions,
      Archive archive,
      CutSteps steps,
      MetadataBackup metadataBackup) {
    this.loop = loop;
    this.cluster = cluster;
    this.partitions = partitions;
    this.archive = archive;
    this.steps = steps;
    this.metadataBackup = metadataBackup;
    intervalNanos = archive.client().settings().intervalNanos();
    archive.setCuts(bucket -> newestIn(bucket).map(ConsistentCut::points).orElse(null));
    noteTopics();
    cluster.onChange(this::noteTopics);
    loop.every(archive.client().settings().retryNanos(), this::tick);
    partitions.onLeadership(
        leadership -> {
          if (leadership.partitionId() == Cluster.CONTROLLER_PARTITION) {
            basis = null;
            tick();
          }
        });
  }

  static int coordinatorsIn(Metadata metadata) {
    return coordinatorsOf(metadata).size();
  }

  /** The partitions whose leaders write markers. */
  public static List<Long> coordinatorsOf(Metadata metadata) {
    var all = new ArrayList<>(partitionsOf(Topic.TRANSACTIONS, metadata));
    metadata.displacedFrom(Topic.TRANSACTIONS).forEach(topic -> all.addAll(topic.partitionIds()));
    return all;
  }

  private static List<Long> partitionsOf(String internalName, Metadata metadata) {
    Topic topic = metadata.topic(internalName);
    return topic != null && topic.settings().internal() ? topic.partitionIds() : List.of();
  }

  private void noteTopics() {
    Metadata metadata = cluster.metadata();
    archive.setTransactional(
        coordinatorsIn(metadata) == 0 ? null : new HashSet<>(partitionsOf(Topic.GROUPS, metadata)));
  }

  private Basis presentBasis() {
    Metadata metadata = cluster.metadata();
    if (countedVersion != metadata.contentVersion()) {
      countedVersion = metadata.contentVersion();
      Set<UUID> before = withoutUploads;
      withoutUploads =
          metadata.allTopics().stream()
              .filter(topic -> !topic.settings().cleanupPolicy().isBackedUp())
              .map(Topic::id)
              .collect(Collectors.toSet());
      uploadsChangedAt = withoutUploads.containsAll(before) ? uploadsChangedAt : metadata.version();
    }
    return new Basis(archive.client().losses(), withoutUploads);
  }

  /** The backup is overdue until this leader has stored a cut that still holds. */
  private void tick() {
    LeaderHandle leadership = partitions.leadership(Cluster.CONTROLLER_PARTITION);
    if (leadership == null || coordinatorsIn(cluster.metadata()) == 0) {
      lastCutNanos = loop.nanos();
      knowsLastCut = false;
      basis = leadership == null ? null : presentBasis();
      dueAtNanos = loop.nanos();
      archive.setBacklogAge(Archive.CUTS, -1);
      archive.setSeenAfter(Archive.CUTS, null);
      return;
    }
    if (basis != null && !basis.holdsIn(presentBasis())) {
      basis = null;
      dueAtNanos = loop.nanos();
    }
    if (!isBusy && loop.nanos() >= dueAtNanos && archive.client().isTrusted()) {
      isBusy = true;
      new Attempt(leadership.epoch()).begin();
    }
    long ageNanos = loop.nanos() - lastCutNanos;
    archive.setBacklogAge(Archive.CUTS, ageNanos > intervalNanos ? Nanos.toMillis(ageNanos) : -1);
    archive.setSeenAfter(Archive.CUTS, basis == null ? Archive.NOT_SEEN : basis.losses);
  }

  private Optional<ConsistentCut> newestIn(Bucket bucket) throws IOException {
    String folder = archive.client().clusterFolder();
    return Optional.ofNullable(
        new MetadataFolder(new MountedBackup(bucket, folder), folder).newestCut());
  }

  /** Cuts may have been failing since long before this node began to lead. */
  private void lookUpLastCut() {
    if (knowsLastCut) {
      return;
    }
    archive
        .client()
        .call(
            bucket ->
                Optional.ofNullable(
                    new MetadataFolder(bucket, archive.client().clusterFolder()).newestCut()),
            found -> {
              if (found != null && !knowsLastCut) {
                knowsLastCut = true;
                found
                    .filter(cut -> !cut.points().isEmpty())
                    .map(cut -> loop.nanos() - Nanos.millis(loop.wallMillis() - cut.wallMillis()))
                    .ifPresent(nanos -> lastCutNanos = Math.min(lastCutNanos, nanos));
              }
            });
  }

  private final class Attempt {
    private final long id = loop.random().nextLong();
    private final long number = ++count;
    private final long beganNanos = loop.nanos();
    private final long wallMillis = loop.wallMillis();
    private final Basis begunOn = presentBasis();
    private final int epoch;
    private long heldVersion;
    private CommittedPartitions committed = new CommittedPartitions();

    /** The newest in the bucket. It is looked up only if some partitions have no leader. */
    private @Nullable ConsistentCut last;

    // As of the release, when every partition that a transaction in the cut has used is known here.
    private long contentVersion;

    private final Map<Long, Stamp> points = new TreeMap<>();
    private final Set<Long> awaited = new TreeSet<>();

    Attempt(int epoch) {
      this.epoch = epoch;
    }

    void begin() {
      askAll(
          Step.COUNT,
          leaders -> {
            if (leaders.sum == sumOfPartitions()) {
              goOnIf(true, this::hold);
            } else {
              goOnIf(cluster.metadata().isOn(Feature.PARTIAL_CUTS), this::beginWithoutSome);
            }
          });
    }

    private void beginWithoutSome() {
      BucketClient client = archive.client();
      client.call(
          bucket ->
              Optional.ofNullable(new MetadataFolder(bucket, client.clusterFolder()).newestCut()),
          found -> {
            last = found == null ? null : found.orElse(null);
            goOnIf(
                last != null && last.keepers() == keepersOf(allKeepers()),
                () -> askAll(Step.COUNT, leaders -> goOnIf(suffice(leaders), this::hold)));
          });
    }

    private long allKeepers() {
      Metadata metadata = cluster.metadata();
      return coordinatorsOf(metadata).stream()
          .mapToLong(
              each ->
                  CommittedPartitions.keeperOf(
                      each, requireNonNull(metadata.placement(each)).recovery().version()))
          .sum();
    }

    /** A restored cluster can have coordinators with the same ids as the old one had. */
    private long keepersOf(long sum) {
      return sum == allKeepers() ? Hash.of(cluster.metadata().clusterId(), sum) : 0;
    }

    /** Whether the partitions that have answered are all that the cut needs. */
    private boolean suffice(Tally leaders) {
      if (last == null) {
        return leaders.sum == sumOfPartitions();
      }
      Metadata metadata = cluster.metadata();
      var needed = new HashSet<>(last.points().keySet());
      needed.addAll(coordinatorsOf(metadata));
      needed.addAll(partitionsOf(Topic.GROUPS, metadata));
      var named = new Tally();
      leaders.named.forEach(named::add);
      return named.sum == leaders.sum
          && metadata.allTopics().stream()
              .flatMap(topic -> topic.partitionIds().stream())
              .filter(each -> !leaders.named.contains(each))
              .noneMatch(each -> needed.contains(each) || committed.mayHave(each));
    }

    /** A leader that has yet to hear that uploads are on would give a point with no messages. */
    private void askAll(Step step, Consumer<Tally> done) {
      steps.askAll(step, id, uploadsChangedAt, last != null && step != Step.COLLECT, done);
    }

    private void hold() {
      askAll(
          Step.HOLD,
          held -> {
            committed = held.committed;
            if (held.sum == coordinatorsIn(cluster.metadata())
                && (last == null || last.keepers() == keepersOf(committed.keepers()))) {
              heldVersion = cluster.metadata().version();
              askAll(Step.CAPTURE, this::release);
            } else {
              release(new Tally());
            }
          });
    }

    private void release(Tally captured) {
      askAll(
          Step.RELEASE,
          released -> {
            contentVersion = cluster.metadata().contentVersion();
            points.putAll(captured.points);
            awaited.addAll(captured.underWay);
            goOnIf(
                suffice(captured) && released.sum == coordinatorsIn(cluster.metadata()),
                this::collect);
          });
    }

    private void collect() {
      askAll(
          Step.COLLECT,
          parts -> {
            points.putAll(parts.points);
            awaited.removeAll(parts.points.keySet());
            goOnIf(parts.underWay.containsAll(awaited), this::storeIfWhole);
          });
    }

    private void storeIfWhole() {
      if (!awaited.isEmpty() || !metadataBackup.hasStored(contentVersion)) {
        loop.schedule(archive.client().settings().retryNanos(), this::collect);
      } else {
        store(new ConsistentCut(wallMillis, points, heldVersion, keepersOf(committed.keepers())));
      }
    }

    private void store(ConsistentCut cut) {
      BucketClient client = archive.client();
      client.call(
          bucket -> {
            new MetadataFolder(bucket, client.clusterFolder()).write(cut, epoch, number);
            client.requireMarker(bucket);
            return cut;
          },
          stored ->
              goOnIf(
                  stored != null,
                  () -> {
                    isBusy = false;
                    basis = begunOn;
                    lastCutNanos = beganNanos;
                    knowsLastCut = true;
                    dueAtNanos = beganNanos + intervalNanos * 8 / 9;
                    tick();
                  }));
    }

    private void goOnIf(boolean isWell, Runnable next) {
      LeaderHandle leadership = partitions.leadership(Cluster.CONTROLLER_PARTITION);
      if (isWell && leadership != null && leadership.epoch() == epoch) {
        next.run();
      } else {
        isBusy = false;
        dueAtNanos = loop.nanos() + intervalNanos / 15;
        lookUpLastCut();
      }
    }

    private long sumOfPartitions() {
      var all = new Tally();
      cluster.metadata().allTopics().forEach(topic -> topic.partitionIds().forEach(all::add));
      return all.sum;
    }
  }
}
