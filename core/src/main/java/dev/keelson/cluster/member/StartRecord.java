package dev.keelson.cluster.member;

import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.Requester;
import dev.keelson.cluster.controller.ControllerClient;
import dev.keelson.cluster.metadata.MetadataCache;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.peer.identity.RestartWait;
import dev.keelson.peer.node.Peers;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;

/**
 * A slot that is given to a running node has no past, so its replica compares no logs, and its
 * other voters need never meet this process. But the process may be a clone, and the original would
 * then take the same slot for a new one. So a process whose start was not clean first records that
 * start in the metadata. The original finds the record no later than it finds the slot.
 */
final class StartRecord {
  private final Peers peers;
  private final MetadataCache cache;
  private final ControllerClient client;
  private final String key;
  private boolean inFlight;

  /** Must listen to the metadata before any replica is assigned by it. */
  StartRecord(Peers peers, MetadataCache cache, ControllerClient client) {
    this.peers = peers;
    this.cache = cache;
    this.client = client;
    key = "started/" + peers.self();
    cache.onChange(_ -> read());
  }

  private void read() {
    ByteBuffer value = cache.metadata().value(key);
    if (value != null) {
      var in = new Decoder(value.duplicate());
      if (in.bits() == peers.incarnation()) {
        peers.restartWait().onStartRecorded(in.number());
      }
    }
  }

  /** Only once the metadata has all that was committed before this process started. */
  void writeIfNeeded() {
    RestartWait wait = peers.restartWait();
    if (inFlight || wait.trustsNewSlots()) {
      return;
    }
    inFlight = true;
    var value = new Encoder().bits(peers.incarnation()).number(cache.version()).end();
    client.submit(
        Actor.KEELSON,
        Requester.NONE,
        new Command.PutValue(key, ByteBuffer.wrap(value.toArray()), false),
        result -> {
          inFlight = false;
          if (result instanceof CommandResult.Decided decided
              && decided.verdict() == Verdict.DONE) {
            wait.trustSlotsAbove(cache.version());
          }
        });
  }
}
