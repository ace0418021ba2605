package dev.keelson.partition.archive;

import static java.util.Objects.requireNonNull;

import dev.keelson.archive.ArchiveIndex;
import dev.keelson.archive.ArchivedObject;
import dev.keelson.archive.Bucket;
import dev.keelson.archive.BucketClient;
import dev.keelson.archive.ObjectName;
import dev.keelson.loop.Loop;
import dev.keelson.partition.state.PartitionState;
import dev.keelson.partition.state.Payload;
import dev.keelson.raft.Entry;
import dev.keelson.store.StoredLog;
import dev.keelson.store.StoredLog.Read;
import java.io.IOException;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One replica's messages in both places: those in its log, and the older ones that only the bucket
 * has. A node without {@code --archive} knows of those too, and says that it cannot read them. It
 * belongs to the partition's shard.
 */
public final class TieredLog {
  /** To find just what has expired takes requests, so a limit is first passed by this fraction. */
  private static final int EXPIRY_PRECISION = 64;

  private final Loop loop;
  private final @Nullable Archive archive;
  private final StoredLog log;
  private final long partitionId;
  private final Supplier<PartitionState> state;

  // The objects on either side of the retention's limit, at the last search.
  private @Nullable ArchivedObject lastExpired;
  private @Nullable ArchivedObject firstKept;

  // No message below this offset has a later time. So a search for a recent time needs no bucket.
  private long boundedBelow;
  private long boundMillis;

  private long searchAtNanos;
  private long seenStartOffset;
  private boolean awaitsUploads;

  public TieredLog(
      Loop loop, @Nullable Archive archive, StoredLog log, Supplier<PartitionState> state) {
    this.loop = loop;
    this.archive = archive;
    this.log = log;
    this.partitionId = log.id();
    this.state = state;
    awaitsUploads = archive != null;
  }

  /** What was found by searches holds only while the start does not go back. */
  public void noteStart() {
    long startOffset = state.get().startOffset();
    if (startOffset < seenStartOffset) {
      firstKept = null;
      boundedBelow = 0;
    }
    seenStartOffset = startOffset;
  }

  /** Messages from this offset on do not expire yet, since they are about to be uploaded. */
  public long awaitedFrom() {
    return awaitsUploads ? state.get().unarchivedOffset() : Long.MAX_VALUE;
  }

  public void setAwaitsUploads(boolean awaits) {
    awaitsUploads = awaits;
  }

  /**
   * Gives the lowest offset from which the bucket still has every message up to the start, and
   * these limits would keep them. Null if the bucket fails.
   */
  public void findRestorable(long ageMillis, long bytes, Consumer<@Nullable Long> done) {
    BucketClient client = requireNonNull(archive).client;
    String folder = client.folderOf(partitionId);
    long startOffset = state.get().startOffset();
    client.call(
        bucket -> storedFrom(bucket, folder, startOffset),
        storedOffset -> {
          ArchiveIndex index = index();
          long nowMillis = log.serviceMillis();
          long lowest =
              storedOffset == null ? 0 : Math.max(storedOffset, state.get().lowestStartOffset());
          Predicate<ArchivedObject> isKept =
              object ->
                  object.endOffset() > lowest
                      && !hasExpired(index, nowMillis, object, ageMillis, bytes);
          if (storedOffset == null) {
            done.accept(null);
          } else if (!isKept.test(index.last())) {
            done.accept(startOffset);
          } else {
            this.<ArchiveReader.Found>ask(
                (reader, reply) -> reader.find(partitionId, index.roots(), isKept, reply),
                found ->
                    done.accept(
                        found == null
                            ? null
                            : Math.max(lowest, found.object().name().firstOffset())));
          }
        });
  }

  /** Blocks. Where the run of objects begins that reaches the offset. */
  private static long storedFrom(Bucket bucket, String folder, long offset) throws IOException {
    long from = offset;
    long reached = -1;
    for (List<String> page = bucket.list(folder, "");
        !page.isEmpty() && reached < offset;
        page = bucket.list(folder, page.getLast())) {
      for (String listed : page) {
        ObjectName name = ObjectName.parse(listed);
        if (name != null && reached < offset) {
          from = name.firstOffset() > reached ? name.firstOffset() : from;
          reached = name.endOffset();
        }
      }
    }
    return reached < offset ? offset : from;
  }

  private ArchiveIndex index() {
    return state.get().archive();
  }

