package dev.keelson.status;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Formats counts, durations, sizes and lists for people to read. */
public final class Words {
  private static final int MAX_NAMED = 5;

  private Words() {}

  public static String count(long count, String noun) {
    return String.format(Locale.ROOT, "%,d %s%s", count, noun, count == 1 ? "" : "s");
  }

  public static String latency(double millis) {
    return millis >= 1000
        ? String.format(Locale.ROOT, "%.1f s", millis / 1000)
        : String.format(Locale.ROOT, millis >= 100 ? "%.0f ms" : "%.1f ms", millis);
  }

  public static String span(long millis) {
    long seconds = millis / 1000;
    if (seconds < 120) {
      return count(seconds, "second");
    }
    if (seconds < 7200) {
      return count(seconds / 60, "minute");
    }
    return seconds < 172_800 ? count(seconds / 3600, "hour") : count(seconds / 86_400, "day");
  }

  public static String size(long bytes) {
    if (bytes < 1000) {
      return bytes + " B";
    }
    int thousands = (int) Math.log10((double) bytes) / 3;
    return String.format(
        Locale.ROOT, "%.1f %cB", bytes / Math.pow(1000, thousands), "kMGTPE".charAt(thousands - 1));
  }

  /** As in "node 4", or "nodes 1, 2, 3, 5, 8 and 14 more". */
  public static String nodes(List<Integer> ids) {
    return (ids.size() == 1 ? "node " : "nodes ") + list(ids, "and");
  }

  /** As in "a, b or c". There is at least one item. */
  static String list(List<?> items, String conjunction) {
    return list(items, items.size(), conjunction);
  }

  /** As {@link #list(List, String)}, given only the first several of {@code total} items. */
  static String list(List<?> items, int total, String conjunction) {
    if (total == 1) {
      return "" + items.getFirst();
    }
    int named = Math.min(total - 1, MAX_NAMED);
    String last = total == named + 1 ? "" + items.getLast() : total - named + " more";
    return items.stream()
        .limit(named)
        .map(String::valueOf)
        .collect(Collectors.joining(", ", "", " " + conjunction + " " + last));
  }
}
