package dev.keelson.partition.archive;

import dev.keelson.archive.ArchiveIndex;
import dev.keelson.archive.ArchiveSettings;
import dev.keelson.archive.ArchivedObject;
import dev.keelson.archive.Bucket;
import dev.keelson.archive.BucketClient;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.RecoveryPoint;
import dev.keelson.partition.state.BatchFilter;
import dev.keelson.partition.state.PartitionState;
import dev.keelson.store.Rebuild;
import dev.keelson.store.SetAsideFiles;
import dev.keelson.store.Store;
import dev.keelson.store.StoredLog;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The parts that all of a node's partitions share to use the bucket. Only a node with one has it.
 */
public final class Archive {
  /** Stands in place of a partition, for the backlog of consistent cuts. */
  public static final long CUTS = -1;

  /** Stands in place of a partition, for what the other nodes have stored. */
  public static final long OTHER_NODES = -2;

  /** See {@link #setSeenAfter}. */
  public static final long NOT_SEEN = -1;

  /**
   * For so long a leader that was handed its partition relies on the last one to report a bad
   * backup, while it looks for itself. See {@link #onEndOfTerm}.
   */
  public static final long HANDOVER_NANOS = Nanos.seconds(3);

  /** Reads the points of the bucket's newest cut. Gives null if it has none. */
  public interface Cuts {
    @Nullable Map<Long, Stamp> newestIn(Bucket bucket) throws IOException;
  }

  private record Untrim(long order, OptionalLong startOffset) {}

  final BucketClient client;
  private final Map<Long, Long> seenAfterLosses = new ConcurrentHashMap<>();
  final ArchiveReader reader;
  final UploadQueue uploads;
  final ObjectCollector collector;

  /** For each partition that this node leads, since when a message has been waiting for upload. */
  private final Map<Long, Long> waitingSinceNanos = new ConcurrentHashMap<>();

  private final Map<Long, Boolean> searching = new ConcurrentHashMap<>();
  private final Map<Long, Boolean> inheriting = new ConcurrentHashMap<>();

  private final Map<Long, Untrim> untrims = new ConcurrentHashMap<>();
  private final Map<Long, CutMember> led = new ConcurrentHashMap<>();
  private volatile @Nullable Set<Long> groupsIfTransactional;
  private volatile long doubtsUntilNanos = Long.MIN_VALUE;
  private volatile Cuts cuts = _ -> null;
  private final AtomicLong returnsOfNodes = new AtomicLong();
  private final Loop control;
  private final Store store;

  public Archive(Loop control, Store store, ArchiveSettings settings) {
    this.control = control;
    this.store = store;
    client = new BucketClient(control.loops(), settings);
    reader = new ArchiveReader(control, client);
    uploads = new UploadQueue(control, settings);
    collector = new ObjectCollector(control, client, reader);
  }

  /** The node's set-aside files, together with the objects that recoveries have given up. */
  public SetAsideFiles withGivenUpObjects(SetAsideFiles files) {
    var all = new GivenUpObjects(client, files);
    collector.onGivenUp(all::add);
    return all;
  }

  public BucketClient client() {
    return client;
  }

  /**
   * Uploads the log's next object when its turn comes, unless {@code stateIfWanted} then gives
   * null. {@code done} gets null unless the object is stored. Only for the log's shard.
   */
  public void upload(
      StoredLog log,
      long history,
      Supplier<@Nullable PartitionState> stateIfWanted,
      LongSupplier targetOffset,
      Consumer<@Nullable ArchivedObject> done) {
    Loop shard = control.loops().current();
    uploads.await(
        turn -> {
          PartitionState state = stateIfWanted.get();
          if (state != null && client.isTrusted()) {
            Upload.Plan plan =
                Upload.next(shard, client, log, state, targetOffset.getAsLong(), history);
            new Upload(shard, client, log, plan, turn, done).readNextBlock();
          } else {
            turn.pass();
            done.accept(null);
          }
        });
  }

  /**
   * Runs a job that holds about so many bytes, when there is room. {@code done} gets null if it has
   * failed, and must give the room back, once.
   */
  public <T> void transfer(
      long bytes, BucketClient.Job<T> job, BiConsumer<@Nullable T, Runnable> done) {
    uploads.await(turn -> run(turn, bytes, job, done));
  }

  /** As {@link #transfer}, but ahead of all that wait, since the status waits for the answer. */
  public <T> void lookUp(
      long bytes, BucketClient.Job<T> job, BiConsumer<@Nullable T, Runnable> done) {
    uploads.awaitNextTurn(turn -> run(turn, bytes, job, done));
  }

