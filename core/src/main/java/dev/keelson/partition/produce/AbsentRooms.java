package dev.keelson.partition.produce;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.node.Links;
import dev.keelson.peer.transport.Service;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntToLongFunction;

/**
 * The room for producers on peers that are away, and so cannot say when they are full. Each node
 * that has lost such a peer begins with an equal part of its room, and borrows from the others when
 * its own part runs low. A loan that is lost only leaves room unused.
 *
 * <p>It belongs to the control loop, but any shard may {@link #take}.
 */
final class AbsentRooms {

  private static final long BETWEEN_REQUESTS_NANOS = Nanos.millis(200);

  /**
   * This node's part of one peer's room. A holder is a user, or a stream where nobody signs in. It
   * has the same share of the part, whether it takes that here or as a loan. Shards that race can
   * each take one too many.
   */
  private static final class Part {
    final long sinceNanos;
    private final Map<Long, Long> taken = new ConcurrentHashMap<>();
    private final Map<Long, Long> borrowed = new ConcurrentHashMap<>();
    private final Set<Long> wanting = ConcurrentHashMap.newKeySet();
    private final AtomicLong free;

    Part(long sinceNanos, long free) {
      this.sinceNanos = sinceNanos;
      this.free = new AtomicLong(free);
    }

    boolean take(long holder) {
      long credit = borrowed.getOrDefault(holder, 0L);
      if (leftFor(holder) + credit <= taken.getOrDefault(holder, 0L) / 2) {
        wanting.add(holder);
      }
      if (credit > 0) {
        borrow(holder, -1);
        return true;
      }
      return give(holder, Math.min(1, leftFor(holder))) > 0;
    }

    /** Half is kept for the holder's partitions that are led here. */
    long lend(long holder) {
      return give(holder, Math.ceilDiv(leftFor(holder), 2));
    }

    void borrow(long holder, long producers) {
      borrowed.merge(holder, producers, Long::sum);
    }

    List<Long> drainWanting() {
      List<Long> all = List.copyOf(wanting);
      wanting.clear();
      return all;
    }

    private long leftFor(long holder) {
      return RoomReport.restOfShare(taken.getOrDefault(holder, 0L), free.get());
    }

    private long give(long holder, long producers) {
      taken.merge(holder, producers, Long::sum);
      free.addAndGet(-producers);
      return producers;
    }
  }

  /** Room for so many of a holder's producers. With none, it is a request for some. */
  private record Loan(int absent, long holder, long producers) {
    ByteBuffer encode() {
      return new Encoder().number(absent).bits(holder).number(producers).end().written();
    }

    static Loan decode(ByteBuffer bytes) {
      var in = new Decoder(bytes);
      return in.end(new Loan(in.integer(), in.bits(), in.number()));
    }
  }

  private final Loop loop;
  private final Links links;
  private final IntToLongFunction lastKnownRoom;
  private final Map<Integer, Part> parts = new ConcurrentHashMap<>();
  private final Set<Integer> lost = new HashSet<>();
  private long askAfterNanos = Long.MIN_VALUE;

  AbsentRooms(Loop loop, Links links, IntToLongFunction lastKnownRoom) {
    this.loop = loop;
    this.links = links;
    this.lastKnownRoom = lastKnownRoom;
    links.rpc().receive(Service.ABSENT_ROOM, Loan::decode, this::receive);
  }

  boolean take(int absent, int peersUp, long nowNanos, int user, long stream) {
    return partOf(absent, peersUp, nowNanos).take(user == 0 ? stream : -user);
  }

  private Part partOf(int absent, int peersUp, long nowNanos) {
    return parts.computeIfAbsent(
        absent, _ -> new Part(nowNanos, lastKnownRoom.applyAsLong(absent) / (peersUp + 1)));
  }

  void tick() {
    if (!parts.isEmpty() && loop.nanos() >= askAfterNanos) {
      askAfterNanos = loop.nanos() + BETWEEN_REQUESTS_NANOS;
      parts.forEach(this::askIfWanting);
    }
  }

  private void askIfWanting(int absent, Part part) {
    for (long holder : part.drainWanting()) {
      links.up().forEach(peer -> send(peer, new Loan(absent, holder, 0)));
    }
  }

  private void receive(int from, Loan loan) {
    if (!lost.contains(loan.absent) && !parts.containsKey(loan.absent)) {
      return;
    }
    Part part = partOf(loan.absent, links.up().size(), loop.nanos());
    if (loan.producers > 0) {
      part.borrow(loan.holder, loan.producers);
      return;
    }
    long lent = part.lend(loan.holder);
    if (lent > 0) {
      send(from, new Loan(loan.absent, loan.holder, lent));
    }
  }

  private void send(int peer, Loan loan) {
    links.rpc().send(peer, Service.ABSENT_ROOM, loan.encode());
  }

  void onLost(int peer) {
    lost.add(peer);
  }

  void forget(int peer) {
    lost.remove(peer);
    parts.remove(peer);
  }

  /** The peers whose rooms were shared out over {@code millis} ago. */
  List<Integer> olderThan(long millis) {
    return parts.entrySet().stream()
        .filter(each -> Nanos.toMillis(loop.nanos() - each.getValue().sinceNanos) > millis)
        .map(Map.Entry::getKey)
        .toList();
  }
}
