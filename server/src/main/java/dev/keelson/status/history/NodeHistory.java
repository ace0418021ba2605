package dev.keelson.status.history;

import dev.keelson.loop.Nanos;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** A node's figures for each of the last few hundred seconds, and their wire format. */
public final class NodeHistory {
  static final int MAX_SECONDS = 300;
  static final int SAMPLE_BYTES = 9;

  /**
   * One second on one node.
   *
   * @param slow whether the node counted its disk as slow
   * @param p99Millis of publishes; 0 if there was none
   */
  public record Sample(double diskMillis, boolean slow, double p99Millis, long messagesPerSecond) {}

  private record Interval(long beganNanos, Sample sample) {}

  private final ArrayDeque<Interval> newestFirst = new ArrayDeque<>();

  /** Adds the second that began at {@code beganNanos}, and has just ended. */
  public void add(long beganNanos, Sample sample) {
    if (newestFirst.size() == MAX_SECONDS) {
      newestFirst.removeLast();
    }
    newestFirst.addFirst(new Interval(beganNanos, sample));
  }

  /**
   * Writes one sample for each second before now, the newest first. A sample that took longer,
   * because the process was paused, is repeated, so that the samples of all nodes line up without
   * the nodes' clocks having to agree.
   */
  public ByteBuffer encode(int seconds, long nowNanos) {
    var out = ByteBuffer.allocate(SAMPLE_BYTES * Math.clamp(seconds, 0, MAX_SECONDS));
    long atNanos = nowNanos - Nanos.seconds(1);
    for (Interval interval : newestFirst) {
      for (; atNanos >= interval.beganNanos && out.hasRemaining(); atNanos -= Nanos.seconds(1)) {
        Sample sample = interval.sample;
        out.putShort(pack(sample.diskMillis)).put((byte) (sample.slow ? 1 : 0));
        out.putShort(pack(sample.p99Millis)).putInt((int) sample.messagesPerSecond);
      }
    }
    return out.flip();
  }

  public static List<Sample> decode(ByteBuffer in) {
    var samples = new ArrayList<Sample>();
    while (in.hasRemaining()) {
      samples.add(
          new Sample(unpack(in.getShort()), in.get() != 0, unpack(in.getShort()), in.getInt()));
    }
    return samples;
  }

  /** As seconds in a 16-bit float, which has three digits from 0.06 ms to 18 hours. */
  private static short pack(double millis) {
    return Float.floatToFloat16((float) Math.min(millis / 1000, 65_000));
  }

  private static double unpack(short seconds) {
    return Math.round(Float.float16ToFloat(seconds) * 1e5) / 100.0;
  }
}