  /** As {@link #transfer}, for a small job that only reads, and so runs in a full bucket too. */
  public <T> void lookUpForDeletion(BucketClient.Job<T> job, Consumer<@Nullable T> done) {
    uploads.await(
        turn -> {
          turn.hasRead(0);
          client.call(
              job,
              result -> {
                turn.hasEnded(false);
                done.accept(result);
              });
        });
  }

  private <T> void run(
      UploadQueue.Turn turn,
      long bytes,
      BucketClient.Job<T> job,
      BiConsumer<@Nullable T, Runnable> done) {
    turn.hasRead(bytes);
    Runnable release = () -> turn.hasEnded(false);
    if (client.isTrusted()) {
      client.call(job, result -> done.accept(result, release));
    } else {
      done.accept(null, release);
    }
  }

  /** What came of an attempt to copy the inherited object that ends at {@code endOffset}. */
  public record Copying(long endOffset, boolean isDone) {}

  /**
   * Copies the object with this offset into the cluster's own folder, and checks it on the way.
   * {@code done} runs on the caller's loop, with null if the object could not even be found.
   */
  public void copyInherited(
      long partitionId, ArchiveIndex index, long offset, Consumer<@Nullable Copying> done) {
    Loop shard = control.loops().current();
    Consumer<@Nullable Copying> reply = result -> shard.execute(() -> done.accept(result));
    control.execute(
        () ->
            reader.findAt(
                partitionId,
                index,
                offset,
                found -> {
                  if (found == null) {
                    reply.accept(null);
                  } else {
                    uploads.awaitSpareTurn(turn -> copy(partitionId, found, turn, reply));
                  }
                }));
  }

  private void copy(
      long partitionId,
      ArchiveReader.Found found,
      UploadQueue.Turn turn,
      Consumer<@Nullable Copying> done) {
    ArchivedObject object = found.object();
    String folder = client.folderOf(partitionId);
    long bytes =
        found.preceding().isEmpty()
            ? client.settings().objectBytes()
            : object.endBytes() - found.preceding().getLast().endBytes();
    BucketClient.Job<Boolean> job =
        bucket -> {
          ObjectHead.read(bucket, folder, partitionId, object.name()).writeAgain(bucket, folder);
          client.requireStored(client.settings().bucket(), folder + object.name());
          return true;
        };
    run(
        turn,
        bytes,
        job,
        (isDone, release) -> {
          release.run();
          done.accept(new Copying(object.endOffset(), isDone != null));
        });
  }

  /** Begins to give a log that has just got its seed the messages that are not tiered. */
  public @Nullable Rebuild fill(StoredLog log) {
    return store.rebuild(log.id(), log.baseIndex(), BatchFilter.INSTANCE);
  }

  /**
   * Has the partition's leader, on this node, bring back the expired messages that the bucket still
   * has and the present retention would keep. Gives the start once that is done. Only for the
   * control loop, which asks again with the same {@code order}.
   */
  public OptionalLong untrim(long partitionId, long order) {
    Untrim known = untrims.get(partitionId);
    if (known != null && known.order == order) {
      return known.startOffset;
    }
    untrims.put(partitionId, new Untrim(order, OptionalLong.empty()));
    control.schedule(
        client.settings().intervalNanos(),
        () ->
            untrims.computeIfPresent(partitionId, (_, last) -> last.order == order ? null : last));
    return OptionalLong.empty();
  }

  public boolean awaitsUntrim(long partitionId) {
    Untrim ordered = untrims.isEmpty() ? null : untrims.get(partitionId);
    return ordered != null && ordered.startOffset.isEmpty();
  }

  public void onUntrimmed(long partitionId, long startOffset) {
    untrims.computeIfPresent(
        partitionId, (_, ordered) -> new Untrim(ordered.order, OptionalLong.of(startOffset)));
  }

  /** The partitions that this node leads. Their shards add and remove them. */
  public Map<Long, CutMember> led() {
    return led;
  }

  /** Names the partitions of consumer groups, or with null says that there are no transactions. */
  public void setTransactional(@Nullable Set<Long> groups) {
    groupsIfTransactional = groups;
  }

  public void setCuts(Cuts stored) {
    cuts = stored;
  }

  /** Whether this node's disk should give up the archived files of hidden streams. */
  public boolean isDiskNearlyFull() {
    return store.isNearlyFull();
  }

