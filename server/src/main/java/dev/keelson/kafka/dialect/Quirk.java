package dev.keelson.kafka.dialect;

/**
 * A way in which some of Kafka's clients differ from others. {@link Dialect} says which have it.
 */
public enum Quirk {
  /**
   * When it retries a send that went to several nodes, it can drop or repeat a part. So it is told
   * that one node, its gateway, leads every partition.
   */
  NEEDS_ONE_LEADER,

  /**
   * It may have been told of a gateway, on this connection or another. So it is served for any
   * leader, whatever the version of its request. This is asked of the connection.
   */
  MAY_HAVE_GATEWAY,

  /**
   * Its commit can overtake its last messages, unless the program flushes first. It looks for them
   * again before it repeats the commit.
   */
  COMMITS_AHEAD,

  /** It gives a failed request's sequence numbers to its next send. */
  REUSES_NUMBERS,

  /**
   * Once it has mixed up two nodes' IDs, it sends empty requests and takes its messages for saved.
   */
  SENDS_NOTHING_BY_MISTAKE,

  /** It takes a base offset of -1 to mean that none of the batch's offsets is known. */
  KNOWS_UNKNOWN_OFFSET,

  /** After a leader hint it retries at once. Others back off first. */
  FOLLOWS_HINT_AT_ONCE,

  /**
   * It gets its producer ID on its bootstrap connection, and then opens another to the same node.
   */
  LEAVES_BOOTSTRAP_CONNECTION,

  /** NETWORK_EXCEPTION makes it look for the leader and retry. Others take that error as final. */
  RETRIES_NETWORK_ERROR,

  /**
   * Told of a gap, it raises its epoch and renumbers its batches, even those still on their way.
   */
  RENUMBERS_AFTER_GAP,

  /** It resends from its oldest unanswered batch, and survives no sequence error for that one. */
  INSISTS_ON_OLDEST_BATCH,

  /** It gives up on FindCoordinator's INVALID_REQUEST, and shows the message that comes with it. */
  SHOWS_COORDINATOR_ERROR,

  /** It drops duplicates when it joins the nodes' lists of groups. */
  MERGES_GROUP_LISTS,

  /** It repeats the deletion of a group, or of offsets, when the coordinator says to ask again. */
  RETRIES_GROUP_DELETIONS,

  /** It repeats a deletion of records that gets a retriable error. */
  RETRIES_RECORD_DELETIONS,

  /** It repeats an EndTxn that gets a retriable error. kafkajs, which gives no name, does not. */
  RETRIES_END_OF_TRANSACTION,

  /** Once it has sent a commit, it aborts nothing until it has the commit's final answer. */
  NEVER_ABORTS_A_COMMIT,

  /** If its abort gets UNKNOWN_PRODUCER_ID, it asks for a new epoch, and then reports success. */
  RENEWS_EPOCH_AT_ABORT,

  /**
   * When a request times out, it closes the connection. So it never has two copies waiting there.
   */
  CLOSES_AT_TIMEOUT,

  /**
   * At a handshake's REBOOTSTRAP_REQUIRED it drops every connection, and then throws if it has
   * another answer in hand. Without that error, it can take minutes to go back to its seeds.
   */
  FAILS_AT_REBOOTSTRAP,

  /** It sends ApiVersions only on its first connection. */
  SKIPS_HANDSHAKE,

  /**
   * A change can be the first request on its connection, and after a refusal it is repeated on one
   * that has had an answer. So any number of late copies can be kept out.
   */
  REPEATS_FIRST_REQUEST,

  /** Its admin call that commits a group's offsets is never repeated, whatever the error. */
  RESETS_OFFSETS_ONCE,

  /** Its admin calls do not repeat a change of the metadata that gets NOT_CONTROLLER. */
  CHANGES_METADATA_ONCE,

  /** It picks any node for an admin call, but the controller for a deletion of topics. */
  SPREADS_ADMIN_CALLS,

  /** It takes an answer that has only an empty batch for a message that is too large. */
  MISREADS_EMPTY_BATCH,

  /** It takes the answer to a full fetch even if that leaves some partitions out. */
  TAKES_PARTIAL_FETCH,

  /** Its releases that send no leader epoch stay with a dead follower for five minutes. */
  STAYS_WITH_DEAD_FOLLOWER,

  /** Given a leader beside LEADER_NOT_AVAILABLE, it tries that node and also asks again. */
  TRIES_LEADER_BESIDE_ERROR,

  /** It tries any leader that it is given, and asks each second until it has reached one. */
  ASKS_UNTIL_LEADER_ANSWERS,

  /** It gives a member ID even to a consumer that never joins a group. */
  NAMES_MEMBER_WITHOUT_JOINING,

  /** Told that the coordinator is elsewhere or away, it never fetches its offsets again. */
  FETCHES_OFFSETS_ONCE
}
