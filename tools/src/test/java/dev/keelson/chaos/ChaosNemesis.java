package dev.keelson.chaos;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.partitioningBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.local.LocalNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Inflicts faults in an order that the seed decides. After each it mends everything, and waits
 * until the cluster is healthy and every client makes progress again. So no two nodes lose their
 * data at once unless a recovery or a restore follows, though any other fault may strike while one
 * catches up.
 */
final class ChaosNemesis {
  enum Fault {
    KILL,
    TERMINATE,
    PAUSE,
    SLOW_DISK,
    SPIKY_DISK,
    FROZEN_DISK,
    LOSSY,
    DELAY,
    /** Each node gets a small delay of its own. */
    UNEQUAL_LINKS,
    STUTTER,
    STARVE,
    ISOLATE,
    MUTE,
    DEAFEN,
    CUT_ONE_LINK,
    KILL_ALL,
    FREEZE_MAJORITY,
    MANY_SLOW_DISKS,
    CUT_RACK,
    SPLIT,
    STORM,
    WIPE,
    ROLL_BACK,
    DAMAGE,
    DRAIN,
    DOZE,
    FLAP,
    RESTARTS,
    ZERO_SECTOR,
    PUT_BACK,
    POWER_CUT,
    POWER_CUT_ALL,
    PAIR,
    SECOND_BESIDE_SPARES,
    /** Two disks of a partition are lost. */
    RECOVERY,
    /** Two nodes of a partition are given up, and then return with their disks. */
    RECOVERY_AND_RETURN,
    RESTORE
  }

  /** Damage and pairs have many forms, and so more cards. */
  static final List<Fault> LOSSLESS =
      Stream.of(
              List.of(Fault.values()).subList(0, Fault.RECOVERY.ordinal()),
              Collections.nCopies(3, Fault.DAMAGE),
              Collections.nCopies(3, Fault.PAIR))
          .flatMap(List::stream)
          .toList();

  /** These leave a healthy, connected majority. */
  private static final List<Fault> MINOR =
      List.of(Fault.values()).subList(0, Fault.CUT_ONE_LINK.ordinal() + 1);

  private static final String DISK = "fault";
  private static final String NETWORK = "fault/network";
  private static final String CPU = "fault/cpu";

  private record Impaired(LocalNode node, String part) {}

  private final ChaosCluster cluster;
  private final ClientHistory history;
  private final Disasters disasters;
  private final List<Fault> cards;
  private final Random random;
  private final Deque<Fault> deck = new ArrayDeque<>();
  private final Map<Fault, Integer> counts = new EnumMap<>(Fault.class);
  private final Set<LocalNode> paused = new HashSet<>();
  private final Set<Impaired> impaired = new HashSet<>();
  private long wholeSinceNanos;

  ChaosNemesis(
      ChaosCluster cluster,
      ClientHistory history,
      Disasters disasters,
      List<Fault> cards,
      long seed) {
    this.disasters = disasters;
    this.cards = cards;
    this.cluster = cluster;
    this.history = history;
    this.random = new Random(seed);
  }

  Map<Fault, Integer> counts() {
    return counts;
  }

  /** Draws the next fault from a shuffled deck, so that every kind comes up soon. */
  void dealOne() {
    if (deck.isEmpty()) {
      deck.addAll(shuffled(cards));
    }
    deal(deck.remove());
  }

  void deal(Fault fault) {
    boolean needsFreeNodes = fault == Fault.DRAIN || fault == Fault.SECOND_BESIDE_SPARES;
    if (needsFreeNodes && cluster.members().size() < 5) {
      return;
    }
    long beganNanos = history.nanos();
    history.calms.add(new ClientHistory.Calm(wholeSinceNanos, beganNanos));
    inflict(fault, anyOf(cluster.members()));
    if (MINOR.contains(fault) || fault == Fault.POWER_CUT) {
      // Now and then long enough for a group's session to end.
      sleepUpTo(random.nextInt(5) == 0 ? 10_000 : 2_000);
      awaitProgress();
    }
    mend();
    cluster.awaitWhole();
    wholeSinceNanos = history.nanos();
    if (Set.of(Fault.SLOW_DISK, Fault.SPIKY_DISK, Fault.FROZEN_DISK).contains(fault)) {
      history.slowDisks.add(new SlowDisk(beganNanos, wholeSinceNanos));
    }
    awaitProgress();
  }

  /** Waits until every client has begun and finished something, on each of its streams. */
  void awaitProgress() {
    awaitProgress(_ -> true);
  }

