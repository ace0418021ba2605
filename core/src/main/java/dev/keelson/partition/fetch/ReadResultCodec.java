package dev.keelson.partition.fetch;

import dev.keelson.partition.Extent;
import dev.keelson.partition.ReadHistory;
import dev.keelson.partition.ReadHistory.Recovery;
import dev.keelson.partition.ReadResult;
import dev.keelson.partition.ReadResult.Batches;
import dev.keelson.partition.ReadResult.OutOfRange;
import dev.keelson.partition.ReadResult.Unavailable;
import dev.keelson.partition.replica.RaftCodec;
import dev.keelson.partition.state.Payload;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The reply to a forwarded read: flags, the start and end offsets, the history, and the batches. An
 * empty reply is {@link Unavailable}.
 */
final class ReadResultCodec {
  private static final int OUT_OF_RANGE = 1;

  private static final int HAS_HISTORY = 2;

  /** 0.6.0 neither sets nor reads this. */
  private static final int END_IS_UNKNOWN = 4;

  private static final int RECOVERY_BYTES = 28;

  private ReadResultCodec() {}

  static ByteBuffer encode(ReadResult result) {
    return switch (result) {
      case Batches(var batches, long start, long end, _, var history, boolean isEndKnown) ->
          encode(HAS_HISTORY | (isEndKnown ? 0 : END_IS_UNKNOWN), start, end, history, batches);
      case OutOfRange(long start, long end, var history) ->
          encode(HAS_HISTORY | OUT_OF_RANGE, start, end, history, List.of());
      case Unavailable _ -> ByteBuffer.allocate(0);
    };
  }

  /** The layout of a reply with no batches, after the stable offset or -1, and a flag. */
  static ByteBuffer encodeExtent(@Nullable Extent extent) {
    if (extent == null) {
      return ByteBuffer.allocate(0);
    }
    ByteBuffer rest =
        encode(new OutOfRange(extent.startOffset(), extent.endOffset(), extent.history()));
    return ByteBuffer.allocate(Long.BYTES + 1 + rest.remaining())
        .putLong(extent.stableOffset().orElse(-1))
        .put((byte) (extent.hasEveryKey() ? 1 : 0))
        .put(rest)
        .flip();
  }

  static Optional<Extent> decodeExtent(ByteBuffer in) {
    if (!in.hasRemaining()) {
      return Optional.empty();
    }
    long stable = in.getLong();
    boolean hasEveryKey = in.get() != 0;
    return decode(in) instanceof OutOfRange(long start, long end, var history)
        ? Optional.of(
            new Extent(
                start,
                stable < 0 ? OptionalLong.empty() : OptionalLong.of(stable),
                end,
                history,
                hasEveryKey))
        : Optional.empty();
  }

  private static ByteBuffer encode(
      int flags, long start, long end, ReadHistory history, List<ByteBuffer> batches) {
    int bytes = batches.stream().mapToInt(batch -> 4 + batch.remaining()).sum();
    var out = ByteBuffer.allocate(25 + RECOVERY_BYTES * history.recoveries().size() + bytes);
    out.put((byte) flags).putLong(start).putLong(end);
    out.putInt(history.epoch()).putInt(history.recoveries().size());
    for (Recovery each : history.recoveries()) {
      out.putInt(each.keptEpoch()).putLong(each.safeOffset());
      out.putLong(each.keptOffset()).putLong(each.resumeOffset());
    }
    batches.forEach(batch -> out.putInt(batch.remaining()).put(batch.duplicate()));
    return out.flip();
  }

  static ReadResult decode(ByteBuffer in) {
    if (!in.hasRemaining()) {
      return new Unavailable();
    }
    int flags = in.get();
    long start = in.getLong();
    long end = in.getLong();
    ReadHistory history = (flags & HAS_HISTORY) != 0 ? decodeHistory(in) : ReadHistory.UNTOLD;
    if ((flags & OUT_OF_RANGE) != 0) {
      return new OutOfRange(start, end, history);
    }
    var batches = new ArrayList<ByteBuffer>();
    while (in.hasRemaining()) {
      batches.add(RaftCodec.sized(in));
      Payload.requireValidBatch(batches.getLast());
    }
    return new Batches(batches, start, end, false, history, (flags & END_IS_UNKNOWN) == 0);
  }

  private static ReadHistory decodeHistory(ByteBuffer in) {
    int epoch = in.getInt();
    var recoveries = new ArrayList<Recovery>();
    for (int count = in.getInt(); count > 0; count--) {
      recoveries.add(new Recovery(in.getInt(), in.getLong(), in.getLong(), in.getLong()));
    }
    return new ReadHistory(epoch, recoveries);
  }
}
