package dev.keelson.partition.state;

import static dev.keelson.schema.Decoder.require;

import dev.keelson.partition.BatchSender;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.ProducerIds;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.IntIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What a partition remembers of each producer, as of its committed entries. It travels in
 * snapshots, so it outlives failover, restart and retention.
 *
 * <p>Most producers are idle, so each is one row of a flat array. Clients choose the keys, so rows
 * are found by binary search, which no choice of keys can slow. A producer's age, and the offsets
 * of its batches before the last, are this replica's own affair. All else follows from the log.
 */
final class ProducerStates {
  /** Until its first {@link ProducerCommand.ProducersOf}, a log keeps only about this many. */
  static final int REMEMBERED = 50_000;

  /** More than this many make such a log forget all but {@link #REMEMBERED}. */
  static final int MAX_UNDECLARED = REMEMBERED + REMEMBERED / 16;

  /** The rows of this many fit in {@link #MAX_ENCODED_BYTES}. */
  static final int MAX_PRODUCERS = 200_000;

  static final int SEQUENCE_MASK = Integer.MAX_VALUE;

  /** How far behind the next sequence number a retry can be told from a number that is ahead. */
  static final int OLDEST_RECOGNIZED = 1 << 30;

  /** A snapshot travels whole, so it is kept to the size of the largest batch. */
  private static final int MAX_ENCODED_BYTES = 8 << 20;

  /**
   * A client has five batches in flight, and a few more while it changes from one node to another.
   */
  private static final int BATCHES_REMEMBERED = 8;

  /** Stands where feature levels 1 and 2 have the number of producers. */
  private static final int ROWS_FOLLOW = -1;

  private static final int UNDECLARED = -1;

  // The columns of a row. The last batch's records and offset are side by side, as in `earlier`.
  private static final int KEY = 0;
  private static final int NEXT = 2;
  private static final int KNOWN = 3;
  private static final int EPOCH_AND_USER = 4;
  private static final int SECONDS = 5;
  private static final int RECORDS = 6;
  private static final int OFFSET = 7;
  private static final int SPAN = 9;
  private static final int CHECKSUM = 10;
  private static final int ROW_INTS = 11;

  /**
   * An earlier batch has its records and offset, which the rows' encoding has, and its checksum.
   */
  private static final int BATCH_INTS = 4;

  private static final int ENCODED_BATCH_INTS = 3;
  private static final int BATCH_CHECKSUM = 3;

  // A self-named producer's span is the distance from its first message to its last batch. A
  // producer from a snapshot that has no spans counts as self-named, until it writes again. Another
  // producer's
  // span is negative: this value, less 1 plus the period of its ID if that is known.
  private static final int SPAN_OF_ISSUED = -1;
  private static final int SPAN_UNKNOWN = Integer.MAX_VALUE;

  private static final int[] NONE = {};
  private static final char[] NO_HINTS = {};
  private static final int MIN_HINTED = 16;

  /**
   * Where a producer stands.
   *
   * @param next its next sequence number, which wraps at 2^31
   * @param known how many of the numbers just before that are saved, up to {@link
   *     #OLDEST_RECOGNIZED}
   */
  record Producer(short epoch, int next, int known) {
    /** Where it stands after a batch. A batch that does not follow on is a new beginning. */
    static Producer after(@Nullable Producer before, short epoch, int sequence, int records) {
      int known = before != null && before.isAt(epoch, sequence) ? before.known : 0;
      return new Producer(epoch, nextAfter(sequence, records), knownAfter(known, records));
    }

    static int nextAfter(int sequence, int records) {
      return (sequence + records) & SEQUENCE_MASK;
    }

    static int knownAfter(long known, int records) {
      return (int) Math.min(known + records, OLDEST_RECOGNIZED);
    }

    /** Where it stands if this stored batch is its last, and it began at 0. */
    static Producer endingWith(ByteBuffer payload) {
      short epoch = Payload.producerEpoch(payload);
      int sequence = Payload.sequence(payload);
      return after(
          new Producer(epoch, sequence, sequence), epoch, sequence, Payload.records(payload));
    }