  private void awaitProgress(Predicate<String> isAwaited) {
    long sinceNanos = history.nanos();
    var last = new ArrayList<String>();
    cluster.await(
        () -> {
          List<String> stuck =
              history.progressNanos.entrySet().stream()
                  .filter(activity -> activity.getValue() < sinceNanos)
                  .map(Map.Entry::getKey)
                  .filter(isAwaited)
                  .sorted()
                  .toList();
          if (stuck.isEmpty()) {
            return null;
          }
          last.clear();
          last.addAll(stuck);
          return "these are stuck: " + stuck;
        });
    long millis = (history.nanos() - sinceNanos) / 1_000_000;
    say(
        "all clients got on within %d ms%s"
            .formatted(millis, millis > 1_000 ? ", last " + last : ""));
  }

  void mend() {
    cluster.switchboard.heal();
    paused.forEach(LocalNode::resume);
    paused.clear();
    impaired.stream()
        .filter(one -> one.node.isRunning())
        .forEach(one -> cluster.setFault(one.node, "DELETE", one.part, ""));
    impaired.clear();
    cluster.startAll();
    say("mended");
  }

  private void inflict(Fault fault, LocalNode node) {
    counts.merge(fault, 1, Integer::sum);
    say(fault + ", with node " + node.id());
    List<LocalNode> others = shuffled(cluster.members());
    others.remove(node);
    switch (fault) {
      case KILL -> cluster.kill(node);
      case TERMINATE -> cluster.stop(node);
      case PAUSE -> {
        paused.add(node);
        node.pause();
      }
      case SLOW_DISK -> slow(node, "{\"syncDelayMillis\":" + random.nextInt(50, 2_500) + "}");
      case SPIKY_DISK -> slow(node, "{\"syncDelayMillis\":700,\"percent\":2}");
      case FROZEN_DISK -> slow(node, "{\"stall\":true}");
      case LOSSY -> impair(node, NETWORK, "{\"lossPercent\":" + random.nextInt(1, 20) + "}");
      case DELAY -> impair(node, NETWORK, "{\"delayMillis\":" + random.nextInt(5, 200) + "}");
      case UNEQUAL_LINKS ->
          cluster.members().stream()
              .filter(any -> any.isRunning() && !paused.contains(any))
              .forEach(
                  any -> impair(any, NETWORK, "{\"delayMillis\":" + random.nextInt(1, 25) + "}"));
      case STUTTER -> impair(node, CPU, "{\"stutterMillis\":" + random.nextInt(20, 600) + "}");
      case STARVE -> impair(node, CPU, "{\"starveFactor\":" + random.nextInt(2, 12) + "}");
      case ISOLATE -> separate(List.of(node), others);
      case MUTE -> cut(List.of(node), others);
      case DEAFEN -> cut(others, List.of(node));
      case CUT_ONE_LINK -> separate(List.of(node), others.subList(0, 1));
      case KILL_ALL -> cluster.members().forEach(cluster::kill);
      case FREEZE_MAJORITY -> freeze(others);
      case MANY_SLOW_DISKS -> {
        others
            .subList(0, random.nextInt(2, Math.max(3, others.size())))
            .forEach(any -> inflict(Fault.SLOW_DISK, any));
        sleepUpTo(6_000);
      }
      case CUT_RACK -> cutRack(node);
      case SPLIT -> split(others, node);
      case STORM -> storm();
      case WIPE -> forget(node, node::wipe);
      case ROLL_BACK -> rollBack(node);
      case DAMAGE ->
          forget(node, () -> say("damaged" + FolderDamage.damage(node.dataDirectory(), random)));
      case DRAIN -> drain(node);
      case DOZE -> repeat(8, () -> inflict(Fault.PAUSE, anyOf(cluster.members())));
      case FLAP -> repeat(8, () -> separate(List.of(node), others));
      case RESTARTS -> repeat(5, () -> cluster.kill(node));
      case ZERO_SECTOR -> forget(node, () -> zeroSector(node));
      case PUT_BACK -> putBack(node, others.getFirst());
      case POWER_CUT -> cutPower(node);
      case POWER_CUT_ALL -> cluster.members().forEach(this::cutPower);
      case PAIR -> pair(node, others.getFirst());
      case SECOND_BESIDE_SPARES -> secondBesideSpares(node, others.getFirst());
      case RECOVERY -> loseMajority(false);
      case RECOVERY_AND_RETURN -> loseMajority(true);
      case RESTORE -> say("done: " + disasters.restore());
    }
  }

  private void cutPower(LocalNode node) {
    cluster.kill(node);
    node.cutPower();
  }

  /** Nothing saved may be lost, but the partitions that have both nodes may wait. */
  private void pair(LocalNode first, LocalNode second) {
    if (random.nextInt(5) == 0) {
      say("WIPE, with node " + first.id());
      cluster.kill(first);
      first.wipe();
    } else {
      inflict(anyOfOneNode(), first);
    }
    sleepUpTo(random.nextBoolean() ? 1 : 4_000);
    inflict(anyOfOneNode(), second);
    sleepUpTo(12_000);
  }

