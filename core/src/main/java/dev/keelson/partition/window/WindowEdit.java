package dev.keelson.partition.window;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import dev.keelson.schema.TooNewException;
import org.jspecify.annotations.Nullable;

/** One step of a {@link WindowChange}. The leader has decided it, so applying it checks nothing. */
public sealed interface WindowEdit {
  /** Replaces the window with an empty one, whose first job is at the offset. */
  record Start(long offset) implements WindowEdit {}

  record Delete() implements WindowEdit {}

  /** Names the user who has opened the queue, and whose share of the room it takes. */
  record Own(String user) implements WindowEdit {}

  /** Adds to the counts of jobs that nobody has accepted. */
  record Count(long dead, long expired) implements WindowEdit {}

  /**
   * Says where the letters of some jobs that were given up are, so that they can be written again
   * if that partition loses them.
   *
   * @param jobs as they were when they were dying
   * @param lastOffset that of the last letter in their batch
   */
  record Receipt(Run jobs, long partitionId, long lastOffset) implements WindowEdit {
    Encoder writeFields(Encoder out) {
      return jobs.writeFields(out).number(partitionId).number(lastOffset);
    }

    static Receipt readFields(Decoder in) {
      return new Receipt(Run.readFields(in), in.number(), in.number());
    }
  }

  /**
   * Finishes jobs that retention has deleted, and remembers them in case that is undone.
   *
   * @param jobs as they were when they were available
   * @param forgottenBelow the partition's start can never go back below this
   */
  record Expire(Run jobs, long forgottenBelow) implements WindowEdit {}

  /** Forgets the receipt for the jobs that begin at this offset. */
  record DropReceipt(long first) implements WindowEdit {}

  /** The ordinal is stored. */
  enum State {
    AVAILABLE,
    HELD,
    /** It is to be a dead letter, since a worker has rejected it. */
    REJECTED,
    /** It is to be a dead letter, since it has had all its deliveries. */
    EXHAUSTED,
    /** Accepted, dead or expired, or no job at all. */
    FINISHED;

    public boolean isDying() {
      return this == REJECTED || this == EXHAUSTED;
    }
  }

  /**
   * A worker's hold on some jobs.
   *
   * @param epoch the leader epoch in which it was taken, or last renewed
   * @param millis how long it lasts
   * @param sinceMillis when this replica applied it, by its own store's clock. It is not stored. So
   *     no clocks are compared, and a lock ends however often the leader changes.
   */
  record Lock(Holder holder, int epoch, int millis, long sinceMillis) {}

  /**
   * The jobs from {@code first} to below {@code end}, which are all alike.
   *
   * @param deliveries those that count against the limit, the present one included
   * @param excused further deliveries, which a change of leader or a node's death has cut short
   * @param lock null unless they are held
   */
  record Run(long first, long end, State state, int deliveries, int excused, @Nullable Lock lock)
      implements WindowEdit {
    public static Run finished(long first, long end) {
      return new Run(first, end, State.FINISHED, 0, 0, null);
    }

    public long count() {
      return end - first;
    }

    public Run between(long from, long to) {
      return from == first && to == end
          ? this
          : new Run(from, to, state, deliveries, excused, lock);
    }

    /** Whether the two could be one run. */
    public boolean isFollowedBy(Run next) {
      return end == next.first && between(next.first, next.end).equals(next);
    }

    public Run under(Lock next) {
      return new Run(first, end, State.HELD, deliveries, excused, next);
    }

    Run appliedAt(long nowMillis) {
      return lock == null ? this : under(new Lock(lock.holder, lock.epoch, lock.millis, nowMillis));
    }

    public boolean isHeldBy(Holder holder) {
      return lock != null && lock.holder.equals(holder);
    }

    Encoder writeFields(Encoder out) {
      out.number(first).number(count()).constant(state).number(deliveries).number(excused);
      return lock == null ? out : lock.holder.write(out).number(lock.epoch).number(lock.millis);
    }

    static Run readFields(Decoder in) {
      long first = in.number();
      long end = first + in.number();
      Decoder.require(first >= 0 && end > first, "a run of jobs is empty");
      State state = in.constant(State.values());
      return new Run(
          first,
          end,
          state,
          in.integer(),
          in.integer(),
          state == State.HELD ? new Lock(Holder.read(in), in.integer(), in.integer(), 0) : null);
    }
  }

  default Encoder write(Encoder out) {
    return switch (this) {
      case Run run -> run.writeFields(out.number(0));
      case Start(long offset) -> out.number(1).number(offset);
      case Delete() -> out.number(2);
      case Count(long dead, long expired) -> out.number(3).number(dead).number(expired);
      case Receipt receipt -> receipt.writeFields(out.number(4));
      case DropReceipt(long first) -> out.number(5).number(first);
      case Expire(Run jobs, long below) -> jobs.writeFields(out.number(6)).number(below);
      case Own(String user) -> out.number(7).text(user);
    };
  }

  static WindowEdit read(Decoder in) {
    int kind = in.integer();
    return switch (kind) {
      case 0 -> Run.readFields(in);
      case 1 -> new Start(in.number());
      case 2 -> new Delete();
      case 3 -> new Count(in.number(), in.number());
      case 4 -> Receipt.readFields(in);
      case 5 -> new DropReceipt(in.number());
      case 6 -> new Expire(Run.readFields(in), in.number());
      case 7 -> new Own(in.text());
      default -> throw new TooNewException("edit of a queue " + kind);
    };
  }
}
