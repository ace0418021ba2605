package dev.keelson.mqtt.topic;

import java.util.ArrayList;
import java.util.List;

/** A topic with wildcards: {@code +} for one level, and a last {@code #} for any number. */
public record TopicFilter(List<String> levels) {
  public static final String ONE_LEVEL = "+";
  public static final String ALL_LEVELS = "#";

  /** For a topic or a filter. */
  public static final int MAX_CHARS = 1_024;

  public static final int MAX_LEVELS = 32;

  /** {@code text} must be {@linkplain #isValid valid}. */
  public static TopicFilter of(String text) {
    return new TopicFilter(levelsOf(text));
  }

  /** As {@link #of}, but a filter with too many levels is split only far enough to show that. */
  public static TopicFilter ofClient(String text) {
    return new TopicFilter(List.of(text.split("/", MAX_LEVELS + 1)));
  }

  public static List<String> levelsOf(String topic) {
    return List.of(topic.split("/", -1));
  }

  /** Whether each wildcard is a whole level, and {@code #} is the last (MQTT 5, section 4.7.1). */
  public static boolean isValid(String text) {
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      boolean beginsLevel = i == 0 || text.charAt(i - 1) == '/';
      boolean mayEndHere = i == text.length() - 1 || (c == '+' && text.charAt(i + 1) == '/');
      if ((c == '+' || c == '#') && !(beginsLevel && mayEndHere)) {
        return false;
      }
    }
    return !text.isEmpty();
  }

  /** Whether a message can have this topic. */
  public static boolean isTopic(String text) {
    return !text.isEmpty() && text.indexOf('+') < 0 && text.indexOf('#') < 0 && isPrintable(text);
  }

  /**
   * Whether the text has no control character and no noncharacter. A client may close its
   * connection on one (MQTT 5, section 1.5.4), and would then be sent the same message for ever.
   */
  public static boolean isPrintable(String text) {
    for (int i = 0; i < text.length(); i++) {
      int c = text.codePointAt(i);
      if (Character.isISOControl(c) || (c >= 0xfdd0 && c <= 0xfdef) || (c & 0xfffe) == 0xfffe) {
        return false;
      }
    }
    return true;
  }

  public boolean matches(List<String> topic) {
    // A filter that begins with a wildcard passes over the server's own topics [MQTT-4.7.2-1].
    return !(topic.getFirst().startsWith("$") && isWildcard(levels.getFirst())) && overlaps(topic);
  }

  /** Whether some topic matches both this filter and the one with these levels. */
  boolean overlaps(List<String> other) {
    for (int i = 0; i < Math.max(levels.size(), other.size()); i++) {
      String ours = i < levels.size() ? levels.get(i) : null;
      String theirs = i < other.size() ? other.get(i) : null;
      if (ALL_LEVELS.equals(ours) || ALL_LEVELS.equals(theirs)) {
        return true;
      } else if (ours == null
          || theirs == null
          || !(ours.equals(theirs) || ours.equals(ONE_LEVEL) || theirs.equals(ONE_LEVEL))) {
        return false;
      }
    }
    return true;
  }

  /** Whether every topic that matches the other filter matches this one. */
  boolean covers(TopicFilter other) {
    for (int i = 0; i < levels.size(); i++) {
      String ours = levels.get(i);
      String theirs = i < other.levels.size() ? other.levels.get(i) : ALL_LEVELS;
      if (ours.equals(ALL_LEVELS)) {
        return true;
      } else if (theirs.equals(ALL_LEVELS) || !(ours.equals(ONE_LEVEL) || ours.equals(theirs))) {
        return false;
      }
    }
    return levels.size() == other.levels.size();
  }

  /** The part of this filter that has {@code name} in place of the wildcard at this level. */
  TopicFilter naming(int level, String name) {
    var named = new ArrayList<>(levels);
    if (named.get(level).equals(ALL_LEVELS)) {
      named.add(level, name);
    } else {
      named.set(level, name);
    }
    return new TopicFilter(named);
  }

  public static boolean isWildcard(String level) {
    return level.equals(ONE_LEVEL) || level.equals(ALL_LEVELS);
  }

  public boolean hasWildcard() {
    return levels.stream().anyMatch(TopicFilter::isWildcard);
  }

  /** The levels before the first wildcard. Each topic that matches begins with this text. */
  public String literalPrefix() {
    return String.join("/", levels.stream().takeWhile(level -> !isWildcard(level)).toList());
  }

  @Override
  public String toString() {
    return String.join("/", levels);
  }
}
