package dev.keelson.peer.transport;

import dev.keelson.loop.Loop;
import dev.keelson.loop.PerLoop;
import dev.keelson.peer.health.Lateness;
import dev.keelson.peer.health.RoundTrips;
import dev.keelson.peer.health.SickNodeDetector;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Pings the peers to which links are kept, on their data connections. A link that is in use gets a
 * ping at each tick, which usually shares a packet with the data. An idle one gets none, and is
 * measured by its heartbeats. Each ping also says when the next will come, so that silence is
 * noticed sooner on a busy link.
 *
 * <p>The control loop decides when to ping. The shard that reads the link sends, answers and times
 * the pings, so that none of them wakes another thread.
 */
public final class Pinger {

  private static final int TICKS_UNTIL_IDLE = 40;

  /** More than pings and their answers take, even when several come at once. */
  private static final int IDLE_BYTES_PER_TICK = 512;

  /** 40 MB a second. */
  private static final int BULK_BYTES_PER_TICK = 1 << 20;

  private static final long ANSWER = -1;

  private final Loop loop;
  private final PeerTable table;
  private final PerLoop<PeerRpc> rpcs;
  private final long tickNanos;
  private Map<Link, Use> uses = new HashMap<>();
  private List<RoundTrips> measured = List.of();
  private long ticks;

  private static final class Use {
    long carriedBytes;
    long idleFromTick;
    boolean promisedNextTick;
  }

  Pinger(Loop loop, PeerTable table, PerLoop<PeerRpc> rpcs, long tickNanos) {
    this.loop = loop;
    this.table = table;
    this.rpcs = rpcs;
    this.tickNanos = tickNanos;
    for (PeerRpc rpc : rpcs.all()) {
      rpc.receive(Service.PING, ByteBuffer::getLong, (from, gap) -> receive(rpc, from, gap));
    }
  }

  /** The round trips to the peers that are linked and pinged. */
  public List<RoundTrips> measured() {
    return measured;
  }

  /** What each linked peer has last said of this node. */
  public List<Lateness> verdicts() {
    return table.up().stream()
        .map(node -> Objects.requireNonNull(table.link(node)).lastHeartbeat().verdict())
        .toList();
  }

  Lateness judge(Peer peer) {
    return peer.isKept() ? SickNodeDetector.judge(peer.roundTrips(), measured) : Lateness.UNKNOWN;
  }

  void tick() {
    ticks++;
    var trips = new ArrayList<RoundTrips>();
    var current = new HashMap<Link, Use>();
    for (int node : table.up()) {
      Peer peer = table.peer(node);
      Link link = Objects.requireNonNull(peer.link());
      Use use = Objects.requireNonNullElseGet(uses.get(link), Use::new);
      current.put(link, use);
      if (peer.isKept()) {
        trips.add(peer.roundTrips());
      }
      pingIfDue(peer, link, use);
    }
    uses = current;
    measured = trips;
    SickNodeDetector.review(measured, loop.nanos());
  }

  private void pingIfDue(Peer peer, Link link, Use use) {
    long bytes = link.carriedBytes() - use.carriedBytes;
    long silenceNanos = link.takeLongestSilenceNanos();
    if (bytes > IDLE_BYTES_PER_TICK) {
      use.idleFromTick = ticks + TICKS_UNTIL_IDLE;
    }
    use.carriedBytes = link.carriedBytes();
    boolean often = peer.isKept() && ticks < use.idleFromTick;
    if ((often || use.promisedNextTick) && peer.roundTrips().trySend(loop.nanos())) {
      use.promisedNextTick = often;
      long gapNanos = often ? tickNanos : Link.HEARTBEAT_NANOS;
      Loop reader = link.data().reader();
      reader.execute(() -> send(rpcs.of(reader), link, gapNanos));
    }
    if (bytes > BULK_BYTES_PER_TICK) {
      peer.roundTrips().onBulkTick(silenceNanos);
    }
  }

  private static void receive(PeerRpc rpc, int from, long gapNanos) {
    Link link = Objects.requireNonNull(rpc.paths().link(from));
    if (gapNanos < 0) {
      link.onPingAnswered();
    } else {
      link.expectWithin(gapNanos);
      send(rpc, link, ANSWER);
    }
  }

  private static void send(PeerRpc rpc, Link link, long value) {
    if (rpc.isCurrent(link)) {
      rpc.compose(link.hello().node(), Service.PING, Long.BYTES).putLong(value);
    }
  }
}
