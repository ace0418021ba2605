package dev.keelson.peer.identity;

import dev.keelson.loop.Nanos;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import dev.keelson.store.Store;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node from voting, committing and acknowledging while a peer may know of a recovery that
 * this node has not heard of.
 *
 * <p>An operator may have recovered some of this node's partitions while it was away. Together with
 * other returning nodes it could be their old majority. So each handshake carries the metadata
 * version of the sender's latest recovery, and the fence is shut until this node's own metadata is
 * that new. The metadata then stops the replicas concerned, and all other replicas go on as they
 * were.
 *
 * <p>A node that wakes from a pause still has its links and its leaderships, and needs no handshake
 * in order to commit. So the fence is open only for a limited time after each tick. If that runs
 * out, it stays shut until every peer within reach has said what it knows, in a new heartbeat.
 *
 * <p>The peers that know may all be out of reach. So a node that has started or woken is
 * <i>informed</i> only once it has heard a peer that is, or all of the nodes in service but one: a
 * node that is alone can save nothing after a recovery. Until then each partition with an unheard
 * voter waits, and so does the controller. Nodes that have been given up or replaced are not missed
 * if all others have been heard. But they may have joined a single absent node in a recovery, so
 * with them that one is not alone.
 *
 * <p>It belongs to the control loop. A shard learns of an opening by message, and so only after the
 * messages that stop its replicas.
 */
public final class RecoveryFence {
  /** No recovery fits in a shorter pause, since it first waits for the nodes that do not answer. */
  public static final long LONGEST_UNNOTICED_PAUSE_NANOS = Nanos.seconds(1);

  /**
   * The fence at one moment, for the shards.
   *
   * @param missing the peers that have not been heard, for as long as this node is not informed
   * @param tellers the peers that have told of a recovery whose metadata has yet to arrive
   * @param orderedAbove an operator has confirmed, with this process taking part, any recovery
   *     above this version
   */
  public record State(
      long openUntilNanos, List<Integer> missing, List<Integer> tellers, long orderedAbove) {}

  /** A recovery that is newer than this node's metadata, and the last that this node then knew. */
  private record Told(long version, long ownVersion) {}

  private static final long NEVER = Long.MAX_VALUE;

  private static final String GIVEN_UP_NOTE = "given-up-nodes";

  private final int self;
  private final Store store;
  private final long limitNanos;
  private final Map<Integer, Told> unheard = new TreeMap<>();

  /** The peers that have not been heard since the last pause, while they may be within reach. */
  private final Set<Integer> awaited = new HashSet<>();

  /** The nodes that have been heard since the start or the last pause, here or by a peer. */
  private final Set<Integer> heard = new TreeSet<>();

  /** The peers that a recovery has gone on without, and that have had no link here since. */
  private final Set<Integer> givenUp = new TreeSet<>();

  private Supplier<List<Integer>> cluster = List::of;
  private IntPredicate isAway = _ -> false;

  /** Whether the operator has named a node as lost, in the last plan that was confirmed. */
  private IntPredicate isNamed = _ -> false;

  private List<Integer> missing = List.of();
  private boolean informed;
  private boolean isFounder;
  private boolean hasGivenUpAbsentNodes;
  private boolean hasPaused;
  private long metadataVersion;
  private long lastRecoveryVersion;
  private long orderedAbove = NEVER;
  private long tickedAtNanos;
  private long wokeAtNanos = NEVER;
  private long toldAtNanos;
  private long openUntilNanos;

  RecoveryFence(int self, Store store, long nowNanos, long limitNanos) {
    this.self = self;
    this.store = store;
    byte[] note = store.note(GIVEN_UP_NOTE);
    if (note != null) {
      var in = new Decoder(ByteBuffer.wrap(note));
      givenUp.addAll(in.end(in.list(in::integer)));
    }
    this.limitNanos = limitNanos;
    tickedAtNanos = nowNanos;
    review();
  }

  /** Called once links can be opened. */
  void begin(long nowNanos, boolean isFounder) {
    wokeAtNanos = nowNanos;
    this.isFounder = isFounder;
  }

  /**
   * Says which nodes can be missed.
   *
   * @param nodes those that no operator has taken out of service. There are none until this node
   *     has some metadata.
   * @param isAway whether a node has been down for so long that its replicas are rebuilt elsewhere
   */
  public void setCluster(Supplier<List<Integer>> nodes, IntPredicate isAway) {
    cluster = nodes;
    this.isAway = isAway;
  }

  boolean isOpen(long nowNanos) {
    return nowNanos <= openUntilNanos;
  }

  /**
   * What this node tells its peers: whom it has heard, or null if it is informed. While the fence
   * is shut it says nothing, since it may have heard of a recovery that it cannot yet pass on.
   */
  @Nullable List<Integer> heardSoFar(long nowNanos) {
    if (!isOpen(nowNanos)) {
      return List.of();
    }
    return informed ? null : List.copyOf(heard);
  }

  public State state() {
    return new State(openUntilNanos, missing, List.copyOf(unheard.keySet()), orderedAbove);
  }

