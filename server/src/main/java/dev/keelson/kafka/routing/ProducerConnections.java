package dev.keelson.kafka.routing;

import dev.keelson.kafka.dialect.Quirk;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.network.ClientContext;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Tells whether a connection is an idempotent producer's, before it has published. A client may
 * have got its producer ID on another connection, so the newest are remembered by host and client
 * ID. It belongs to the control loop.
 */
public final class ProducerConnections {
  private static final int MAX_REMEMBERED = 1_024;

  private final SequencedSet<String> names = new LinkedHashSet<>();

  public void gotProducerId(Call call) {
    call.client().noteUse(ClientContext.Use.NUMBERED_PUBLISHES);
    if (call.client().has(Quirk.LEAVES_BOOTSTRAP_CONNECTION)) {
      names.addLast(nameOf(call));
      if (names.size() > MAX_REMEMBERED) {
        names.removeFirst();
      }
    }
  }

  /** A consumer with a producer's host and client ID passes for it, until it tries to read here. */
  public boolean includes(Call call) {
    return switch (call.client().use()) {
      case NUMBERED_PUBLISHES -> true;
      case READS -> false;
      case UNKNOWN ->
          call.client().has(Quirk.LEAVES_BOOTSTRAP_CONNECTION) && names.contains(nameOf(call));
    };
  }

  private static String nameOf(Call call) {
    return call.client().host() + " " + call.clientId();
  }
}
