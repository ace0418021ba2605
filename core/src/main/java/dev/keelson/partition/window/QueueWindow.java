package dev.keelson.partition.window;

import dev.keelson.partition.window.WindowEdit.Receipt;
import dev.keelson.partition.window.WindowEdit.Run;
import dev.keelson.partition.window.WindowEdit.State;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One group's jobs in one partition. Those from {@link #nextOffset} on have never been delivered.
 * Below it only the unfinished ones are kept, so one job that hangs holds up no other.
 */
public final class QueueWindow {
  /** A run or a receipt, with its key and its place in a map. */
  private static final int ITEM_BYTES = 128;

  /** Until there are so many, dying runs stay apart, since an unreadable job holds up its run. */
  private static final int SEPARATE_DYING_RUNS = 1_000;

  /** By their first offsets. None is finished, and no two overlap. */
  private final TreeMap<Long, Run> runs = new TreeMap<>();

  /** By their jobs' first offsets, the oldest first. */
  private final Map<Long, Receipt> receipts = new LinkedHashMap<>();

  private final ExpiredJobs expiredJobs = new ExpiredJobs();

  private String owner = "";
  private long nextOffset;
  private long available;
  private long held;
  private long dying;
  private int dyingRuns;
  private long dead;
  private long expired;

  private QueueWindow(long nextOffset) {
    this.nextOffset = nextOffset;
  }

  /** The window that an edit leaves, which is usually the same one, changed. Null means none. */
  public static @Nullable QueueWindow after(WindowEdit edit, @Nullable QueueWindow window) {
    switch (edit) {
      case WindowEdit.Start(long offset) -> {
        return new QueueWindow(offset);
      }
      case WindowEdit.Delete() -> {
        return null;
      }
      case WindowEdit.Count count when window != null -> {
        window.dead += count.dead();
        window.expired += count.expired();
      }
      case Run run when window != null -> window.put(window.joinedIfCrowded(run));
      case WindowEdit.Own(String user) when window != null -> window.owner = user;
      case Receipt receipt when window != null -> window.keep(receipt);
      case WindowEdit.DropReceipt(long first) when window != null -> window.receipts.remove(first);
      case WindowEdit.Expire(Run jobs, long forgottenBelow) when window != null -> {
        window.put(Run.finished(jobs.first(), jobs.end()));
        window.expiredJobs.forget(0, forgottenBelow);
        window.expiredJobs.add(jobs);
      }
      case WindowEdit.Count _,
          Run _,
          Receipt _,
          WindowEdit.DropReceipt _,
          WindowEdit.Expire _,
          WindowEdit.Own _ -> {}
    }
    return window;
  }

  private Run joinedIfCrowded(Run run) {
    if (!run.state().isDying() || dyingRuns < SEPARATE_DYING_RUNS) {
      return run;
    }
    Run before = runAt(run.first() - 1);
    Run after = runs.get(run.end());
    return run.between(
        before != null && before.isFollowedBy(run) ? before.first() : run.first(),
        after != null && run.isFollowedBy(after) ? after.end() : run.end());
  }

  /** Replaces whatever was known of these offsets. */
  private void put(Run run) {
    if (run.first() < nextOffset) {
      clear(run.first(), run.end());
    }
    if (run.state() != State.FINISHED) {
      add(run);
    }
    nextOffset = Math.max(nextOffset, run.end());
  }

  private void keep(Receipt receipt) {
    receipts.put(receipt.jobs().first(), receipt);
  }

  private void clear(long from, long to) {
    expiredJobs.forget(from, to);
    for (Map.Entry<Long, Run> last; (last = runs.lowerEntry(to)) != null; ) {
      Run old = last.getValue();
      if (old.end() <= from) {
        return;
      }
      runs.remove(old.first());
      count(old, -old.count());
      if (old.end() > to) {
        add(old.between(to, old.end()));
      }
      if (old.first() < from) {
        add(old.between(old.first(), from));
      }
    }
  }

  private void add(Run run) {
    runs.put(run.first(), run);
    count(run, run.count());
  }

  private void count(Run run, long more) {
    switch (run.state()) {
      case AVAILABLE -> available += more;
      case HELD -> held += more;
      case REJECTED, EXHAUSTED -> {
        dying += more;
        dyingRuns += Long.signum(more);
      }
      case FINISHED -> {}
    }
  }

