package dev.keelson.store.engine;

import dev.keelson.loop.Loop;
import dev.keelson.schema.Range;
import dev.keelson.store.CopiedFolder;
import dev.keelson.store.FolderLevel;
import dev.keelson.store.StoreSettings;
import dev.keelson.store.StoredLog.Base;
import dev.keelson.store.StoredLog.Snapshot;
import dev.keelson.store.UnusableFolderException;
import dev.keelson.store.checkpoint.Checkpoint;
import dev.keelson.store.checkpoint.CheckpointCodec;
import dev.keelson.store.checkpoint.CheckpointFiles;
import dev.keelson.store.checkpoint.FolderFingerprint;
import dev.keelson.store.disk.Checksum;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.disk.FreeSpace;
import dev.keelson.store.log.AgeNotes;
import dev.keelson.store.log.LogChanges;
import dev.keelson.store.log.LogState;
import dev.keelson.store.segment.Bodies;
import dev.keelson.store.segment.Packing;
import dev.keelson.store.segment.Segment;
import dev.keelson.store.segment.SegmentFiles;
import dev.keelson.store.wal.HighWaterMark;
import dev.keelson.store.wal.WalFiles;
import dev.keelson.store.wal.WalFrame.Place;
import dev.keelson.store.wal.WalReader;
import dev.keelson.store.wal.WalRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Start-up: the last checkpoint plus the write-ahead log after it become a new checkpoint, and a
 * new log begins. What was read may have been only in the page cache, where a failed sync can leave
 * it for good; so it is written again and synced, not merely synced (safety rule 5). Until the new
 * checkpoint is durable nothing that the old one needs is changed, so a crash here changes nothing.
 *
 * <p>A start first frees whatever was written after the checkpoint and is also in the log. So it
 * needs room only for what the last process had yet to flush, and it goes on in the same segments.
 */
final class StoreRecovery {
  /** The durable state from which the store runs: the new checkpoint, and its logs. */
  record Result(
      Checkpoint checkpoint,
      boolean hasNewIncarnation,
      HighWaterMark mark,
      long fingerprintNumber,
      List<LogState> logs) {}

  private static final Logger LOG = LoggerFactory.getLogger(StoreRecovery.class);

  private final Loop loop;
  private final Disk disk;
  private final StoreSettings settings;
  private final Range featureLevels;
  private final SegmentFiles segmentFiles;
  private final CheckpointFiles checkpointFiles;
  private final boolean hadSegments;

  /** All but the segments, of which there can be very many. */
  private final List<String> foundFiles;

  private final Quarantine quarantine;
  private final HighWaterMark mark;
  private final ByteBuffer buffer;
  private final Map<Long, LogState> logs = new TreeMap<>();
  private final Map<String, byte[]> notes = new TreeMap<>();
  private final Set<String> unsynced = new TreeSet<>();

  /** The serials of the packed segments that have been repaired since the checkpoint. */
  private final Set<Long> repaired = new HashSet<>();

  /** The serials of the old segments that this start has found fit to append to. */
  private final Set<Long> resumed = new HashSet<>();

  private FolderLevel folderLevel = FolderLevel.decode(null);
  private int incarnation;
  private boolean hasNewIncarnation;
  private long salt;
  private long position;
  private long firstNewSerial;
  private long nextSerial;
  private long serviceMillis;
  private AgeNotes ageNotes = new AgeNotes(logs, 0);
  private int nextWalFile;
  private long bytesSinceFlush;

  StoreRecovery(Loop loop, Disk disk, StoreSettings settings, Range featureLevels)
      throws IOException {
    this.loop = loop;
    this.disk = disk;
    this.settings = settings;
    this.featureLevels = featureLevels;
    this.segmentFiles = new SegmentFiles(disk, settings);
    List<String> names = disk.list();
    this.hadSegments = names.stream().anyMatch(Segment::isFileName);
    this.foundFiles = names.stream().filter(name -> !Segment.isFileName(name)).toList();
    long lastFingerprint = FolderFingerprint.numbers(foundFiles).stream().reduce(0L, Math::max);
    this.checkpointFiles = new CheckpointFiles(disk, settings, lastFingerprint);
    this.quarantine = new Quarantine(disk, foundFiles, settings.chunkBytes());
    this.mark = new HighWaterMark(disk);
    this.buffer = ByteBuffer.allocate(settings.chunkBytes());
  }

