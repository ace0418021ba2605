package dev.keelson.store.packing;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * For each file whose repair is under way, what is left of the long gap that it is filling. Every
 * step of the repair would otherwise search all of that again. Only a repair puts blocks in a gap,
 * so only a repair notes one. Any thread may call.
 */
public final class UnfilledGaps {
  /** A part of a file in which no sound block begins. */
  record Span(long from, long to) {
    static final Span NONE = new Span(0, 0);

    long skipFrom(long at) {
      return at >= from && at < to ? to : at;
    }
  }

  private final Map<Long, Span> bySerial = new ConcurrentHashMap<>();

  Span in(long serial) {
    return bySerial.getOrDefault(serial, Span.NONE);
  }

  void note(long serial, long from, long to) {
    if (to - from > Block.MAX_BYTES) {
      bySerial.put(serial, new Span(from, to));
    }
  }

  public void forget(long serial) {
    bySerial.remove(serial);
  }
}
