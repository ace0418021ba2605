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

  /** No client waits less than this for a CONNACK before it opens another connection. */
  static final long RETRY_GAP_NANOS = Nanos.seconds(1);

  private static final int MAX_GRANTS = 512;

  /** For the sessions that were granted last, by their hashes, when those connections began. */
  private final SequencedMap<Long, Long> granted = new LinkedHashMap<>();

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

  void onGranted(SessionName name, long beganNanos) {
    granted.putLast(name.hash(), beganNanos);
    if (granted.size() > MAX_GRANTS) {
      granted.pollFirstEntry();
    }
  }

  /** Whether the client has got in with a later connection, while this one found no leader. */
  boolean isOvertaken(SessionName name, long beganNanos) {
    return granted.getOrDefault(name.hash(), beganNanos) - beganNanos > RETRY_GAP_NANOS;
  }

  void tick(long nowNanos) {
    lines.values().forEach(line -> line.values().removeIf(made -> nowNanos - made > SILENCE_NANOS));
    lines.values().removeIf(Map::isEmpty);
  }
}
