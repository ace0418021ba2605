package dev.keelson.queue.host;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.PausedCleanup;
import dev.keelson.cluster.metadata.QueueSettings;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.ReadResult;
import dev.keelson.partition.window.QueueWindow;
import dev.keelson.partition.window.WindowEdit;
import dev.keelson.partition.window.WindowEdit.Run;
import dev.keelson.queue.host.DeadLetterBatch.Omission;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives up a queue's dying jobs, a round at a time. A round waits until their dying has committed,
 * stores their letters, and only then finishes them. After a change of leader it is made again, so
 * a letter may be stored twice. A job whose own letter cannot be written now is postponed, and
 * holds up no other.
 */
final class DeadLetters {
  /** Workers cause letters without the right to write, so the stream must have asked for them. */
  private static final TopicSetting CONSENT = TopicSetting.ERRORS_DEADLETTERQUEUE_GROUP_ENABLE;

  private static final String PAUSED =
      "a recovery or a restore may have lost the group's settings. Check them, and run `keelson recover --resume-cleanup`";

  private static final long RETRY_NANOS = Nanos.millis(500);

  /** Each attempt reads its job, so the more are postponed, the longer they wait. */
  private static final long PAUSE_PER_POSTPONED_NANOS = Nanos.millis(100);

  private static final long CONTROLLER_PATIENCE_NANOS = Nanos.seconds(2);

  /**
   * What all of a node's queues share. Any loop may use it.
   *
   * @param mayRead whether a user may read a stream
   * @param withoutCopies counts the letters that should have had their jobs, and could not
   */
  record Desk(BiPredicate<String, String> mayRead, LongAdder withoutCopies) {}

  /** {@code partitionId} is -1 if the group has no letters. */
  private record Stored(Round round, long partitionId, long lastOffset) {}

  /** These jobs of that window. A window whose start has been moved is another object. */
  private record Round(QueueWindow window, List<Run> runs) {
    Round below(long offset) {
      return new Round(
          window,
          runs.stream()
              .filter(run -> run.first() < offset)
              .map(run -> run.between(run.first(), Math.min(run.end(), offset)))
              .toList());
    }
  }

  private final String group;
  private final Loop loop;
  private final LeaderHandle leadership;
  private final Partitions partitions;
  private final Cluster cluster;
  private final Desk desk;
  private final LetterReceipts receipts;
  private final WindowEditor editor;
  private final Runnable onStored;

  /**
   * The ends of ranges of postponed jobs, by their first offsets. Each is at the front of what its
   * run had left.
   */
  private final Map<Long, Long> postponed = new HashMap<>();

  private long postponedUntilNanos;
  private String whyPostponed = "";
  private boolean isBusy;
  private long retryAtNanos;
  private @Nullable Stored stored;
  private String obstacle = "";

  /** {@code onStored} asks for calls of {@link #finishStored} and {@link #review}. */
  DeadLetters(
      String group,
      Loop loop,
      LeaderHandle leadership,
      Partitions partitions,
      Cluster cluster,
      Desk desk,
      LetterReceipts receipts,
      WindowEditor editor,
      Runnable onStored) {
    this.group = group;
    this.loop = loop;
    this.leadership = leadership;
    this.partitions = partitions;
    this.cluster = cluster;
    this.desk = desk;
    this.receipts = receipts;
    this.editor = editor;
    this.onStored = onStored;
  }

  /** Whether a round is under way, whose jobs must stay as they are. */
  boolean isBusy() {
    return isBusy;
  }

  /** Why letters wait, or empty. */
  String obstacle() {
    return obstacle.isEmpty() ? whyPostponed : obstacle;
  }

  /** Begins a round if one is due. No edit may be waiting to be appended. */
  void review() {
    QueueWindow window = editor.window();
    if (isBusy || window == null || window.dying() == 0 || loop.nanos() < retryAtNanos) {
      return;
    }
    if (PausedCleanup.isOn(cluster.metadata())) {
      fail(PAUSED);
      return;
    }
    var round = new Round(window, dueIn(window));
    if (round.runs.isEmpty()) {
      retryAtNanos = loop.nanos() + PAUSE_PER_POSTPONED_NANOS;
      return;
    }
    isBusy = true;
    editor.confirm(
        isSaved -> {
          if (!isSaved) {
            fail("");
          } else if (settings().deadLetterTopic().isEmpty()) {
            awaitSettings(round, cluster.confirmMetadata(), loop.nanos());
          } else {
            read(round, settings());
          }
        });
  }

  private List<Run> dueIn(QueueWindow window) {
    if (loop.nanos() >= postponedUntilNanos) {
      postponed.clear();
    }
    var due = new ArrayList<Run>();
    QueueSettings settings = settings();
    for (Run run :
        window.runsThat(
            each -> each.state().isDying() && !QueueRules.isReprieved(each, settings))) {
      long from = run.first();
      for (Long end; (end = postponed.get(from)) != null; ) {
        from = end;
      }
      if (from < run.end()) {
        due.add(run.between(from, run.end()));
      }
    }
    return due;
  }

  private QueueSettings settings() {
    return QueueSettings.of(cluster.metadata(), group);
  }