  Result run() throws IOException {
    disk.syncFolder();
    List<Integer> walFiles = WalFiles.numbers(foundFiles);
    walFiles.forEach(number -> nextWalFile = Math.max(nextWalFile, number + 1));
    CheckpointCodec.Loaded loaded = checkpointFiles.load(foundFiles, featureLevels);
    if (loaded != null) {
      restore(loaded, walFiles);
      checkFingerprint(loaded.fingerprint());
    } else {
      drawIncarnation();
      if (hasBeenUsed(walFiles)) {
        onDamage("it has no sound checkpoint");
        quarantine.discard(CheckpointFiles.copiesAndDraftsAmong(foundFiles));
      }
      discardStraySegments();
    }
    return startAnew();
  }

  /** A first start that was cut short leaves only drafts and blank files. */
  private boolean hasBeenUsed(List<Integer> walFiles) throws IOException {
    for (int number : walFiles) {
      if (!quarantine.isBlank(WalFiles.name(number))) {
        return true;
      }
    }
    return hadSegments || !CheckpointFiles.copiesAmong(foundFiles).isEmpty();
  }

  private void restore(CheckpointCodec.Loaded loaded, List<Integer> walFiles) throws IOException {
    Checkpoint checkpoint = loaded.checkpoint();
    incarnation = checkpoint.incarnation();

    salt = checkpoint.salt();
    position = checkpoint.position();
    firstNewSerial = checkpoint.nextSegmentSerial();
    nextSerial = firstNewSerial;
    loaded.logs().forEach(log -> logs.put(log.id(), log));
    serviceMillis = checkpoint.serviceMillis();
    ageNotes = new AgeNotes(logs, serviceMillis);
    checkpoint.notes().forEach(this::putNote);

    // Segments newer than the checkpoint can be deleted only if the write-ahead log, which
    // holds the same entries, is whole. So read the log once before deleting anything. That
    // also shows whether the folder is too new, while nothing in it has been changed.
    WalReader trial = readerAfter(checkpoint);
    folderLevel = FolderLevel.decode(notes.get(FolderLevel.NOTE));
    trial.read(walFiles, this::inspectFrame);
    if (!mark.provesWhole(salt, trial.end())) {
      trial.lookForLaterSync(walFiles);
    }
    folderLevel.requireWithin(featureLevels, disk);
    boolean isBehindMark = mark.provesLoss(incarnation, salt, trial.end());
    boolean isDamaged =
        trial.damage() != null
            || trial.end() < checkpoint.position()
            || isBehindMark
            || checkpointFiles.hasLostSections(loaded, foundFiles);
    checkpointFiles.giveUpUnreadableCopy(isDamaged);
    if (isDamaged) {
      quarantine.damageFound();
    }
    checkpointFiles.confirmLoaded();
    makeRoom(trial, walFiles);

    WalReader reader = readerAfter(checkpoint);
    List<Integer> keptWalFiles = WalFiles.numbers(disk.list());
    reader.read(keptWalFiles, this::replayFrame);
    if (reader.end() != trial.end()) {
      reader.lookForLaterSync(keptWalFiles);
    }
    nextWalFile = Math.max(nextWalFile, reader.highestFile() + 1);
    String damage = reader.damage() == null ? trial.damage() : reader.damage();
    if (damage == null && reader.end() < trial.end()) {
      throw new UnusableFolderException(
          "the write-ahead log in "
              + disk
              + " did not read the same twice. Check the disk, then start again.");
    }
    if (damage != null) {
      onDamage(damage);
    } else if (reader.end() < checkpoint.position()) {
      onDamage("the write-ahead log ends before its checkpoint");
    } else if (isBehindMark) {
      onDamage("the write-ahead log ends before what this machine has seen synced");
    }
    for (LogState log : logs.values()) {
      checkReplayable(log);
    }
    if (logs.values().stream().mapToLong(LogState::unflushedBytes).sum() > buffer.capacity()) {
      flushToSegments();
    }
  }

  private void makeRoom(WalReader trial, List<Integer> walFiles) throws IOException {
    Set<Long> hadMovedOn = discardStraySegments();
    boolean isShort =
        disk.freeBytes() < settings.reserveBytes() + (trial.end() - position)
            || disk.freeFiles() < FreeSpace.KEPT_FILES;
    if (isShort && !quarantine.isDamaged()) {
      for (int number : walFiles) {
        if (!trial.filesRead().contains(number)) {
          disk.delete(WalFiles.name(number));
        }
      }
      checkpointFiles.deleteDrafts();
    }
    for (LogState log : logs.values()) {
      reopenLastSegment(log);
      if (hadMovedOn.contains(log.id())) {
        log.seal(); // The last process had closed it, by settings that are not known here.
      }
    }
  }

