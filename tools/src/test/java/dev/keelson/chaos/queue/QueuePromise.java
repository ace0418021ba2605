package dev.keelson.chaos.queue;

/** What the guarantees (31 to 34) and the guide to queues promise. */
enum QueuePromise {
  /** A job whose publish was acknowledged is in the stream. */
  SAVED_JOB_STAYS,
  /** A delivery or a dead letter is of a committed job, with that job's place and value. */
  JOB_IS_GENUINE,
  /** In the end, each job has been accepted or has a dead letter, in each group. */
  EVERY_JOB_ENDS,
  /** Once an acceptance or a rejection is answered, the job is neither given nor ended again. */
  ENDED_STAYS_ENDED,
  /** A job's deliveries are within the limit, or twice that for Kafka's clients. */
  DELIVERIES_ARE_BOUNDED,
  /** A job has a dead letter only if it was rejected or ran out of deliveries, as that says. */
  LETTER_IS_TRUE,
  /** Nobody else gets a job until its lock ends or it is released. */
  LOCK_IS_EXCLUSIVE,
  /** A token works at any node for as long as its lock lasts. */
  HELD_TOKEN_WORKS,
  /** A wrong, late or used token is refused. */
  BAD_TOKEN_IS_REFUSED,
  /** A group that begins at {@code latest} gets all later jobs, and no earlier one. */
  LATEST_BEGINS_AT_THE_END,
  /** A slow or frozen disk fails no HTTP worker's acknowledgment, and uses up no delivery. */
  SLOW_DISK_COSTS_NOTHING,
  /** A queue's description counts its dead jobs, and no others once all have ended. */
  COUNTS_ARE_TRUE
}
