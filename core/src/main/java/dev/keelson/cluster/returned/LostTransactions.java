package dev.keelson.cluster.returned;

import dev.keelson.partition.PartitionReader.Isolation;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.Transaction;
import dev.keelson.partition.state.Payload;
import dev.keelson.partition.state.TransactionalBatches;
import dev.keelson.raft.Entry;
import dev.keelson.record.RecordBatches;
import dev.keelson.store.SetAsideFiles;
import dev.keelson.store.SetAsideFiles.Name;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds what one part of a set-aside file has to return: the committed messages that the stream's
 * readers do not get.
 *
 * <p>The marker of a lost batch is behind it in the set-aside files, or else its coordinator or
 * another node's {@link LostCommits} writes it to the recovered partition. With neither, the batch
 * stays only in its file. A batch that the partition has kept is lost too, if its commit marker
 * was, and it has been aborted since.
 */
final class LostTransactions {
  private static final Logger LOG = LoggerFactory.getLogger(LostTransactions.class);

  static final String UNDECIDED = "A transaction has yet to end.";

  private final StreamComparison comparison;
  private final Attempt attempt;
  private final Name file;
  private final SetAsideFiles folder;
  private final Coordinators coordinators;
  private final LostCommits lostCommits;
  private final SetAsideFiles.Part part;
  private final boolean isForMarkers;
  private final Consumer<List<Parcel.Item>> done;

  /** The end offsets of the batches that a marker in the partition has committed. */
  private final Set<Long> committedInPartition = new HashSet<>();

  /** By their end offsets. */
  private final SortedMap<Long, Parcel.Item> lost = new TreeMap<>();

  /** The part's batches whose markers are still ahead. */
  private final Map<Transaction, List<Parcel.Item>> sought = new TreeMap<>();

  /** Those that are {@link Coordinators.Stage#DECIDED}. */
  private final Set<Transaction> markersDue = new HashSet<>();

  private final Set<Transaction> abortedByDecision = new HashSet<>();

  /** A commit marker of the files, and its batches that the partition has kept. */
  private record Commit(Transaction transaction, Parcel.Item marker, List<Parcel.Item> kept) {}

  private final SortedMap<Long, Commit> commitsOfKept = new TreeMap<>();
  private final Map<Long, Boolean> commitsByEndOffset = new HashMap<>();

  /** With {@code isForMarkers}, only the batches that the partition commits are found. */
  LostTransactions(
      StreamComparison comparison,
      SetAsideFiles folder,
      Coordinators coordinators,
      LostCommits lostCommits,
      SetAsideFiles.Part part,
      boolean isForMarkers,
      Consumer<List<Parcel.Item>> done) {
    this.comparison = comparison;
    attempt = comparison.attempt();
    file = comparison.file();
    this.folder = folder;
    this.coordinators = coordinators;
    this.lostCommits = lostCommits;
    this.part = part;
    this.isForMarkers = isForMarkers;
    this.done = done;
  }

  /** The file is among {@code files}. */
  void settle(List<? extends Name> files) {
    var later =
        files.stream()
            .dropWhile(each -> !each.equals(file))
            .skip(1)
            .filter(
                each ->
                    each.log() == file.log() && each.recoveryVersion() == file.recoveryVersion());
    comparison.findLost(
        itemsOf(part),
        found -> {
          found.forEach(this::addLost);
          searchFiles(file, part, true, later.iterator());
        });
  }

  private List<Parcel.Item> itemsOf(SetAsideFiles.Part some) {
    return some.entries().stream()
        .filter(entry -> Parcel.isBatch(Payload.batch(entry.payload())))
        .filter(entry -> Chunks.messagesIn(Payload.batch(entry.payload())) > 0)
        .map(this::itemOf)
        .toList();
  }