    boolean isAt(short someEpoch, int sequence) {
      return epoch == someEpoch && next == sequence;
    }

    boolean hasSaved(short someEpoch, int sequence, int records) {
      return epoch == someEpoch && behind(sequence) >= records && behind(sequence) <= known;
    }

    boolean isBeforeKnown(int sequence) {
      return behind(sequence) > known && behind(sequence) <= OLDEST_RECOGNIZED;
    }

    /** How far the sequence number is behind the next. */
    int behind(int sequence) {
      return (next - sequence) & SEQUENCE_MASK;
    }
  }

  record BatchStart(short epoch, int sequence) {}

  private int count;
  private int[] rows = NONE;

  /** The numbers of the rows, in the order of their keys. */
  private int[] byKey = NONE;

  /** For each row, its batches before the last, the newest first. */
  private int @Nullable [] @Nullable [] earlier;

  /**
   * By some bits of a key, the row in which such a key was last found. A search among thousands of
   * producers is a dozen cache misses, and each publish makes five searches.
   */
  private char[] lastFound = NO_HINTS;

  private int rowsWithEarlier;
  private int earlierBatches;

  /** Whose the new producers are: see {@link ProducerCommand.ProducersOf}. */
  private int user = UNDECLARED;

  /** Null until a leader asks, which it does only when the partition is nearly full. */
  private @Nullable Int2IntHashMap countByUser;

  private ForgottenBelow forgottenBelow = ForgottenBelow.NOBODY;
  private @Nullable DroppedDevices dropped;

  /** When the Kafka producers that have left memory got their IDs: see {@link ProducerIds}. */
  private @Nullable BitSet droppedPeriods;

  private long startOffset;
  private boolean wasReadWithAges;
  private int nowSeconds;

  int count() {
    return count;
  }

  /** The memory that it takes, counted in idle producers. */
  int weight() {
    return count + 2 * rowsWithEarlier;
  }

  ForgottenBelow forgottenBelow() {
    return forgottenBelow;
  }

  /** False only if no self-named producer with this key and a retained message has left memory. */
  boolean mayHaveDropped(long key) {
    return dropped == null
        ? forgottenBelow.selfNamed() > startOffset
        : dropped.mayHave(key, startOffset);
  }

  @Nullable DroppedDevices dropped() {
    return dropped;
  }

  void setDropped(@Nullable DroppedDevices decoded) {
    dropped = decoded;
  }

  boolean hasDroppedFromPeriodOf(long producerId) {
    return droppedPeriods != null && droppedPeriods.get(ProducerIds.periodOf(producerId));
  }

  @Nullable BitSet droppedPeriods() {
    return droppedPeriods;
  }

  void setDroppedPeriods(@Nullable BitSet decoded) {
    droppedPeriods = decoded;
  }

  /** Says where the partition starts. */
  void setStart(long offset) {
    startOffset = offset;
    if (dropped != null && dropped.endOffset() <= offset) {
      dropped = null;
    }
  }

  void setTime(long serviceMillis) {
    nowSeconds = (int) (serviceMillis / 1000);
  }

  void declare(int newUser) {
    user = newUser;
  }

  boolean isOfNamedUsers() {
    return user > 0;
  }

  @Nullable Producer get(long key) {
    int row = rowOf(key);
    return row < 0 ? null : producerAt(row);
  }

  /**
   * A self-named producer has stored no more messages here than this. It is exact, unless such
   * producers had left memory before its row was made, or the row is from release 0.4.0.
   */
  int mostMessagesOf(long key) {
    int row = rowOf(key);
    return row < 0 ? mostMessagesOfStranger() : mostMessagesAt(row);
  }

  /**
   * A lower bound for {@link #mostMessagesOf}. They differ only once producers have left memory.
   */
  int leastMessagesOf(long key) {
    int row = rowOf(key);
    if (row < 0) {
      return 0;
    }
    boolean isExact = forgottenBelow.selfNamed() == 0 || knowsSpan(row);
    return isExact ? mostMessagesAt(row) : cell(row, RECORDS);
  }

  private int mostMessagesAt(int row) {
    return cell(row, KNOWN) < OLDEST_RECOGNIZED ? cell(row, KNOWN) : cell(row, NEXT);
  }

