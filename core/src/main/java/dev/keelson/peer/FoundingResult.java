package dev.keelson.peer;

/** What became of an operator's order to found a cluster. */
public sealed interface FoundingResult {
  /** This node durably belongs to a cluster, which is new or was there already. */
  record Member(boolean isNew) implements FoundingResult {}

  /** The order has lapsed. The reason is in words for the operator. */
  record NotYet(String reason) implements FoundingResult {}
}
