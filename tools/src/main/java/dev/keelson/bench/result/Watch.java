package dev.keelson.bench.result;

import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Nodes whose streams are reported apart, and the measured seconds in which they have a fault.
 *
 * <p>A stream's <i>exposure</i> has bit i set if a node of the i-th watch holds one of its
 * replicas.
 *
 * @param fault what is wrong with the nodes, in words; empty if that is not known
 * @param clientDelayMillis what the generator adds, each way, to its calls to them in those seconds
 */
public record Watch(
    Nodes nodes, int fromSecond, int toSecond, String fault, int clientDelayMillis) {
  private static final Pattern FORM = Pattern.compile("(" + Nodes.FORM + ")(?::(\\d+)-(\\d+))?");

  /** Reads {@code NODES} or {@code NODES:FROM-TO}. */
  public static Watch parse(String text) {
    var match = FORM.matcher(text);
    if (!match.matches()) {
      throw new IllegalArgumentException(
          "'" + text + "' is not NODES or NODES:FROM-TO, as in 2:10-40.");
    }
    var always = new Watch(Nodes.parse(match.group(1)), 0, Integer.MAX_VALUE, "", 0);
    return match.group(2) == null
        ? always
        : always.during(Integer.parseInt(match.group(2)), Integer.parseInt(match.group(3)));
  }

  public Watch during(int from, int to) {
    return new Watch(nodes, from, to, fault, clientDelayMillis);
  }

  /** Such as "lossy 5 on node 2". */
  public String title() {
    return (fault + " on " + nodes).strip();
  }

  public static int exposure(List<Watch> watches, List<Integer> replicas) {
    if (watches.size() > Integer.SIZE) {
      throw new IllegalArgumentException("at most 32 faults can be reported apart. Name fewer.");
    }
    int exposure = 0;
    for (int i = 0; i < watches.size(); i++) {
      exposure |= Collections.disjoint(replicas, watches.get(i).nodes().ids()) ? 0 : 1 << i;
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
