package dev.keelson.bench.flood;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** What a flooding client sends, on how many connections, and in which measured seconds. */
public record Flood(Kind kind, int connections, int fromSecond, int toSecond) {
  /** The seconds before each flood. They keep what one leaves behind out of the next. */
  private static final int GAP_SECONDS = 1;

  /** The one request that a flood repeats. */
  public enum Kind {
    /** Publishes of one 8 MB message. */
    LARGE,
    /** Publishes of a thousand 1 KB messages. */
    BATCHES,
    /** Publishes of one byte. */
    TINY,
    /** Publishes of a few kilobytes that unpack to 60 MB. */
    BOMBS,
    /** Fetches of 50 MB from the disk. */
    REPLAY,
    /** Metadata of all topics. */
    METADATA,
    /** Publishes of one byte over HTTP. */
    HTTP_TINY,
    /** Publishes of 8 MB over HTTP. */
    HTTP_LARGE;

    boolean isHttp() {
      return this == HTTP_TINY || this == HTTP_LARGE;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  /** Reads words such as {@code large} and {@code tiny:8}, and gives each an equal turn. */
  public static List<Flood> inTurn(List<String> words, int seconds) {
    var floods = new ArrayList<Flood>();
    for (String word : words) {
      int turnSeconds = seconds / words.size();
      if (turnSeconds <= GAP_SECONDS) {
        throw new IllegalArgumentException("each flood needs 2 s at least. Raise --seconds.");
      }
      int start = floods.size() * turnSeconds;
      Kind kind = kindOf(word);
      int colon = word.indexOf(':');
      int connections = colon < 0 ? 1 : Integer.parseInt(word.substring(colon + 1));
      floods.add(new Flood(kind, connections, start + GAP_SECONDS, start + turnSeconds));
    }
    return floods;
  }

  private static Kind kindOf(String word) {
    return Arrays.stream(Kind.values())
        .filter(kind -> word.matches(kind + "(:[1-9]\\d{0,2})?"))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "'%s' is not a flood. Write one of %s, and :8 after it for 8 connections."
                        .formatted(word, Arrays.toString(Kind.values()))));
  }

  @Override
  public String toString() {
    return kind + (connections == 1 ? "" : ":" + connections);
  }
}
