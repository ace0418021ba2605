package dev.keelson.queue.directory;

import dev.keelson.cluster.metadata.Topic;
import dev.keelson.group.state.Caller;
import dev.keelson.loop.Loop;
import dev.keelson.queue.Acknowledgment;
import dev.keelson.queue.QueueOutcome;
import dev.keelson.queue.Queues;
import dev.keelson.queue.Take;
import dev.keelson.queue.Taken;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * A worker's wait for jobs, which opens the queues that it needs. It belongs to the worker's loop.
 */
public final class WorkerPoll implements Queues.Poll {
  /** {@code errors} has the partitions that could not be asked, by ID. */
  public record Result(List<Taken.Jobs> jobs, Map<Long, Errors> errors) {}

  private final QueueDirectory directory;
  private final Loop loop;
  private final Caller caller;
  private final long startIfUnset;
  private final Take wanted;
  private final Consumer<Result> done;
  private final Map<Long, Errors> errors = new HashMap<>();

  /** The partitions whose queues this poll has tried to open, with the outcome. */
  private final Map<Long, Errors> opened = new HashMap<>();

  private final List<Runnable> waysOutOfOpenings = new ArrayList<>(0);
  private long deadlineNanos;
  private Queues.@Nullable Poll poll;
  private boolean isCancelled;

  /** {@code startIfUnset} is where a new queue starts, unless the group's settings say. */
  public WorkerPoll(
      QueueDirectory directory,
      Loop loop,
      Caller caller,
      long startIfUnset,
      Take wanted,
      Consumer<Result> done) {
    this.directory = directory;
    this.loop = loop;
    this.caller = caller;
    this.startIfUnset = startIfUnset;
    this.wanted = wanted;
    this.done = done;
    deadlineNanos = loop.nanos() + wanted.waitNanos();
    poll = directory.queues().take(wanted, this::onTaken);
  }

  /** Returns the jobs from this offset on. No worker has seen them, so they lose no delivery. */
  public void giveBack(Taken.Jobs jobs, long fromOffset) {
    List<Acknowledgment> unseen = Acknowledgment.givingBack(jobs.locked(), fromOffset);
    if (!unseen.isEmpty()) {
      directory
          .queues()
          .acknowledge(wanted.group(), jobs.partitionId(), wanted.holder(), unseen, _ -> {});
    }
  }

  @Override
  public void finish() {
    deadlineNanos = loop.nanos();
    if (poll != null) {
      poll.finish();
    }
  }

  @Override
  public void cancel() {
    isCancelled = true;
    waysOutOfOpenings.forEach(Runnable::run);
    if (poll != null) {
      poll.cancel();
    }
  }

  private void onTaken(Taken taken) {
    poll = null;
    List<Topic> unopened =
        taken.refusals().entrySet().stream()
            .filter(each -> each.getValue().reason() == QueueOutcome.Reason.NO_QUEUE)
            .filter(each -> !opened.containsKey(each.getKey()))
            .map(each -> directory.cluster().metadata().topicOf(each.getKey()))
            .filter(Objects::nonNull)
            .distinct()
            .toList();
    taken.refusals().forEach((id, refused) -> errors.put(id, errorIn(id, refused)));
    boolean hasJobs = !taken.jobs().isEmpty();
    if (!unopened.isEmpty()) {
      // Also if there are jobs, or a busy partition would keep a new one from ever being opened.
      Fanout.<Topic, Errors>each(unopened, this::open, hasJobs ? _ -> {} : _ -> takeAgain());
    }
    if (hasJobs) {
      waysOutOfOpenings.forEach(Runnable::run);
      var ask = new QueueDirectory.Ask(wanted.group(), caller);
      taken.jobs().forEach(each -> directory.keepListed(ask, each.partitionId()));
      done.accept(new Result(taken.jobs(), Map.of()));
    } else if (unopened.isEmpty()) {
      if (loop.nanos() < deadlineNanos && !taken.refusals().isEmpty()) {
        takeAgain();
      } else {
        done.accept(new Result(List.of(), errors));
      }
    }
  }

  private Errors errorIn(long partitionId, QueueOutcome.Refused refused) {
    if (refused.reason() != QueueOutcome.Reason.NO_QUEUE) {
      return QueueErrors.of(refused);
    }
    Errors ofOpening = opened.getOrDefault(partitionId, Errors.NONE);
    return ofOpening == Errors.NONE ? Errors.COORDINATOR_LOAD_IN_PROGRESS : ofOpening;
  }

  private void open(Topic stream, Consumer<Errors> then) {
    Runnable wayOut =
        directory.open(
            new QueueDirectory.Ask(wanted.group(), caller),
            stream,
            startIfUnset,
            error -> {
              for (Long id : stream.partitionIds()) {
                opened.put(id, error);
                errors.remove(id);
              }
              then.accept(error);
            });
    waysOutOfOpenings.add(wayOut);
  }

  /** Goes on with the partitions that have not refused. */
  private void takeAgain() {
    List<Long> ids = wanted.partitionIds().stream().filter(id -> !errors.containsKey(id)).toList();
    if (isCancelled) {
      return;
    } else if (ids.isEmpty()) {
      done.accept(new Result(List.of(), errors));
      return;
    }
    var rest =
        new Take(
            wanted.group(),
            wanted.holder(),
            ids,
            wanted.maxJobs(),
            wanted.fillsBatch(),
            wanted.maxBytes(),
            Math.max(0, deadlineNanos - loop.nanos()));
    poll = directory.queues().take(rest, this::onTaken);
  }
}