  private Fault anyOfOneNode() {
    return random.nextInt(5) == 0 ? Fault.POWER_CUT : anyOf(MINOR);
  }

  /** Once spares vote for the first node, publishes must go on though a second fails. */
  private void secondBesideSpares(LocalNode first, LocalNode second) {
    List<Fault> grave = List.of(Fault.FROZEN_DISK, Fault.KILL, Fault.POWER_CUT, Fault.PAUSE);
    inflict(anyOf(grave), first);
    cluster.await(
        () ->
            describe(second, MessagesWorkload.TOPIC)
                .valueStream()
                .filter(
                    one -> votersOf(one).stream().filter(Predicate.not(first::equals)).count() < 3)
                .map(one -> "no spare votes in " + one)
                .findAny()
                .orElse(null));
    inflict(anyOf(grave), second);
    awaitProgress(activity -> activity.matches("(idempotent|live-reader) on .*"));
  }

  /** The survivor is cut off just before, so that it lacks some saved messages. */
  private void loseMajority(boolean disksReturn) {
    long fromNanos = history.nanos();
    // Every replica gets what was saved before, so that the loss has a beginning.
    cluster.awaitWhole();
    awaitProgress();
    var voters = new ArrayList<LocalNode>();
    cluster.await(
        () -> {
          JsonNode partitions = describe(cluster.anyMember(), anyOf(cluster.streams()));
          voters.clear();
          voters.addAll(shuffled(votersOf(anyOf(partitions.valueStream().toList()))));
          return voters.size() == 3 ? null : "no partition has three voters: " + partitions;
        });
    LocalNode survivor = voters.getFirst();
    List<LocalNode> lost = voters.subList(1, 3);
    history.lossBegins();
    inflict(Fault.ISOLATE, survivor);
    sleepUpTo(1_500);
    lost.forEach(node -> inflict(Fault.POWER_CUT, node));
    cluster.switchboard.hangUp();
    cluster.switchboard.heal();
    if (!disksReturn) {
      lost.forEach(LocalNode::wipe);
      cluster.startAll();
    }
    say("done: " + disasters.recover(survivor, fromNanos, disksReturn));
  }

  private List<LocalNode> votersOf(JsonNode partition) {
    return partition
        .path("replicas")
        .valueStream()
        .filter(replica -> replica.path("role").asText().matches("leader|follower"))
        .map(replica -> cluster.member(replica.path("node").asInt()))
        .toList();
  }

  /** The partitions of a stream, or none if there is no such stream. */
  private JsonNode describe(LocalNode node, String stream) {
    var reply = new AtomicReference<ChaosCluster.Reply>();
    cluster.await(
        () -> {
          var answer = cluster.call(node, "GET", "/v1/streams/" + stream, "");
          reply.set(answer);
          return answer.status() == 200 || answer.status() == 404 ? null : "it is told " + answer;
        });
    return requireNonNull(reply.get()).body().path("partitions");
  }

  /** Each lasts about as long as an election, so that a leader may wake up just replaced. */
  private void repeat(int times, Runnable fault) {
    for (int i = 0; i < times; i++) {
      fault.run();
      sleepUpTo(1_200);
      mend();
      sleepUpTo(1_200);
    }
  }

  private void zeroSector(LocalNode node) {
    say("zeroed " + FolderDamage.zeroSector(node.dataDirectory(), random));
    if (random.nextBoolean()) {
      node.cutPower();
    }
  }

  /**
   * A machine reboots with a volume that has gone back, and nothing in its folder shows that. The
   * peers that could tell are away at first, but for one whose own disk missed the latest messages.
   */
  private void putBack(LocalNode node, LocalNode laggard) {
    Path backup = cluster.directory().resolve("backup");
    node.pause();
    FolderDamage.copy(node.dataDirectory(), backup);
    inflict(Fault.KILL, laggard);
    node.resume();
    sleepUpTo(4_000);
    cluster.members().forEach(cluster::kill);
    FolderDamage.putBack(backup, node.dataDirectory());
    node.cutPower();
    FolderDamage.delete(backup);
    List<LocalNode> witnesses = shuffled(cluster.members());
    witnesses.removeAll(List.of(node, laggard));
    separate(witnesses.subList(0, Math.min(2, witnesses.size())), cluster.members());
    cluster.startAll();
    sleepUpTo(10_000);
  }

