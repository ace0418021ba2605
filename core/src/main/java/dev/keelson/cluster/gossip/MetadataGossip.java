package dev.keelson.cluster.gossip;

import dev.keelson.cluster.History;
import dev.keelson.cluster.gossip.GossipPeers.Kind;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.MetadataCache;
import dev.keelson.cluster.metadata.MetadataUpdate;
import dev.keelson.cluster.transfer.Fragment;
import dev.keelson.cluster.transfer.FragmentJoiner;
import dev.keelson.loop.CoalescedTask;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.node.Peers;
import dev.keelson.peer.transport.Service;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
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

  /** For how long the fragments of an update are kept after one was last asked for. */
  private static final long OFFER_NANOS = Nanos.seconds(5);

  /**
   * Asks for what follows {@code version}.
   *
   * @param fragment above 0, asks for that fragment of the update to {@code updateVersion}
   */
  record Fetch(long version, long updateVersion, int fragment) {
    static Fetch decode(ByteBuffer request) {
      var in = new Decoder(request);
      var fetch =
          in.end(
              new Fetch(in.number(), in.tagged(1, in::number, 0L), in.tagged(2, in::integer, 0)));
      Decoder.require(fetch.fragment >= 0, "a fragment's number is negative");
      return fetch;
    }

    ByteBuffer encode() {
      var out = new Encoder().number(version);
      return out.tagged(1, updateVersion, 0L, out::number)
          .tagged(2, fragment, 0, out::number)
          .end()
          .written();
    }
  }

  /** An update that one neighbour is fetching. */
  private record Offer(ByteBuffer update, boolean isSnapshot, Loop.Timer expiry) {
    long version() {
      return MetadataUpdate.versionOf(update);
    }
  }

  private final Loop loop;
  private final Peers peers;
  private final GossipPeers gossipPeers;
  private final MetadataCache cache;
  private final CoalescedTask fetchIfBehind;

  /** The latest metadata version that each node has announced since its link came up. */
  private final Map<Integer, Long> versions = new TreeMap<>();

  private final Map<Integer, Offer> offers = new TreeMap<>();

  /** What waits for the snapshot that is being encoded, by neighbour. */
  private final Map<Integer, Consumer<ByteBuffer>> awaitingSnapshot = new TreeMap<>();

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

  void answer(int from, Fetch fetch, Consumer<ByteBuffer> reply) {
    Offer begun = offers.get(from);
    List<ByteBuffer> deltas = firstFew(cache.deltasAfter(fetch.version));
    if (fetch.fragment > 0) {
      reply.accept(
          begun != null && begun.version() == fetch.updateVersion
              ? offer(from, begun.update, begun.isSnapshot, fetch.fragment)
              : encode(List.of()));
    } else if (deltas.size() == 1) {
      reply.accept(offer(from, deltas.getFirst(), false, 0));
    } else if (!deltas.isEmpty() || fetch.version >= cache.version()) {
      reply.accept(encode(deltas));
    } else {
      withSnapshot(from, fetch.version, snapshot -> reply.accept(offer(from, snapshot, true, 0)));
    }
  }

  /** Answers with one fragment, and keeps the update for as long as the node asks for more. */
  private ByteBuffer offer(int node, ByteBuffer update, boolean isSnapshot, int index) {
    withdrawOffer(node);
    List<ByteBuffer> fragments = Fragment.cut(update);
    if (index < fragments.size() - 1) {
      offers.put(
          node,
          new Offer(update, isSnapshot, loop.schedule(OFFER_NANOS, () -> withdrawOffer(node))));
    }
    return encode(index < fragments.size() ? List.of(fragments.get(index)) : List.of());
  }

  private void withdrawOffer(int node) {
    Offer offer = offers.remove(node);
    if (offer != null) {
      offer.expiry.cancel();
    }
  }

  /** Neighbours share a snapshot for as long as the deltas that follow it are cached. */
  private void withSnapshot(int node, long aboveVersion, Consumer<ByteBuffer> then) {
    for (Offer offer : offers.values()) {
      long version = offer.version();
      if (offer.isSnapshot
          && version > aboveVersion
          && (version == cache.version() || cache.deltasAfter(version).iterator().hasNext())) {
        then.accept(offer.update);
        return;
      }
    }
    boolean isEncoding = !awaitingSnapshot.isEmpty();
    awaitingSnapshot.put(node, then);
    if (!isEncoding) {
      MetadataUpdate.Snapshot.of(cache.metadata())
          .encodeInSlices(
              loop,
              snapshot -> {
                List<Consumer<ByteBuffer>> waiting = List.copyOf(awaitingSnapshot.values());
                awaitingSnapshot.clear();
                waiting.forEach(each -> each.accept(snapshot));
              });
    }
  }

  private static ByteBuffer encode(List<ByteBuffer> updates) {
    var out = new Encoder();
    return out.list(updates, out::bytes).end().written();
  }

  /**
   * The caller applies a whole answer in one cycle, and sends no heartbeat meanwhile. So it gets a
   * little at a time, and asks for more at its own pace.
   */
  private static List<ByteBuffer> firstFew(Collection<ByteBuffer> updates) {
    var few = new ArrayList<ByteBuffer>();
    long bytes = 0;
    for (ByteBuffer update : updates) {
      bytes += update.remaining();
      if (!few.isEmpty() && bytes > MAX_FETCHED_BYTES) {
        break;
      }
      few.add(update);
    }
    return few;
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
    fetch(from, new Fetch(before, 0, 0), new FragmentJoiner(), finish);
  }

  private void fetch(int from, Fetch fetch, FragmentJoiner joiner, Runnable finish) {
    peers
        .rpc()
        .call(
            from,
            Service.GOSSIP,
            fetch.encode(),
            FETCH_TIMEOUT_NANOS,
            MetadataGossip::decode,
            reply -> {
              List<Fragment> fragments = reply == null ? List.of() : reply;
              List<ByteBuffer> updates =
                  fragments.stream().map(joiner::add).filter(Objects::nonNull).toList();
              Fragment last = fragments.isEmpty() ? null : fragments.getLast();
              if (last != null && !last.isLast() && last.version() > cache.version()) {
                fetch(
                    from,
                    new Fetch(fetch.version, last.version(), fetch.fragment + 1),
                    joiner,
                    finish);
              } else {
                take(from, updates, finish);
              }
            });
  }

  /** Only deltas come several at a time, and then they are small. */
  private void take(int from, List<ByteBuffer> updates, Runnable finish) {
    if (updates.size() != 1) {
      updates.forEach(bytes -> cache.accept(MetadataUpdate.decode(bytes), bytes));
      finish.run();
    } else if (!MetadataUpdate.hasRightChecksum(updates.getFirst())) {
      finish.run();
    } else {
      MetadataUpdate.decodeInSlices(
          loop,
          updates.getFirst(),
          update -> {
            if (update instanceof MetadataUpdate.Snapshot snapshot) {
              snapshot.toMetadataInSlices(loop, theirs -> consider(from, theirs, finish));
            } else {
              cache.accept(update, updates.getFirst());
              finish.run();
            }
          });
    }
  }

  /** Another history comes only as a snapshot, since a delta applies to just one version. */
  private void consider(int from, Metadata theirs, Runnable finish) {
    Runnable adopt =
        () -> {
          cache.replace(theirs);
          finish.run();
        };
    if (theirs.version() <= cache.version()) {
      finish.run();
    } else if (History.idOf(theirs) == History.idOf(cache.metadata())) {
      adopt.run();
    } else {
      gate.consider(from, theirs, adopt, finish);
    }
  }

  /** A large update is left to its checksum, since to read it here would take too long. */
  private static List<Fragment> decode(ByteBuffer reply) {
    var in = new Decoder(reply);
    List<ByteBuffer> all = in.end(in.list(in::bytes));
    List<Fragment> fragments = all.stream().map(Fragment::decode).toList();
    if (all.size() != 1 || fragments.getFirst().totalBytes() <= MAX_FETCHED_BYTES) {
      all.forEach(MetadataUpdate::decode);
    }
    return fragments;
  }
}