  /** The first offset that can be read here. The log may have some below the partition's start. */
  public long startOffset() {
    long logStart = log.startOffset();
    return logStart <= index().endOffset()
        ? Math.min(logStart, state.get().startOffset())
        : logStart;
  }

  /** About how much of the partition is in the bucket, and no longer in this log. */
  public long onlyArchivedBytes() {
    return Math.max(
        0,
        index().storedBytesBefore(log.startOffset())
            - index().storedBytesBefore(state.get().startOffset()));
  }

  public boolean isOnlyArchived(long offset) {
    return offset < Math.max(log.startOffset(), state.get().bucketOnlyBelow())
        && isArchived(offset);
  }

  private boolean isArchived(long offset) {
    return offset < index().endOffset() && offset >= state.get().startOffset();
  }

  /** Any loop may ask. */
  public boolean hasBucket() {
    return archive != null;
  }

  /** As {@link StoredLog#readFromOffset}, but from the bucket. */
  public void readArchived(long offset, int maxBytes, Consumer<Read> done) {
    if (isArchived(offset)) {
      readArchived(index(), offset, Long.MIN_VALUE, maxBytes, done);
    } else {
      loop.schedule(0, () -> done.accept(new Read.Gone()));
    }
  }

  /** If no entry there has the time, the result's first offset says where to look next. */
  private void readArchived(
      ArchiveIndex index, long offset, long timeMillis, int maxBytes, Consumer<Read> done) {
    this.<List<byte[]>>ask(
        (reader, reply) -> reader.read(partitionId, index, offset, maxBytes > 1, reply),
        blocks -> {
          if (blocks == null) {
            done.accept(new Read.Damaged());
            return;
          }
          List<Entry> entries = ObjectHead.entriesIn(blocks, offset, timeMillis, maxBytes);
          if (entries.isEmpty()) {
            List<Entry> all = ObjectHead.entriesIn(blocks, 0, Long.MIN_VALUE, Integer.MAX_VALUE);
            done.accept(new Read.Entries(ObjectHead.endOf(all), entries));
          } else {
            done.accept(
                new Read.Entries(Payload.baseOffset(entries.getFirst().payload()), entries));
          }
        });
  }

  /**
   * As {@link StoredLog#findByTime}, from the partition's start on.
   *
   * @param belowOffset the bucket need not be searched from here on
   * @param searchLog searches what the log has
   */
  public void findByTime(
      long timeMillis, long belowOffset, Consumer<Consumer<Read>> searchLog, Consumer<Read> done) {
    findByTime(timeMillis, 0, belowOffset, searchLog, done);
  }

  private void findByTime(
      long timeMillis,
      long searchedOffset,
      long belowOffset,
      Consumer<Consumer<Read>> searchLog,
      Consumer<Read> done) {
    long from = Math.max(searchedOffset, state.get().startOffset());
    LongConsumer goOnFrom = offset -> findByTime(timeMillis, offset, belowOffset, searchLog, done);
    if (!mayOnlyBucketHave(from, belowOffset, timeMillis)) {
      searchLog.accept(
          read -> {
            // The log may have dropped segments while it was being searched.
            if (mayOnlyBucketHave(
                Math.max(from, state.get().startOffset()), belowOffset, timeMillis)) {
              goOnFrom.accept(from);
            } else {
              done.accept(read);
            }
          });
      return;
    }
    ArchiveIndex index = index();
    Consumer<Read> orGoOn =
        read -> {
          if (read instanceof Read.Entries(long nextOffset, var entries) && entries.isEmpty()) {
            goOnFrom.accept(nextOffset);
          } else {
            done.accept(read);
          }
        };
    this.<Long>ask(
        (reader, reply) -> reader.skipToTime(partitionId, index, from, timeMillis, reply),
        offset -> {
          if (offset == null) {
            done.accept(new Read.Damaged());
          } else if (isOnlyArchived(offset)) {
            readArchived(index, offset, timeMillis, 0, orGoOn);
          } else {
            goOnFrom.accept(offset);
          }
        });
  }

  private boolean mayOnlyBucketHave(long fromOffset, long belowOffset, long timeMillis) {
    noteStart();
    if (fromOffset >= belowOffset
        || !isOnlyArchived(fromOffset)
        || (boundedBelow >= log.startOffset() && boundMillis < timeMillis)) {
      return false;
    }
    for (ArchivedObject object : index().roots()) {
      if (object.mayHave(fromOffset, timeMillis)) {
        return true;
      } else if (object.endOffset() >= Math.min(belowOffset, log.startOffset())) {
        break;
      }
    }
    return false;
  }

