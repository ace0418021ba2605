package dev.keelson.cluster.archive;

import static java.util.Objects.requireNonNull;

import dev.keelson.archive.Bucket;
import dev.keelson.archive.BucketClient;
import dev.keelson.archive.ObjectName;
import dev.keelson.archive.Origin;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.RestoredTopic;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.loop.Slices;
import dev.keelson.partition.RecoveryPoint;
import dev.keelson.partition.archive.RestorePoint;
import dev.keelson.partition.archive.Stamp;
import dev.keelson.partition.state.PartitionState;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Decides where each partition of some topics starts again. It reads the newest {@link
 * RestorePoint} of each, and leaves that in this cluster's folder as the partition's seed. No
 * partition starts before the plan is whole.
 */
final class RestorePlan {
  private static final int MAX_JOBS = 64;

  /**
   * A whole plan.
   *
   * @param growths add the partitions again that are newer than the metadata. The older ones have
   *     heard of those, and would refuse every numbered publish without them.
   * @param outsideCut see {@link RestoredFrom#outsideCut}
   */
  record Result(List<RestoredTopic> topics, List<Command> growths, List<String> outsideCut) {}

  private record Task(Topic topic, long partitionId) {}

  private record Planted(RecoveryPoint point, List<Integer> spreads, boolean fitsCut) {}

  private final RestoreOrder run;
  private final BucketClient client;
  private final Metadata old;
  private final List<Topic> topics;
  private final @Nullable Origin origin;
  private final @Nullable ConsistentCut transactions;
  private final Consumer<Result> done;
  private final ArrayDeque<Task> tasks = new ArrayDeque<>();
  private final Map<Long, RecoveryPoint> points = new HashMap<>();
  private final Map<UUID, Set<Integer>> spreads = new TreeMap<>();
  private final Set<String> outsideCut = new TreeSet<>();
  private final int partitions;
  private final long usedTerm;
  private final boolean transactionsGoOn;

  /**
   * Makes a plan that has yet to {@link #start}.
   *
   * @param backup null for a stream of this very cluster
   * @param usedTerm the new terms are well above it, so that no old leader's late point passes for
   *     the newest
   */
  RestorePlan(
      RestoreOrder run,
      BucketClient client,
      Metadata old,
      List<Topic> topics,
      @Nullable Backup backup,
      long usedTerm,
      boolean transactionsGoOn,
      Consumer<Result> done) {
    this.run = run;
    this.client = client;
    this.old = old;
    this.topics = topics;
    origin = backup == null ? null : backup.origin();
    transactions = backup == null ? null : backup.transactions();
    this.usedTerm = usedTerm;
    this.transactionsGoOn = transactionsGoOn;
    this.done = done;
    topics.forEach(topic -> topic.partitionIds().forEach(id -> tasks.add(new Task(topic, id))));
    partitions = tasks.size();
  }

  void start() {
    // A point with 25,000 producers has a megabyte.
    int jobs = Math.clamp(client.settings().roomBytes() >> 19, 4, MAX_JOBS);
    for (int job = 0; job < Math.clamp(partitions, 1, jobs); job++) {
      goOn();
    }
  }

  private void goOn() {
    Task task = tasks.poll();
    if (task != null) {
      run.report("Reading the backup: %d of %d partitions".formatted(points.size(), partitions));
      long seed = run.loop().random().nextLong();
      run.persist(
          bucket -> plant(task, bucket, new SplittableRandom(seed)),
          planted -> {
            points.put(task.partitionId, planted.point);
            if (!planted.fitsCut) {
              outsideCut.add(task.topic.name());
            }
            planted.spreads.stream()
                .filter(spread -> !task.topic.spreads().contains(spread))
                .forEach(
                    lost ->
                        spreads.computeIfAbsent(task.topic.id(), _ -> new TreeSet<>()).add(lost));
            goOn();
          });
    } else if (points.size() == partitions) {
      var all = new ArrayList<RestoredTopic>();
      Slices.forEach(
          run.loop(),
          topics,
          topic -> all.add(planned(topic)),
          () ->
              done.accept(
                  new Result(
                      all,
                      spreads.entrySet().stream()
                          .<Command>map(
                              each ->
                                  Command.AddPartitions.through(
                                      each.getKey(), List.copyOf(each.getValue())))
                          .toList(),
                      List.copyOf(outsideCut))));
    }
  }

  private RestoredTopic planned(Topic topic) {
    return new RestoredTopic(
        topic,
        topic.partitionIds().stream()
            .map(id -> requireNonNull(old.placement(id)).slots().size())
            .toList(),
        topic.partitionIds().stream().map(points::get).toList());
  }

  /** Blocks. Offsets and epochs jump as in a recovery, since readers may have got further. */
  private Planted plant(Task task, Bucket own, RandomGenerator random) throws IOException {
    long id = task.partitionId;
    RecoveryPoint before = requireNonNull(old.placement(id)).recovery();
    Bucket source =
        origin == null
            ? new MountedBackup(own, client.clusterFolder())
            : new MountedBackup(client.bucketAt(origin.url()), origin.folder());
    String folder =
        origin == null ? client.folderOf(id) : BucketClient.folderOf(origin.folder(), id);
    Optional<RestorePoint.Stored> found =
        RestorePoint.toRestore(
            id, before, transactions == null ? null : transactions.points(), source, folder);
    found = origin == null ? RestorePoint.orFinal(found, before, source, folder) : found;
    PartitionState state =
        found.map(stored -> stored.point().leadersState()).orElseGet(PartitionState::new);
    long term =
        Math.max(Math.max(usedTerm, before.term()), found.map(RestorePoint.Stored::term).orElse(0L))
            + RecoveryPoint.termJump(random);
    if (found.isPresent()) {
      // A restored stream may still lack the markers from while it was deleted.
      boolean awaitsMarkers =
          origin != null
              && before.mayHaveHadSeed()
              && StoredBackup.copyCommits(
                  state.openTransactions(),
                  transactions == null ? Long.MAX_VALUE : transactions.version(),
                  source,
                  folder,
                  own,
                  client.folderOf(id));
      found
          .get()
          .point()
          .asSeed(
              origin == null
                  ? OptionalLong.empty()
                  : OptionalLong.of(firstStoredOffset(source, folder)),
              transactionsGoOn || awaitsMarkers)
          .putSeed(own, client.folderOf(id), term);
    }
    long highestOffset = Math.max(before.resumeOffset(), state.endOffset());
    var cut =
        new RecoveryPoint.Cut(
            Math.max(before.epoch(), state.logEpoch().number()) + RecoveryPoint.EPOCH_GAP,
            found.map(stored -> stored.point().endOffset()).orElse(0L),
            task.topic.settings().internal()
                ? 0
                : RecoveryPoint.resumeOffsetAfter(highestOffset, random));
    Stamp inCut = transactions == null ? null : transactions.points().get(id);
    return new Planted(
        before.restored(origin == null ? before.version() : 0, term, found.isPresent(), cut),
        state.logGates().spreads(),
        transactions == null || found.map(stored -> stored.fits(inCut)).orElse(inCut == null));
  }

  /** Blocks. It is below the partition's start while expired objects have their period of grace. */
  private static long firstStoredOffset(Bucket bucket, String folder) throws IOException {
    return bucket
        .first(folder, "")
        .map(ObjectName::parse)
        .map(ObjectName::firstOffset)
        .orElse(Long.MAX_VALUE);
  }
}
