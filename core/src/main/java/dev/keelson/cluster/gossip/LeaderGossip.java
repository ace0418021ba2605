package dev.keelson.cluster.gossip;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.History;
import dev.keelson.cluster.gossip.GossipPeers.Kind;
import dev.keelson.cluster.metadata.Hash;
import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.MetadataCache;
import dev.keelson.cluster.table.PartitionTable;
import dev.keelson.loop.CoalescedTask;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Roster;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Who leads each partition, and which of its replicas are behind. A leader announces itself, and a
 * node that hears of a higher epoch or revision passes it on. Nothing is stored and the controller
 * has no part in it.
 *
 * <p>The table is of one {@link History}. An epoch of another history could be higher than any in
 * this one, and would hide the true leader for good.
 */
public final class LeaderGossip {
  private static final long FLOOD_GAP_NANOS = Nanos.millis(4);

  /**
   * No client waits for a roster, and the making of spares changes thousands. Each message costs
   * every node a turn for each of its links, so they share fewer.
   */
  private static final long ROSTER_GAP_NANOS = Nanos.millis(40);

  /**
   * A leader may be announced before this node's metadata has the partition, so unknown ids are
   * accepted. This bounds how many.
   */
  private static final int MAX_UNKNOWN_PARTITIONS = 1_000_000;

  /** A message names no more partitions, so that neither its sender nor its receiver is held up. */
  private static final int PARTITIONS_PER_MESSAGE = 2_048;

  /** A large table has a digest for each of these parts, and only those that differ are sent. */
  private static final int PARTS = 256;

  private static final int SEVERAL_SOURCES = -1;

  /** {@code revision} counts the changes of the roster within an epoch. */
  record Behind(int revision, Roster roster) {
    static final Behind NONE = new Behind(0, Roster.ALL_WELL);
  }

  record Announcement(long partitionId, int node, int epoch, Behind behind) {}

  record Announcements(List<Announcement> all, long historyId) {}

  private final int self;
  private final GossipPeers gossipPeers;
  private final MetadataCache cache;
  private final CoalescedTask flood;
  private final CoalescedTask floodRosters;
  private final PartitionTable<LeaderAndEpoch> leaders = new PartitionTable<>();
  private final PartitionTable<Behind> behind = new PartitionTable<>();
  private final Set<Long> withReplicasBehind = new LinkedHashSet<>();
  private final List<LongConsumer> listeners = new ArrayList<>();
  private final SequencedSet<Long> unsent = new LinkedHashSet<>();
  private final Map<Integer, TableSender> senders = new HashMap<>();
  private int unsentSource;

  /**
   * A hash of {@link #leaders}. Nodes compare it first, so a new link seldom has to carry a whole
   * table.
   */
  private final long[] digests = new long[PARTS];

  private boolean informed;
  private long historyId;

  LeaderGossip(Loop loop, int self, GossipPeers gossipPeers, MetadataCache cache) {
    this.self = self;
    this.gossipPeers = gossipPeers;
    this.cache = cache;
    flood = new CoalescedTask(loop, FLOOD_GAP_NANOS, this::flood);
    floodRosters = new CoalescedTask(loop, ROSTER_GAP_NANOS, flood::ask);
    gossipPeers.onJoin(
        node ->
            gossipPeers.send(
                node, GossipPeers.message(Kind.LEADERS_DIGEST).bits(digest()).end().written()));
    cache.onChange(
        changed -> {
          if (History.idOf(cache.metadata()) != historyId) {
            startAfresh();
          }
          changed.partitionIds().forEach(this::forgetIfDeleted);
        });
  }

  private void startAfresh() {
    historyId = History.idOf(cache.metadata());
    leaders.clear();
    behind.clear();
    withReplicasBehind.clear();
    Arrays.fill(digests, 0);
    gossipPeers.broadcastExcept(
        SEVERAL_SOURCES, GossipPeers.message(Kind.LEADERS_WANTED).end().written());
  }

  /** Whether this node has received some neighbour's whole table, or found it equal to its own. */
  boolean isInformed() {
    return informed;
  }

  /** Any loop may ask. */
  public @Nullable LeaderAndEpoch announced(long partitionId) {
    return leaders.get(partitionId);
  }

  public void onChange(LongConsumer listener) {
    listeners.add(listener);
  }

  /** Any loop may ask. */
  public Roster rosterOf(long partitionId) {
    return behind(partitionId).roster;
  }

  /** A view, for the control loop. */
  public Set<Long> partitionsWithReplicasBehind() {
    return Collections.unmodifiableSet(withReplicasBehind);
  }