  /** An entry of compacted data also stands for the offsets that were removed before it. */
  private Parcel.Item itemOf(Entry entry) {
    ByteBuffer batch = Payload.batch(entry.payload());
    long endOffset = RecordBatches.offsetAfter(batch);
    int epoch = Payload.leaderEpochOfBatch(batch);
    return new Parcel.Item(
        new Ledger.Span(file.log(), epoch, entry.term(), endOffset - entry.records(), endOffset),
        batch);
  }

  private void addLost(Parcel.Item item) {
    lost.put(item.span().endOffset(), item);
  }

  private boolean isKept(Parcel.Item item) {
    return !lost.containsKey(item.span().endOffset());
  }

  private void searchFiles(
      Name current, SetAsideFiles.Part some, boolean isOwn, Iterator<? extends Name> later) {
    for (Entry entry : some.entries()) {
      ByteBuffer payload = entry.payload();
      if (Parcel.isBatch(Payload.batch(payload)) && Payload.isTransactional(payload)) {
        if (Payload.isMarker(payload)) {
          onMarkerInFiles(entry);
        } else if (isOwn && Chunks.messagesIn(Payload.batch(payload)) > 0) {
          sought
              .computeIfAbsent(TransactionalBatches.transactionOf(payload), _ -> new ArrayList<>())
              .add(itemOf(entry));
        }
      }
    }
    if (sought.isEmpty() || (some.isLast() && !later.hasNext())) {
      sought.values().removeIf(batches -> batches.stream().allMatch(this::isKept));
      awaitEnds(List.copyOf(sought.keySet()).iterator());
      return;
    }
    Name next = some.isLast() ? later.next() : current;
    folder.read(
        next,
        some.isLast() ? 0 : some.nextPosition(),
        Chunks.MAX_BYTES,
        read ->
            read.ifPresentOrElse(
                more -> searchFiles(next, more, false, later),
                () -> attempt.fail(next.name() + " cannot be read.")));
  }

  private void onMarkerInFiles(Entry entry) {
    long offset = Payload.baseOffset(entry.payload());
    if (lost.containsKey(offset + 1) && TransactionalBatches.commits(entry.payload())) {
      lostCommits.add(TransactionalBatches.transactionOf(entry.payload()), offset);
    }
    List<Parcel.Item> kept = onMarker(entry.payload()).stream().filter(this::isKept).toList();
    if (!kept.isEmpty() && TransactionalBatches.commits(entry.payload())) {
      Parcel.Item marker = itemOf(entry);
      commitsOfKept.put(
          marker.span().endOffset(),
          new Commit(TransactionalBatches.transactionOf(entry.payload()), marker, kept));
    }
  }

  /** Only after its coordinator has done with a transaction does a missing marker say anything. */
  private void awaitEnds(Iterator<Transaction> unasked) {
    if (!unasked.hasNext()) {
      searchPartition(
          lost.isEmpty() ? 0 : Math.min(lost.firstKey(), comparison.recovery().resumeOffset()));
      return;
    }
    Transaction transaction = unasked.next();
    coordinators.findStage(
        transaction,
        file.log(),
        stage -> {
          if (stage == Coordinators.Stage.UNDECIDED) {
            attempt.fail(UNDECIDED);
            return;
          } else if (stage == Coordinators.Stage.DECIDED) {
            markersDue.add(transaction);
          }
          awaitEnds(unasked);
        });
  }

  private void searchPartition(long offset) {
    Runnable end =
        () -> {
          if (markersDue.stream()
              .anyMatch(each -> sought.containsKey(each) && !abortedByDecision.contains(each))) {
            attempt.fail(UNDECIDED);
          } else {
            findAborted();
          }
        };
    attempt.scan(
        file.log(),
        offset,
        sought.isEmpty() ? offset : Long.MAX_VALUE,
        Isolation.STORED,
        (batches, next) -> {
          batches.stream()
              .filter(batch -> RecordBatches.view(batch).isControlBatch())
              .map(TransactionalBatches::payloadOfMarker)
              .forEach(this::onMarkerInPartition);
          (sought.isEmpty() ? end : next).run();
        },
        end);
  }