  private int mostMessagesOfStranger() {
    return forgottenBelow.selfNamed() == 0 ? 0 : Integer.MAX_VALUE;
  }

  /** The key's row, or if it has none, what {@link #placeOf} says. */
  private int rowOf(long key) {
    int slot = (int) key & (lastFound.length - 1);
    if (lastFound.length > 0 && lastFound[slot] < count && keyAt(lastFound[slot]) == key) {
      return lastFound[slot];
    }
    int place = placeOf(key);
    if (place >= 0 && lastFound.length > 0) {
      lastFound[slot] = (char) byKey[place];
    }
    return place < 0 ? place : byKey[place];
  }

  private Producer producerAt(int row) {
    return new Producer((short) cell(row, EPOCH_AND_USER), cell(row, NEXT), cell(row, KNOWN));
  }

  @Nullable ProducerTrail trailOf(long key) {
    int place = placeOf(key);
    if (place < 0) {
      return null;
    }
    int row = byKey[place];
    var latest = new ArrayList<ProducerTrail.Batch>();
    latest.add(new ProducerTrail.Batch(cell(row, RECORDS), lastOffset(row), cell(row, CHECKSUM)));
    int[] batches = earlierOf(row);
    for (int i = 0; i < batches.length; i += BATCH_INTS) {
      latest.add(
          new ProducerTrail.Batch(batches[i], longAt(batches, i + 1), batches[i + BATCH_CHECKSUM]));
    }
    long firstOffset = knowsSpan(row) ? lastOffset(row) - cell(row, SPAN) : -1;
    return new ProducerTrail(producerAt(row).epoch, cell(row, NEXT), firstOffset, latest);
  }

  /**
   * The checksum by which a row knows a batch, or 0. A transaction's has none, since equal content
   * may belong to one that was aborted.
   */
  static int checksumOf(ByteBuffer payload) {
    return Payload.producerKey(payload) == Partitions.NO_PRODUCER
            || Payload.isTransactional(payload)
        ? 0
        : Payload.checksumOfContent(payload);
  }

  /** {@code period} is that of an issued ID, which the key hides. */
  void record(
      long key,
      boolean isSelfNamed,
      int period,
      int checksum,
      short epoch,
      int sequence,
      int records,
      long offset) {
    int found = rowOf(key);
    int row = found < 0 ? addRow(key, -found - 1) : found;
    boolean followsOn = found >= 0 && producerAt(row).isAt(epoch, sequence);
    int known;
    if (followsOn) {
      keepLastBatch(row);
      known = cell(row, KNOWN);
    } else {
      setEarlier(row, NONE);
      if (isSelfNamed) {
        known = Math.min(sequence, found >= 0 ? mostMessagesAt(row) : mostMessagesOfStranger());
      } else {
        // Before a log's first ProducersOf, a Kafka producer could only begin at 0.
        known = user == UNDECLARED ? sequence : 0;
      }
    }
    set(
        row,
        epoch,
        Producer.nextAfter(sequence, records),
        Producer.knownAfter(known, records),
        records,
        offset);
    rows[row * ROW_INTS + CHECKSUM] = checksum;
    if (!isSelfNamed) {
      rows[row * ROW_INTS + SPAN] = SPAN_OF_ISSUED - (1 + period);
    } else if (!followsOn) {
      rows[row * ROW_INTS + SPAN] = sequence == 0 ? 0 : SPAN_UNKNOWN;
    }
    rows[row * ROW_INTS + SECONDS] = nowSeconds;
    if (user == UNDECLARED && count > MAX_UNDECLARED) {
      keepNewest(REMEMBERED);
    } else if (earlierBatches > 0 && rowBytes() + 4 * count > MAX_ENCODED_BYTES) {
      dropEarlierBatches(-1);
    }
  }

  /** Adds a row with an empty last batch for a self-named producer, unless it has a row. */
  void restart(long key, long offset) {
    if (rowOf(key) < 0) {
      record(key, true, 0, 0, (short) 0, 0, 0, offset);
    }
  }

