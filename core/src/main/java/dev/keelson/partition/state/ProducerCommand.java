package dev.keelson.partition.state;

import dev.keelson.partition.BatchSender;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A command that changes which producers a partition remembers. */
public sealed interface ProducerCommand extends PartitionCommand {

  /** Forgets all producers but the {@code kept} most recent. Only old logs have it. */
  record ForgetProducers(int kept) implements ProducerCommand {}

  /** Drops idle producers from memory. */
  record ForgetIdle(ForgottenBelow below) implements ProducerCommand {}

  /**
   * Forgets a producer that the leader does not know. The leader may have forgotten it ahead of an
   * entry that a recovery then gave up, or a follower may have kept it.
   */
  record ForgetProducer(long key) implements ProducerCommand {}

  /**
   * The producers that are new from here on belong to {@link BatchSender#user}. From the first such
   * entry on, producers are forgotten only by command, and a batch that does not follow the
   * producer's last one is no proof that earlier numbers are saved.
   */
  record ProducersOf(int user) implements ProducerCommand {}

  /**
   * This self-named producer's next number is 0, whatever the log has of it, unless it is in
   * memory. It needs feature level 7.
   */
  record RestartProducer(long key) implements ProducerCommand {}

  @Override
  default ByteBuffer encode() {
    return switch (this) {
      case ForgetProducers(int kept) -> PartitionCommand.of(1, new Encoder().bits(kept));
      case ProducersOf(int user) -> PartitionCommand.of(4, new Encoder().bits(user));
      case ForgetProducer(long key) -> PartitionCommand.of(5, new Encoder().bits(key));
      case ForgetIdle(ForgottenBelow below) ->
          PartitionCommand.of(
              6, new Encoder().number(below.issued()).number(below.selfNamed()).end());
      case RestartProducer(long key) -> PartitionCommand.of(45, new Encoder().bits(key).end());
    };
  }

  static @Nullable ProducerCommand read(int kind, Decoder in) {
    return switch (kind) {
      case 1 -> new ForgetProducers(Math.clamp(in.bits(), 0, Integer.MAX_VALUE));
      case 4 -> new ProducersOf(Math.clamp(in.bits(), 0, BatchSender.MAX_USER));
      case 5 -> new ForgetProducer(in.bits());
      case 6 -> in.end(new ForgetIdle(new ForgottenBelow(in.number(), in.number())));
      case 45 -> in.end(new RestartProducer(in.bits()));
      default -> null;
    };
  }
}