  /** The partition has lost its messages from this offset on, and others may take their place. */
  public void cutAt(long offset) {
    clear(offset, Long.MAX_VALUE);
    receipts.keySet().removeIf(first -> first >= offset);
    receipts.replaceAll(
        (first, each) ->
            new Receipt(
                each.jobs().between(first, Math.min(offset, each.jobs().end())),
                each.partitionId(),
                each.lastOffset()));
    nextOffset = Math.min(nextOffset, offset);
  }

  /** A snapshot does not say how old its locks are. */
  public void restartLocks(long nowMillis) {
    runs.replaceAll((_, run) -> run.appliedAt(nowMillis));
  }

  /** The window itself counts as two items. */
  public long heapBytes() {
    return ITEM_BYTES * (2L + runs.size() + receipts.size() + expiredJobs.runCount());
  }

  /** All jobs below it are finished, or have expired. */
  public long startOffset() {
    return runs.isEmpty() ? nextOffset : runs.firstKey();
  }

  public long nextOffset() {
    return nextOffset;
  }

  /** The unfinished run that has this offset. */
  public @Nullable Run runAt(long offset) {
    Map.Entry<Long, Run> floor = runs.floorEntry(offset);
    return floor == null || floor.getValue().end() <= offset ? null : floor.getValue();
  }

  /** The first run that is to be delivered again, of those that begin at this offset or later. */
  public @Nullable Run firstAvailable(long fromOffset) {
    if (available > 0) {
      for (Run run : runs.tailMap(fromOffset).values()) {
        if (run.state() == State.AVAILABLE) {
          return run;
        }
      }
    }
    return null;
  }

  /** A copy, in rising order. */
  public List<Run> runsThat(Predicate<Run> test) {
    var found = new ArrayList<Run>();
    for (Run run : runs.values()) {
      if (test.test(run)) {
        found.add(run);
      }
    }
    return found;
  }

  /** The jobs that have been delivered, and are to be again. */
  public long available() {
    return available;
  }

  public long held() {
    return held;
  }

  public long dying() {
    return dying;
  }

  /** No worker can split these, so each takes the memory of one job. */
  public int dyingRuns() {
    return dyingRuns;
  }

  /** Empty if no signed-in user is known to have opened it. */
  public String owner() {
    return owner;
  }

  public long unfinished() {
    return available + held + dying;
  }

  public long dead() {
    return dead;
  }

  public long expired() {
    return expired;
  }

  public ExpiredJobs expiredJobs() {
    return expiredJobs;
  }

  /** A view, with the oldest first. */
  public Collection<Receipt> receipts() {
    return Collections.unmodifiableCollection(receipts.values());
  }

  public QueueWindow copy() {
    var copy = new QueueWindow(nextOffset);
    copy.owner = owner;
    copy.dead = dead;
    copy.expired = expired;
    runs.values().forEach(copy::add);
    copy.receipts.putAll(receipts);
    expiredJobs.allFrom(0).forEach(copy.expiredJobs::add);
    return copy;
  }

  public Encoder write(Encoder out) {
    out.number(nextOffset).number(dead).number(expired);
    return out.list(runs.values(), run -> run.writeFields(out))
        .tagged(
            1,
            List.copyOf(receipts.values()),
            List.<Receipt>of(),
            all -> out.list(all, each -> each.writeFields(out)))
        .tagged(
            2,
            expiredJobs.allFrom(0),
            List.<Run>of(),
            all -> out.list(all, each -> each.writeFields(out)))
        .tagged(3, owner, "", out::text)
        .end();
  }

  public static QueueWindow read(Decoder in) {
    var window = new QueueWindow(in.number());
    window.dead = in.number();
    window.expired = in.number();
    in.list(() -> Run.readFields(in)).forEach(window::put);
    in.tagged(1, () -> in.list(() -> Receipt.readFields(in)), List.<Receipt>of())
        .forEach(window::keep);
    in.tagged(2, () -> in.list(() -> Run.readFields(in)), List.<Run>of())
        .forEach(window.expiredJobs::add);
    window.owner = in.tagged(3, in::text, "");
    return in.end(window);
  }
}