  private void set(int row, short epoch, int next, int known, int records, long offset) {
    int at = row * ROW_INTS;
    if (knowsSpan(row)) {
      rows[at + SPAN] = Math.clamp(rows[at + SPAN] + offset - lastOffset(row), 0, SPAN_UNKNOWN);
    }
    rows[at + NEXT] = next;
    rows[at + KNOWN] = known;
    rows[at + EPOCH_AND_USER] = userAt(row) << 16 | Short.toUnsignedInt(epoch);
    rows[at + RECORDS] = records;
    rows[at + CHECKSUM] = 0;
    putLong(rows, at + OFFSET, offset);
  }

  /** Reuses a busy producer's array, since storing a new one is work for the garbage collector. */
  private void keepLastBatch(int row) {
    int[] batches = earlierOf(row);
    if (batches.length < (BATCHES_REMEMBERED - 1) * BATCH_INTS) {
      batches = Arrays.copyOf(batches, batches.length + BATCH_INTS);
      setEarlier(row, batches);
    }
    System.arraycopy(batches, 0, batches, BATCH_INTS, batches.length - BATCH_INTS);
    System.arraycopy(rows, row * ROW_INTS + RECORDS, batches, 0, ENCODED_BATCH_INTS);
    batches[BATCH_CHECKSUM] = cell(row, CHECKSUM);
  }

  /** Keeps only the last offset of those who last wrote over {@code idleSeconds} ago. */
  void dropEarlierBatches(int idleSeconds) {
    for (int row = 0; row < count && rowsWithEarlier > 0; row++) {
      if (idleSeconds < 0 || (long) nowSeconds - cell(row, SECONDS) > idleSeconds) {
        setEarlier(row, NONE);
      }
    }
  }

  /**
   * Takes back the batches from {@code offset} on. A producer that is left with no remembered batch
   * goes on from where its first such batch began. It is forgotten if that was its beginning, or is
   * not known.
   */
  void rewind(long offset, Map<Long, BatchStart> firstTakenBack) {
    retain(row -> rewind(row, offset, firstTakenBack.get(keyAt(row))));
    forgottenBelow = forgottenBelow.atMost(offset);
  }

  private boolean rewind(int row, long offset, @Nullable BatchStart first) {
    while (lastOffset(row) >= offset) {
      Producer now = producerAt(row);
      int[] batches = earlierOf(row);
      if (batches.length > 0) {
        int records = cell(row, RECORDS);
        int next = (now.next - records) & SEQUENCE_MASK;
        set(row, now.epoch, next, Math.max(0, now.known - records), batches[0], longAt(batches, 1));
        setCell(row, CHECKSUM, batches[BATCH_CHECKSUM]);
        setEarlier(row, Arrays.copyOfRange(batches, BATCH_INTS, batches.length));
      } else if (first == null) {
        return false;
      } else {
        int known =
            first.epoch == now.epoch
                ? now.known - now.behind(first.sequence)
                : Math.min(first.sequence, OLDEST_RECOGNIZED);
        // An empty batch, which only gives the producer its place in the order of last writes.
        set(row, first.epoch, first.sequence, known, 0, offset - 1);
        return known > 0;
      }
    }
    return true;
  }

  /** Offsets order the producers' last writes, and in the same way on every replica. */
  void keepNewest(int kept) {
    forgetBelow(ForgottenBelow.both(offsetThatKeeps(kept)));
  }

  /** The lowest offset from which no more than so many producers have written. */
  long offsetThatKeeps(int kept) {
    if (count <= kept) {
      return 0;
    }
    long[] offsets = IntStream.range(0, count).mapToLong(this::endOffset).sorted().toArray();
    return offsets[count - 1 - kept];
  }

  void forgetBelow(ForgottenBelow below) {
    if (countKeptBy(below) < count) {
      notePeriodsDroppedBy(below);
      retain(row -> isKeptBy(below, row));
    }
    forgottenBelow = forgottenBelow.max(below);
  }

