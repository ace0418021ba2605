package dev.keelson.door;

import dev.keelson.cluster.metadata.Topic;
import dev.keelson.quota.LargePublishPacer;
import dev.keelson.quota.QuotaMeter;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * What the front door keeps for one connection, of any protocol. The listener charges {@code quota}
 * and asks {@code pacer} before it reads a request's messages, and makes its client wait in its
 * protocol's own way.
 */
public record ClientSession(
    FrontDoor door,
    QuotaMeter quota,
    LargePublishPacer.Client pacer,
    Confirmations confirmations,
    LastProducer lastProducer,
    ConnectedClient client) {
  /**
   * Tells whether a message with this key would find its number used, and stores nothing. The
   * answer is empty if a partition cannot give one now.
   */
  public void askIfUsed(
      String stream,
      @Nullable ByteBuffer key,
      Numbering numbering,
      Consumer<Optional<Boolean>> done) {
    Topic topic = door.cluster.metadata().topic(stream);
    if (topic == null) {
      done.accept(Optional.of(false));
    } else {
      new Survey(this, topic, OfferedBatch.ANY_PARTITION, numbering)
          .askIfUsed(Utils.toNullableArray(key), done);
    }
  }
}
