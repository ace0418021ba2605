package dev.keelson.cluster.gossip;

import dev.keelson.cluster.History;
import dev.keelson.cluster.gossip.GossipPeers.Kind;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.MetadataCache;
import dev.keelson.cluster.metadata.MetadataUpdate;
import dev.keelson.loop.CoalescedTask;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.node.Peers;
import dev.keelson.peer.transport.Service;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Spreads the metadata. A small delta is pushed to every neighbour. Anything larger is only
 * announced, and a node that is behind fetches it from one neighbour, so each node receives it only
 * once.
 */
final class MetadataGossip {
  private static final int MAX_PUSHED_BYTES = 8 << 10;
  private static final int MAX_FETCHED_BYTES = 32 << 10;
  private static final long FETCH_TIMEOUT_NANOS = Nanos.seconds(5);
  private static final long FETCH_RETRY_NANOS = Nanos.millis(100);

  private final Loop loop;
  private final Peers peers;
  private final GossipPeers gossipPeers;
  private final MetadataCache cache;
  private final CoalescedTask fetchIfBehind;

  /** The latest metadata version that each node has announced since its link came up. */
  private final Map<Integer, Long> versions = new TreeMap<>();

  private boolean fetching;
  private Gossip.HistoryGate gate = (_, _, adopt, _) -> adopt.run();

  MetadataGossip(Loop loop, Peers peers, GossipPeers gossipPeers, MetadataCache cache) {
    this.loop = loop;
    this.peers = peers;
    this.gossipPeers = gossipPeers;
    this.cache = cache;
    fetchIfBehind = new CoalescedTask(loop, 0, this::fetch);
    gossipPeers.onJoin(node -> gossipPeers.send(node, announcement()));
    cache.onChange(changed -> push(changed.delta()));
  }

  void setHistoryGate(Gossip.HistoryGate value) {
    gate = value;
  }

  boolean isBehind() {
    return !ahead().isEmpty();
  }

  void announced(int from, long version) {
    versions.put(from, version);
    if (version > cache.version()) {
      fetchIfBehind.ask();
    }
  }

  /**
   * A pushed delta. Its {@code update} is null if this node already has that version, and so did
   * not decode it.
   */
  record Push(long version, @Nullable MetadataUpdate update, ByteBuffer bytes) {}

  Push decodePush(ByteBuffer delta) {
    long version = MetadataUpdate.versionOf(delta);
    return new Push(
        version, version > cache.version() ? MetadataUpdate.decode(delta) : null, delta);
  }

  void pushed(int from, Push push) {
    announced(from, push.version);
    if (push.update != null) {
      cache.accept(push.update, push.bytes);
    }
  }

  void linkDown(int node) {
    versions.remove(node);
  }

  /** The version that the caller has. */
  static long decodeFetch(ByteBuffer request) {
    var in = new Decoder(request);
    return in.end(in.number());
  }

  ByteBuffer answerFetch(long version) {
    var out = new Encoder();
    return out.list(firstFew(cache.updatesAfter(version)), out::bytes).end().written();
  }

  /**
   * The caller applies a whole answer in one cycle, and sends no heartbeat meanwhile. So it gets a
   * little at a time, and asks for more at its own pace.
   */
  private static List<ByteBuffer> firstFew(List<ByteBuffer> updates) {
    int count = 0;
    long bytes = 0;
    for (ByteBuffer update : updates) {
      bytes += update.remaining();
      if (count > 0 && bytes > MAX_FETCHED_BYTES) {
        break;
      }
      count++;
    }
    return updates.subList(0, count);
  }

  private ByteBuffer announcement() {
    return GossipPeers.message(Kind.VERSION).number(cache.version()).end().written();
  }

  private void push(@Nullable ByteBuffer delta) {
    ByteBuffer message =
        delta != null && delta.remaining() <= MAX_PUSHED_BYTES
            ? GossipPeers.message(Kind.DELTA).bytes(delta).end().written()
            : announcement();
    for (int node : gossipPeers.members()) {
      if (versions.getOrDefault(node, 0L) < cache.version()) {
        gossipPeers.send(node, message);
      }
    }
  }

  private List<Integer> ahead() {
    return versions.entrySet().stream()
        .filter(entry -> entry.getValue() > cache.version())
        .map(Map.Entry::getKey)
        .toList();
  }

  private void fetch() {
    List<Integer> ahead = ahead();
    if (fetching || ahead.isEmpty()) {
      return;
    }
    fetching = true;
    long before = cache.version();
    int from = ahead.get(loop.random().nextInt(ahead.size()));
    Runnable finish =
        () -> {
          fetching = false;
          loop.schedule(cache.version() > before ? 0 : FETCH_RETRY_NANOS, fetchIfBehind::ask);
        };
    peers
        .rpc()
        .call(
            from,
            Service.GOSSIP,
            new Encoder().number(before).end().written(),
            FETCH_TIMEOUT_NANOS,
            MetadataGossip::decode,
            reply -> take(from, reply == null ? List.of() : reply, finish));
  }

  /** Another history comes only as a snapshot, since a delta applies to just one version. */
  private void take(int from, List<Fetched> updates, Runnable finish) {
    if (updates.size() != 1
        || !(updates.getFirst().update() instanceof MetadataUpdate.Snapshot snapshot)
        || snapshot.version() <= cache.version()) {
      updates.forEach(fetched -> cache.accept(fetched.update(), fetched.bytes()));
      finish.run();
      return;
    }
    Metadata theirs = snapshot.toMetadata();
    Runnable adopt =
        () -> {
          cache.replace(theirs);
          finish.run();
        };
    if (History.idOf(theirs) == History.idOf(cache.metadata())) {
      adopt.run();
    } else {
      gate.consider(from, theirs, adopt, finish);
    }
  }

  private record Fetched(MetadataUpdate update, ByteBuffer bytes) {}

  private static List<Fetched> decode(ByteBuffer reply) {
    var in = new Decoder(reply);
    return in.end(in.list(in::bytes)).stream()
        .map(b -> new Fetched(MetadataUpdate.decode(b), b))
        .toList();
  }
}