  /** Blocks. What a restore of the cluster would now start the partition from. */
  public Optional<RestorePoint.Stored> pointToRestore(
      long partitionId, RecoveryPoint recovery, Bucket bucket) throws IOException {
    return RestorePoint.toRestore(
        partitionId, recovery, cuts.newestIn(bucket), bucket, client.folderOf(partitionId));
  }

  /** See {@link RestorePoint#needsCut}. A group's part in a transaction is in no batch's header. */
  public boolean needsCut(long partitionId, PartitionState state) {
    Set<Long> groups = groupsIfTransactional;
    return groups != null && (state.hasHadTransactions() || groups.contains(partitionId));
  }

  /** Says whether a restored partition still needs the old cluster's folder. */
  public void setInheriting(long partitionId, boolean isInheriting) {
    if (isInheriting) {
      inheriting.put(partitionId, true);
    } else if (!inheriting.isEmpty()) {
      inheriting.remove(partitionId);
    }
  }

  /** How many inheriting partitions have a replica on this node. */
  public int inheritingPartitions() {
    return inheriting.size();
  }

  /** See {@link ObjectCollector.Sweep}. {@code done} runs on the caller's loop. */
  public void collect(
      long partitionId,
      PartitionState state,
      long history,
      long expiredOffset,
      boolean isWhole,
      Consumer<Boolean> done) {
    var sweep =
        new ObjectCollector.Sweep(
            partitionId,
            state.archive(),
            history,
            state.startOffset(),
            expiredOffset,
            isWhole,
            control.loops().replyHere(done));
    control.execute(() -> collector.add(sweep));
  }

  /** Any loop may call. An age below 0 says that nothing waits, or that another node leads. */
  public void setBacklogAge(long partitionId, long ageMillis) {
    if (ageMillis < 0) {
      waitingSinceNanos.remove(partitionId);
    } else {
      waitingSinceNanos.put(partitionId, control.nanos() - Nanos.millis(ageMillis));
    }
  }

  /**
   * Any loop may call. Says how many of the bucket's losses came before this node last saw there
   * what a restore needs of the partition. Unless that is all of them, the backup counts as
   * overdue. Null says that a restore needs nothing, or that another node leads.
   */
  public void setSeenAfter(long partitionId, @Nullable Long losses) {
    if (losses == null) {
      seenAfterLosses.remove(partitionId);
    } else {
      seenAfterLosses.put(partitionId, losses);
    }
  }

  /**
   * Any loop may call. A leader whose backup was overdue goes on saying so, until its successor
   * answers for that. {@code losses} is as for {@link #setSeenAfter}.
   */
  public void onEndOfTerm(long partitionId, @Nullable Long losses) {
    long nowNanos = control.nanos();
    long waitedNanos = nowNanos - waitingSinceNanos.getOrDefault(partitionId, nowNanos);
    if ((losses != null && losses != client.losses())
        || waitedNanos > client.settings().maxBehindNanos()) {
      doubtsUntilNanos = nowNanos + 2 * HANDOVER_NANOS;
    }
  }

  /** As {@link #knownBehindMillis}, but what has yet to be seen in the bucket counts as overdue. */
  public long behindMillis() {
    long losses = client.losses();
    boolean hasSeenAll =
        control.nanos() >= doubtsUntilNanos
            && seenAfterLosses.values().stream().allMatch(seen -> seen == losses);
    return Math.max(knownBehindMillis(), hasSeenAll ? 0 : client.settings().overdueMillis());
  }

  /**
   * The age of the oldest message that the bucket lacks, of the partitions that this node leads.
   */
  public long knownBehindMillis() {
    long nowNanos = control.nanos();
    return Nanos.toMillis(
        nowNanos - waitingSinceNanos.values().stream().reduce(nowNanos, Math::min));
  }

  /** Says whether a partition that this node leads has yet to look for given-up objects. */
  public void setSearching(long partitionId, boolean isSearching) {
    if (isSearching) {
      searching.put(partitionId, true);
    } else if (isSearching()) {
      searching.remove(partitionId);
    }
  }

  public boolean isSearching() {
    return !searching.isEmpty();
  }

  public void onNodeReturned() {
    returnsOfNodes.incrementAndGet();
  }

  public long returnsOfNodes() {
    return returnsOfNodes.get();
  }

  public long uploadedObjects() {
    return uploads.storedObjects();
  }

  public long uploadedBytes() {
    return uploads.storedBytes();
  }
}
