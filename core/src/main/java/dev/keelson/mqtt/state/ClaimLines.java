package dev.keelson.mqtt.state;

import dev.keelson.loop.Nanos;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/** Connections get a session in the order in which they first claimed it. */
final class ClaimLines {
  /** A claim that is not repeated for this long loses its place, since its node may be dead. */
  private static final long SILENCE_NANOS = Nanos.millis(1_500);

  /** By session and connection, when each claim was last made. */
  private final Map<SessionName, SequencedMap<Long, Long>> lines = new HashMap<>();

  /** Takes or keeps a place, and returns whether it is the first. */
  boolean join(SessionName name, long connection, long nowNanos) {
    SequencedMap<Long, Long> line = lines.computeIfAbsent(name, _ -> new LinkedHashMap<>());
    line.put(connection, nowNanos);
    return line.firstEntry().getKey() == connection;
  }

  void leave(SessionName name, long connection) {
    SequencedMap<Long, Long> line = lines.get(name);
    if (line != null) {
      line.remove(connection);
    }
  }

  void tick(long nowNanos) {
    lines.values().forEach(line -> line.values().removeIf(made -> nowNanos - made > SILENCE_NANOS));
    lines.values().removeIf(Map::isEmpty);
  }
}
