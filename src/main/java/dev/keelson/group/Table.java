package dev.keelson.group;

import dev.keelson.group.Fact.Kind;
import dev.keelson.group.Fact.Membership;
import dev.keelson.group.Fact.Offset;
import dev.keelson.group.Fact.Summary;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The latest fact for each key in one stream, and what they weigh. */
final class Table {
  private final NavigableMap<Key, Fact> facts = new TreeMap<>();
  private final NavigableMap<String, Summary> summaries = new TreeMap<>();
  private final Map<String, Integer> bytesByGroup = new HashMap<>();
  private final long limitBytes;
  private long weightBytes;
  private long latestMillis;

  Table(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Sets a fact, or with null removes it. */
  void apply(Key key, @Nullable Fact fact) {
    int growthBytes = growthBytes(key, fact);
    weightBytes += growthBytes;
    if (bytesByGroup.merge(key.group(), growthBytes, Integer::sum) == 0) {
      bytesByGroup.remove(key.group());
    }
    if (fact == null) {
      facts.remove(key);
    } else {
      facts.put(key, fact);
    }
    if (fact instanceof Fact.Offset offset) {
      latestMillis = Math.max(latestMillis, offset.commitMillis());
    }
    if (fact instanceof Summary summary) {
      latestMillis = Math.max(latestMillis, summary.sinceMillis());
      summaries.put(key.group(), summary);
    } else if (key.kind() == Kind.SUMMARY) {
      summaries.remove(key.group());
    }
  }

  /** By how much {@link #apply} would change the weight. */
  int growthBytes(Key key, @Nullable Fact fact) {
    return weightBytes(key, fact) - weightBytes(key, facts.get(key));
  }

  /** What does not grow always fits, so that a full stream still serves the groups it has. */
  boolean hasRoom(String group, long growthBytes) {
    return growthBytes <= 0
        || (bytesByGroup.getOrDefault(group, 0) + growthBytes <= Limits.groupBytes(limitBytes)
            && weightBytes + growthBytes <= limitBytes
            && (summaries.containsKey(group) || summaries.size() < Limits.GROUPS_PER_STREAM));
  }

  /** The latest time in any fact that it has held. */
  long latestMillis() {
    return latestMillis;
  }

  long weightBytes() {
    return weightBytes;
  }

  /** Every group's summary, by name. */
  SortedMap<String, Summary> summaries() {
    return summaries;
  }

  @Nullable Offset offset(Key key) {
    return (Offset) facts.get(key);
  }

  List<Membership> memberships(String group) {
    List<Membership> found = new ArrayList<>();
    facts
        .subMap(Key.membership(group, ""), Key.offset(group, "", 0))
        .values()
        .forEach(fact -> found.add((Membership) fact));
    return found;
  }

  /** In order of topic and partition. */
  List<Key> offsetKeys(String group) {
    return List.copyOf(facts.subMap(Key.offset(group, "", 0), Key.summary(group + '\0')).keySet());
  }

  void addPositions(List<Position> positions, int most) {
    for (var fact : facts.entrySet()) {
      if (positions.size() >= most) {
        return;
      }
      if (fact.getValue() instanceof Offset at) {
        var key = fact.getKey();
        positions.add(new Position(key.group(), key.name(), key.partition(), at.offset()));
      }
    }
  }

  /** The next fact, or with null the first: a way to walk the table while it changes. */
  Map.@Nullable Entry<Key, Fact> after(@Nullable Key key) {
    return key == null ? facts.firstEntry() : facts.higherEntry(key);
  }

  private static int weightBytes(Key key, @Nullable Fact fact) {
    return fact == null ? 0 : 2 * (key.group().length() + key.name().length()) + fact.weightBytes();
  }
}
