package dev.keelson.archive;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Which objects hold a partition's archived messages. It is part of the partition's replicated
 * state, and an instance never changes.
 *
 * <p>It lists only the <i>roots</i>. Each object's head has the roots from before its upload, so
 * once eight roots of one level lie in a row, the next object takes their place, a level higher. A
 * month of uploads leaves about 24 roots, and costs no request beyond the uploads themselves.
 *
 * <p>An object is named in two steps. It is first <i>offered</i>, and only a leader that has seen
 * the offer commit confirms it. A recovery may commit an entry that the lost majority had
 * overruled, and whose object it has deleted since. That entry can only be an offer, and no leader
 * confirms the offer of another history.
 *
 * @param roots oldest first. They stay when their messages have gone, so a trim can be undone.
 * @param endByHistory where the objects end that each history has named
 * @param clockMillis the reading of the partition's own clock, at {@code serviceMillis} of this
 *     node's time in service
 * @param unbrokenFrom from here on, each object begins where the one before it ends, and none has
 *     been given up
 */
public record ArchiveIndex(
    List<ArchivedObject> roots,
    @Nullable ArchivedObject offered,
    Map<Long, Long> endByHistory,
    long clockMillis,
    long serviceMillis,
    long unbrokenFrom,
    Inherited inherited) {
  /** The offsets that a restored partition has yet to copy from the old cluster's folder. */
  public record Inherited(long fromOffset, long endOffset) {
    static final Inherited NOTHING = new Inherited(0, 0);

    public boolean isCopied() {
      return fromOffset >= endOffset;
    }
  }

  public static final ArchiveIndex EMPTY =
      new ArchiveIndex(List.of(), null, Map.of(), 0, 0, 0, Inherited.NOTHING);

  private static final int FAN_OUT = 8;

  private static final ArchivedObject NO_OBJECT =
      new ArchivedObject(new ObjectName(0, 0, 0, 0), 0, 0, 0, 0, Long.MIN_VALUE, Long.MIN_VALUE, 0);

  /** Only for describing the objects that follow these. */
  public static ArchiveIndex of(List<ArchivedObject> roots) {
    return new ArchiveIndex(roots, null, Map.of(), 0, 0, 0, Inherited.NOTHING);
  }

  /**
   * About how much room the objects before an offset take. Between two roots it goes by the
   * offsets.
   */
  public long storedBytesBefore(long offset) {
    ArchivedObject before = NO_OBJECT;
    for (ArchivedObject root : roots) {
      if (offset < root.endOffset()) {
        long from = root.level() == 0 ? root.name().firstOffset() : before.endOffset();
        double share =
            (double) Math.max(0, offset - from) / (double) Math.max(1, root.endOffset() - from);
        return before.endStoredBytes()
            + (long) (share * (double) (root.endStoredBytes() - before.endStoredBytes()));
      }
      before = root;
    }
    return before.endStoredBytes();
  }

  /** With no object yet, one that ends at offset 0. */
  public ArchivedObject last() {
    return roots.isEmpty() ? NO_OBJECT : roots.getLast();
  }

  /** The bucket has every message from the partition's start up to here. */
  public long endOffset() {
    return last().endOffset();
  }

  /** Whether the bucket has any message that an undone trim could bring back. */
  public boolean hasRestorable() {
    return endOffset() > unbrokenFrom;
  }

  /**
   * Whether messages were deleted before their upload, just after restorable ones. The next object
   * then begins with empty batches in their place.
   */
  public boolean awaitsFillerUpTo(long startOffset) {
    return hasRestorable() && endOffset() < startOffset;
  }

  /**
   * The clock by which archived messages age. Each offer sets it to its leader's reading, and in
   * between it runs with this node's time in service. So it can be late, but never early.
   */
  public long clockAt(long nowServiceMillis) {
    return clockMillis + nowServiceMillis - serviceMillis;
  }

  /** The same index, with its clock read afresh. */
  public ArchiveIndex readAt(long nowServiceMillis) {
    return withClock(clockAt(nowServiceMillis), nowServiceMillis);
  }

  /** For an index that another node has just read. */
  public ArchiveIndex receivedAt(long nowServiceMillis) {
    return withClock(clockMillis, nowServiceMillis);
  }

  private ArchiveIndex withClock(long reading, long nowServiceMillis) {
    return equals(EMPTY)
        ? this
        : new ArchiveIndex(
            roots, offered, endByHistory, reading, nowServiceMillis, unbrokenFrom, inherited);
  }

  public ArchiveIndex inheriting(long fromOffset, long endOffset) {
    var left = fromOffset < endOffset ? new Inherited(fromOffset, endOffset) : Inherited.NOTHING;
    return new ArchiveIndex(
        roots, offered, endByHistory, clockMillis, serviceMillis, unbrokenFrom, left);
  }

  public ArchiveIndex brokenBelow(long offset) {
    long from = Math.max(unbrokenFrom, offset);
    return new ArchiveIndex(
        roots, offered, endByHistory, clockMillis, serviceMillis, from, inherited);
  }

  /** For a restore, which must never confirm the old log's offer. */
  public ArchiveIndex withoutOffer() {
    return new ArchiveIndex(
        roots, null, endByHistory, clockMillis, serviceMillis, unbrokenFrom, inherited);
  }

  /** Describes the object that would come next. */
  public ArchivedObject next(
      ObjectName name, long endIndex, long bytes, long storedMillis, long maxTimeMillis) {
    ArchivedObject last = last();
    boolean isRowFull =
        roots.size() >= FAN_OUT && roots.get(roots.size() - FAN_OUT).level() == last.level();
    int level = isRowFull ? last.level() + 1 : 0;
    return new ArchivedObject(
        name,
        last.name().nonce(),
        level,
        endIndex,
        last.endBytes() + bytes,
        Math.max(storedMillis, last.storedMillis()),
        roots.stream()
            .filter(root -> root.level() < level)
            .mapToLong(ArchivedObject::maxTimeMillis)
            .reduce(maxTimeMillis, Math::max),
        last.endPackedAwayBytes());
  }

  /** Changes nothing unless the object is the first of its history to continue the last one. */
  public ArchiveIndex offer(ArchivedObject object, long leadersClockMillis, long nowServiceMillis) {
    boolean isTaken = offered != null && offered.name().history() == object.name().history();
    return isTaken || object.previousNonce() != last().name().nonce()
        ? this
        : new ArchiveIndex(
            roots,
            object,
            endByHistory,
            leadersClockMillis,
            nowServiceMillis,
            unbrokenFrom,
            inherited);
  }

  /** Changes nothing unless that object is on offer. */
  public ArchiveIndex confirm(long nonce) {
    ArchivedObject object = offered;
    if (object == null || object.name().nonce() != nonce) {
      return this;
    }
    var kept = new ArrayList<>(roots);
    kept.removeIf(root -> root.level() < object.level());
    kept.add(object);
    var ends = new HashMap<>(endByHistory);
    ends.put(object.name().history(), object.endOffset());
    long from =
        object.name().firstOffset() > endOffset() ? object.name().firstOffset() : unbrokenFrom;
    return new ArchiveIndex(
        List.copyOf(kept), null, Map.copyOf(ends), clockMillis, serviceMillis, from, inherited);
  }

  /** The roots that confirming the object can take out of the index. */
  public List<ArchivedObject> displacedBy(ArchivedObject object) {
    return roots.stream()
        .filter(root -> root.level() < object.level() || root.equals(last()))
        .toList();
  }

  /** Takes back the last confirmation. */
  public ArchiveIndex withoutLast(List<ArchivedObject> displaced) {
    var kept = new ArrayList<>(roots);
    kept.removeIf(
        root -> displaced.isEmpty() || root.endOffset() >= displaced.getFirst().endOffset());
    kept.addAll(displaced);
    var ends = new HashMap<>(endByHistory);
    ends.remove(last().name().history());
    if (!kept.isEmpty()) {
      ends.put(kept.getLast().name().history(), kept.getLast().endOffset());
    }
    return new ArchiveIndex(
        List.copyOf(kept),
        null,
        Map.copyOf(ends),
        clockMillis,
        serviceMillis,
        unbrokenFrom,
        inherited);
  }

  /**
   * Whether the object has only messages of this log, whose present history is given. Any other may
   * be the last copy of what a recovery gave up, or belong to a rival that lives on.
   */
  public boolean isOwn(ObjectName name, long history) {
    return name.history() == history || hasReached(name);
  }

  /** Whether the object's history has named objects up to its end, and so has the same messages. */
  public boolean hasReached(ObjectName name) {
    return name.endOffset() <= endByHistory.getOrDefault(name.history(), 0L);
  }

  public void write(Encoder out) {
    out.list(roots, root -> root.write(out));
    out.list(
        offered == null ? List.<ArchivedObject>of() : List.of(offered),
        object -> object.write(out));
    out.list(
        new TreeMap<>(endByHistory).entrySet(),
        end -> out.number(end.getKey()).number(end.getValue()));
    out.number(clockMillis).number(serviceMillis).number(unbrokenFrom);
    out.tagged(
            1,
            inherited,
            Inherited.NOTHING,
            left -> out.number(left.fromOffset).number(left.endOffset))
        .end();
  }

  public static ArchiveIndex read(Decoder in) {
    List<ArchivedObject> roots = in.list(() -> ArchivedObject.read(in));
    List<ArchivedObject> offers = in.list(() -> ArchivedObject.read(in));
    var ends = new HashMap<Long, Long>();
    in.list(() -> Map.entry(in.number(), in.number()))
        .forEach(end -> ends.put(end.getKey(), end.getValue()));
    ArchivedObject offered = offers.isEmpty() ? null : offers.getFirst();
    return in.end(
        new ArchiveIndex(
            roots,
            offered,
            Map.copyOf(ends),
            in.number(),
            in.number(),
            in.number(),
            in.tagged(1, () -> new Inherited(in.number(), in.number()), Inherited.NOTHING)));
  }
}
