package dev.keelson.peer;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Requests to other nodes that are waiting for their replies. */
final class Calls {
  private record Call(int id, int node, long deadlineNanos, Consumer<@Nullable ByteBuffer> done) {}

  private final Map<Integer, Call> waiting = new LinkedHashMap<>();
  private int lastId;

  int add(int node, long deadlineNanos, Consumer<@Nullable ByteBuffer> done) {
    lastId++;
    waiting.put(lastId, new Call(lastId, node, deadlineNanos, done));
    return lastId;
  }

  void answer(int id, @Nullable ByteBuffer reply) {
    Call call = waiting.remove(id);
    if (call != null) {
      call.done.accept(reply);
    }
  }

  void failTo(int node) {
    fail(call -> call.node == node);
  }

  void expire(long nowNanos) {
    fail(call -> nowNanos >= call.deadlineNanos);
  }

  private void fail(Predicate<Call> which) {
    if (!waiting.isEmpty()) {
      List<Call> failed = waiting.values().stream().filter(which).toList();
      failed.forEach(call -> answer(call.id, null));
    }
  }
}