  /** Looks up the newest time among the messages that the log has dropped, if there are more. */
  public void boundDroppedTimes() {
    long offset = log.startOffset();
    if (offset > boundedBelow && isOnlyArchived(offset - 1)) {
      search(
          index(),
          object -> object.endOffset() >= offset,
          found -> {
            boundedBelow = found.object().endOffset();
            boundMillis =
                found.preceding().stream()
                    .filter(object -> object.endOffset() > state.get().startOffset())
                    .mapToLong(ArchivedObject::maxTimeMillis)
                    .reduce(found.object().maxTimeMillis(), Math::max);
          });
    }
  }

  /**
   * The offset below which the archived messages are known to be beyond either limit, or 0. -1
   * means no limit. Only archived bytes are counted, so none is counted twice.
   */
  public long expiredOffset(long ageMillis, long bytes) {
    long offset = 0;
    for (ArchivedObject root : index().roots()) {
      if (!hasExpired(index(), log.serviceMillis(), root, ageMillis, bytes)) {
        break;
      }
      offset = root.endOffset();
    }
    ArchivedObject found = lastExpired;
    return found != null && hasExpired(index(), log.serviceMillis(), found, ageMillis, bytes)
        ? Math.max(offset, found.endOffset())
        : offset;
  }

  /** Looks for expired objects among those that the roots stand for, if any can be overdue. */
  public void searchForExpired(long ageMillis, long bytes) {
    ArchiveIndex index = index();
    long nowMillis = log.serviceMillis();
    long startOffset = state.get().startOffset();
    boolean isKnown =
        firstKept != null
            && firstKept.endOffset() > startOffset
            && !hasExpired(index, nowMillis, firstKept, widened(ageMillis), widened(bytes));
    if (isKnown || index.endOffset() <= startOffset || (ageMillis < 0 && bytes < 0)) {
      return;
    }
    Predicate<ArchivedObject> isKept =
        object ->
            object.endOffset() > startOffset
                && !hasExpired(index, nowMillis, object, ageMillis, bytes);
    if (isKept.test(index.last())) {
      search(
          index,
          isKept,
          found -> {
            firstKept = found.object();
            lastExpired = found.preceding().isEmpty() ? null : found.preceding().getLast();
          });
    }
  }

  /** Does nothing while another search is under way, or has only just ended. */
  private void search(
      ArchiveIndex index,
      Predicate<ArchivedObject> matches,
      Consumer<ArchiveReader.Found> ifFound) {
    if (archive != null && loop.nanos() >= searchAtNanos) {
      long pauseNanos = archive.client.settings().retryNanos();
      searchAtNanos = Long.MAX_VALUE;
      this.<ArchiveReader.Found>ask(
          (reader, reply) -> reader.find(partitionId, index.roots(), matches, reply),
          found -> {
            if (found != null) {
              ifFound.accept(found);
            }
            searchAtNanos = loop.nanos() + (found == null ? 10 : 1) * pauseNanos;
          });
    }
  }

  /** A limit that overflows turns negative, and so into none. */
  private static long widened(long limit) {
    return limit + limit / EXPIRY_PRECISION;
  }

  /** The objects' sizes say nothing about a log that has been compacted since their upload. */
  private boolean hasExpired(
      ArchiveIndex index, long serviceMillis, ArchivedObject object, long ageMillis, long bytes) {
    return (ageMillis >= 0 && index.clockAt(serviceMillis) - object.storedMillis() > ageMillis)
        || (bytes >= 0
            && state.get().cleanup().compactBelow() <= state.get().startOffset()
            && index.last().endBytes() - object.endBytes() >= bytes);
  }

  /** Puts a question to the node's reader. The answer is null if the bucket cannot give one. */
  private <T> void ask(
      BiConsumer<ArchiveReader, Consumer<@Nullable T>> question, Consumer<@Nullable T> done) {
    if (archive == null) {
      loop.schedule(DownloadCache.BEFORE_REFUSAL_NANOS, () -> done.accept(null));
    } else {
      ArchiveReader reader = archive.reader;
      Consumer<@Nullable T> reply = answer -> loop.execute(() -> done.accept(answer));
      loop.loops().control().execute(() -> question.accept(reader, reply));
    }
  }
}