  private void notePeriodsDroppedBy(ForgottenBelow below) {
    for (int row = 0; row < count; row++) {
      if (isIssued(row) && noteAt(row) > 0 && !isKeptBy(below, row)) {
        droppedPeriods = droppedPeriods == null ? new BitSet() : droppedPeriods;
        ProducerIds.addPeriod(noteAt(row) - 1, droppedPeriods);
      }
    }
  }

  private boolean isKeptBy(ForgottenBelow below, int row) {
    return endOffset(row) > below.of(!isIssued(row));
  }

  /**
   * Also raises {@link #forgottenBelow} above 0, which tells a leader that someone was forgotten.
   */
  void forget(long key) {
    int place = placeOf(key);
    if (place >= 0) {
      forgottenBelow = forgottenBelow.max(new ForgottenBelow(1, 0));
      retain(row -> keyAt(row) != key);
    }
  }

  /**
   * The offset below which every producer's last batch is over {@code idleMillis} old. It is 0
   * until the oldest is well over that age, so that many are forgotten at once.
   */
  long idleBelow(long idleMillis) {
    long idleSeconds = Math.ceilDiv(idleMillis, 1000);
    long below = Long.MAX_VALUE;
    int oldestSeconds = nowSeconds;
    for (int row = 0; row < count; row++) {
      oldestSeconds = Math.min(oldestSeconds, cell(row, SECONDS));
      if (cell(row, SECONDS) >= nowSeconds - idleSeconds) {
        below = Math.min(below, lastOffset(row));
      }
    }
    return oldestSeconds < nowSeconds - idleSeconds - idleSeconds / 24 ? below : 0;
  }

  int countKeptBy(ForgottenBelow below) {
    return (int) IntStream.range(0, count).filter(row -> isKeptBy(below, row)).count();
  }

  /** {@link Long#MAX_VALUE} for a producer that is not known. */
  long lastOffsetOf(long key) {
    int place = placeOf(key);
    return place < 0 ? Long.MAX_VALUE : lastOffset(byKey[place]);
  }

  /** Gives the key and position of each producer that has written from that offset on. */
  void forEachFrom(long offset, BiConsumer<Long, Producer> visitor) {
    for (int row = 0; row < count; row++) {
      if (lastOffset(row) >= offset) {
        visitor.accept(keyAt(row), producerAt(row));
      }
    }
  }

  boolean hasDeviceThat(Predicate<Producer> test) {
    for (int row = 0; row < count; row++) {
      if (!isIssued(row) && test.test(producerAt(row))) {
        return true;
      }
    }
    return false;
  }

  /** Gives the user of each producer, unless it is nobody's. Returns how many it gave. */
  int forEachUser(IntConsumer visitor) {
    int named = 0;
    for (int row = 0; row < count && user != UNDECLARED; row++) {
      if (userAt(row) != 0) {
        visitor.accept(userAt(row));
        named++;
      }
    }
    return named;
  }

  int countOf(int someUser) {
    if (countByUser == null) {
      var counts = new Int2IntHashMap(0);
      forEachUser(each -> counts.put(each, counts.get(each) + 1));
      countByUser = counts;
    }
    return countByUser.get(someUser);
  }

  /**
   * The offset of the last batch of each of the {@code most} latest producers, the latest first.
   */
  List<Long> lastOffsets(int most) {
    var latest = new PriorityQueue<Long>();
    for (int row = 0; row < count; row++) {
      if (latest.size() < most || lastOffset(row) > latest.element()) {
        latest.add(lastOffset(row));
      }
      if (latest.size() > most) {
        latest.remove();
      }
    }
    return latest.stream().sorted(Comparator.reverseOrder()).toList();
  }

  /** The key's place in {@link #byKey}, or -1 minus the place where it would go. */
  private int placeOf(long key) {
    int low = 0;
    int high = count - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      long found = keyAt(byKey[middle]);
      if (found == key) {
        return middle;
      } else if (found < key) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return -low - 1;
  }

  private int addRow(long key, int place) {
    if (count == byKey.length) {
      resize(count + count / 8 + 1);
    }
    System.arraycopy(byKey, place, byKey, place + 1, count - place);
    byKey[place] = count;
    putLong(rows, count * ROW_INTS + KEY, key);
    rows[count * ROW_INTS + EPOCH_AND_USER] = Math.max(user, 0) << 16;
    rows[count * ROW_INTS + SPAN] = SPAN_UNKNOWN;
    if (countByUser != null && user > 0) {
      countByUser.put(user, countByUser.get(user) + 1);
    }
    return count++;
  }

