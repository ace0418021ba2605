package dev.keelson.partition;

import java.util.concurrent.TimeUnit;

/** How many producers a node remembers, and for how long at least. */
@FunctionalInterface
public interface ProducerLimits {
  long KEPT_MILLIS = TimeUnit.DAYS.toMillis(1);

  /** What the sender of a new producer's batch is told when it is refused. */
  String NO_ROOM =
      "there is no room to remember another producer of this stream or user. Known producers can"
          + " go on. Send it again later, or give the nodes more memory.";

  /** Over all its replicas together. Only the control loop asks. */
  long maxProducers();

  /**
   * How far the replicas that partitions lack may take the node, which is more than {@link
   * #maxProducers} if its heap can hold more. Only the control loop asks.
   */
  default long maxProducersForRepairs() {
    return maxProducers();
  }

  /** No producer is forgotten sooner after its last write, in service time. */
  default long keptMillis() {
    return KEPT_MILLIS;
  }
}
