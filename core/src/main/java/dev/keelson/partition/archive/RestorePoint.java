package dev.keelson.partition.archive;

import dev.keelson.archive.ArchiveIndex;
import dev.keelson.archive.Bucket;
import dev.keelson.archive.BucketClient;
import dev.keelson.archive.Sealed;
import dev.keelson.partition.RecoveryPoint;
import dev.keelson.partition.state.PartitionState;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One instant of a partition, from which it can start again: its state, and the objects that hold
 * all its messages. A point is written only once those are stored.
 *
 * @param index the last entry that the state reflects
 * @param endOffset the state's, or a lower one if the stream's uploads have been turned off
 * @param objects has the messages below the chain's start
 * @param state a {@link PartitionState}, with the producers and the leader epochs
 * @param needsCut whether it may have transactions, and so fits only the other points of one cut.
 *     In a seed it says that their coordinators live on, so that the open ones are not aborted.
 */
public record RestorePoint(
    long index,
    long startOffset,
    long endOffset,
    ArchiveIndex objects,
    Chain chain,
    ByteBuffer state,
    boolean needsCut) {
  private static final int FORMAT = 1;
  private static final String SEED = "seed-";
  private static final String FINAL = "final-";

  /** Precedes a partition's first object, so that points which are lost differ from none so far. */
  public static final String NONE_YET = Stamp.POINT + "none";

  /** A point, and a term that is no lower than that of any of its entries. */
  public record Stored(String name, long term, RestorePoint point) {
    public boolean isBefore(Stamp stamp) {
      return name.startsWith(SEED) || stamp.isAfter(name);
    }

    /** Compares as Raft compares logs in an election. */
    private boolean hasReached(Stored other) {
      return term > other.term || (term == other.term && point.index >= other.point.index);
    }

    /** Whether it fits a cut that has this point of its partition, or has none. */
    public boolean fits(@Nullable Stamp inCut) {
      return inCut == null
          ? !point.needsCut || name.startsWith(SEED)
          : name.equals(inCut.nameOfPoint());
    }
  }

  /** Blocks. */
  public void put(Bucket bucket, String folder, Stamp stamp) throws IOException {
    put(bucket, folder + stamp.nameOfPoint(), stamp.term());
  }

  /**
   * Blocks. The given point, or else a <i>final point</i> that has got at least as far. Up to
   * release 0.5.0, the replicas of a deleted stream wrote those as they left.
   */
  public static Optional<Stored> orFinal(
      Optional<Stored> last, RecoveryPoint recovery, Bucket bucket, String folder)
      throws IOException {
    Optional<Stored> best = last;
    for (String name : bucket.listAll(folder, FINAL + Sealed.newestFirst(recovery.version()))) {
      Stored found = read(bucket, folder, name);
      if (found.term > recovery.restoredTerm()
          && (best.isEmpty() || found.hasReached(best.get()))) {
        best = Optional.of(found);
      }
    }
    return best;
  }

  /** Blocks. A seed counts only if the metadata comes to name its term. */
  public void putSeed(Bucket bucket, String folder, long term) throws IOException {
    put(bucket, folder + SEED + term, term);
  }

  private void put(Bucket bucket, String key, long term) throws IOException {
    var out = new Encoder().number(FORMAT).number(term);
    objects.write(out.number(index).number(startOffset).number(endOffset));
    Sealed.put(bucket, key, chain.write(out).bytes(state).flag(needsCut).end());
  }

  /** Blocks. */
  public static RestorePoint seed(Bucket bucket, String folder, long term) throws IOException {
    return read(bucket, folder, SEED + term).point;
  }

  /** Blocks. */
  public static List<String> seedsIn(Bucket bucket, String folder) throws IOException {
    return bucket.listAll(folder, SEED);
  }

  /** For a replica that no longer needs its seed, nor the copies that the seed names. */
  public static void forgetDamageOfSeed(BucketClient client, long partitionId) {
    client.forgetDamage(client.folderOf(partitionId) + SEED);
    client.forgetDamage(client.folderOf(partitionId) + Stamp.COPY);
  }

  /** Blocks. The keys of the points that a restore would prefer to the one with this stamp. */
  public static List<String> keysAfter(Stamp stamp, Bucket bucket, String folder)
      throws IOException {
    var keys = new ArrayList<String>();
    String own = stamp.nameOfPoint();
    for (List<String> page = bucket.list(folder, Stamp.pointsOf(stamp.history()));
        !page.isEmpty();
        page = bucket.list(folder, page.getLast())) {
      for (String name : page) {
        if (name.compareTo(own) >= 0) {
          return keys;
        }
        keys.add(folder + name);
      }
    }
    return keys;
  }

  /** Blocks. The newest point that a leader has written since the recovery or restore. */
  public static Optional<Stored> newestSince(RecoveryPoint recovery, Bucket bucket, String folder)
      throws IOException {
    Optional<String> name = bucket.first(folder, Stamp.pointsOf(recovery.version()));
    return get(bucket, folder, name).filter(found -> found.term > recovery.restoredTerm());
  }

  /**
   * Blocks. As {@link #newestSince}, unless that is damaged or has outlived its copies, which must
   * not keep the next point from being written.
   */
  public static Optional<Stored> newestWhole(RecoveryPoint recovery, Bucket bucket, String folder)
      throws IOException {
    try {
      Optional<Stored> last = newestSince(recovery, bucket, folder);
      return last.isPresent() && last.get().point.chain.isStored(bucket, folder)
          ? last
          : Optional.empty();
    } catch (Bucket.BadObjectException _) {
      return Optional.empty();
    }
  }

  /** Blocks. As {@link #newestSince}, or else the seed, or else an earlier history's last point. */
  private static Optional<Stored> newest(
      RecoveryPoint recovery, boolean mustStandAlone, Bucket bucket, String folder)
      throws IOException {
    long seedTerm = recovery.seedTerm();
    var names = new ArrayDeque<>(bucket.list(folder, Stamp.pointsOf(recovery.version())));
    if (names.isEmpty()
        && seedTerm == 0
        && !bucket.list(folder, "").isEmpty()
        && bucket.first(folder, Stamp.POINT).isEmpty()
        && (recovery.version() == 0 || bucket.first(folder, SEED).isEmpty())) {
      throw new IOException(
          folder
              + " has messages, but its point-* objects are missing. Put them back, or to do without that partition's messages, create an empty object there named "
              + NONE_YET);
    }
    Stored oldest = null;
    while (!names.isEmpty()
        && names.getFirst().startsWith(Stamp.POINT)
        && !names.getFirst().equals(NONE_YET)) {
      String name = names.removeFirst();
      Stored found = read(bucket, folder, name);
      if (found.term <= recovery.restoredTerm()) {
        break;
      } else if (!(mustStandAlone && found.point.needsCut)) {
        return Optional.of(found);
      } else if (names.isEmpty()) {
        names.addAll(bucket.list(folder, name));
      }
      oldest = found;
    }
    if (oldest != null
        && !bucket.has(folder, seedTerm > 0 ? SEED + seedTerm : NONE_YET)
        && (seedTerm > 0 || recovery.version() == 0)) {
      return Optional.of(oldest); // The points that needed no cut have been deleted.
    }
    // A recovery that followed the restore at once has forgotten the seed's term.
    return get(
        bucket,
        folder,
        seedTerm > 0
            ? Optional.of(SEED + seedTerm)
            : recovery.version() > 0 ? bucket.first(folder, SEED) : Optional.empty());
  }

  /**
   * Blocks. The point from which a restore starts the partition.
   *
   * @param cut the points of the newest cut, or null to do without one
   */
  public static Optional<Stored> toRestore(
      long partitionId,
      RecoveryPoint recovery,
      @Nullable Map<Long, Stamp> cut,
      Bucket bucket,
      String folder)
      throws IOException {
    Stamp inCut = cut == null ? null : cut.get(partitionId);
    if (inCut != null) {
      String name = inCut.nameOfPoint();
      return get(
          bucket,
          folder,
          bucket.has(folder, name) ? Optional.of(name) : nearest(name, recovery, bucket, folder));
    }
    return newest(recovery, cut != null, bucket, folder);
  }

  /** Stands in for a point that is gone: the oldest after it, or else the newest before it. */
  private static Optional<String> nearest(
      String gone, RecoveryPoint recovery, Bucket bucket, String folder) throws IOException {
    var names = new TreeSet<>(bucket.listAll(folder, Stamp.pointsOf(recovery.version())));
    return names.isEmpty()
        ? bucket.first(folder, SEED)
        : Optional.of(Objects.requireNonNullElse(names.lower(gone), names.first()));
  }

  private static Optional<Stored> get(Bucket bucket, String folder, Optional<String> name)
      throws IOException {
    return name.isEmpty() ? Optional.empty() : Optional.of(read(bucket, folder, name.get()));
  }

  static Stored read(Bucket bucket, String folder, String name) throws IOException {
    return Sealed.get(bucket, folder + name, in -> read(name, in));
  }

  private static Stored read(String name, Decoder in) {
    long term = in.format(FORMAT).number();
    var point =
        new RestorePoint(
            in.number(),
            in.number(),
            in.number(),
            ArchiveIndex.read(in),
            Chain.read(in),
            in.bytes(),
            in.flag());
    return in.end(new Stored(name, term, point));
  }

  /** Blocks. The name of the last point of each history before this one, oldest first. */
  private static List<String> lastOfEachBefore(long history, Bucket bucket, String folder)
      throws IOException {
    var names = new ArrayList<String>();
    for (String prefix = Stamp.pointsOf(history); !prefix.equals(Stamp.pointsOf(0)); ) {
      String name = bucket.list(folder, prefix + "~").stream().findFirst().orElse("");
      if (!name.startsWith(Stamp.POINT) || name.length() < prefix.length()) {
        break;
      }
      names.addFirst(name);
      prefix = name.substring(0, prefix.length());
    }
    return names;
  }

  /**
   * Blocks. The points that may name what a recovery gave up: each earlier history's last, and the
   * final points of replicas that returned while their stream was deleted.
   */
  static List<String> givenUpBefore(long history, Bucket bucket, String folder) throws IOException {
    var names = new ArrayList<>(lastOfEachBefore(history, bucket, folder));
    bucket.listAll(folder, FINAL).reversed().stream()
        .filter(new Stamp(history, 0, 0)::isAfter)
        .forEach(names::add);
    return names;
  }

  /**
   * Blocks. Deletes the seeds, and the points and copies from before a stamp, but for some. An
   * earlier history keeps its copies, and the points that were {@link #givenUpBefore} this one.
   */
  public static void deleteBefore(Stamp stamp, Set<String> kept, Bucket bucket, String folder)
      throws IOException {
    List<String> givenUp = lastOfEachBefore(stamp.history(), bucket, folder);
    String ownCopies = Stamp.COPY + Sealed.newestFirst(stamp.history());
    String ownFinals = FINAL + Sealed.newestFirst(stamp.history());
    Predicate<String> isOld =
        name ->
            name.startsWith(SEED)
                || (Stream.of(Stamp.POINT, ownCopies, ownFinals).anyMatch(name::startsWith)
                    && stamp.isAfter(name)
                    && !kept.contains(name)
                    && !givenUp.contains(name));
    for (List<String> page = bucket.list(folder, Stamp.COPY);
        !page.isEmpty();
        page = bucket.list(folder, page.getLast())) {
      List<String> keys = page.stream().filter(isOld).map(name -> folder + name).toList();
      if (!keys.isEmpty()) {
        bucket.delete(keys);
      }
    }
  }

  /** The same instant, with another start, which is below its end. */
  public RestorePoint startingAt(long offset) {
    return new RestorePoint(index, offset, endOffset, objects, chain.from(offset), state, needsCut);
  }

  /** Whether it has all of a stream that was hidden at that version, and no marker is to come. */
  public boolean isFinalSince(long hiddenAt) {
    PartitionState leaders = leadersState();
    return leaders.gates().sealedAt() == hiddenAt
        && endOffset == leaders.endOffset()
        && leaders.openTransactions().isEmpty()
        && objects.inherited().isCopied();
  }

  /** Blocks. Whether the bucket still has every copy and object that a restore would read. */
  public boolean hasItsMessagesIn(Bucket bucket, String folder, long partitionId)
      throws IOException {
    var inventory = new Inventory(bucket, folder, partitionId, objects);
    long tieredEnd = Math.min(chain.startOffset(), objects.endOffset());
    var page = new Inventory.Page(List.of(), startOffset, null);
    while (page.endOffset() < tieredEnd) {
      page = inventory.pageAfter(page);
      if (page.gaps().stream().anyMatch(gap -> gap.firstOffset() < tieredEnd)) {
        return false;
      }
    }
    return chain.isStored(bucket, folder);
  }

  /** The state as its leader had it. */
  public PartitionState leadersState() {
    return PartitionState.decode(index, state.duplicate());
  }

  /** The state with which a replica starts from this point. */
  public PartitionState restoredState() {
    PartitionState restored = leadersState();
    restored.restoreTo(startOffset, endOffset, objects.withoutOffer(), needsCut);
    return restored;
  }

  /** One entry further, which is the seed's own. Another cluster inherits all from some offset. */
  public RestorePoint asSeed(OptionalLong inheritedFrom, boolean transactionsGoOn) {
    ArchiveIndex seeded =
        inheritedFrom.isEmpty()
            ? objects
            : objects.inheriting(Math.min(startOffset, inheritedFrom.getAsLong()), endOffset);
    return new RestorePoint(
        index + 1, startOffset, endOffset, seeded, chain, state, transactionsGoOn);
  }
}