  private void resize(int capacity) {
    rows = Arrays.copyOf(rows, capacity * ROW_INTS);
    byKey = Arrays.copyOf(byKey, capacity);
    int hints = capacity < MIN_HINTED ? 0 : Math.min(2 * Integer.highestOneBit(capacity), 1 << 16);
    lastFound = hints == lastFound.length ? lastFound : new char[hints];
    earlier = earlier == null ? null : Arrays.copyOf(earlier, capacity);
  }

  /** Keeps the rows that pass, and gives back the memory of the others. */
  private void retain(IntPredicate keep) {
    int[] moved = new int[count];
    int kept = 0;
    for (int row = 0; row < count; row++) {
      moved[row] = keep.test(row) ? kept++ : -1;
      int[] batches = earlierOf(row);
      setEarlier(row, NONE);
      if (moved[row] >= 0) {
        System.arraycopy(rows, row * ROW_INTS, rows, moved[row] * ROW_INTS, ROW_INTS);
        setEarlier(moved[row], batches);
      } else if (!isIssued(row)) {
        noteDropped(row);
      }
    }
    int place = 0;
    for (int i = 0; i < count; i++) {
      if (moved[byKey[i]] >= 0) {
        byKey[place++] = moved[byKey[i]];
      }
    }
    count = kept;
    countByUser = null;
    resize(kept);
    if (dropped != null) {
      dropped.sizeFor(count);
    }
  }

  private void noteDropped(int row) {
    if (endOffset(row) > startOffset) {
      if (dropped == null) {
        dropped = new DroppedDevices(Math.max(startOffset, forgottenBelow.selfNamed()));
      }
      dropped.sizeFor(count);
      dropped.add(keyAt(row), endOffset(row));
    } else if (dropped != null) {
      dropped.leaveOutBelow(endOffset(row));
    }
  }

  private int[] earlierOf(int row) {
    int[] batches = earlier == null ? null : earlier[row];
    return batches == null ? NONE : batches;
  }

  private void setEarlier(int row, int[] batches) {
    int before = earlierOf(row).length;
    if (before + batches.length > 0) {
      if (earlier == null) {
        earlier = new int[byKey.length][];
      }
      earlier[row] = batches;
      rowsWithEarlier += Integer.signum(batches.length) - Integer.signum(before);
      earlierBatches += (batches.length - before) / BATCH_INTS;
    }
  }

  private int cell(int row, int column) {
    return rows[row * ROW_INTS + column];
  }

  private boolean isIssued(int row) {
    return cell(row, SPAN) <= SPAN_OF_ISSUED;
  }

  /** A self-named producer's checksum, or 1 plus the period of another's ID. It is 0 if unknown. */
  private int noteAt(int row) {
    return isIssued(row) ? SPAN_OF_ISSUED - cell(row, SPAN) : cell(row, CHECKSUM);
  }

  private boolean knowsSpan(int row) {
    return cell(row, SPAN) >= 0 && cell(row, SPAN) < SPAN_UNKNOWN;
  }

  private int userAt(int row) {
    return cell(row, EPOCH_AND_USER) >>> 16;
  }

  private long keyAt(int row) {
    return longAt(rows, row * ROW_INTS + KEY);
  }

  private long lastOffset(int row) {
    return longAt(rows, row * ROW_INTS + OFFSET);
  }

  /** The offset after the last batch. An empty one, from a recovery, counts as one message. */
  private long endOffset(int row) {
    return lastOffset(row) + Math.max(cell(row, RECORDS), 1);
  }

  private static long longAt(int[] ints, int at) {
    return (long) ints[at] << 32 | Integer.toUnsignedLong(ints[at + 1]);
  }

  private static void putLong(int[] ints, int at, long value) {
    ints[at] = (int) (value >> 32);
    ints[at + 1] = (int) value;
  }

