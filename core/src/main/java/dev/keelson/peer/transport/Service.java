package dev.keelson.peer.transport;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Loops;
import java.nio.ByteBuffer;

/** Says which handler a message is for. The ordinal is sent, so new services go last. */
public enum Service {
  RAFT(0),
  FORWARD(Integer.BYTES),
  READ(0),
  REPAIR(0),
  GOSSIP,
  CONTROLLER,
  GROUPS(0),
  STATUS,
  FAULT,
  /** Not used. It keeps the numbers of the services that follow. */
  RETIRED,
  CATCH_UP_ACK,
  FIND_ROUTE,
  RELAY,
  PROBE,
  RECOVERY,
  FIND_BY_TIME(0),
  LOAD,
  PING,
  RETAINED_DATA(0),
  CLEANUP(0),
  PRODUCER_ROOM,
  FORGOTTEN_PRODUCERS(0),
  COMPARE_LOGS(0),
  LOG_RANGE(0),
  CLEANUP_BARRIER,
  ADDRESSES,
  MOVING_PRODUCERS(0),
  MESSAGE_AGES(0),
  RETURNED,
  INHERITED_POSITIONS,
  ROUNDS,
  FOLLOWER_ROUND,
  MQTT(0),
  WITNESS,
  VOUCH,
  LOG_DIGEST(0),
  /** Asks every node to bring back expired messages. */
  UNTRIM,
  TRANSACTIONS(0),
  /** A step of a cut across the partitions with transactions. */
  CUT,
  /** Leaders lend each other the room of an absent node. */
  ABSENT_ROOM,
  /** Asks a leader for its partition's milestones. */
  MILESTONES(0),
  /** Tells a new voter of the other voters' runs. */
  INTRODUCTION,
  /** Asks a leader to move its partition's start. */
  TRIM(0),
  /** Has every node check the bucket, after one has found a loss. */
  LOSS_CHECK,
  /** Asks a leader to search its partition for a key. */
  KEY_SEARCH,
  /** Takes and acknowledgments, for a partition's leader. */
  QUEUES(0),
  /** Asks a spare for the entries that only it has, before a recovery. It takes wire version 8. */
  LOG_TO_JOIN(0),
  /** What a node's coordinators hold, and how much heap it has free. It takes wire version 8. */
  STATE_ACCOUNT,
  /** Asks a leader where its partition starts and ends. It takes wire version 8. */
  EXTENT(0),
  /** Asks a leader at what count its partition is closed. It takes feature level 8. */
  CLOSED_AT(0);

  private final int partitionIdAt;

  /** A service of the control loop. */
  Service() {
    this(-1);
  }

  /** A service of the shards. Each message has its partition's ID at this byte. */
  Service(int partitionIdAt) {
    this.partitionIdAt = partitionIdAt;
  }

  /** The loop that handles a message. One that is too short goes to a shard, which rejects it. */
  Loop handlerOf(Loop reader, ByteBuffer frame, int position, int length) {
    Loops loops = reader.loops();
    if (partitionIdAt < 0) {
      return this == PING || this == ROUNDS || this == FOLLOWER_ROUND ? reader : loops.control();
    }
    return loops.shardOf(
        length < partitionIdAt + Long.BYTES ? 0 : frame.getLong(position + partitionIdAt));
  }
}
