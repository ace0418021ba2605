package dev.keelson.kafka.network;

import dev.keelson.loop.Loop;
import io.netty.buffer.ByteBuf;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.ApiMessage;

/**
 * Builds responses so large that making them at once would stop the loop until peers took the node
 * for dead. They are built one at a time, a slice in each cycle, and encoded on another thread.
 */
public final class SlowResponses {
  /** A few milliseconds' work, before the code has been compiled. */
  public static final int ITEMS_PER_CYCLE = 500;

  /** Each step adds to the response, and says how many items that was. */
  public record Work(ApiMessage response, Iterator<IntSupplier> steps) {
    void proceed(long mostItems) {
      for (long items = 0; items < mostItems && steps.hasNext(); ) {
        items += steps.next().getAsInt();
      }
    }
  }

  private final Loop loop;
  private final Executor background;

  /** At most one for each connection. */
  private final SequencedMap<Call, Supplier<Work>> waiting = new LinkedHashMap<>();

  private boolean busy;

  public SlowResponses(Loop loop, Executor background) {
    this.loop = loop;
    this.background = background;
  }

  /** Answers at once if there are few enough {@code items}. */
  public void answer(Call call, long items, Supplier<Work> plan) {
    if (items <= ITEMS_PER_CYCLE) {
      Work work = plan.get();
      work.proceed(Long.MAX_VALUE);
      call.reply(work.response());
      return;
    }
    call.holdLaterRequests();
    call.onInterrupt(() -> waiting.remove(call));
    waiting.put(call, plan);
    if (!busy) {
      startNext();
    }
  }

  private void startNext() {
    Map.Entry<Call, Supplier<Work>> next = waiting.pollFirstEntry();
    busy = next != null;
    if (next != null) {
      loop.schedule(0, () -> advance(next.getKey(), next.getValue().get()));
    }
  }

  private void advance(Call call, Work work) {
    work.proceed(ITEMS_PER_CYCLE);
    if (work.steps().hasNext()) {
      loop.schedule(0, () -> advance(call, work));
    } else {
      background.execute(() -> encode(call, work.response()));
    }
  }

  private void encode(Call call, ApiMessage response) {
    try {
      ByteBuf frame = call.encode(response);
      loop.execute(() -> call.reply(frame));
    } catch (RuntimeException _) {
      // An exception on this thread would stop the node. The loop fails too, and closes the
      // connection.
      loop.execute(() -> call.reply(response));
    }
    loop.execute(this::startNext);
  }
}