  /**
   * Makes the files of a log's last segment end where the segment does, so that it can grow again.
   * It is sealed instead if its file is short, or must stay as it is: after damage what lies beyond
   * its end may be the last copy, and a file with a second name has been set aside.
   */
  private void reopenLastSegment(LogState log) throws IOException {
    if (log.segments().isEmpty()) {
      return;
    }
    Segment last = log.segments().getLast();
    long length = segmentFiles.lengthOf(last.fileName());
    // A repair may have joined blocks across the segment's end, and damage may have taken its note.
    if (repaired.contains(last.serial())
        || (quarantine.isDamaged() && last.isPacked() && length != last.fileBytes())) {
      log.sealForGood();
    }
    if (length < last.fileBytes() || disk.isLinked(last.fileName())) {
      log.seal();
    } else if ((length > last.fileBytes() || last.isCut()) && quarantine.isDamaged()) {
      unsynced.add(quarantine.keep(last.fileName()));
      log.seal();
    } else if (segmentFiles.cutBack(last)) {
      unsynced.add(last.indexName());
    }
  }

  /**
   * Draws a new incarnation if the folder is a copy. A copy may be older than what the node
   * acknowledged, and nothing in it can prove otherwise.
   */
  private void checkFingerprint(FolderFingerprint fingerprint) throws IOException {
    if (fingerprint.isBroken(disk)) {
      LOG.warn(
          "The files in {} have been copied or restored, so they may be out of date. This node keeps them, and will catch up from its peers before it votes.",
          disk);
      int original = incarnation;
      drawIncarnation();
      notes.put(
          CopiedFolder.NOTE,
          CopiedFolder.noteOfCopy(notes.get(CopiedFolder.NOTE), original, incarnation));
      // Whatever made the copy may have left it in the page cache.
      logs.values().forEach(log -> log.allSegments().forEach(old -> unsynced.add(old.fileName())));
    }
  }

  private WalReader readerAfter(Checkpoint checkpoint) {
    return new WalReader(
        disk, checkpoint.salt(), checkpoint.walFileBytes(), checkpoint.replayFrom());
  }

  private void drawIncarnation() {
    incarnation = loop.random().nextInt();
    hasNewIncarnation = true;
  }

  private void onDamage(String reason) throws IOException {
    quarantine.damageFound();
    LOG.warn(
        "{} may have lost data, because {}. This node will catch up from its peers before it votes.",
        disk,
        reason);
    drawIncarnation();
  }

  /**
   * Looks for signs of a later release, and for repairs. What is malformed is left for the replay
   * to find.
   */
  private boolean inspectFrame(long framePosition, ByteBuffer records) throws IOException {
    while (records.hasRemaining()) {
      if (WalRecord.isNextOfUnknownKind(records)) {
        folderLevel.requireWithin(featureLevels, disk);
        throw new UnusableFolderException(
            disk
                + " holds a kind of record that only a later release of Keelson can read. Nothing in it was changed. Start the release that wrote it.");
      }
      boolean inCheckpoint = framePosition + records.position() < position;
      WalRecord record = WalRecord.decode(records);
      if (record == null) {
        break;
      }
      serviceMillis = Math.max(serviceMillis, AgeNotes.readingIn(record));
      if (!inCheckpoint
          && record instanceof WalRecord.Note(String key, ByteBuffer value)
          && key.equals(FolderLevel.NOTE)) {
        folderLevel = FolderLevel.decode(WalRecord.copy(value));
      } else if (!inCheckpoint && record instanceof WalRecord.Repair(long serial)) {
        repaired.add(serial);
      }
    }
    return true;
  }

  private boolean replayFrame(long framePosition, ByteBuffer records) throws IOException {
    while (records.hasRemaining()) {
      boolean inCheckpoint = framePosition + records.position() < position;
      WalRecord record = WalRecord.decode(records);
      if (record == null || !(inCheckpoint || apply(record))) {
        return false;
      }
      position = Math.max(position, framePosition + records.position());
    }
    bytesSinceFlush += records.limit();
    if (bytesSinceFlush > settings.memoryBytes() / 4) {
      flushToSegments();
    }
    return true;
  }

  private void putNote(String key, byte[] value) {
    if (!ageNotes.read(key, value)) {
      notes.put(key, value);
    }
  }