  private Behind behind(long partitionId) {
    return Objects.requireNonNullElse(behind.get(partitionId), Behind.NONE);
  }

  public void learn(int source, long partitionId, int node, int epoch) {
    learn(source, new Announcement(partitionId, node, epoch, Behind.NONE));
  }

  /** For a partition that this node leads. */
  public void announce(long partitionId, int epoch, Roster roster) {
    Behind known = behind(partitionId);
    if (!known.roster.equals(roster)) {
      learn(
          self, new Announcement(partitionId, self, epoch, new Behind(known.revision + 1, roster)));
    }
  }

  private void learn(int source, Announcement heard) {
    long partitionId = heard.partitionId;
    LeaderAndEpoch known = leaders.get(partitionId);
    boolean isNewLeader =
        known == null
            ? !cache.metadata().isDeleted(partitionId)
                && leaders.size() < cache.metadata().partitionCount() + MAX_UNKNOWN_PARTITIONS
            : known.epoch() < heard.epoch;
    if (isNewLeader) {
      put(source, heard);
      flood.ask();
      // By index, because a listener may add another.
      for (int i = 0; i < listeners.size(); i++) {
        listeners.get(i).accept(partitionId);
      }
    } else if (known != null && known.epoch() == heard.epoch) {
      revise(source, heard);
    }
  }

  /**
   * An epoch can outlast a restart, and this process's word overrules that of the one before it.
   */
  private void revise(int source, Announcement heard) {
    Behind known = behind(heard.partitionId);
    boolean contradictsThisLeader =
        heard.node == self
            && source != self
            && !heard.behind.roster.equals(known.roster)
            && !(heard.behind.revision == known.revision
                && heard.behind.roster.equals(known.roster.asEchoed()));
    if (contradictsThisLeader && heard.behind.revision >= known.revision) {
      var again = new Behind(heard.behind.revision + 1, known.roster);
      put(self, new Announcement(heard.partitionId, self, heard.epoch, again));
    } else if (heard.behind.revision > known.revision) {
      put(source, heard);
    }
  }

  private void put(int source, Announcement heard) {
    long partitionId = heard.partitionId;
    toggleInDigest(partitionId);
    leaders.put(partitionId, new LeaderAndEpoch(heard.node, heard.epoch));
    if (heard.behind.equals(Behind.NONE)) {
      behind.remove(partitionId);
    } else {
      behind.put(partitionId, heard.behind);
    }
    if (heard.behind.roster.behind().isEmpty()) {
      withReplicasBehind.remove(partitionId);
    } else {
      withReplicasBehind.add(partitionId);
    }
    toggleInDigest(partitionId);
    unsentSource = unsent.isEmpty() || unsentSource == source ? source : SEVERAL_SOURCES;
    if (partitionId == Cluster.CONTROLLER_PARTITION) {
      unsent.addFirst(partitionId);
    } else {
      unsent.add(partitionId);
    }
    floodRosters.ask();
  }

  void compare(int from, long theirDigest) {
    if (theirDigest == digest()) {
      informed = true;
    } else {
      Encoder out = GossipPeers.message(Kind.LEADERS_WANTED);
      if (leaders.size() > PARTITIONS_PER_MESSAGE) {
        out.ignorable(
            1, Arrays.stream(digests).boxed().toList(), null, all -> out.list(all, out::bits));
      }
      gossipPeers.send(from, out.end().written());
    }
  }

  /** The asker's digest of each part, or none if it wants them all. */
  static List<Long> decodeWanted(Decoder in) {
    List<Long> digests = in.tagged(1, () -> in.list(in::bits), List.of());
    Decoder.require(digests.isEmpty() || digests.size() == PARTS, "a table has other parts");
    return digests;
  }

  void sendAll(int to, List<Long> theirDigests) {
    var wanted = new BitSet(PARTS);
    for (int part = 0; part < PARTS; part++) {
      wanted.set(part, theirDigests.isEmpty() || theirDigests.get(part) != digests[part]);
    }
    var sender = new TableSender(to, wanted);
    senders.put(to, sender);
    sender.sendFrom(Long.MIN_VALUE);
  }

  void linkDown(int node) {
    senders.remove(node);
  }

  /**
   * Sends some parts of the table, as fast as the node reads. What changes meanwhile is flooded.
   */
  private final class TableSender {
    private final int to;
    private final BitSet parts;

    TableSender(int to, BitSet parts) {
      this.to = to;
      this.parts = parts;
    }

