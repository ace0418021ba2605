package dev.keelson.store.compaction;

import dev.keelson.raft.Entry;
import dev.keelson.store.Backfill;
import dev.keelson.store.StoredLog.Base;
import dev.keelson.store.log.DiskLog;
import dev.keelson.store.log.LogState;
import dev.keelson.store.log.Terms;
import dev.keelson.store.segment.EntryBody;
import dev.keelson.store.segment.Segment.Point;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * A {@link Backfill}. It is taken only if it ends at the index, term and offset of the log's base.
 */
final class EntryCopy implements Backfill {
  private final Replacement.Context context;
  private final Consumer<Runnable> checkpoint;
  private final DiskLog log;
  private final LogState state;
  private final Base from;
  private final Base to;
  private final long writtenMillis;
  private final NewSegments copy;
  private final List<Terms.Run> terms = new ArrayList<>();
  private Base reached;

  /**
   * {@code checkpoint} runs its argument once a checkpoint of the store as it is now is durable.
   */
  EntryCopy(Replacement.Context context, Consumer<Runnable> checkpoint, DiskLog log, Base from) {
    this.context = context;
    this.checkpoint = checkpoint;
    this.log = log;
    this.state = log.state();
    this.from = from;
    this.to = log.base();
    // These messages are older than any that the log has.
    writtenMillis =
        state.segments().isEmpty()
            ? context.contents().serviceMillis()
            : state.segments().getFirst().createdMillis();
    copy = new NewSegments(context, log.id(), writtenMillis);
    terms.add(new Terms.Run(from.index(), from.term()));
    reached = from;
  }

  @Override
  public long nextIndex() {
    return reached.index() + 1;
  }

  @Override
  public void add(List<Entry> entries, Consumer<Step> done) {
    List<Entry> wanted = entries.stream().filter(entry -> entry.index() <= to.index()).toList();
    long bytes = NewSegments.bytesOf(wanted.stream().map(Entry::payload).toList());
    var start = new Point(0, nextIndex(), reached.offset(), Long.MIN_VALUE);
    if (wanted.isEmpty()
        || isStale()
        || context.space().bytesForMessages() < bytes
        || !follow(wanted)) {
      giveUp(done);
      return;
    }
    boolean isLast = reached.index() == to.index();
    copy.write(
        start,
        bytes,
        at -> encode(at.offset(), wanted),
        isLast,
        writtenMillis,
        written -> {
          if (!written || isStale() || (isLast && !reached.equals(to))) {
            giveUp(done);
          } else if (isLast) {
            log.prepend(from, terms, copy.segments());
            checkpoint.accept(() -> end(Step.DONE, done));
          } else {
            done.accept(Step.WANTS_MORE);
          }
        });
  }

  private static List<ByteBuffer> encode(long firstOffset, List<Entry> entries) {
    var bodies = new ArrayList<ByteBuffer>(entries.size());
    long offset = firstOffset;
    for (Entry entry : entries) {
      bodies.add(EntryBody.encode(entry, offset));
      offset += entry.records();
    }
    return bodies;
  }

  /** Returns whether the entries continue the copy. */
  private boolean follow(List<Entry> entries) {
    for (Entry entry : entries) {
      if (entry.index() != nextIndex() || entry.term() < reached.term() || entry.records() < 0) {
        return false;
      }
      if (entry.term() > reached.term()) {
        terms.add(new Terms.Run(entry.index(), entry.term()));
      }
      reached = new Base(entry.index(), entry.term(), reached.offset() + entry.records());
    }
    return true;
  }

  private boolean isStale() {
    return log.state() != state || !log.base().equals(to) || state.retained().exists();
  }

  private void giveUp(Consumer<Step> done) {
    copy.abandon();
    end(Step.GIVEN_UP, done);
  }

  private void end(Step step, Consumer<Step> done) {
    state.setRebuilding(false);
    done.accept(step);
  }
}
