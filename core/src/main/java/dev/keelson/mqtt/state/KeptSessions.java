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
   * @param tag the session's last connection, or 0
   * @param subscriptions only for the visitor's own loop
   */
  record Kept(
      SessionName name,
      long awayMillis,
      int members,
      long tag,
      Supplier<Subscriptions> subscriptions) {}

  /** Is shown one partition's part, on that partition's shard, over several cycles. */
  interface Visitor {
    void visit(Kept kept);

    /** A process is taken to have connections that hold sessions, which are not shown. */
    void onHolder(long run);

    /** {@code isWhole} is false if the partition is still being loaded. */
    void end(boolean isWhole);
  }

  /** What became of an order to end a session. */
  enum Ending {
    ENDED,
    /** It has had another connection than the one that was named, and goes on. */
    CHANGED,
    UNKNOWN
  }

  /** This process, as a {@linkplain Visitor#onHolder holder}. */
  long run();

  /** How many partitions the cluster keeps them in. */
  int partitions();

  /**
   * Shows a new visitor each of the partitions that this node leads. Returns how many those are.
   */
  int survey(Supplier<Visitor> visitors);

  /**
   * Ends a session as a client's clean start does: its connection is closed, its will is published,
   * and it leaves its shared subscriptions. {@code tag} is its last connection, or 0 for any.
   */
  void end(SessionName name, long tag, Consumer<Ending> done);
}
