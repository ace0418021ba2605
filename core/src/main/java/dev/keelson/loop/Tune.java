package dev.keelson.loop;

import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/** Switches for trials. */
public final class Tune {
  public static volatile long reading = 1_000_000, unread = 5_000_000, spacing = 1_000_000, cut = 1, gap = 0, backlog = 2_000_000, tasks = 256, x = 0, y = 0;
  static volatile int variant;
  static volatile boolean on;
  static final AtomicLongArray H = new AtomicLongArray(16 * 16 * 256);
  static final Map<String, long[]> LONG = new ConcurrentHashMap<>();

  public static void note(int stage, long nanos) {
    if (on) H.incrementAndGet((variant * 16 + stage) * 256 + (int) Math.min(255, nanos / 250_000));
  }

  public static void task(Object task, long nanos) {
    if (nanos > 8_000_000) event(task.getClass().getSimpleName(), nanos, 8);
    if (on && nanos > 1_000_000) {
      long[] a = LONG.computeIfAbsent(task.getClass().getName(), _ -> new long[3]);
      a[0]++; a[1] += nanos / 1000; a[2] = Math.max(a[2], nanos / 1000);
    }
  }

  static final Queue<Object[]> EVENTS = new ConcurrentLinkedQueue<>();

  public static void event(String name, long nanos, long leastMillis) {
    if (on && nanos >= leastMillis * 1_000_000) EVENTS.add(new Object[] {System.currentTimeMillis(), name, nanos / 1_000_000});
  }

  static {
    String dir = System.getenv("PEAK_DIR"), spec = System.getenv("VARIANTS");
    if (dir != null && spec != null) {
      String[] all = spec.split(";");
      Thread.ofPlatform().daemon().start(() -> {
        try {
          while (true) {
            Thread.sleep(1000 - System.currentTimeMillis() % 1000);
            long sec = (System.currentTimeMillis() + 100) / 1000;
            on = Files.exists(Path.of(dir, "on"));
            variant = on ? (int) (sec / 3 % all.length) : 0;
            Map<String, Long> m = new HashMap<>();
            for (String kv : all[variant].split(",")) { String[] p = kv.split("="); if (p.length == 2) m.put(p[0], Long.parseLong(p[1])); }
            reading = m.getOrDefault("reading", 1000L) * 1000; unread = m.getOrDefault("unread", 5000L) * 1000;
            spacing = m.getOrDefault("spacing", 1000L) * 1000; cut = m.getOrDefault("cut", 1L); gap = m.getOrDefault("gap", 0L) * 1000;
            backlog = m.getOrDefault("backlog", 2000L) * 1000; tasks = m.getOrDefault("tasks", 256L); x = m.getOrDefault("x", 0L); y = m.getOrDefault("y", 0L);
            if (on && sec % 3 == 0) {
              var o = new StringBuilder();
              for (int i = 0; i < H.length(); i++) if (H.get(i) > 0) o.append("H ").append(i).append(' ').append(H.get(i)).append('\n');
              LONG.forEach((k, a) -> o.append("T ").append(k).append(' ').append(a[0]).append(' ').append(a[1]).append(' ').append(a[2]).append('\n'));
              for (Object[] e : EVENTS) o.append("E ").append(e[0]).append(' ').append(e[1]).append(' ').append(e[2]).append('\n');
              Files.writeString(Path.of(dir, "stages" + ProcessHandle.current().pid()), o);
            }
          }
        } catch (Exception e) { e.printStackTrace(); }
      });
    }
  }
}
