package dev.keelson.cluster.controller;

import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.metadata.MetadataDelta;
import dev.keelson.cluster.metadata.ValueFamily;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Names that must not be created on first use, kept among the metadata's values: those whose
 * creation was last refused, or those of deleted topics. Their clients may expect a topic that
 * keeps everything, and would get one that deletes after a week.
 *
 * <p>So no name is forgotten to make room. The names that are most alike are replaced by their
 * common prefix, which stands for every name that has it. One instance serves one delta.
 */
final class RefusedTopics {
  static final int MAX_KEY_CHARS = 96 << 10;

  /** Ends a key that stands for many names. It sorts before every character of a name. */
  private static final String ANY = "*";

  private final MetadataDelta delta;
  private final ValueFamily<Boolean> family;

  /**
   * The keys that have been added or removed, and that {@link #save} has yet to put in the delta.
   */
  private final Set<String> changed = new TreeSet<>();

  /** Null until they are first needed. */
  private @Nullable NavigableSet<String> keys;

  private int keyChars;

  RefusedTopics(MetadataDelta delta, ValueFamily<Boolean> family) {
    this.delta = delta;
    this.family = family;
  }

  boolean contains(String name) {
    String key = family.key(name);
    String floor = keys().floor(key + ANY);
    return floor != null
        && (floor.equals(key) || (floor.endsWith(ANY) && key.startsWith(stem(floor))));
  }

  void forget(String name) {
    String key = family.key(name);
    if (delta.hasValue(key) || changed.contains(key)) {
      remove(key);
    }
  }

  void save() {
    for (String key : changed) {
      boolean isKept = keys().contains(key);
      if (isKept != delta.hasValue(key)) {
        String name = family.nameIn(key);
        delta.add(isKept ? family.put(name, true) : family.delete(name));
      }
    }
    changed.clear();
  }

  void remember(String name) {
    if (!contains(name)) {
      add(family.key(name));
      while (keyChars > MAX_KEY_CHARS) {
        mergeTheMostAlike();
      }
    }
  }

  /** Leaves half of the crowded keys at most. */
  private void mergeTheMostAlike() {
    List<String> all = crowdedKeys();
    int[] shared =
        IntStream.range(1, all.size()).map(i -> commonChars(all.get(i - 1), all.get(i))).toArray();
    int median = Arrays.stream(shared).sorted().toArray()[shared.length / 2];
    int first = 0;
    for (int last = 0; last < all.size(); last++) {
      if (last == shared.length || shared[last] < median) {
        if (last > first) {
          all.subList(first, last + 1).forEach(this::remove);
          add(all.get(first).substring(0, commonChars(all.get(first), all.get(last))) + ANY);
        }
        first = last + 1;
      }
    }
  }

  /**
   * The keys under the longest prefix that takes more than half of the room. Users are given
   * prefixes, so one user's flood merges none of the others' names.
   */
  private List<String> crowdedKeys() {
    String middle = keys().first();
    for (int chars = middle.length(); 2 * chars <= keyChars; chars += middle.length()) {
      middle = requireNonNull(keys().higher(middle));
    }
    for (int length = middle.length(); ; length--) {
      String prefix = middle.substring(0, length);
      Set<String> crowded = keys().subSet(prefix, prefix + Character.MAX_VALUE);
      if (2 * charsOf(crowded) > keyChars) {
        return List.copyOf(crowded);
      }
    }
  }

  private static int charsOf(Set<String> some) {
    return some.stream().mapToInt(String::length).sum();
  }

  private void add(String key) {
    boolean isNew = keys().add(key);
    keyChars += isNew ? key.length() : 0;
    changed.add(key);
  }

  private void remove(String key) {
    boolean wasKept = keys().remove(key);
    keyChars -= wasKept ? key.length() : 0;
    changed.add(key);
  }

  private NavigableSet<String> keys() {
    if (keys == null) {
      keys =
          new TreeSet<>(
              delta
                  .committed()
                  .valuesBetween(family.prefix(), family.key(Character.MAX_VALUE))
                  .navigableKeySet());
      keyChars = charsOf(keys);
    }
    return keys;
  }

  private static String stem(String key) {
    return key.substring(0, key.length() - ANY.length());
  }

  private static int commonChars(String one, String other) {
    return Arrays.mismatch(one.toCharArray(), other.toCharArray());
  }
}
