package dev.keelson.mqtt.deliver;

import dev.keelson.door.ReservationPool;
import dev.keelson.loop.Loop;
import dev.keelson.loop.MemoryAccount;
import java.util.List;

/**
 * The memory for the pages of retained messages that a node's subscribers have asked for. It is a
 * quarter of the inboxes' budget, so a crowd that subscribes does not hold up live messages.
 */
public final class PageRoom {
  final ReservationPool pool;
  private final MemoryAccount.Share pages;

  public PageRoom(Loop control, MemoryAccount.Share inboxes) {
    MemoryAccount.Share quarter = MemoryAccount.unlimited().share(inboxes.ceilingBytes() / 4);
    pages = quarter;
    pool =
        new ReservationPool(
            control,
            List.of(quarter, inboxes),
            _ -> !quarter.isFull() && !inboxes.isFull(),
            ReservationPool.Order.SMALLEST);
  }

  /** Whether there is room for a request that will probably go unanswered. */
  boolean hasRoomToSpare() {
    return pages.usedBytes() < pages.ceilingBytes() / 2 && !pool.isWanted();
  }
}
