package dev.keelson.peer;

import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * One ReadIndex round for all the partitions that share a link. Any loop may call.
 *
 * <p>A read takes a <i>ticket</i>, the next of its node's numbers, when it arrives. Each end of a
 * link tells the other its latest ticket, and is told it back: that is a round which began after
 * the read. With the echo comes a count of <i>departures</i>. A follower that has answered a
 * partition's own ReadIndex adds to that count before it leaves the leader's term. So while the
 * count stands still, an echo says for all such followers what each had said for itself.
 *
 * <p>These numbers ride on the frames that go anyway, so a busy link needs no packet for them.
 */
public final class LinkRounds {

  /** What one end tells the other. Notes may overtake each other, so only the highest counts. */
  public record Note(long ticket, long echo, long departures) {
    public static final int BYTES = 3 * Long.BYTES;

    public static Note decode(ByteBuffer in) {
      return new Note(in.getLong(), in.getLong(), in.getLong());
    }
  }

  private final LongSupplier latestTicket;
  private final AtomicLong peersTicket = new AtomicLong();
  private final AtomicLong ownDepartures = new AtomicLong();
  private final AtomicLong echoed = new AtomicLong();
  private final AtomicLong peersDepartures = new AtomicLong();
  private volatile long toldSum;

  public LinkRounds(LongSupplier latestTicket) {
    this.latestTicket = latestTicket;
  }

  /** Whether a note would differ from the last. Its numbers only grow, so their sum shows that. */
  public boolean hasNews() {
    return latestTicket.getAsLong() + peersTicket.get() + ownDepartures.get() != toldSum;
  }

  public ByteBuffer putNote(ByteBuffer out) {
    long ticket = latestTicket.getAsLong();
    long echo = peersTicket.get();
    long departures = ownDepartures.get(); // After the echo, for which it speaks.
    toldSum = ticket + echo + departures;
    return out.putLong(ticket).putLong(echo).putLong(departures);
  }

  public void receive(Note note) {
    peersTicket.accumulateAndGet(note.ticket, Math::max);
    peersDepartures.accumulateAndGet(note.departures, Math::max); // Before anyone sees the echo.
    echoed.accumulateAndGet(note.echo, Math::max);
  }

  /** Must be called before the follower votes, or follows anyone else. */
  public void onDeparture() {
    ownDepartures.incrementAndGet();
  }

  public long peersDepartures() {
    return peersDepartures.get();
  }

  /** Ask this before {@link #peersDepartures}, which is then at least as new as the echo. */
  public boolean hasEchoed(long ticket) {
    return echoed.get() >= ticket;
  }
}