  private void freeze(List<LocalNode> nodes) {
    nodes.forEach(node -> slow(node, "{\"stall\":true}"));
    long fromNanos = history.nanos();
    sleepUpTo(8_000);
    history.freezes.add(new ClientHistory.Freeze(fromNanos, history.nanos()));
    if (random.nextBoolean()) {
      // The kill loses what these nodes had not yet written to their disks.
      nodes.forEach(cluster::kill);
    }
  }

  private void split(List<LocalNode> others, LocalNode node) {
    separate(others.subList(0, 2), others.subList(2, others.size()));
    if (random.nextBoolean()) {
      // Otherwise the remaining node is a bridge that both sides can reach.
      separate(List.of(node), others.subList(0, 2));
    }
    sleepUpTo(6_000);
  }

  /**
   * Cuts off every third node together. The nodes are not told of racks, so a majority may be lost.
   */
  private void cutRack(LocalNode node) {
    var inRack =
        cluster.members().stream().collect(partitioningBy(any -> any.id() % 3 == node.id() % 3));
    separate(requireNonNull(inRack.get(true)), requireNonNull(inRack.get(false)));
    sleepUpTo(6_000);
  }

  /** Several minor faults in quick succession, which together may leave no majority. */
  private void storm() {
    for (LocalNode node :
        shuffled(cluster.members())
            .subList(0, random.nextInt(2, Math.min(5, cluster.members().size() + 1)))) {
      inflict(anyOf(MINOR), node);
      sleepUpTo(1_000);
      if (random.nextInt(3) == 0) {
        cluster.switchboard.hangUp();
      }
    }
    sleepUpTo(3_000);
  }

  private void rollBack(LocalNode node) {
    Path backup = cluster.directory().resolve("backup");
    node.pause();
    FolderDamage.copy(node.dataDirectory(), backup);
    node.resume();
    if (random.nextBoolean()) {
      // The backup is then from an earlier run of the process.
      cluster.kill(node);
      cluster.startAll();
    }
    cluster.awaitWhole();
    awaitProgress();
    sleepUpTo(3_000);
    forget(node, () -> FolderDamage.copy(backup, node.dataDirectory()));
    FolderDamage.delete(backup);
  }

  private void forget(LocalNode node, Runnable loss) {
    LocalNode laggard = anyOf(cluster.members());
    boolean risky = !laggard.equals(node) && random.nextBoolean();
    if (risky) {
      // Some messages are then on just one good disk, and the two that lack them are a majority.
      inflict(Fault.FROZEN_DISK, laggard);
      sleepUpTo(1_500);
    }
    cluster.kill(node);
    loss.run();
    if (risky) {
      cluster.kill(laggard);
    }
    cluster.startAll();
    if (random.nextBoolean()) {
      aftershock();
    }
  }

  private void aftershock() {
    sleepUpTo(1_000);
    inflict(random.nextInt(4) == 0 ? Fault.KILL_ALL : anyOf(MINOR), anyOf(cluster.members()));
    sleepUpTo(2_000);
  }

  /** Seeds come back, since new nodes and clients find the cluster through them. */
  private void drain(LocalNode node) {
    cluster.order("PUT", "/v1/nodes/" + node.id() + "/drain", "");
    aftershock();
    mend();
    cluster.drain(node);
    if (node.id() <= ChaosCluster.SEEDS) {
      cluster.order("DELETE", "/v1/nodes/" + node.id() + "/drain", "");
    } else {
      cluster.remove(node);
      cluster.add();
    }
    aftershock();
  }

  private void slow(LocalNode node, String fault) {
    impair(node, DISK, fault);
  }

  private void impair(LocalNode node, String part, String fault) {
    impaired.add(new Impaired(node, part));
    cluster.setFault(node, "PUT", part, fault);
  }

  private void separate(List<LocalNode> side, List<LocalNode> otherSide) {
    cut(side, otherSide);
    cut(otherSide, side);
  }

  private void cut(List<LocalNode> senders, List<LocalNode> receivers) {
    senders.forEach(from -> receivers.forEach(to -> cluster.switchboard.cut(from.id(), to.id())));
  }

  private <T> T anyOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private <T> List<T> shuffled(List<T> items) {
    var copy = new ArrayList<>(items);
    Collections.shuffle(copy, random);
    return copy;
  }

  private void sleepUpTo(int millis) {
    sleep(random.nextInt(millis));
  }

  private void sleep(int millis) {
    long untilNanos = history.nanos() + Duration.ofMillis(millis).toNanos();
    while (history.nanos() < untilNanos) {
      LockSupport.parkNanos(untilNanos - history.nanos());
    }
  }

  /** With the time of day too, which is what the nodes' logs go by. */
  private void say(String event) {
    System.out.printf(
        "%tT.%<tL %8.3f  %s%n", System.currentTimeMillis(), history.nanos() / 1e9, event);
  }
}
