package dev.keelson.kafka.network;

import io.netty.buffer.ByteBuf;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Threads that help a busy loop to write its responses. Each response is a system call, and those
 * are a third of the loop's work. The loop writes too, and waits until the last write is done. So
 * it makes progress even if no helper thread starts in time, and it cannot close a socket, or write
 * to it, while a helper is using it.
 */
public final class ResponseWriters {
  /** Fewer answers than this take less time than waking a thread does. */
  static final int MIN_WRITES = 16;

  public static final int THREADS = 2;

  /**
   * One response and its socket. Sending advances the response's reader index by as much as the
   * socket takes, which may be nothing.
   */
  record SocketWrite(Socket socket, ByteBuf answer) {
    private void send() {
      try {
        answer.skipBytes(
            socket.sendAddress(answer.memoryAddress(), answer.readerIndex(), answer.writerIndex()));
      } catch (IOException _) {
        // The answer is still unsent, so the connection meets the failure itself.
      }
    }
  }

  private final Executor threads;
  private final AtomicInteger helpersStarted = new AtomicInteger();

  ResponseWriters(Executor threads) {
    this.threads = threads;
  }

  /** Returns when each write has been tried once. No two may be for the same socket. */
  @SuppressWarnings("ThreadPriorityCheck") // The awaited helper may need this very core.
  void writeAll(List<SocketWrite> writes) {
    if (writes.size() < MIN_WRITES) {
      writes.forEach(SocketWrite::send);
      return;
    }
    // A copy, because a helper thread may start only after the caller has filled its list again.
    var round = new Round(List.copyOf(writes));
    int wanted = Math.min(THREADS, writes.size() / MIN_WRITES);
    for (int free = wanted - helpersStarted.get(); free > 0; free--) {
      helpersStarted.incrementAndGet();
      threads.execute(
          () -> {
            round.work();
            helpersStarted.decrementAndGet();
          });
    }
    round.work();
    while (round.tried.get() < writes.size()) {
      Thread.yield();
    }
  }

  private static final class Round {
    final AtomicInteger tried = new AtomicInteger();
    private final AtomicInteger taken = new AtomicInteger();
    private final List<SocketWrite> writes;

    Round(List<SocketWrite> writes) {
      this.writes = writes;
    }

    void work() {
      for (int next; (next = taken.getAndIncrement()) < writes.size(); ) {
        try {
          writes.get(next).send();
        } finally {
          tried.incrementAndGet();
        }
      }
    }
  }
}
