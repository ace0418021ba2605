package dev.keelson.cluster.recovery;

import dev.keelson.peer.Address;
import java.util.List;
import java.util.Set;

/** Finds nodes that are not where the metadata says, as they remain while no controller leads. */
public interface MovedNodes {
  /** The addresses that this node and its callers have, in place of their registered ones. */
  List<Address> newAddresses();

  /** Calls the seeds, so that {@link #newAddresses} soon has those of the seeds that have moved. */
  void callSeeds();

  /**
   * Looks for these nodes, and runs {@code done} once all are linked, or after some seconds. Only
   * one search may run at a time.
   */
  void seek(Set<Integer> nodes, List<Address> addresses, Runnable done);
}