  private int rowBytes() {
    return 24 + count * (4 * SPAN + 1) + 4 * ENCODED_BATCH_INTS * earlierBatches;
  }

  int encodedBytes() {
    return rowBytes();
  }

  void encode(ByteBuffer out) {
    out.putInt(ROWS_FOLLOW).putInt(user).putLong(forgottenBelow.issued());
    out.putInt(nowSeconds).putInt(count);
    for (int place = 0; place < count; place++) {
      for (int column = 0; column < SPAN; column++) {
        out.putInt(cell(byKey[place], column));
      }
      int[] batches = earlierOf(byKey[place]);
      out.put((byte) (batches.length / BATCH_INTS));
      for (int at = 0; at < batches.length; at += BATCH_INTS) {
        out.putInt(batches[at]).putInt(batches[at + 1]).putInt(batches[at + 2]);
      }
    }
  }

  /** The section of a snapshot that tells the two kinds of producer apart. */
  void encodeKinds(Encoder out) {
    out.number(forgottenBelow.selfNamed())
        .bytes(columnOf(row -> Math.max(cell(row, SPAN), SPAN_OF_ISSUED)))
        .end();
  }

  /** Reads what {@link #encodeKinds} wrote, after {@link #decode}. */
  void decodeKinds(Decoder in) {
    forgottenBelow = new ForgottenBelow(forgottenBelow.issued(), in.number());
    readColumn(in.bytes(), (row, span) -> setCell(row, SPAN, Math.max(span, SPAN_OF_ISSUED)));
    in.end();
  }

  /** Whether there are notes, and a snapshot has room for them. */
  boolean encodesNotes() {
    return count > 0 && rowBytes() + 8 * count <= MAX_ENCODED_BYTES;
  }

  /** The section of a snapshot that has each row's {@link #noteAt note}. */
  void encodeNotes(Encoder out) {
    out.bytes(columnOf(this::noteAt)).end();
  }

  /** Reads what {@link #encodeNotes} wrote, after {@link #decode}. */
  void decodeNotes(Decoder in) {
    readColumn(
        in.bytes(),
        (row, note) -> {
          if (isIssued(row)) {
            setCell(row, SPAN, SPAN_OF_ISSUED - Math.max(0, note));
          } else {
            setCell(row, CHECKSUM, note);
          }
        });
    in.end();
  }

  /** Whether a producer with an issued ID has a checksum, and a snapshot has room for them. */
  boolean encodesChecksums() {
    return rowBytes() + 12 * count <= MAX_ENCODED_BYTES
        && IntStream.range(0, count).anyMatch(row -> isIssued(row) && cell(row, CHECKSUM) != 0);
  }

  /** The section of a snapshot that has the checksums of both kinds of producer. */
  void encodeChecksums(Encoder out) {
    out.bytes(columnOf(row -> cell(row, CHECKSUM))).end();
  }

  /** Reads what {@link #encodeChecksums} wrote, after {@link #decode}. */
  void decodeChecksums(Decoder in) {
    readColumn(in.bytes(), (row, checksum) -> setCell(row, CHECKSUM, checksum));
    in.end();
  }

  /** Whether there are earlier batches, and a snapshot has room for their checksums. */
  boolean encodesEarlierChecksums() {
    return earlierBatches > 0 && rowBytes() + 12 * count + 4 * earlierBatches <= MAX_ENCODED_BYTES;
  }

  /** The section of a snapshot that has those checksums, in the order of the rows' encoding. */
  void encodeEarlierChecksums(Encoder out) {
    var cells = ByteBuffer.allocate(4 * earlierBatches);
    for (int place = 0; place < count; place++) {
      int[] batches = earlierOf(byKey[place]);
      for (int at = BATCH_CHECKSUM; at < batches.length; at += BATCH_INTS) {
        cells.putInt(batches[at]);
      }
    }
    out.bytes(cells.flip()).end();
  }

  /** Reads what {@link #encodeEarlierChecksums} wrote, after {@link #decode}. */
  void decodeEarlierChecksums(Decoder in) {
    ByteBuffer cells = in.bytes();
    require(cells.remaining() == 4 * earlierBatches, "each earlier batch has one checksum");
    for (int place = 0; place < count; place++) {
      int[] batches = earlierOf(byKey[place]);
      for (int at = BATCH_CHECKSUM; at < batches.length; at += BATCH_INTS) {
        batches[at] = cells.getInt();
      }
    }
    in.end();
  }

