package dev.keelson.partition.state;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.stream.LongStream;

/** The highest {@link Fence} of each lane. It never changes, and only raised lanes take room. */
public final class Fences {
  public static final Fences NONE = new Fences(LongStream.empty());

  private final long[] raised;

  private Fences(LongStream raised) {
    this.raised = raised.toArray();
  }

  public long in(int lane) {
    for (long fence : raised) {
      if (Fence.laneOf(fence) == lane) {
        return fence;
      }
    }
    return Fence.first(lane);
  }

  public Fences with(long fence) {
    LongStream others =
        LongStream.of(raised).filter(each -> Fence.laneOf(each) != Fence.laneOf(fence));
    return new Fences(LongStream.concat(others, LongStream.of(fence)));
  }

  public Encoder write(Encoder out) {
    return out.list(LongStream.of(raised).boxed().toList(), out::number);
  }

  public static Fences read(Decoder in) {
    return new Fences(in.list(in::number).stream().mapToLong(Long::longValue));
  }
}