  public void tick(long nowNanos, Set<Integer> peers, List<Integer> linked) {
    if (nowNanos - tickedAtNanos > LONGEST_UNNOTICED_PAUSE_NANOS && wokeAtNanos != NEVER) {
      wokeAtNanos = nowNanos;
      hasPaused = true;
      informed = false;
      heard.clear();
      awaited.addAll(peers);
    }
    long awakeNanos = Math.max(0, nowNanos - wokeAtNanos);
    boolean hasWaited = awakeNanos > RestartWait.REACHABLE_PEERS_NANOS;
    awaited.removeIf(node -> hasWaited || !peers.contains(node));
    if (hasGivenUpAbsentNodes) {
      hasGivenUpAbsentNodes = false;
      peers.stream()
          .filter(node -> !linked.contains(node) && isNamed.test(node))
          .forEach(givenUp::add);
      saveGivenUp();
    }
    if (informed && hasWaited && givenUp.retainAll(peers)) {
      saveGivenUp(); // This node would not notice the return of one that it no longer dials.
    }
    if (!informed) {
      countMissing(peers, hasWaited, awakeNanos >= limitNanos);
    }
    // What a lost peer has told is given up only for another recovery, which may be its rival.
    unheard
        .entrySet()
        .removeIf(
            told ->
                !linked.contains(told.getKey())
                    && (told.getValue().ownVersion != lastRecoveryVersion
                        || nowNanos - toldAtNanos >= limitNanos));
    tickedAtNanos = nowNanos;
    review();
  }

  private void countMissing(Set<Integer> peers, boolean hasWaited, boolean isOverLimit) {
    List<Integer> nodes = cluster.get();
    missing =
        (nodes.isEmpty() ? peers : nodes)
            .stream().filter(node -> node != self && !heard.contains(node)).sorted().toList();
    boolean areAllWrittenOff =
        missing.stream().allMatch(node -> givenUp.contains(node) || isAway.test(node));
    if (areAllWrittenOff || (hasWaited && (missing.size() <= 1 || isOverLimit))) {
      missing = List.of();
    }
    // An empty node does not know whom it misses, and must not assure others.
    if (missing.isEmpty() && (!nodes.isEmpty() || (isFounder && (hasWaited || !peers.isEmpty())))) {
      becomeInformed();
    }
  }

  public boolean isInformed() {
    return informed;
  }

  void becomeInformed() {
    informed = true;
    missing = List.of();
  }

  private void saveGivenUp() {
    var out = new Encoder();
    store.putNote(GIVEN_UP_NOTE, out.list(givenUp, out::number).end().toArray(), () -> {});
  }

  /**
   * An operator has confirmed a plan.
   *
   * @param lost the nodes that it gives up, or null for all that do not answer
   */
  public void onRecoveryConfirmed(@Nullable List<Integer> lost) {
    isNamed = lost == null ? _ -> true : lost::contains;
    orderedAbove = Math.min(orderedAbove, highestRecoveryVersion());
  }

  /** Includes the recoveries that this node has only been told of. */
  public long highestRecoveryVersion() {
    return unheard.values().stream()
        .mapToLong(Told::version)
        .reduce(lastRecoveryVersion, Math::max);
  }

  /** Call this only after the replicas have been sent the metadata. */
  public void onMetadata(long version, long recoveryVersion) {
    if (recoveryVersion != lastRecoveryVersion && recoveryVersion > orderedAbove) {
      hasGivenUpAbsentNodes = true;
      becomeInformed();
    }
    metadataVersion = version;
    lastRecoveryVersion = recoveryVersion;
    unheard.values().removeIf(told -> told.version <= version);
    review();
  }

  long lastRecoveryVersion() {
    return lastRecoveryVersion;
  }

  /** A node at a new address can only call, until the controller has registered it. */
  void onCalled(int node, long theirRecoveryVersion) {
    if (!informed && !hasPaused && theirRecoveryVersion <= lastRecoveryVersion) {
      heard.add(node);
    }
  }

  /** A handshake too may have waited in a socket during a pause. */
  void onLinkUp(int node, long theirRecoveryVersion) {
    if (!hasPaused) {
      heard.add(node);
    }
    if (givenUp.remove(node)) {
      saveGivenUp();
    }
    onTold(node, theirRecoveryVersion);
  }

  /** A heartbeat that waited in a socket during the pause says nothing of what happened since. */
  void onHeartbeat(
      int node, long theirRecoveryVersion, @Nullable List<Integer> theyHeard, long sentAfterNanos) {
    if (sentAfterNanos >= wokeAtNanos && (awaited.remove(node) || !informed)) {
      heard.add(node);
      if (theyHeard == null) {
        becomeInformed();
      } else {
        heard.addAll(theyHeard);
      }
      onTold(node, theirRecoveryVersion);
    }
  }

  public void onTold(int node, long theirRecoveryVersion) {
    if (theirRecoveryVersion > metadataVersion) {
      unheard.put(node, new Told(theirRecoveryVersion, lastRecoveryVersion));
      toldAtNanos = tickedAtNanos;
    }
    review();
  }

  private void review() {
    openUntilNanos =
        unheard.isEmpty() && awaited.isEmpty()
            ? tickedAtNanos + LONGEST_UNNOTICED_PAUSE_NANOS
            : Long.MIN_VALUE;
  }
}
