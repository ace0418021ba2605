package dev.keelson.partition;

import dev.keelson.store.StoredLog;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The point from which a partition continued, when an operator last recovered it without its
 * majority.
 *
 * <p>A recovery gives every slot a new generation, and so every replica a new member id in Raft.
 * Messages carry the sender's id and the receiver's, so no replica from before the recovery can
 * talk to one from after it. Each node decides for itself, by {@link #keptIndex}, how much of its
 * old log is kept under the new id. The rest is set aside.
 *
 * @param version the metadata version of the recovery. Logs of lower generations are from before.
 * @param previousVersion the version of the previous recovery. Logs of lower generations missed
 *     that recovery too, so what they call committed may not be in the survivor's log.
 * @param commitIndex the survivor's commit index when the recovery was planned. {@code lastIndex}
 *     and {@code lastTerm} describe the end of its log at that time.
 * @param term elections are held above this term
 * @param epoch the lowest leader epoch from now on
 * @param minVoters how many voters the partition needs before it takes messages
 * @param resumeOffset new messages get offsets from here on, beyond any that was given up
 * @param generations those of the slots that the recovery replaced. A log of any other is of
 *     another history, though it may be newer. Empty if an earlier release has dropped the list.
 * @param savedOffset how far the survivor knew the partition to be committed. 0 below feature level
 *     4.
 * @param cuts those of this recovery and all before it, oldest first. Empty if an earlier release
 *     has made the plan or dropped the list: see {@link #knownCuts}.
 * @param inheritedFirstOffset the {@link #firstOffset} of the point before this one
 */
public record RecoveryPoint(
    long version,
    long previousVersion,
    long commitIndex,
    long lastIndex,
    long lastTerm,
    long term,
    int epoch,
    int minVoters,
    long resumeOffset,
    List<Long> generations,
    long savedOffset,
    List<Cut> cuts,
    long inheritedFirstOffset) {

  /**
   * What a reader needs to know of one recovery, however long it has stayed away. The fields are
   * those of its point, but {@code savedOffset} needs no feature level.
   */
  public record Cut(int epoch, long savedOffset, long resumeOffset) {}

  /** Of a partition that has never been recovered. */
  public static final RecoveryPoint NONE =
      new RecoveryPoint(0, 0, 0, 0, 0, 0, 0, 0, 0, List.of(), 0, List.of(), 0);

  public static final long NOTHING = -1;

  /**
   * How far the leader epoch jumps. Unreachable nodes may have elected further leaders, whose
   * epochs clients and gossip may still carry.
   */
  public static final int EPOCH_GAP = 1_000;

  /**
   * How far the term jumps, for the same reason. Terms already jump by about 2^20 at each restart.
   * As much again is added at random, so that rival recoveries do not give one term to different
   * entries.
   */
  public static final long TERM_GAP = 1 << 24;

  /**
   * The offsets jump too, by one to two thousand of these steps. Readers may have got beyond the
   * survivor's end, and would pass over new messages that took the same offsets.
   */
  private static final long OFFSET_STEP = 1_000_000;

  /** Of a new partition whose name has been used. Each earlier epoch ends at its start. */
  public static RecoveryPoint beginningAt(int epoch, long offset) {
    return new RecoveryPoint(0, 0, 0, 0, 0, 0, epoch, 0, offset, List.of(), 0, List.of(), 0);
  }

  private boolean isBeginning() {
    return equals(beginningAt(epoch, resumeOffset));
  }

  /** Lower offsets were those of earlier streams with this one's name. */
  public long firstOffset() {
    return isBeginning() ? resumeOffset : inheritedFirstOffset;
  }

  public static long termJump(RandomGenerator random) {
    return TERM_GAP + random.nextLong(TERM_GAP);
  }

  /** Where offsets go on, if none above {@code highest} is known to have been given out. */
  public static long resumeOffsetAfter(long highest, RandomGenerator random) {
    return OFFSET_STEP * (highest / OFFSET_STEP + random.nextInt(1_000, 2_000));
  }

  /**
   * The point of a partition that starts again from the bucket, after this point. Each replica
   * installs the same <i>seed</i>, as if it were a snapshot from the leader of {@code newTerm}.
   *
   * @param hasSeed false if the bucket has nothing of the partition
   */
  public RecoveryPoint restored(long history, long newTerm, boolean hasSeed, Cut cut) {
    List<Cut> all = Stream.concat(knownCuts().stream(), Stream.of(cut)).toList();
    return new RecoveryPoint(
        history,
        history,
        0,
        0,
        hasSeed ? newTerm : 0,
        newTerm,
        cut.epoch,
        0,
        cut.resumeOffset,
        List.of(),
        0,
        all,
        firstOffset());
  }

  /** See {@link #restored}. No survivor has a last term without a last index. */
  public long seedTerm() {
    return lastIndex == 0 ? lastTerm : 0;
  }

  /** A later recovery forgets the seed's term, and keeps only the restore's cut. */
  public boolean mayHaveHadSeed() {
    return seedTerm() > 0 || cuts.size() > 1;
  }

  /**
   * The term of a restore, with or without a seed, or else 0. A recovery always asks for voters.
   */
  public long restoredTerm() {
    return minVoters == 0 ? term : 0;
  }

  /** Whether it is of a recovery, and not of a restore or of a new partition. */
  public boolean isOfRecovery() {
    return minVoters > 0;
  }

  /** The fewest voters of which every majority is also a majority of so many replicas. */
  public static int minVotersOf(int replicas) {
    return Math.max(1, replicas - replicas % 2);
  }

  public RecoveryPoint at(long newVersion, long newPreviousVersion, List<Long> replaced) {
    return new RecoveryPoint(
        newVersion,
        newPreviousVersion,
        commitIndex,
        lastIndex,
        lastTerm,
        term,
        epoch,
        minVoters,
        resumeOffset,
        replaced,
        savedOffset,
        cuts,
        inheritedFirstOffset);
  }

  /** Without the list, only the last recovery is known, and a saved offset of 0 says nothing. */
  public List<Cut> knownCuts() {
    return cuts.isEmpty() && epoch > 0 && !isBeginning()
        ? List.of(new Cut(epoch, savedOffset == 0 ? Long.MAX_VALUE : savedOffset, resumeOffset))
        : cuts;
  }

  /**
   * How much of a log from before the recovery is certain to be in the survivor's too. The result
   * is {@link #NOTHING} if the log cannot be cut there, as when compaction has passed that place.
   *
   * @param stateIndex the last entry that the replica has applied
   */
  public long keptIndex(StoredLog log, long stateIndex, boolean isSurvivor) {
    // A merge may raise previousVersion before the survivor has acted on the recovery. That of
    // the controller has no last index, since it keeps no log.
    boolean isSurvivorsLog = isSurvivor && lastIndex > 0 && generations.contains(log.generation());
    if (!(isSurvivorsLog || isOfTheSurvivorsHistory(log)) || log.lacksRetainedData()) {
      return NOTHING;
    } else if (isSurvivor && stateIndex <= log.lastIndex()) {
      return log.lastIndex();
    }
    long end = Math.min(log.lastIndex(), lastIndex);
    // If one leader wrote that entry of both logs, they agree up to it (the log matching property).
    boolean matches = end >= log.baseIndex() && log.termAt(end) == lastTerm;
    long kept = matches ? end : Math.min(log.commitIndex(), commitIndex);
    return kept < log.baseIndex() || (kept == 0 && stateIndex > 0) ? NOTHING : kept;
  }

  private boolean isOfTheSurvivorsHistory(StoredLog log) {
    return log.generation() >= previousVersion
        && (generations.isEmpty() || generations.contains(log.generation()));
  }

  /**
   * The version under which a log is set aside. Files under this recovery's own version have the
   * survivor's messages below {@link #savedOffset}, and may repair it with no terms to compare. So
   * a log that may have others at those offsets goes under the version before.
   */
  public long versionToSetAside(StoredLog log, long stateIndex, long stateOffset) {
    boolean agrees =
        !generations.isEmpty()
            && isOfTheSurvivorsHistory(log)
            && !log.lacksRetainedData()
            && stateIndex <= log.commitIndex()
            && stateOffset >= savedOffset;
    return agrees || savedOffset == 0 ? version : version - 1;
  }

  /**
   * Whether a replica that keeps its log up to {@code keptIndex} has applied entries that the
   * survivor may lack. A state can be ahead of its own log and still be the survivor's.
   */
  public boolean undoes(long stateIndex, long keptIndex) {
    return stateIndex > Math.max(keptIndex, commitIndex);
  }

  /**
   * Whether a log still has all that the survivor had when the recovery was planned. A survivor
   * that has lost some since must not lead, because the other replicas may have kept what it lost.
   */
  public boolean isHeldBy(StoredLog log) {
    return log.baseIndex() <= lastIndex
        && lastIndex <= log.lastIndex()
        && log.termAt(lastIndex) == lastTerm;
  }
}