  /** This node may not have heard yet that the group has been given a dead-letter stream. */
  private void awaitSettings(Round round, BooleanSupplier isConfirmed, long sinceNanos) {
    long waitedNanos = loop.nanos() - sinceNanos;
    if (!isConfirmed.getAsBoolean()) {
      if (waitedNanos > CONTROLLER_PATIENCE_NANOS || leadership.isOver()) {
        fail("the controller cannot confirm that the group has no dead-letter stream");
      } else {
        loop.schedule(
            Math.max(Nanos.millis(2), waitedNanos / 2),
            () -> awaitSettings(round, isConfirmed, sinceNanos));
      }
    } else if (PausedCleanup.isOn(cluster.metadata())) {
      fail(PAUSED);
    } else if (!settings().deadLetterTopic().isEmpty()) {
      read(round, settings());
    } else {
      succeed(new Stored(round, -1, -1));
    }
  }

  private void read(Round round, QueueSettings settings) {
    long first = round.runs.getFirst().first();
    long start = leadership.startOffset();
    if (!settings.copiesRecord()) {
      store(round, settings, List.of(), null);
    } else if (first < start) {
      store(round.below(start), settings, List.of(), Omission.EXPIRED);
    } else {
      leadership.read(
          first,
          DeadLetterBatch.USUAL_BYTES,
          result -> {
            if (result instanceof ReadResult.Batches found && !found.batches().isEmpty()) {
              long end = DeadLetterBatch.endOf(found.batches());
              store(round.below(end), settings, found.batches(), Omission.COMPACTED);
            } else {
              postpone(
                  first,
                  round.runs.getFirst().end(),
                  "the job at offset "
                      + first
                      + " cannot be read now. If it is lost, turn copies off");
            }
          });
    }
  }

  private void store(
      Round round, QueueSettings settings, List<ByteBuffer> batches, @Nullable Omission ifAbsent) {
    String name = settings.deadLetterTopic();
    Topic source = cluster.metadata().topicOf(leadership.partitionId());
    Topic target = cluster.metadata().topic(name);
    String stream = "the dead-letter stream " + name;
    if (source == null || leadership.isOver()) {
      fail("");
      return;
    } else if (target == null) {
      fail(stream + " does not exist");
      return;
    }
    String objection = objectionTo(target, source);
    if (objection != null) {
      fail(stream + " " + objection);
      return;
    } else if (settings.copiesRecord()
        && !desk.mayRead.test(settings.lettersUser(), source.name())) {
      fail(
          "they were set by %s, who may not read %s. Set them again as a user who may"
              .formatted(settings.lettersUser(), source.name()));
      return;
    }
    int partition = source.numberOf(leadership.partitionId());
    var letters =
        new DeadLetterBatch(
            group, source.name(), partition, target.settings(), partitions.clock().latestMillis());
    long end = letters.fill(round.runs, batches, ifAbsent);
    int count = letters.count();
    int withoutCopies = letters.withoutCopies();
    if (count == 0) {
      postpone(end, end + 1, "a job is too long for " + stream + ". Raise its max.message.bytes");
      return;
    }
    long targetId = target.partitionId(partition % target.partitions());
    partitions.publish(
        targetId,
        Partitions.NO_PRODUCER,
        letters.build(),
        outcome -> {
          if (outcome instanceof Outcome.Saved saved) {
            desk.withoutCopies.add(withoutCopies);
            succeed(new Stored(round.below(end), targetId, saved.offset() + count - 1));
          } else if (outcome.equals(new Outcome.Refused(Outcome.Reason.DISK_FULL))) {
            fail(stream + " has full disks");
          } else {
            fail(stream + " is not saving messages");
          }
        });
  }

  private static @Nullable String objectionTo(Topic target, Topic source) {
    if (target.id().equals(source.id())) {
      return "is the queue's own stream";
    } else if (target.settings().internal() || target.settings().isReadOnly()) {
      return "takes no publishes";
    } else if (target.settings().compacts()) {
      return "is compacted, and so would lose letters";
    } else if (!Boolean.parseBoolean(target.settings().text(CONSENT))) {
      return "lacks the setting " + CONSENT.key() + "=true";
    }
    return null;
  }

  private void fail(String why) {
    obstacle = why;
    isBusy = false;
    retryAtNanos = loop.nanos() + RETRY_NANOS;
  }

  private void postpone(long first, long end, String why) {
    postponed.put(first, end);
    postponedUntilNanos = loop.nanos() + RETRY_NANOS + postponed.size() * PAUSE_PER_POSTPONED_NANOS;
    whyPostponed = why;
    obstacle = "";
    isBusy = false;
    onStored.run();
  }

  private void succeed(Stored letters) {
    obstacle = "";
    whyPostponed = postponed.isEmpty() ? "" : whyPostponed;
    stored = letters;
    onStored.run();
  }

  /** Finishes the jobs whose letters have been stored. Only while edits may be made. */
  void finishStored() {
    Stored letters = stored;
    if (letters == null) {
      return;
    }
    Round round = letters.round;
    stored = null;
    isBusy = false;
    if (round.window.equals(editor.window())) {
      round.runs.forEach(run -> editor.edit(Run.finished(run.first(), run.end())));
      editor.edit(new WindowEdit.Count(round.runs.stream().mapToLong(Run::count).sum(), 0));
      if (letters.partitionId >= 0) {
        receipts.keep(round.runs, letters.partitionId, letters.lastOffset);
      }
    }
  }
}
