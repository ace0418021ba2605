package dev.keelson.kafka.network;

import io.netty.buffer.ByteBuf;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Threads that help a busy loop to write its answers. Each answer is a system call, and those are a
 * third of the loop's work. The loop writes too, and waits for the last: so it needs no courier to
 * turn up, and no socket can be closed, or written to, behind a courier's back.
 */
public final class ResponseWriters {
  /** Fewer answers than this take less time than waking a thread does. */
  static final int MIN_LETTERS = 16;

  public static final int THREADS = 2;

  /** Sending it moves the answer's reader index on by what the socket takes, perhaps nothing. */
  record Letter(Socket socket, ByteBuf answer) {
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
  private final AtomicInteger summoned = new AtomicInteger();

  ResponseWriters(Executor threads) {
    this.threads = threads;
  }

  /** Returns when each letter has been tried once. No two may be for the same socket. */
  @SuppressWarnings("ThreadPriorityCheck") // The courier that is awaited may need this very core.
  void deliver(List<Letter> letters) {
    if (letters.size() < MIN_LETTERS) {
      letters.forEach(Letter::send);
      return;
    }
    // A copy, because a courier may turn up after the caller has filled its list again.
    var round = new Round(List.copyOf(letters));
    int wanted = Math.min(THREADS, letters.size() / MIN_LETTERS);
    for (int free = wanted - summoned.get(); free > 0; free--) {
      summoned.incrementAndGet();
      threads.execute(
          () -> {
            round.work();
            summoned.decrementAndGet();
          });
    }
    round.work();
    while (round.tried.get() < letters.size()) {
      Thread.yield();
    }
  }

  private static final class Round {
    final AtomicInteger tried = new AtomicInteger();
    private final AtomicInteger taken = new AtomicInteger();
    private final List<Letter> letters;

    Round(List<Letter> letters) {
      this.letters = letters;
    }

    void work() {
      for (int next; (next = taken.getAndIncrement()) < letters.size(); ) {
        try {
          letters.get(next).send();
        } finally {
          tried.incrementAndGet();
        }
      }
    }
  }
}
