package dev.keelson.cluster;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets an operator bring back partitions that have lost their majority. Any node can run a
 * recovery, with or without a controller. Each call is answered once, later.
 */
public interface Recoveries {
  /**
   * All partitions, those of one topic, or one partition of a topic.
   *
   * @param overrules whether the rival histories that this node has met are to be given up
   */
  record Scope(@Nullable String topic, @Nullable Integer partition, boolean overrules) {
    public static final Scope ALL = new Scope(null, null);

    public Scope(@Nullable String topic, @Nullable Integer partition) {
      this(topic, partition, false);
    }

    public boolean includes(String name, int number) {
      return (topic == null || topic.equals(name)) && (partition == null || partition == number);
    }
  }

  /** What became of a call. */
  sealed interface Outcome {}

  /** The plan was made or, if that was asked for, has been carried out. */
  record Done(RecoveryPlan plan) implements Outcome {}

  /** The plan that was confirmed is not the one that would be made now. Nothing was changed. */
  record Outdated() implements Outcome {}

  /** The operator has not named all of these absent nodes as lost. Nothing was changed. */
  record Unconfirmed(List<Integer> absent) implements Outcome {}

  /** Nothing was changed, and it is worth trying again. {@code why} is a sentence. */
  record NotNow(String why) implements Outcome {}

  /** Some partitions may have been recovered. A new plan has those that are left. */
  record Interrupted() implements Outcome {}

  /** Asks every node for its logs, and gives nothing up. A replica may catch up with a spare. */
  void plan(Scope scope, Consumer<Outcome> done);

  /**
   * Makes the plan again, and carries it out if it still has this id, and each of its absent nodes
   * is among those that the operator has named as {@code lost}.
   */
  void carryOut(
      Actor actor, Scope scope, String planId, List<Integer> lost, Consumer<Outcome> done);

  /** The ordinal is sent. */
  enum Vouched {
    DONE,
    OTHER_START,
    NO_ANSWER
  }

  /** The name of this node's start, if {@link #vouch} could end a wait here. Otherwise empty. */
  String doubtedStart();

  /**
   * Says that the node's disk has not gone back, and that no recovery was made while it was away.
   * It then waits for no absent node. This may be answered at once.
   *
   * @param start the node's {@link #doubtedStart}, or empty for whichever it is in
   */
  void vouch(int node, String start, Consumer<Vouched> done);
}