  /**
   * An operator may have aborted what had committed. Such batches stay sought, and out of the
   * ledger, so that a disk with their commit can still return them.
   */
  private void onMarkerInPartition(ByteBuffer marker) {
    Transaction transaction = TransactionalBatches.transactionOf(marker);
    if (markersDue.contains(transaction) && !TransactionalBatches.commits(marker)) {
      abortedByDecision.add(transaction);
    } else if (TransactionalBatches.commits(marker)) {
      onMarker(marker).forEach(item -> committedInPartition.add(item.span().endOffset()));
    } else {
      onMarker(marker);
    }
  }

  /** Returns the batches that the marker ends. */
  private List<Parcel.Item> onMarker(ByteBuffer marker) {
    List<Parcel.Item> ended =
        Objects.requireNonNullElse(
            sought.remove(TransactionalBatches.transactionOf(marker)), List.of());
    ended.forEach(
        item ->
            commitsByEndOffset.put(item.span().endOffset(), TransactionalBatches.commits(marker)));
    return ended;
  }

  private void findAborted() {
    comparison.findLost(
        commitsOfKept.values().stream().map(Commit::marker).toList(),
        markers -> {
          var doubted = new TreeMap<Long, Parcel.Item>();
          for (Parcel.Item marker : markers) {
            Objects.requireNonNull(commitsOfKept.get(marker.span().endOffset()))
                .kept
                .forEach(item -> doubted.put(item.span().endOffset(), item));
          }
          addUnlessReadable(doubted);
        });
  }

  private void addUnlessReadable(NavigableMap<Long, Parcel.Item> doubted) {
    if (doubted.isEmpty()) {
      finish();
      return;
    }
    attempt.read(
        file.log(),
        doubted.firstKey() - 1,
        page -> {
          var decided = doubted.headMap(page.nextOffset(), true);
          if (decided.isEmpty()) {
            commitsOfKept.values().stream()
                .filter(each -> each.kept.getLast().span().endOffset() >= doubted.firstKey())
                .forEach(each -> coordinators.commitIfInDoubt(each.transaction));
            attempt.fail(UNDECIDED);
            return;
          }
          page.batches().forEach(batch -> decided.remove(RecordBatches.offsetAfter(batch)));
          decided.values().forEach(this::addLost);
          decided.values().forEach(lostCommits::noteReturned);
          decided.clear();
          addUnlessReadable(doubted);
        });
  }

  private void finish() {
    sought
        .keySet()
        .forEach(
            each ->
                LOG.warn(
                    "{} has messages of a transaction of producer {}, and no marker says that it committed. They are not returned.",
                    file.name(),
                    each.producerId()));
    List<Parcel.Item> settled =
        lost.values().stream()
            .filter(item -> !isForMarkers || committedInPartition.contains(item.span().endOffset()))
            .map(this::settled)
            .filter(Objects::nonNull)
            .toList();
    done.accept(
        settled.stream().anyMatch(item -> Chunks.messagesIn(item.batch()) > 0)
            ? settled
            : List.of());
  }

  /**
   * Empty batches stand for markers and aborted messages, since the ledger has room for few breaks
   * in a copy's offsets.
   */
  private Parcel.@Nullable Item settled(Parcel.Item item) {
    if (!RecordBatches.view(item.batch()).isTransactional()) {
      return item;
    }
    ByteBuffer payload = Payload.of(Partitions.NO_PRODUCER, item.batch());
    long endOffset = item.span().endOffset();
    if (!Payload.isMarker(payload) && !commitsByEndOffset.containsKey(endOffset)) {
      return null;
    }
    return new Parcel.Item(
        item.span(),
        Payload.batch(
            commitsByEndOffset.getOrDefault(endOffset, false)
                ? Payload.withoutTransaction(payload)
                : TransactionalBatches.emptied(payload)));
  }
}
