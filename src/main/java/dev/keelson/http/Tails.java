package dev.keelson.http;

import dev.keelson.loop.Nanos;
import dev.keelson.stream.ReadResult;
import dev.keelson.stream.Streams;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Waits at the ends of streams. All who wait at one place share one read and one copy of what it
 * brings: otherwise a message would cost its leader its size times the number of listeners.
 */
final class Tails {
  /** Then the waiters get an empty answer, and can see whether their clients are still there. */
  private static final long WAIT_NANOS = Nanos.seconds(10);

  static final int READ_BYTES = 256 << 10;

  private record Place(long stream, long offset) {}

  private final Streams streams;
  private final Turnstile room;
  private final long maxHeldBytes;
  private final Map<Place, Set<Consumer<ReadResult>>> waiting = new HashMap<>();
  private long heldBytes;

  Tails(Streams streams, Turnstile room, long maxHeldBytes) {
    this.streams = streams;
    this.room = room;
    this.maxHeldBytes = maxHeldBytes;
  }

  /** {@code waiter} gets batches that it may keep, perhaps none, or else Unavailable. */
  void await(long stream, long offset, Consumer<ReadResult> waiter) {
    var place = new Place(stream, offset);
    boolean first = !waiting.containsKey(place);
    waiting.computeIfAbsent(place, _ -> new LinkedHashSet<>()).add(waiter);
    if (first) {
      streams.read(stream, offset, READ_BYTES, WAIT_NANOS, result -> wake(place, result));
    }
  }

  /** False if its answer is on the way already. */
  boolean cancel(long stream, long offset, Consumer<ReadResult> waiter) {
    Set<Consumer<ReadResult>> waiters = waiting.get(new Place(stream, offset));
    return waiters != null && waiters.remove(waiter);
  }

  /** The same batches in one buffer, which outlives the callback that was given them. */
  static ReadResult.Batches copyOf(ReadResult.Batches found) {
    var joined = ByteBuffer.allocate(sizeOf(found));
    found.batches().forEach(batch -> joined.put(batch.duplicate()));
    return new ReadResult.Batches(List.of(joined.flip()), found.startOffset(), found.endOffset());
  }

  static int sizeOf(ReadResult.Batches found) {
    return found.batches().stream().mapToInt(ByteBuffer::remaining).sum();
  }

  private void wake(Place place, ReadResult result) {
    Set<Consumer<ReadResult>> waiters = waiting.remove(place);
    if (waiters == null || waiters.isEmpty()) {
      return;
    }
    ReadResult shared =
        result instanceof ReadResult.Batches found && heldBytes < maxHeldBytes
            ? copyOf(found)
            : new ReadResult.Unavailable();
    int bytes = shared instanceof ReadResult.Batches copy ? sizeOf(copy) : 0;
    heldBytes += bytes;
    waiters.forEach(waiter -> room.queue(() -> waiter.accept(shared)));
    room.queue(() -> heldBytes -= bytes);
  }
}
