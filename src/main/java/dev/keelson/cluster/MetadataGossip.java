package dev.keelson.cluster;

import dev.keelson.cluster.Audience.Kind;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.Peers;
import dev.keelson.peer.Peers.Service;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Spreads the metadata. A small delta is pushed to every neighbour. Anything larger is only
 * announced, and a node that is behind fetches it from one neighbour, so it crosses once.
 */
final class MetadataGossip {
  private static final int MAX_PUSHED_BYTES = 8 << 10;
  private static final long FETCH_TIMEOUT_NANOS = Nanos.seconds(5);
  private static final long FETCH_RETRY_NANOS = Nanos.millis(100);

  private final Loop loop;
  private final Peers peers;
  private final Audience audience;
  private final LocalCopy copy;
  private final Paced fetchIfBehind;

  /** What each node has said that it has, since its link came up. */
  private final Map<Integer, Long> versions = new TreeMap<>();

  /**
   * The least that each node has said it has, since this process started. It may have lost some.
   */
  private final Map<Integer, Long> lowestVersions = new TreeMap<>();

  private boolean fetching;

  MetadataGossip(Loop loop, Peers peers, Audience audience, LocalCopy copy) {
    this.loop = loop;
    this.peers = peers;
    this.audience = audience;
    this.copy = copy;
    fetchIfBehind = new Paced(loop, 0, this::fetch);
    audience.onJoin(node -> audience.send(node, announcement()));
    copy.onChange(touched -> push(touched.delta()));
  }

  boolean isBehind() {
    return !ahead().isEmpty();
  }

  boolean hasCaughtUpWith(int node) {
    return lowestVersions.getOrDefault(node, Long.MAX_VALUE) <= copy.version();
  }

  void announced(int from, long version) {
    lowestVersions.merge(from, version, Math::min);
    versions.put(from, version);
    if (version > copy.version()) {
      fetchIfBehind.ask();
    }
  }

  /** A pushed delta. Its {@code update} is null if it is old news, which is not worth decoding. */
  record Push(long version, @Nullable Update update, ByteBuffer bytes) {}

  Push decodePush(ByteBuffer delta) {
    long version = Update.versionOf(delta);
    return new Push(version, version > copy.version() ? Update.decode(delta) : null, delta);
  }

  void pushed(int from, Push push) {
    announced(from, push.version);
    if (push.update != null) {
      copy.accept(push.update, push.bytes);
    }
  }

  void linkDown(int node) {
    versions.remove(node);
  }

  ByteBuffer answerFetch(long version) {
    var out = new Encoder();
    return out.list(copy.updatesAfter(version), out::bytes).written();
  }

  private ByteBuffer announcement() {
    return Audience.message(Kind.VERSION).number(copy.version()).written();
  }

  private void push(@Nullable ByteBuffer delta) {
    ByteBuffer message =
        delta != null && delta.remaining() <= MAX_PUSHED_BYTES
            ? Audience.message(Kind.DELTA).bytes(delta).written()
            : announcement();
    for (int node : audience.members()) {
      if (versions.getOrDefault(node, 0L) < copy.version()) {
        audience.send(node, message);
      }
    }
  }

  private List<Integer> ahead() {
    return versions.entrySet().stream()
        .filter(entry -> entry.getValue() > copy.version())
        .map(Map.Entry::getKey)
        .toList();
  }

  private void fetch() {
    List<Integer> ahead = ahead();
    if (fetching || ahead.isEmpty()) {
      return;
    }
    fetching = true;
    long before = copy.version();
    peers
        .post()
        .call(
            ahead.get(loop.random().nextInt(ahead.size())),
            Service.GOSSIP,
            new Encoder().number(Audience.FORMAT).number(before).written(),
            FETCH_TIMEOUT_NANOS,
            MetadataGossip::decode,
            reply -> {
              fetching = false;
              if (reply != null) {
                reply.forEach(fetched -> copy.accept(fetched.update(), fetched.bytes()));
              }
              loop.schedule(copy.version() > before ? 0 : FETCH_RETRY_NANOS, fetchIfBehind::ask);
            });
  }

  private record Fetched(Update update, ByteBuffer bytes) {}

  private static List<Fetched> decode(ByteBuffer reply) {
    var in = new Decoder(reply);
    return in.list(in::bytes).stream().map(b -> new Fetched(Update.decode(b), b)).toList();
  }
}
