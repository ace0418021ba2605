package dev.keelson.partition.fetch;

import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.milestone.Milestones;
import dev.keelson.peer.transport.Service;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Something of a partition's state that its leader tells any node, once it is confirmed. */
public record LeaderFact<T>(
    Service service,
    BiConsumer<LeaderHandle, Consumer<@Nullable T>> lookUp,
    BiFunction<T, Encoder, Encoder> write,
    Function<Decoder, T> read) {
  public static final LeaderFact<Milestones> MILESTONES =
      new LeaderFact<>(
          Service.MILESTONES, LeaderHandle::milestones, Milestones::write, Milestones::read);

  public static final LeaderFact<Integer> CLOSED_AT =
      new LeaderFact<>(
          Service.CLOSED_AT,
          LeaderHandle::closedAt,
          (count, out) -> out.number(count.intValue()),
          Decoder::integer);
}