  /** False if the running store could not have made this change. */
  private boolean apply(WalRecord record) {
    return switch (record) {
      case WalRecord.Append(long id, long commitIndex, ByteBuffer body) -> {
        LogState log = logs.get(id);
        if (log == null
            || commitIndex > log.lastIndex()
            || !log.appendRecovered(ByteBuffer.wrap(WalRecord.copy(body)))) {
          yield false;
        }
        log.commit(commitIndex);
        yield true;
      }
      case WalRecord.Truncate(long id, long afterIndex) -> {
        LogState log = logs.get(id);
        if (log == null || afterIndex < log.commitIndex()) {
          yield false;
        }
        log.truncateAfter(afterIndex);
        yield true;
      }
      case WalRecord.Commit(long id, long index) -> {
        LogState log = logs.get(id);
        if (log == null || index > log.lastIndex()) {
          yield false;
        }
        log.commit(index);
        yield true;
      }
      case WalRecord.Create(long id, long generation) ->
          logs.putIfAbsent(id, LogState.created(id, generation)) == null;
      case WalRecord.Reset(long id, Base base, long startOffset, Snapshot snapshot) ->
          Checksum.arePlausible(base.index(), base.offset(), startOffset, snapshot.index())
              && logs.computeIfPresent(
                      id, (_, old) -> LogState.reset(old, base, startOffset, snapshot))
                  != null;
      case WalRecord.Generation(long id, long generation) -> {
        LogState log = logs.get(id);
        if (log != null) {
          log.setGeneration(generation);
        }
        yield log != null;
      }
      case WalRecord.Delete(long id) -> logs.remove(id) != null;
      case WalRecord.Note(String key, ByteBuffer value) -> {
        putNote(key, WalRecord.copy(value));
        yield true;
      }
      case WalRecord.Incarnation(int number) -> {
        incarnation = number;
        yield true;
      }

      case WalRecord.Probe _, WalRecord.Repair _ -> true;
    };
  }

  /**
   * Moves committed entries out of memory. A log with only a few bytes keeps them in the
   * checkpoint: an fsync for each of thousands would make the start slow. So does one that finds no
   * inode.
   */
  private void flushToSegments() throws IOException {
    bytesSinceFlush = 0;
    long fewBytes =
        Math.min(settings.smallTailBytes(), settings.memoryBytes() / 8 / Math.max(1, logs.size()));
    long freeFiles = disk.freeFiles() - FreeSpace.KEPT_FILES / 2;
    for (LogState log : logs.values()) {
      long from = log.flushedIndex() + 1;
      if (from > log.commitIndex() || log.unflushedBytes() < fewBytes || log.needsNoFile()) {
        continue;
      }
      Segment segment = log.segmentAt(from - 1);
      if (segment == null || !canGoOnIn(log, segment)) {
        Packing packing = notes.containsKey(Packing.NOTE) ? Packing.empty(salt) : null;
        segment = log.nextSegment(nextSerial++, serviceMillis, packing);
      }
      int newFiles = segmentFiles.newFiles(segment, log.unflushedBytes());
      if (newFiles > Math.max(0, freeFiles)) {
        continue;
      }
      freeFiles -= newFiles;
      Bodies bodies = log.tail().bodies(from, log.commitIndex(), null);
      Segment grown = segmentFiles.tryAppend(segment, bodies, buffer, serviceMillis);
      if (grown == null) {
        log.seal();
        continue;
      }
      log.flushed(grown);
      log.tail().dropThrough(log.commitIndex());
      unsynced.add(segment.fileName());
    }
    logs.values().forEach(log -> log.tail().moveOffHeap());
  }

  /**
   * Old damage must not come to stand between an owner and the entries that it must replay. The way
   * to them begins at a slot of the index, which must therefore outlast a power cut. In a packed
   * segment they begin a block, which is found whatever lies before it.
   */
  private boolean canGoOnIn(LogState log, Segment last) throws IOException {
    if (log.isSealed() || last.bytes() >= settings.segmentBytes()) {
      return false;
    }
    if (last.serial() >= firstNewSerial || resumed.contains(last.serial())) {
      return true;
    }
    if (segmentFiles.lengthOf(last.indexName()) > 0) {
      unsynced.add(last.indexName());
    }
    long from = Math.min(log.snapshot().index(), last.lastIndex()) + 1;
    log.setResumed(last);
    boolean needsNothingOld = last.isPacked() && from > last.lastIndex();
    return (needsNothingOld || !segmentFiles.visit(last, from, _ -> {}).damaged())
        && resumed.add(last.serial());
  }