  private void setCell(int row, int column, int value) {
    rows[row * ROW_INTS + column] = value;
  }

  private ByteBuffer columnOf(IntUnaryOperator ofRow) {
    var cells = ByteBuffer.allocate(4 * count);
    for (int place = 0; place < count; place++) {
      cells.putInt(ofRow.applyAsInt(byKey[place]));
    }
    return cells.flip();
  }

  private void readColumn(ByteBuffer cells, IntIntConsumer toRow) {
    require(cells.remaining() == 4 * count, "a column has one cell for each producer");
    for (int place = 0; place < count; place++) {
      toRow.accept(byKey[place], cells.getInt());
    }
  }

  void decode(ByteBuffer in) {
    int first = in.getInt();
    if (first != ROWS_FOLLOW) {
      decodeFromLevel1(first, in);
      return;
    }
    wasReadWithAges = true;
    user = Math.clamp(in.getInt(), UNDECLARED, BatchSender.MAX_USER);
    forgottenBelow = ForgottenBelow.both(in.getLong());
    nowSeconds = in.getInt();
    int total = in.getInt();
    require(total >= 0 && total <= in.remaining() / (4 * SPAN), "too many producers");
    resize(total);
    for (; count < total; count++) {
      byKey[count] = count;
      for (int column = 0; column < SPAN; column++) {
        rows[count * ROW_INTS + column] = in.getInt();
      }
      rows[count * ROW_INTS + SPAN] = SPAN_UNKNOWN;
      require(count == 0 || keyAt(count - 1) < keyAt(count), "producers are out of order");
      int batchCount = in.get();
      require(batchCount >= 0 && batchCount < BATCHES_REMEMBERED, "too many batches");
      int[] batches = batchCount == 0 ? NONE : new int[batchCount * BATCH_INTS];
      Arrays.setAll(batches, at -> at % BATCH_INTS == BATCH_CHECKSUM ? 0 : in.getInt());
      setEarlier(count, batches);
    }
  }

  private void decodeFromLevel1(int total, ByteBuffer in) {
    for (int i = 0; i < total; i++) {
      long key = in.getLong();
      int place = placeOf(key);
      require(place < 0, "a producer comes twice");
      int row = addRow(key, -place - 1);
      short epoch = in.getShort();
      long next = in.getLong();
      int batchCount = in.get();
      require(batchCount > 0, "a producer has no batch");
      var producer =
          new Producer(epoch, (int) next & SEQUENCE_MASK, Math.clamp(next, 0, OLDEST_RECOGNIZED));
      int[] batches = new int[batchCount * BATCH_INTS];
      for (int at = 0; at < batches.length; at += BATCH_INTS) {
        long sequence = in.getLong();
        batches[at] = (int) (next - sequence);
        putLong(batches, at + 1, in.getLong());
        next = sequence;
      }
      set(row, producer.epoch, producer.next, producer.known, batches[0], longAt(batches, 1));
      int end = Math.min(batchCount, BATCHES_REMEMBERED) * BATCH_INTS;
      setEarlier(row, Arrays.copyOfRange(batches, BATCH_INTS, end));
      forgottenBelow =
          i == 0 ? ForgottenBelow.both(lastOffset(row)) : forgottenBelow.atMost(lastOffset(row));
    }
  }

  /**
   * Sets the time after decoding. Ages carry over from the clock of the encoding node, unless that
   * {@code isOwn}. A format that has no ages makes every producer young.
   */
  void resumeAt(long serviceMillis, boolean isOwn) {
    int encodedSeconds = nowSeconds;
    setTime(serviceMillis);
    for (int row = 0; row < count && !(isOwn && wasReadWithAges); row++) {
      // The two clocks' seconds begin at different instants, and an age must never be rounded up.
      rows[row * ROW_INTS + SECONDS] += nowSeconds - encodedSeconds + 1;
    }
  }
}
