package dev.keelson.queue.host;

import dev.keelson.partition.window.Holder;
import dev.keelson.queue.QueueCounts;
import dev.keelson.queue.QueueOutcome;
import dev.keelson.queue.QueueOutcome.Reason;
import dev.keelson.queue.Taken;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import dev.keelson.schema.TooNewException;
import java.util.List;

/** A leader's answer to a {@link QueueRequest}. */
sealed interface QueueReply {
  QueueReply NOT_HERE = new NotHere();
  QueueReply DONE = new Ended(QueueOutcome.DONE);

  /** This node does not lead, or cannot tell what has become of the request. */
  record NotHere() implements QueueReply {}

  record Ended(QueueOutcome outcome) implements QueueReply {}

  /** No job was locked, and so many could be. */
  record Waiting(long jobs) implements QueueReply {}

  /** No job was locked, since none could be read. 0.6.0 takes it for one that is waiting. */
  record Unreadable() implements QueueReply {}

  /**
   * Jobs have been locked.
   *
   * @param waiting how many more could be locked
   * @param isAlone whether it is one job's last delivery, which no other job may share
   */
  record Offer(Taken.Jobs jobs, long waiting, boolean isAlone) implements QueueReply {}

  record Described(List<QueueCounts> queues) implements QueueReply {}

  record EndedSessions(List<Holder> holders) implements QueueReply {}

  record SavedBelow(long offset) implements QueueReply {}

  static QueueReply refused(Reason reason) {
    return new Ended(new QueueOutcome.Refused(reason));
  }

  static Encoder write(QueueReply reply, Encoder out) {
    return switch (reply) {
      case NotHere() -> out.number(0);
      case Ended(QueueOutcome.Done()) -> out.number(1);
      case Ended(QueueOutcome.Unknown()) -> out.number(2);
      case Ended(QueueOutcome.Refused(Reason reason)) -> out.number(3).constant(reason);
      case Waiting(long jobs) -> out.number(4).number(jobs);
      case Unreadable() -> out.number(4).number(1).ignorable(1, true, false, out::flag);
      case Offer(Taken.Jobs jobs, long waiting, boolean isAlone) ->
          writeJobs(jobs, out.number(5)).number(waiting).flag(isAlone);
      case Described(var queues) -> out.number(6).list(queues, each -> writeCounts(each, out));
      case EndedSessions(var holders) -> out.number(7).list(holders, each -> each.write(out));
      case SavedBelow(long offset) -> out.number(8).number(offset);
    };
  }

  static QueueReply read(Decoder in) {
    int kind = in.integer();
    return in.end(
        switch (kind) {
          case 0 -> NOT_HERE;
          case 1 -> DONE;
          case 2 -> new Ended(new QueueOutcome.Unknown());
          case 3 -> refused(in.constant(Reason.values()));
          case 4 -> readWaiting(in);
          case 5 -> new Offer(readJobs(in), in.number(), in.flag());
          case 6 -> new Described(in.list(() -> readCounts(in)));
          case 7 -> new EndedSessions(in.list(() -> Holder.read(in)));
          case 8 -> new SavedBelow(in.number());
          default -> throw new TooNewException("reply for a queue " + kind);
        });
  }

  private static QueueReply readWaiting(Decoder in) {
    long jobs = in.number();
    return in.tagged(1, in::flag, false) ? new Unreadable() : new Waiting(jobs);
  }

  private static Encoder writeJobs(Taken.Jobs jobs, Encoder out) {
    return out.number(jobs.partitionId())
        .list(jobs.batches(), out::bytes)
        .list(
            jobs.locked(),
            each ->
                out.number(each.firstOffset()).number(each.lastOffset()).number(each.delivery()))
        .number(jobs.lockMillis());
  }

  private static Taken.Jobs readJobs(Decoder in) {
    return new Taken.Jobs(
        in.number(),
        in.list(in::bytes),
        in.list(() -> new Taken.Locked(in.number(), in.number(), in.integer())),
        in.integer());
  }

  private static void writeCounts(QueueCounts counts, Encoder out) {
    out.text(counts.group()).number(counts.partitionId()).number(counts.leaderEpoch());
    out.number(counts.startOffset()).number(counts.waiting()).number(counts.held());
    out.number(counts.dying()).number(counts.dead()).number(counts.expired());
    out.number(counts.oldestMillis()).number(counts.idleNanos()).text(counts.obstacle());
    out.ignorable(1, counts.progress(), 0L, out::number).end();
  }

  private static QueueCounts readCounts(Decoder in) {
    return in.end(
        new QueueCounts(
            in.text(),
            in.number(),
            in.integer(),
            in.number(),
            in.number(),
            in.number(),
            in.number(),
            in.number(),
            in.number(),
            in.number(),
            in.number(),
            in.text(),
            in.tagged(1, in::number, 0L)));
  }
}
