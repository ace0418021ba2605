package dev.keelson.cluster.audit;

import dev.keelson.cluster.Actor;
import dev.keelson.cluster.AuditRecord;
import dev.keelson.cluster.AuditRecord.Result;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.CommandResult;
import dev.keelson.loop.CoalescedTask;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import dev.keelson.store.Store;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Carries this node's reports to the controller, in order, and keeps them until it has them.
 * Records that have to wait are kept in a note too, and sent again after a restart.
 *
 * <p>A user needs no permission to be refused, so refusals must not be a way to fill the disks, or
 * to crowd others out of the log. Each user has an allowance for them, and those beyond it are only
 * counted. So is anything that finds the user's share of the queue full. A change that is recorded
 * first can still be refused, so those have an allowance too, and none is made without its record.
 */
final class ReportQueue {
  private static final String NOTE = "audit.reports";
  private static final long NOTE_AFTER_NANOS = Nanos.seconds(1);
  private static final int MAX_QUEUED_BYTES = 1 << 20;
  private static final int BATCH_BYTES = 32 << 10;
  private static final long GAP_NANOS = Nanos.millis(50);
  private static final long PERIOD_NANOS = Nanos.seconds(60);

  /** For each user and period: about a hundred ordinary refusals. */
  private static final int ALLOWANCE_BYTES = 16 << 10;

  /** For each user and period: some thousands of changes that are recorded first. */
  private static final int CHANGE_ALLOWANCE_BYTES = 1 << 20;

  /** A record that waits for the controller. */
  static final class Report {
    private final AuditRecord record;
    private final Runnable onSaved;
    private Runnable onDisk = () -> {};
    private boolean isOnDisk;

    private Report(AuditRecord record, Runnable onSaved) {
      this.record = record;
      this.onSaved = onSaved;
    }

    boolean isOnDisk() {
      return isOnDisk;
    }
  }

  /** What one user has done in this period. */
  private static final class Usage {
    int refusalBytes;
    int changeBytes;
    long unrecorded;
    Actor lastUnrecorded = Actor.KEELSON;
  }

  private final Loop loop;
  private final Cluster cluster;
  private final Store store;
  private final CoalescedTask send;
  private final ArrayDeque<Report> queue = new ArrayDeque<>();

  /** Only users who have signed in are here, so the metadata's size bounds it. */
  private final Map<String, Usage> usageByUser = new TreeMap<>();

  private final Map<String, Integer> queuedBytesByUser = new TreeMap<>();
  private int queuedBytes;
  private boolean sending;
  private boolean isNoteDue;
  private boolean isWritingNote;
  private boolean isAnotherNoteWanted;
  private List<Report> noted = List.of();

  ReportQueue(Loop loop, Cluster cluster, Store store) {
    this.loop = loop;
    this.cluster = cluster;
    this.store = store;
    send = new CoalescedTask(loop, GAP_NANOS, this::send);
    byte[] note = store.note(NOTE);
    if (note != null) {
      var in = new Decoder(ByteBuffer.wrap(note));
      in.end(in.list(() -> AuditRecord.read(in))).forEach(record -> enqueue(record, () -> {}));
      noted = List.copyOf(queue);
    }
  }

  /** Returns null, and never runs {@code onSaved}, if the record is only counted. */
  @Nullable Report add(AuditRecord record, Runnable onSaved) {
    if (usageByUser.isEmpty()) {
      loop.schedule(PERIOD_NANOS, this::endPeriod);
    }
    Usage usage = usageByUser.computeIfAbsent(record.actor().user(), _ -> new Usage());
    boolean isRefusal = isRefusal(record);
    boolean isChange = record.items().stream().anyMatch(item -> item.result() == Result.STARTED);
    if ((isRefusal && usage.refusalBytes >= ALLOWANCE_BYTES)
        || (isChange && usage.changeBytes >= CHANGE_ALLOWANCE_BYTES)
        || !hasRoomFor(record.actor().user())) {
      usage.unrecorded++;
      usage.lastUnrecorded = record.actor();
      return null;
    }
    usage.refusalBytes += isRefusal ? record.sizeBytes() : 0;
    usage.changeBytes += isChange ? record.sizeBytes() : 0;
    return enqueue(record, onSaved);
  }

