package dev.keelson.peer.transport;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.PerLoop;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Pings each link that is kept and in use, at each tick, so that its silence is noticed sooner than
 * heartbeats would allow. A ping says when the next will come. It goes on the data connection, and
 * usually shares a packet with the data.
 *
 * <p>The control loop decides when to ping. The shard that reads the link sends and answers the
 * pings, so that none of them wakes another thread.
 */
final class Pinger {
  private static final int TICKS_UNTIL_IDLE = 40;

  /** More than pings and their answers take, even when several come at once. */
  private static final int IDLE_BYTES_PER_TICK = 512;

  private static final long MAX_UNANSWERED_NANOS = Nanos.millis(1_600);
  private static final long ANSWER = -1;

  private final Loop loop;
  private final PeerTable table;
  private final PerLoop<PeerRpc> rpcs;
  private final long tickNanos;
  private Map<Link, Use> uses = new HashMap<>();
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

  void tick() {
    ticks++;
    var current = new HashMap<Link, Use>();
    for (int node : table.up()) {
      Peer peer = table.peer(node);
      Link link = Objects.requireNonNull(peer.link());
      Use use = Objects.requireNonNullElseGet(uses.get(link), Use::new);
      current.put(link, use);
      pingIfDue(peer, link, use);
    }
    uses = current;
  }

  private void pingIfDue(Peer peer, Link link, Use use) {
    long bytes = link.carriedBytes() - use.carriedBytes;
    if (bytes > IDLE_BYTES_PER_TICK) {
      use.idleFromTick = ticks + TICKS_UNTIL_IDLE;
    }
    use.carriedBytes = link.carriedBytes();
    boolean often = peer.isKept() && ticks < use.idleFromTick;
    if ((often || use.promisedNextTick)
        && !link.hasUnansweredPingSince(loop.nanos() - MAX_UNANSWERED_NANOS)) {
      link.onPingSent();
      use.promisedNextTick = often;
      long gapNanos = often ? tickNanos : Link.HEARTBEAT_NANOS;
      Loop reader = link.data().reader();
      reader.execute(() -> send(rpcs.of(reader), link, gapNanos));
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
