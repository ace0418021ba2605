package dev.keelson.mqtt.state;

import dev.keelson.door.Subscriptions;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** An operator's way to the sessions that no connection holds, and to shared subscriptions. */
public interface KeptSessions {
  /**
   * A session whose client is away, or a shared subscription.
   *
   * @param name for a shared subscription, with its filter in place of a client id
   * @param awayMillis for how long the client has been away
   * @param members of a shared subscription, those that are connected. It is -1 for a session.
   * @param subscriptions only for the visitor's own loop
   */
  record Kept(
      SessionName name, long awayMillis, int members, Supplier<Subscriptions> subscriptions) {}

  /** Is shown one partition's part, on that partition's shard, over several cycles. */
  interface Visitor {
    void visit(Kept kept);

    /** {@code isWhole} is false if the partition is still being loaded. */
    void end(boolean isWhole);
  }

  /** How many partitions the cluster keeps them in. */
  int partitions();

  /**
   * Shows a new visitor each of the partitions that this node leads. Returns how many those are.
   */
  int survey(Supplier<Visitor> visitors);

  /**
   * Ends a session as a client's clean start does: its connection is closed, its will is published,
   * and it leaves its shared subscriptions. The answer is false if that may not have been done.
   */
  void end(SessionName name, Consumer<Boolean> done);
}
