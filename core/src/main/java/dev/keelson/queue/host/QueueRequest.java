package dev.keelson.queue.host;

import dev.keelson.partition.window.Holder;
import dev.keelson.queue.Acknowledgment;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import dev.keelson.schema.TooNewException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a node asks of a partition's leader. */
sealed interface QueueRequest {
  /** Locks the jobs that there are, without waiting for more. It is never repeated. */
  record LockJobs(String group, Holder holder, int maxJobs, boolean fillsBatch, int maxBytes)
      implements QueueRequest {}

  /** Asks how many jobs could be locked, once there are any or the wait is over. */
  record Watch(String group, long waitNanos) implements QueueRequest {}

  record Describe(@Nullable String group) implements QueueRequest {}

  /** The other way round: a leader asks the node to which these holders are tied. */
  record WhichHaveEnded(List<Holder> holders) implements QueueRequest {}

  /** Asks any replica where a queue begins, at the least. See {@code Queues.findStart}. */
  record HowFarSaved(long fromMillis) implements QueueRequest {}

  /**
   * Changes a queue. It is repeated until a leader answers.
   *
   * @param id the same in each attempt
   * @param isRetry whether an earlier attempt may have been carried out
   */
  record Change(String group, long id, boolean isRetry, Order order) implements QueueRequest {}

  /** What a {@link Change} is to do. */
  sealed interface Order {}

  record Acknowledge(Holder holder, List<Acknowledgment> acknowledgments) implements Order {}

  record ReleaseAll(Holder holder, boolean wereDelivered) implements Order {}

  /**
   * Gives the queue a start.
   *
   * @param replaces false if a queue that exists is to stay as it is
   * @param countsExpired whether what is gone from that offset on was the group's. 0.6.0 says 0 for
   *     "the earliest that is left", and lacks this field.
   * @param user who asks, or empty
   */
  record Open(long offset, boolean replaces, boolean countsExpired, String user) implements Order {}

  /** See {@code Queues.deleteIfUnused}. 0.6.0 lacks the field. */
  record Delete(boolean isOnlyIfUnused) implements Order {}

  default Encoder write(Encoder out) {
    return switch (this) {
      case LockJobs(String group, Holder holder, int maxJobs, boolean fillsBatch, int maxBytes) ->
          holder.write(out.number(0).text(group)).number(maxJobs).flag(fillsBatch).number(maxBytes);
      case Watch(String group, long waitNanos) -> out.number(1).text(group).number(waitNanos);
      case Describe(var group) -> out.number(2).tagged(1, group, null, out::text);
      case WhichHaveEnded(var holders) -> out.number(4).list(holders, each -> each.write(out));
      case HowFarSaved(long fromMillis) -> out.number(5).number(fromMillis);
      case Change(String group, long id, boolean isRetry, Order order) ->
          write(order, out.number(3).text(group).bits(id).flag(isRetry));
    };
  }

  private static Encoder write(Order order, Encoder out) {
    return switch (order) {
      case Acknowledge(Holder holder, var all) ->
          holder
              .write(out.number(0))
              .list(
                  all,
                  each ->
                      out.number(each.firstOffset())
                          .number(each.lastOffset())
                          .constant(each.kind()));
      case ReleaseAll(Holder holder, boolean wereDelivered) ->
          holder.write(out.number(1)).flag(wereDelivered);
      case Open(long offset, boolean replaces, boolean countsExpired, String user) ->
          out.number(2)
              .number(offset)
              .flag(replaces)
              .ignorable(1, countsExpired, false, out::flag)
              .ignorable(2, user, "", out::text);
      case Delete(boolean isOnlyIfUnused) ->
          out.number(3).ignorable(1, isOnlyIfUnused, false, out::flag);
    };
  }

  static QueueRequest read(Decoder in) {
    int kind = in.integer();
    return in.end(
        switch (kind) {
          case 0 -> new LockJobs(in.text(), Holder.read(in), in.integer(), in.flag(), in.integer());
          case 1 -> new Watch(in.text(), in.number());
          case 2 -> new Describe(in.tagged(1, in::text));
          case 3 -> new Change(in.text(), in.bits(), in.flag(), readOrder(in));
          case 4 -> new WhichHaveEnded(in.list(() -> Holder.read(in)));
          case 5 -> new HowFarSaved(in.number());
          default -> throw new TooNewException("request for a queue " + kind);
        });
  }

  private static Order readOrder(Decoder in) {
    int kind = in.integer();
    return switch (kind) {
      case 0 ->
          new Acknowledge(
              Holder.read(in),
              in.list(
                  () ->
                      new Acknowledgment(
                          in.number(), in.number(), in.constant(Acknowledgment.Kind.values()))));
      case 1 -> new ReleaseAll(Holder.read(in), in.flag());
      case 2 ->
          new Open(
              in.number(), in.flag(), in.tagged(1, in::flag, false), in.tagged(2, in::text, ""));
      case 3 -> new Delete(in.tagged(1, in::flag, false));
      default -> throw new TooNewException("order for a queue " + kind);
    };
  }
}
