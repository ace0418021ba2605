package dev.keelson.cluster;

import dev.keelson.cluster.Audience.Kind;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Who leads each stream. A leader announces itself, and a node that hears of a higher epoch passes
 * it on. Nothing is stored and the controller has no part in it.
 */
final class Leaders {
  private static final long FLOOD_GAP_NANOS = Nanos.millis(4);

  /** News of a stream may outrun its creation, but only by so much. */
  private static final int MAX_STREAMS = 250_000;

  private static final int SEVERAL_SOURCES = -1;

  record Announcement(long stream, int node, int epoch) {}

  private final Audience audience;
  private final LocalCopy copy;
  private final Paced flood;
  private final Long2ObjectHashMap<Leader> leaders = new Long2ObjectHashMap<>();
  private final List<LongConsumer> listeners = new ArrayList<>();
  private final Set<Long> news = new LinkedHashSet<>();
  private int newsSource;

  /** Equal on two nodes if their tables are, so a new link seldom has to carry a whole table. */
  private long digest;

  private boolean informed;

  Leaders(Loop loop, Audience audience, LocalCopy copy) {
    this.audience = audience;
    this.copy = copy;
    flood = new Paced(loop, FLOOD_GAP_NANOS, this::flood);
    audience.onJoin(
        node -> audience.send(node, Audience.message(Kind.LEADERS_DIGEST).bits(digest).written()));
    copy.onChange(touched -> touched.streams().forEach(this::forgetIfDeleted));
  }

  /** Whether this node has yet known all that some neighbour knew. */
  boolean isInformed() {
    return informed;
  }

  @Nullable Leader announced(long stream) {
    return leaders.get(stream);
  }

  void onChange(LongConsumer listener) {
    listeners.add(listener);
  }

  void learn(int source, long stream, int node, int epoch) {
    Leader known = leaders.get(stream);
    boolean unwanted =
        known == null
            ? copy.metadata().isDeleted(stream) || leaders.size() >= MAX_STREAMS
            : known.epoch() >= epoch;
    if (unwanted) {
      return;
    }
    var leader = new Leader(node, epoch);
    leaders.put(stream, leader);
    digest ^= digestOf(stream, known) ^ digestOf(stream, leader);
    newsSource = news.isEmpty() || newsSource == source ? source : SEVERAL_SOURCES;
    news.add(stream);
    flood.ask();
    // By index, because a listener may add another.
    for (int i = 0; i < listeners.size(); i++) {
      listeners.get(i).accept(stream);
    }
  }

  void compare(int from, long theirDigest) {
    if (theirDigest == digest) {
      informed = true;
    } else {
      audience.send(from, Audience.message(Kind.LEADERS_WANTED).written());
    }
  }

  void sendAll(int to) {
    List<Long> streams = List.copyOf(leaders.keySet());
    streams.forEach(this::forgetIfDeleted);
    audience.send(to, encode(Kind.ALL_LEADERS, streams));
  }

  void receivedAll(int from, List<Announcement> all) {
    received(from, all);
    informed = true;
  }

  void received(int from, List<Announcement> heard) {
    heard.forEach(each -> learn(from, each.stream, each.node, each.epoch));
  }

  static List<Announcement> decode(Decoder in) {
    var heard = new ArrayList<Announcement>();
    while (in.flag()) {
      heard.add(new Announcement(in.number(), in.integer(), in.integer()));
    }
    return heard;
  }

  private void flood() {
    ByteBuffer message = encode(Kind.NEW_LEADERS, news);
    news.clear();
    audience.tellAllBut(newsSource, message);
  }

  private ByteBuffer encode(Kind kind, Collection<Long> streams) {
    Encoder out = Audience.message(kind);
    for (long stream : streams) {
      Leader leader = leaders.get(stream);
      if (leader != null) {
        out.flag(true).number(stream).number(leader.node()).number(leader.epoch());
      }
    }
    return out.flag(false).written();
  }

  private void forgetIfDeleted(long stream) {
    if (copy.metadata().isDeleted(stream)) {
      digest ^= digestOf(stream, leaders.remove(stream));
    }
  }

  private static long digestOf(long stream, @Nullable Leader leader) {
    return leader == null ? 0 : Hash.of(stream, leader.epoch());
  }
}
