package dev.keelson.peer.transport;

/** Says which handler a message is for. The ordinal is sent, so new services go last. */
public enum Service {
  RAFT,
  FORWARD,
  READ,
  REPAIR,
  GOSSIP,
  CONTROLLER,
  GROUPS,
  STATUS,
  FAULT,
  EVICT_PRODUCERS,
  CATCH_UP_ACK,
  FIND_ROUTE,
  RELAY,
  PROBE,
  RECOVERY,
  FIND_BY_TIME,
  LOAD,
  PING,
  RETAINED_DATA,
  CLEANUP
}