  private static boolean isRefusal(AuditRecord record) {
    return record.items().stream()
        .noneMatch(item -> item.result() == Result.DONE || item.result() == Result.STARTED);
  }

  private void writeNoteSoon() {
    if (!isNoteDue) {
      isNoteDue = true;
      loop.schedule(
          NOTE_AFTER_NANOS,
          () -> {
            isNoteDue = false;
            writeNote();
          });
    }
  }

  /** Writes the note without the usual wait. {@code done} may run more than once, or never. */
  void saveOnDisk(Report report, Runnable done) {
    report.onDisk = done;
    writeNote();
  }

  /** One note is written at a time, so that a frozen disk's buffer does not fill with them. */
  private void writeNote() {
    isAnotherNoteWanted = isWritingNote;
    if (isWritingNote) {
      return;
    }
    List<Report> waiting = List.copyOf(queue);
    if (waiting.equals(noted)) {
      return;
    }
    noted = waiting;
    isWritingNote = true;
    var out = new Encoder();
    out.list(waiting, report -> report.record.write(out));
    store.putNote(
        NOTE,
        out.end().toArray(),
        () -> {
          isWritingNote = false;
          if (isAnotherNoteWanted) {
            writeNote();
          }
          for (Report report : waiting) {
            report.isOnDisk = true;
            report.onDisk.run();
          }
        });
  }

  /** No user holds more of the queue than it leaves free. */
  private boolean hasRoomFor(String user) {
    return queuedBytesByUser.getOrDefault(user, 0) < MAX_QUEUED_BYTES - queuedBytes;
  }

  private void charge(AuditRecord record, int bytes) {
    queuedBytes += bytes;
    if (queuedBytesByUser.merge(record.actor().user(), bytes, Integer::sum) == 0) {
      queuedBytesByUser.remove(record.actor().user());
    }
  }

  private boolean isFull() {
    return queuedBytes >= MAX_QUEUED_BYTES;
  }

  private Report enqueue(AuditRecord record, Runnable onSaved) {
    var report = new Report(record, onSaved);
    queue.add(report);
    charge(record, record.sizeBytes());
    send.ask();
    writeNoteSoon();
    return report;
  }

  /** A count that finds the queue full is carried into the next period. */
  private void endPeriod() {
    for (var all = usageByUser.values().iterator(); all.hasNext(); ) {
      Usage usage = all.next();
      if (usage.unrecorded == 0) {
        all.remove();
      } else if (isFull()) {
        usage.changeBytes = 0;
      } else {
        String details = usage.unrecorded + " more requests by this user were only counted";
        var items = List.of(new AuditRecord.Item("", details, Result.UNKNOWN));
        enqueue(
            new AuditRecord(0, loop.wallMillis(), usage.lastUnrecorded, "CountRequests", items),
            () -> {});
        all.remove();
      }
    }
    if (!usageByUser.isEmpty()) {
      loop.schedule(PERIOD_NANOS, this::endPeriod);
    }
  }

  private void send() {
    if (sending || queue.isEmpty()) {
      return;
    }
    var batch = new ArrayList<AuditRecord>();
    int bytes = 0;
    for (Report report : queue) {
      if (bytes >= BATCH_BYTES) {
        break;
      }
      batch.add(report.record);
      bytes += report.record.sizeBytes();
    }
    sending = true;
    cluster.submit(Actor.KEELSON, new Command.Report(batch), result -> sent(batch.size(), result));
  }

  /** A batch whose outcome is unknown is sent again: twice in the log is better than never. */
  private void sent(int count, CommandResult result) {
    sending = false;
    for (int i = 0; i < count && result instanceof CommandResult.Decided; i++) {
      Report report = queue.remove();
      charge(report.record, -report.record.sizeBytes());
      report.onSaved.run();
    }
    if (!noted.isEmpty()) {
      writeNoteSoon();
    }
    send.ask();
  }
}
