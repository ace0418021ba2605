package dev.keelson.kafka.network;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.ApiMessage;

/**
 * Builds responses so large that making them at once would stop the loop until peers took the node
 * for dead. They are built one at a time, a slice in each cycle, and encoded on another thread.
 * Calls that wait for the same response share it, and each gets its copy when there is room.
 */
public final class SlowResponses {
  /** A few milliseconds' work, before the code has been compiled. */
  public static final int ITEMS_PER_CYCLE = 500;

  /** Each step adds to the response, and says how many items that was. */
  public record Work(ApiMessage response, Iterator<IntSupplier> steps) {
    public void proceed(long mostItems) {
      for (long items = 0; items < mostItems && steps.hasNext(); ) {
        items += steps.next().getAsInt();
      }
    }
  }

  private static final long ROOM_POLL_NANOS = Nanos.millis(2);

  /** By then the clients that leave their answers unread have been dropped. */
  private static final long MAX_WAIT_FOR_ROOM_NANOS = Nanos.seconds(5);

  private record Question(Object key, Supplier<Work> plan) {}

  private final Loop loop;
  private final Executor background;

  /** At most one for each connection. */
  private final SequencedMap<Call, Question> waiting = new LinkedHashMap<>();

  private boolean busy;

  public SlowResponses(Loop loop, Executor background) {
    this.loop = loop;
    this.background = background;
  }

  /** The steps that visit a topic's partitions, by their numbers, and then run {@code end}. */
  public static Stream<IntSupplier> steps(int partitions, IntConsumer visit, Runnable end) {
    return IntStream.rangeClosed(0, partitions / ITEMS_PER_CYCLE)
        .mapToObj(
            step ->
                () -> {
                  int first = step * ITEMS_PER_CYCLE;
                  int count = Math.min(ITEMS_PER_CYCLE, partitions - first);
                  for (int partition = first; partition < first + count; partition++) {
                    visit.accept(partition);
                  }
                  if (count < ITEMS_PER_CYCLE) {
                    end.run();
                  }
                  return Math.max(1, count);
                });
  }

  /** Answers at once if there are few enough {@code items}. */
  public void answer(Call call, long items, Supplier<Work> plan) {
    answer(call, items, call, plan);
  }

  /** The same, for a response that suits any call with an equal key, made before it is begun. */
  public void answer(Call call, long items, Object key, Supplier<Work> plan) {
    if (items <= ITEMS_PER_CYCLE) {
      Work work = plan.get();
      work.proceed(Long.MAX_VALUE);
      call.reply(work.response());
      return;
    }
    call.holdLaterRequests();
    call.onInterrupt(() -> waiting.remove(call));
    waiting.put(call, new Question(key, plan));
    if (!busy) {
      startNext();
    }
  }

  private void startNext() {
    busy = !waiting.isEmpty();
    if (busy) {
      Question next = waiting.firstEntry().getValue();
      var calls = new ArrayDeque<Call>();
      waiting
          .entrySet()
          .removeIf(each -> each.getValue().key.equals(next.key) && calls.add(each.getKey()));
      loop.schedule(0, () -> advance(calls, next.plan.get()));
    }
  }

  private void advance(Queue<Call> calls, Work work) {
    work.proceed(ITEMS_PER_CYCLE);
    if (work.steps().hasNext()) {
      loop.schedule(0, () -> advance(calls, work));
    } else {
      background.execute(() -> encode(calls, work.response()));
    }
  }

  private void encode(Queue<Call> calls, ApiMessage response) {
    try {
      ByteBuf frame = calls.element().encode(response);
      loop.execute(() -> deliver(calls, frame, loop.nanos()));
    } catch (RuntimeException _) {
      // An exception on this thread would stop the node. The loop fails too, and closes the
      // connection.
      loop.execute(
          () -> {
            calls.remove().reply(response);
            calls.forEach(each -> each.disconnect("its answer could not be encoded"));
            startNext();
          });
    }
  }

  /** Gives the first call the frame, once a copy has been made for the next. */
  private void deliver(Queue<Call> calls, ByteBuf frame, long sinceNanos) {
    Call call = calls.element();
    if (!call.isAbandoned()
        && !call.hasRoomForAnswer(frame.readableBytes())
        && loop.nanos() - sinceNanos < MAX_WAIT_FOR_ROOM_NANOS) {
      loop.schedule(ROOM_POLL_NANOS, () -> deliver(calls, frame, sinceNanos));
      return;
    }
    calls.remove();
    frame.setInt(Frames.LENGTH_BYTES, call.correlationId());
    if (calls.isEmpty()) {
      call.reply(frame);
      startNext();
      return;
    }
    background.execute(
        () -> {
          ByteBuf copy = frame.copy();
          loop.execute(
              () -> {
                call.reply(frame);
                deliver(calls, copy, loop.nanos());
              });
        });
  }
}
