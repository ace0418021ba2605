package dev.keelson.cluster.metadata;

/** The controller's decision on one item of a command. The ordinal is stored and sent. */
public enum Verdict {
  DONE("Done."),
  ALREADY_EXISTS("It already exists."),
  NOT_FOUND("It does not exist."),
  INVALID_NAME("A name has 1 to 249 letters, digits, dots, dashes and underscores."),
  INVALID_PARTITIONS(
      "A topic has at least one partition, and their number can only grow. A returned stream has no more than its origin."),
  INVALID_REPLICAS("A stream has 1 to 7 replicas."),
  INVALID_SETTINGS(
      "A setting is out of range, or conflicts with another or with the number of replicas."),
  NOT_ENOUGH_NODES("Too few nodes are in service for that many replicas. Add a node first."),
  NOT_DRAINED("The node is not drained. Drain it, and wait until it holds no replicas."),
  TOO_LARGE(
      "The request, or the cluster's metadata, would be too large. A request may name 20,000 streams, and add 20,000 partitions to each. The metadata's room grows with the smallest --memory of any node. Ask for less, raise that, or delete streams. The last fifth of the metadata is kept for administrators."),
  BEING_DELETED(
      "The deletion of a stream of that name is pending: some nodes may still be serving it."
          + " Try again, or use another name. `keelson status` names any absent node that it waits for."),
  NO_CAPACITY(
      "The nodes cannot run that many partitions. A node runs 80 replicas for each MiB of its"
          + " --memory. Raise --memory, add nodes, or delete streams. The last fifth of each node is kept for administrators."),
  FEATURE_OFF(
      "The cluster's feature level is too low for that. Upgrade every node, and run `keelson feature raise`."),
  LEVEL_UNSUPPORTED(
      "Not every node supports that feature level. Upgrade those that `keelson node list` shows."),
  LEVEL_CANNOT_FALL(
      "The feature level cannot be lowered, since the nodes may hold data that needs it."),
  NODES_DOWN("Every node must be up for that. Start the nodes that are down, or remove them."),
  INVALID_ASSIGNMENT(
      "Give each partition 1 to 7 different nodes that are in service, and enough of them for min.insync.replicas. The new partitions of a topic must have as many replicas as its first."),
  NOT_MOVING("No move that was asked for by hand is under way."),
  /** Given by the node that was asked, and never stored or sent. */
  OVERTAKEN(
      "Nothing was changed: another request may have changed the same thing since this one was sent. Ask again if it is still wanted."),
  /** Given by the node that was asked, and never stored or sent. */
  NO_LONGER_ALLOWED(
      "Nothing was changed: the user's password or rules changed while the request waited."),
  NODE_IS_UP("That node is running."),
  /** Given by the node that was asked, and never stored or sent. */
  EXPIRY_PENDING(
      "Pending: the settings have changed, but messages that were due by the earlier ones may still go, since a partition has no majority within reach. Ask again to see whether they hold.");

  private final String explanation;

  Verdict(String explanation) {
    this.explanation = explanation;
  }

  /** What happened and what to do, for a person. */
  public String explanation() {
    return explanation;
  }
}
