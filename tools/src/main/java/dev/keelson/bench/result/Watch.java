package dev.keelson.bench.result;

import java.util.List;
import java.util.regex.Pattern;

/**
 * A node whose streams are reported apart, and the measured seconds in which it has a fault.
 *
 * <p>A stream's <i>exposure</i> has bit i set if the i-th watched node holds one of its replicas.
 */
public record Watch(int node, int fromSecond, int toSecond) {
  private static final Pattern FORM = Pattern.compile("(\\d+)(?::(\\d+)-(\\d+))?");

  /** Reads {@code NODE} or {@code NODE:FROM-TO}. */
  public static Watch parse(String text) {
    var match = FORM.matcher(text);
    if (!match.matches()) {
      throw new IllegalArgumentException(
          "'" + text + "' is not NODE or NODE:FROM-TO, as in 2:10-40.");
    }
    int node = Integer.parseInt(match.group(1));
    return match.group(2) == null
        ? new Watch(node, 0, Integer.MAX_VALUE)
        : new Watch(node, Integer.parseInt(match.group(2)), Integer.parseInt(match.group(3)));
  }

  public static int exposure(List<Watch> watches, List<Integer> replicas) {
    if (watches.size() > Integer.SIZE) {
      throw new IllegalArgumentException("at most 32 nodes can be watched. Name fewer.");
    }
    int exposure = 0;
    for (int i = 0; i < watches.size(); i++) {
      exposure |= replicas.contains(watches.get(i).node()) ? 1 << i : 0;
    }
    return exposure;
  }

  public boolean covers(int second) {
    return second >= fromSecond && second < toSecond;
  }

  public boolean hasWindow() {
    return fromSecond > 0 || toSecond < Integer.MAX_VALUE;
  }
}
