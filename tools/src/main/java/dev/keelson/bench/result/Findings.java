package dev.keelson.bench.result;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** What the check of consumers' reads against producers' acknowledgments found. */
public final class Findings {
  private static final int MAX_EXAMPLES = 10;

  /** A way in which a delivery guarantee can be broken. */
  public enum Violation {
    /** Acknowledged, but shown not to be in the stream. */
    LOST,
    /** Read more than once, or after a later message of its producer. */
    DUPLICATED,
    /** Read before an earlier message of its producer. */
    OUT_OF_ORDER,
    /** Read at an offset that does not follow the one before. */
    GAP,
    /** Read at another offset than it was acknowledged at. */
    MOVED,
    /** Read with bytes that no producer sent. */
    CORRUPT
  }

  private final Map<Violation, Long> violations = new EnumMap<>(Violation.class);
  private final List<String> examples = new ArrayList<>();
  private long verifiedReads;
  private long expiredUnread;
  private long stalledUnread;

  public void report(Violation violation, long count, String example) {
    violations.merge(violation, count, Long::sum);
    if (examples.size() < MAX_EXAMPLES) {
      examples.add(violation + ": " + example);
    }
  }

  public void countVerifiedRead() {
    verifiedReads++;
  }

  /** Counts messages that retention took, as it may, before a consumer had read them. */
  public void countExpired(long messages) {
    expiredUnread += messages;
  }

  /** Counts messages that a consumer never reached, with no sign that they are gone. */
  public void countStalled(long messages) {
    stalledUnread += messages;
  }

  public void add(Findings other) {
    other.violations.forEach((violation, count) -> violations.merge(violation, count, Long::sum));
    other.examples.stream().limit(MAX_EXAMPLES - examples.size()).forEach(examples::add);
    verifiedReads += other.verifiedReads;
    expiredUnread += other.expiredUnread;
    stalledUnread += other.stalledUnread;
  }

  public Map<Violation, Long> violations() {
    return violations;
  }

  public long violationCount() {
    return violations.values().stream().mapToLong(Long::longValue).sum();
  }

  public List<String> examples() {
    return examples;
  }

  public long verifiedReads() {
    return verifiedReads;
  }

  public long expiredUnread() {
    return expiredUnread;
  }

  public long stalledUnread() {
    return stalledUnread;
  }

  /** Whether some messages went unchecked, though nothing says that they were lost. */
  public boolean hasUnread() {
    return expiredUnread + stalledUnread > 0;
  }
}
