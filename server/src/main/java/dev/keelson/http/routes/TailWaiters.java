package dev.keelson.http.routes;

import dev.keelson.door.ReservationPool.Reservation;
import dev.keelson.http.network.HttpBudget;
import dev.keelson.http.page.MessagePage;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.WaitingLine;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.ReadResult;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One shard's readers that wait for new messages at the end of a partition. All that wait at one
 * offset share one read and one copy of its batches. Otherwise a message would cost its leader its
 * size times the number of readers.
 */
final class TailWaiters {
  /**
   * After this long the waiters get an empty answer, and can check whether their clients are still
   * there.
   */
  private static final long WAIT_NANOS = Nanos.seconds(10);

  private static final long GATHER_NANOS = Nanos.millis(1);

  static final int READ_BYTES = 256 << 10;

  private record Place(long partitionId, long offset) {}

  /** A reader at the end of a partition. */
  interface Waiter {
    /** The waiter must call {@link SharedRead#leave} exactly once. */
    void woken(SharedRead read);
  }

  /** What all who waited at one place are given. Most of them want the very same page of it. */
  static final class SharedRead {
    private final ReadResult result;
    private final @Nullable Reservation room;
    private int users;
    private MessagePage.@Nullable Wanted wanted;
    private @Nullable MessagePage page;

    private SharedRead(ReadResult result, @Nullable Reservation room, int users) {
      this.result = result;
      this.room = room;
      this.users = users;
    }

    /** Batches, perhaps none, or else {@code Unavailable}. */
    ReadResult result() {
      return result;
    }

    @Nullable MessagePage pageFor(MessagePage.Wanted asked) {
      return asked.equals(wanted) ? page : null;
    }

    void offer(MessagePage.Wanted asked, MessagePage rendered) {
      wanted = asked;
      page = rendered;
    }

    void leave() {
      if (--users == 0 && room != null) {
        room.release();
      }
    }
  }

  private final Loop loop;
  private final Partitions partitions;
  private final HttpBudget copies;
  private final WaitingLine wakeUps;
  private final Map<Place, Set<Waiter>> waiting = new HashMap<>();

  TailWaiters(Loop loop, Partitions partitions, HttpBudget copies) {
    this.partitions = partitions;
    this.copies = copies;
    this.loop = loop;
    wakeUps = WaitingLine.ofReaders(loop);
  }

  void await(long partitionId, long offset, Waiter waiter) {
    var place = new Place(partitionId, offset);
    boolean first = !waiting.containsKey(place);
    waiting.computeIfAbsent(place, _ -> new LinkedHashSet<>()).add(waiter);
    if (first && wakeUps.length() == 0) {
      read(place);
    } else if (first) {
      // Those that are still in line are coming here too, and a crowd that stays together is cheap.
      wakeUps.join(() -> loop.schedule(GATHER_NANOS, () -> read(place)));
    }
  }

  private void read(Place place) {
    partitions.read(
        place.partitionId, place.offset, READ_BYTES, WAIT_NANOS, result -> wake(place, result));
  }

  /**
   * Removes a waiter. Returns false if it is not waiting, as when its wake-up is already queued.
   */
  boolean cancel(long partitionId, long offset, Waiter waiter) {
    Set<Waiter> waiters = waiting.get(new Place(partitionId, offset));
    return waiters != null && waiters.remove(waiter);
  }

  /** The same batches in one buffer, which outlives the callback that was given them. */
  static ReadResult.Batches copyOf(ReadResult.Batches found) {
    var joined = ByteBuffer.allocate(sizeOf(found));
    found.batches().forEach(batch -> joined.put(batch.duplicate()));
    return new ReadResult.Batches(
        List.of(joined.flip()),
        found.startOffset(),
        found.endOffset(),
        true,
        found.history(),
        found.isEndKnown());
  }

  static int sizeOf(ReadResult.Batches found) {
    return found.batches().stream().mapToInt(ByteBuffer::remaining).sum();
  }

  private void wake(Place place, ReadResult result) {
    Set<Waiter> waiters = waiting.remove(place);
    if (waiters == null || waiters.isEmpty()) {
      return;
    }
    ReadResult.Batches found = result instanceof ReadResult.Batches batches ? batches : null;
    Reservation room = found == null ? null : copies.tryReserve(sizeOf(found));
    ReadResult shared =
        found == null || room == null ? new ReadResult.Unavailable() : copyOf(found);
    var read = new SharedRead(shared, room, waiters.size());
    for (Waiter waiter : waiters) {
      Runnable wake = () -> waiter.woken(read);
      if (waiters.size() == 1 || wakeUps.tryTurn()) {
        loop.execute(wake);
      } else {
        wakeUps.join(wake);
      }
    }
  }
}
