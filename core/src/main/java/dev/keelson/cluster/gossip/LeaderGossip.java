package dev.keelson.cluster.gossip;

import dev.keelson.cluster.History;
import dev.keelson.cluster.gossip.GossipPeers.Kind;
import dev.keelson.cluster.metadata.Hash;
import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.MetadataCache;
import dev.keelson.loop.CoalescedTask;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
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
   * A leader may be announced before this node's metadata has the partition, so unknown ids are
   * accepted. This bounds the table.
   */
  private static final int MAX_PARTITIONS = 250_000;

  private static final int SEVERAL_SOURCES = -1;

  /**
   * The nodes whose replicas a leader cannot count on. {@code revision} counts the changes within
   * an epoch.
   */
  public record Behind(int revision, List<Integer> nodes) {
    static final Behind NONE = new Behind(0, List.of());
  }

  record Announcement(long partitionId, int node, int epoch, Behind behind) {}

  record Announcements(List<Announcement> all, long historyId) {}

  private final int self;
  private final GossipPeers gossipPeers;
  private final MetadataCache cache;
  private final CoalescedTask flood;
  private final Map<Long, LeaderAndEpoch> leaders = new ConcurrentHashMap<>();
  private final Map<Long, Behind> behind = new ConcurrentHashMap<>();
  private final List<LongConsumer> listeners = new ArrayList<>();
  private final Set<Long> unsent = new LinkedHashSet<>();
  private int unsentSource;

  /**
   * A hash of {@link #leaders}. Nodes compare it first, so a new link seldom has to carry a whole
   * table.
   */
  private long digest;

  private boolean informed;
  private long historyId;

  LeaderGossip(Loop loop, int self, GossipPeers gossipPeers, MetadataCache cache) {
    this.self = self;
    this.gossipPeers = gossipPeers;
    this.cache = cache;
    flood = new CoalescedTask(loop, FLOOD_GAP_NANOS, this::flood);
    gossipPeers.onJoin(
        node ->
            gossipPeers.send(
                node, GossipPeers.message(Kind.LEADERS_DIGEST).bits(digest).end().written()));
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
    digest = 0;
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
  public Behind behind(long partitionId) {
    return behind.getOrDefault(partitionId, Behind.NONE);
  }

  public void learn(int source, long partitionId, int node, int epoch) {
    learn(source, new Announcement(partitionId, node, epoch, Behind.NONE));
  }

  /** For a partition that this node leads. */
  public void announceBehind(long partitionId, int epoch, List<Integer> nodes) {
    Behind known = behind(partitionId);
    if (!known.nodes.equals(nodes)) {
      learn(
          self, new Announcement(partitionId, self, epoch, new Behind(known.revision + 1, nodes)));
    }
  }

  private void learn(int source, Announcement heard) {
    long partitionId = heard.partitionId;
    LeaderAndEpoch known = leaders.get(partitionId);
    boolean isNewLeader =
        known == null
            ? !cache.metadata().isDeleted(partitionId) && leaders.size() < MAX_PARTITIONS
            : known.epoch() < heard.epoch;
    if (isNewLeader) {
      put(source, heard);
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
        heard.node == self && source != self && !heard.behind.nodes.equals(known.nodes);
    if (contradictsThisLeader && heard.behind.revision >= known.revision) {
      var again = new Behind(heard.behind.revision + 1, known.nodes);
      put(self, new Announcement(heard.partitionId, self, heard.epoch, again));
    } else if (heard.behind.revision > known.revision) {
      put(source, heard);
    }
  }

  private void put(int source, Announcement heard) {
    long partitionId = heard.partitionId;
    digest ^= digestOf(partitionId);
    leaders.put(partitionId, new LeaderAndEpoch(heard.node, heard.epoch));
    behind.compute(partitionId, (_, _) -> heard.behind.equals(Behind.NONE) ? null : heard.behind);
    digest ^= digestOf(partitionId);
    unsentSource = unsent.isEmpty() || unsentSource == source ? source : SEVERAL_SOURCES;
    unsent.add(partitionId);
    flood.ask();
  }

  void compare(int from, long theirDigest) {
    if (theirDigest == digest) {
      informed = true;
    } else {
      gossipPeers.send(from, GossipPeers.message(Kind.LEADERS_WANTED).end().written());
    }
  }

  void sendAll(int to) {
    List<Long> partitionIds = List.copyOf(leaders.keySet());
    partitionIds.forEach(this::forgetIfDeleted);
    gossipPeers.send(to, encode(Kind.ALL_LEADERS, partitionIds));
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
    return in.tagged(1, () -> new Behind(in.integer(), in.list(in::integer)), Behind.NONE);
  }

  private void flood() {
    ByteBuffer message = encode(Kind.NEW_LEADERS, unsent);
    unsent.clear();
    gossipPeers.broadcastExcept(unsentSource, message);
  }

  private ByteBuffer encode(Kind kind, Collection<Long> partitionIds) {
    Encoder out = GossipPeers.message(kind);
    for (long partitionId : partitionIds) {
      LeaderAndEpoch leader = leaders.get(partitionId);
      if (leader != null) {
        out.flag(true).number(partitionId).number(leader.node()).number(leader.epoch());
        out.ignorable(
                1,
                behind(partitionId),
                Behind.NONE,
                some -> out.number(some.revision).list(some.nodes, node -> out.number(node)))
            .end();
      }
    }
    return out.flag(false).ignorable(1, historyId, 0L, out::number).end().written();
  }

  private void forgetIfDeleted(long partitionId) {
    if (cache.metadata().isDeleted(partitionId)) {
      digest ^= digestOf(partitionId);
      leaders.remove(partitionId);
      behind.remove(partitionId);
    }
  }

  private long digestOf(long partitionId) {
    LeaderAndEpoch leader = leaders.get(partitionId);
    Behind lagging = behind(partitionId);
    long revised =
        lagging.equals(Behind.NONE) ? 0 : Hash.of(lagging.revision, lagging.nodes.hashCode());
    return leader == null ? 0 : Hash.of(partitionId, leader.epoch() + revised);
  }
}