  /**
   * A snapshot normally covers all of a log's older segments. It does not after two starts with no
   * snapshot between them, and then damage there leaves no way to rebuild the owner's state.
   */
  private void checkReplayable(LogState log) throws IOException {
    long from = log.snapshot().index() + 1;
    for (Segment segment : log.segments()) {
      // A resumed segment was checked from the same place, and the rest of it has just been
      // written.
      if (segment.lastIndex() >= from
          && segment.serial() < firstNewSerial
          && !resumed.contains(segment.serial())) {
        SegmentFiles.Checked checked = segmentFiles.visit(segment, from, _ -> {});
        while (checked.damaged() && segmentFiles.mendBit(segment, checked.upTo().index())) {
          checked = segmentFiles.visit(segment, from, _ -> {});
        }
        if (checked.damaged()) {
          onDamage(segment.fileName() + " is damaged, and no snapshot covers it");
          log.cutAt(segment, checked.upTo());
          resumed.clear();
          // A replay may now enter the segment at an earlier point, and meet other damage.
          checkReplayable(log);
          reopenLastSegment(log);
          return;
        }
      }
    }
  }

  /**
   * Commits a new checkpoint, and begins an empty write-ahead log. Its first file gets a number
   * that was never used, because reusing the number of a missing file would hide the loss.
   */
  private Result startAnew() throws IOException {
    WalFiles.fill(disk, nextWalFile, 0, settings.walFileBytes(), settings.chunkBytes());
    unsynced.add(WalFiles.name(nextWalFile));

    Checkpoint checkpoint =
        new Checkpoint(
            incarnation,
            position,
            loop.random().nextLong(),
            settings.walFileBytes(),
            new Place(position, nextWalFile, 0),
            nextSerial,
            serviceMillis,
            notes,
            List.of(),
            logs.values().stream()
                .map(log -> new LogChanges.Change(log.image(null), null))
                .toList());
    quarantine.copyIfDamaged(CheckpointFiles.copiesAmong(disk.list()));
    mark.begin(incarnation, salt, checkpoint.salt(), position, loop.random()::nextLong);
    checkpointFiles.writeDraft(checkpoint, true);
    unsynced.addAll(checkpointFiles.drafts().keySet());
    disk.syncAll(List.copyOf(unsynced));
    checkpointFiles.commit();

    for (long fingerprint : FolderFingerprint.numbers(foundFiles)) {
      disk.delete(FolderFingerprint.name(fingerprint));
    }
    disk.delete("wal-end"); // Earlier releases believe it, and this one does not keep it true.
    discardStraySegments();
    quarantine.discard(
        WalFiles.numbers(disk.list()).stream()
            .filter(number -> number != nextWalFile)
            .map(WalFiles::name)
            .toList());
    quarantine.finish();
    return new Result(
        checkpoint,
        hasNewIncarnation,
        mark,
        checkpointFiles.lastFingerprint(),
        List.copyOf(logs.values()));
  }

  /** Returns the logs that had begun a segment since the checkpoint. */
  private Set<Long> discardStraySegments() throws IOException {
    var wanted = new Long2ObjectHashMap<Segment>();
    logs.values()
        .forEach(log -> log.allSegments().forEach(each -> wanted.put(each.serial(), each)));
    var strays = new ArrayList<String>();
    var owners = new HashSet<Long>();
    var superseded = new HashMap<Long, List<Segment>>();
    for (String name : disk.list()) {
      if (Segment.isFileName(name) && !isFileOf(wanted.get(Segment.serialIn(name)), name)) {
        Segment segment = Segment.named(name);
        if (segment != null && mayBeSuperseded(segment)) {
          superseded.computeIfAbsent(segment.log(), _ -> new ArrayList<>()).add(segment);
        } else {
          strays.add(name);
          if (segment != null && segment.serial() >= firstNewSerial) {
            owners.add(segment.log());
          }
        }
      }
    }
    superseded.values().forEach(old -> old.sort(Comparator.comparingLong(Segment::serial)));
    logs.forEach((id, log) -> log.setSuperseded(superseded.getOrDefault(id, List.of())));
    quarantine.discard(strays);
    return owners;
  }

  private static boolean isFileOf(@Nullable Segment segment, String name) {
    return segment != null && segment.hasFile(name);
  }

  /**
   * No checkpoint lists the old segments of a log that is still copying its retained data, so all
   * of that log's files are kept, except those whose serials will be used again.
   */
  private boolean mayBeSuperseded(Segment segment) {
    LogState log = logs.get(segment.log());
    return log != null && log.retained().isMissing() && segment.serial() < nextSerial;
  }
}
