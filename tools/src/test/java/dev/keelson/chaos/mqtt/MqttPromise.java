package dev.keelson.chaos.mqtt;

/** What MQTT's clients are promised. The numbers are those of {@code docs/guarantees.md}. */
enum MqttPromise {
  /** 1, 26: an acknowledged message is in its stream. */
  SAVED_STAYS,
  /** 5: while no majority of disks works, no new message is acknowledged. */
  NO_MAJORITY_NO_ANSWER,
  /** 2: streams hold only what was sent, and subscribers get only what streams hold. */
  NOTHING_INVENTED,
  /** 3, 26: at QoS 0, at QoS 2 and with a number, no message is stored twice. */
  STORED_ONCE,
  /** 26: a client's messages on one topic keep their order. */
  TOPIC_ORDER,
  /** No sound message or connection is refused, and no device is told of a gap that is none. */
  NO_FALSE_REFUSAL,
  /** 27: a lasting session is there when its client returns, and no other is. */
  SESSION_STAYS,
  /** 27: a subscription, shared or not, gets all that is published after it was granted. */
  NO_GAP,
  /** A subscription gets nothing that was saved before it was asked for. */
  NO_REPLAY,
  /** 27: deliveries keep the order of their partition and of their topic. */
  DELIVERY_ORDER,
  /** 27: QoS 2 is delivered once, and no message comes at a lower QoS than is due. */
  DELIVERED_ONCE,
  /** 28: a new subscriber gets the last acknowledged retained message, or a later one. */
  RETAINED_IS_LATEST,
  /** 28: a connection that ends with no DISCONNECT has its will published. */
  WILL_PUBLISHED,
  /** A DISCONNECT cancels a will, and so does a return within its delay, before which it waits. */
  NO_FALSE_WILL,
  /** 28: a will follows its connection's messages, and comes before the client's next ones. */
  WILL_ORDER
}