    void sendFrom(long firstId) {
      if (!equals(senders.get(to))) {
        return;
      }
      List<Long> ids = leaders.idsFrom(firstId, PARTITIONS_PER_MESSAGE);
      List<Long> wanted = ids.stream().filter(id -> parts.get(partOf(id))).toList();
      wanted.forEach(LeaderGossip.this::forgetIfDeleted);
      if (ids.size() < PARTITIONS_PER_MESSAGE) {
        senders.remove(to);
        gossipPeers.send(to, encode(Kind.ALL_LEADERS, wanted));
      } else {
        gossipPeers.send(to, encode(Kind.NEW_LEADERS, wanted));
        gossipPeers.afterArrival(to, () -> sendFrom(ids.getLast()));
      }
    }
  }

  void receivedAll(int from, Announcements all) {
    received(from, all);
    informed = true;
  }

  void received(int from, Announcements heard) {
    if (heard.historyId == historyId) {
      heard.all.forEach(each -> learn(from, each));
    }
  }

  static Announcements decode(Decoder in) {
    var heard = new ArrayList<Announcement>();
    while (in.flag()) {
      heard.add(in.end(new Announcement(in.number(), in.integer(), in.integer(), readBehind(in))));
    }
    return new Announcements(heard, in.tagged(1, in::number, 0L));
  }

  private static Behind readBehind(Decoder in) {
    Map.Entry<Integer, List<Integer>> first =
        in.tagged(1, () -> Map.entry(in.integer(), in.list(in::integer)));
    return first == null
        ? Behind.NONE
        : new Behind(
            first.getKey(),
            new Roster(
                first.getValue(),
                in.tagged(2, () -> in.list(in::integer), List.of()),
                in.tagged(3, () -> in.list(in::integer), List.of()),
                in.tagged(4, () -> in.list(() -> in.list(in::integer)), List.of()),
                in.tagged(5, in::flag, false)));
  }

  private static Encoder write(Encoder out, Behind behind) {
    Roster roster = behind.roster;
    Consumer<List<Integer>> nodes = some -> out.list(some, out::number);
    return out.ignorable(
            1,
            behind,
            Behind.NONE,
            _ -> out.number(behind.revision).list(roster.behind(), out::number))
        .ignorable(2, roster.standby(), List.of(), nodes)
        .ignorable(3, roster.votingSpares(), List.of(), nodes)
        .ignorable(4, roster.electorates(), List.<List<Integer>>of(), all -> out.list(all, nodes))
        .ignorable(5, roster.lacksACopy(), false, out::flag);
  }

  private void flood() {
    if (unsent.isEmpty()) {
      return;
    }
    var some = new ArrayList<Long>();
    while (!unsent.isEmpty() && some.size() < PARTITIONS_PER_MESSAGE) {
      some.add(unsent.removeFirst());
    }
    gossipPeers.broadcastExcept(unsentSource, encode(Kind.NEW_LEADERS, some));
    if (!unsent.isEmpty()) {
      flood.ask();
    }
  }

  private ByteBuffer encode(Kind kind, Collection<Long> partitionIds) {
    Encoder out = GossipPeers.message(kind);
    for (long partitionId : partitionIds) {
      LeaderAndEpoch leader = leaders.get(partitionId);
      if (leader != null) {
        out.flag(true).number(partitionId).number(leader.node()).number(leader.epoch());
        write(out, behind(partitionId)).end();
      }
    }
    return out.flag(false).ignorable(1, historyId, 0L, out::number).end().written();
  }

  private void forgetIfDeleted(long partitionId) {
    if (cache.metadata().isDeleted(partitionId)) {
      toggleInDigest(partitionId);
      leaders.remove(partitionId);
      behind.remove(partitionId);
      withReplicasBehind.remove(partitionId);
    }
  }

  private long digest() {
    return Arrays.stream(digests).reduce(0, (one, other) -> one ^ other);
  }

  private void toggleInDigest(long partitionId) {
    digests[partOf(partitionId)] ^= digestOf(partitionId);
  }

  /** Partitions that were created together are in few parts. */
  private static int partOf(long partitionId) {
    return Math.floorMod(partitionId >> 8, PARTS);
  }

  private long digestOf(long partitionId) {
    LeaderAndEpoch leader = leaders.get(partitionId);
    Behind lagging = behind(partitionId);
    long revised =
        lagging.equals(Behind.NONE)
            ? 0
            : Hash.of(lagging.revision, lagging.roster.behind().hashCode());
    return leader == null ? 0 : Hash.of(partitionId, leader.epoch() + revised);
  }
}
