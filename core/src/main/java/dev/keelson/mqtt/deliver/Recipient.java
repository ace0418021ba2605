package dev.keelson.mqtt.deliver;

import dev.keelson.mqtt.topic.ApplicationMessage;
import dev.keelson.mqtt.topic.ReasonCode;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** A subscriber's connection and session. Only {@code execute} may be called from another loop. */
public interface Recipient extends Executor {
  /** Whether the socket would take a message of about this size now. */
  boolean hasRoomFor(int bytes);

  /** Sends a PUBLISH. False if it is longer than the client takes, and so is not sent. */
  boolean send(
      String stream,
      int packetId,
      ApplicationMessage message,
      boolean isRepeat,
      List<Integer> subscriptionIds);

  /** Sends a PUBREL. */
  void release(int packetId, ReasonCode reason);

  /**
   * Runs {@code task} once another node would find the session as it is now. Tasks keep their
   * order.
   */
  void onceSaved(Runnable task);

  /** Charges the user's quota for a request that the node makes on the client's behalf. */
  void chargeRequest(int bytes);

  boolean isOverRequestQuota();

  long expirySeconds();

  /**
   * Whether the credential still holds, and this node may judge by the rules that it has. If not,
   * the client is refused everything, whatever its rights, and its connection is about to end.
   */
  boolean areRightsKnown();

  /** Tells, later, whether the controller has confirmed this node's metadata since the call. */
  void confirmMetadata(Consumer<Boolean> done);

  void close(ReasonCode reason);
}
