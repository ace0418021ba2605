package dev.keelson.mqtt;

import dev.keelson.mqtt.topic.ApplicationMessage;
import dev.keelson.mqtt.topic.ReasonCode;
import java.util.List;
import java.util.concurrent.Executor;

/** The client at the other end of a connection. Its listener turns these calls into packets. */
public interface MqttPeer extends Executor {
  /** The packets that answer a PUBLISH, or each other. */
  enum Ack {
    PUBACK,
    PUBREC,
    PUBREL,
    PUBCOMP
  }

  /** Runs a task later, on the connection's loop. Any loop may call this, but no other method. */
  @Override
  void execute(Runnable task);

  /** Whether this node has stood still for so long that the client may have gone to another. */
  boolean isConnectLate();

  /** Whether anything has come that the conversation has yet to take. */
  boolean hasSentMore();

  /** Where the client is, for an operator. */
  default String address() {
    return "";
  }

  /** Sends CONNACK. */
  void accept(boolean isResumed, String clientId, long expirySeconds);

  void acknowledge(Ack kind, int packetId, ReasonCode reason);

  /** Sends SUBACK or UNSUBACK. */
  void answerFilters(boolean isSubscribe, int packetId, List<ReasonCode> reasons);

  /** After a no, the conversation is told {@link Conversation#onRoom}, or gets a tick. */
  boolean hasRoomFor(int messageBytes);

  /** Sends PUBLISH. False if it is longer than the client takes, and so is not sent. */
  boolean deliver(
      int packetId, ApplicationMessage message, boolean isRepeat, List<Integer> subscriptionIds);

  /** Gives the reason if the protocol can, closes, and calls {@link Conversation#onClosed}. */
  void close(ReasonCode reason);

  /** It is worth asking again whether the conversation takes the next packet. */
  void resume();
}
