package dev.keelson.chaos;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What the check of a record found. */
public final class Verdict {
  private final Map<String, List<String>> breaches = new TreeMap<>();
  private final Map<String, Long> counts = new TreeMap<>();
  private final Map<String, Long> excuses = new TreeMap<>();

  /** {@code promise} is a constant of the workload's own list of promises. */
  public void breach(Enum<?> promise, String evidence) {
    breaches.computeIfAbsent(promise.name(), _ -> new ArrayList<>()).add(evidence);
  }

  /** Says how much was checked, so that a record with nothing in it does not look like a pass. */
  public void count(String what, long more) {
    counts.merge(what, more, Long::sum);
  }

  /** Counts something that would be a breach, but for an exception that the guides state. */
  public void excuse(String exception) {
    excuses.merge(exception, 1L, Long::sum);
  }

  /** The evidence against each broken promise, by its name. */
  public Map<String, List<String>> breaches() {
    return breaches;
  }

  public Map<String, Long> counts() {
    return counts;
  }

  public Map<String, Long> excuses() {
    return excuses;
  }
}
