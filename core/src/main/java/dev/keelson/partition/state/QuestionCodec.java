package dev.keelson.partition.state;

import dev.keelson.partition.Outcome;
import dev.keelson.partition.ProducerAnswer;
import dev.keelson.partition.ProducerQuestion;
import dev.keelson.partition.ProducerQuestion.Kind;
import java.nio.ByteBuffer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;

/**
 * How a {@link ProducerQuestion} and its answer travel. No other class knows this.
 *
 * <p>A question takes the path of a publish, for its forwarding, its ReadIndex and its place among
 * the producer's batches. It is a batch without records whose producer epoch is the question's
 * code, and its answer is an {@link Outcome}.
 */
public final class QuestionCodec {
  private static final Kind[] KINDS = Kind.values();
  private static final Outcome FENCED = new Outcome.Refused(Outcome.Reason.FENCED);

  private static final ByteBuffer HEADER =
      MemoryRecords.withIdempotentRecords(
              Compression.NONE, 0, (short) 0, 0, new SimpleRecord(0, new byte[0]))
          .buffer()
          .limit(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);

  private QuestionCodec() {}

  private static int codeOf(Kind kind) {
    return switch (kind) {
      case NEXT_IF_NONE_IS_MISSING -> 0;
      case MOST_MESSAGES -> 2;
      case MESSAGES_FROM -> 3;
      case NEXT -> 4;
      case LEAST_MESSAGES -> 5;
      case HAS_NUMBER -> 6;
      case CLOSE -> 7;
      case DEVICES -> 8;
      case MOST_MESSAGES_FROM -> 9;
    };
  }

  /**
   * Where numbers are not spread, the ordinary rule for sequences answers, and would take any epoch
   * but 0 for a producer that begins again.
   */
  public static ByteBuffer batchOf(
      ProducerQuestion question, long producerKey, int spread, long metadataVersion) {
    short epoch = (short) (spread > 1 ? codeOf(question.kind()) : 0);
    ByteBuffer batch = Payload.selfNamed(producerKey, epoch, question.number(), HEADER);
    Unstamped.setJudgedLongBefore(batch, metadataVersion);
    return batch;
  }

  /** Null for any other payload than a question about numbers that are spread. */
  public static @Nullable ProducerQuestion questionIn(ByteBuffer payload) {
    if (Payload.hasRecords(payload) || Unstamped.spread(payload) <= 1) {
      return null;
    }
    int code = Payload.producerEpoch(payload);
    int number = Payload.sequence(payload);
    if (code == 0 && number != ProducerQuestion.NO_NUMBER) {
      return null; // The header of a real batch, whose sender asks whether it is saved.
    }
    for (Kind kind : KINDS) {
      if (codeOf(kind) == code) {
        return new ProducerQuestion(kind, number);
      }
    }
    return null;
  }

  public static Outcome outcomeOf(ProducerAnswer answer) {
    return switch (answer) {
      case ProducerAnswer.Value(int value) -> new Outcome.OutOfSequence(value);
      case ProducerAnswer.AtLeast(int next) -> new Outcome.Used(next);
      case ProducerAnswer.Unfinished _, ProducerAnswer.Stale _ -> FENCED;
      case ProducerAnswer.Unavailable _ -> new Outcome.Refused(Outcome.Reason.OVERLOADED);
    };
  }

  public static ProducerAnswer answerIn(Outcome outcome, ProducerQuestion question) {
    return switch (outcome) {
      case Outcome.OutOfSequence(int value) -> new ProducerAnswer.Value(value);
      case Outcome.Used _ when question.kind() == Kind.MOST_MESSAGES_FROM ->
          new ProducerAnswer.Value(ProducerQuestion.NO_NUMBER);
      case Outcome.Used _ when question.searchesLog() -> new ProducerAnswer.Value(0);
      case Outcome.Used(int next) -> new ProducerAnswer.AtLeast(next);
      case Outcome.Refused _ when outcome.equals(FENCED) ->
          question.kind() == Kind.NEXT_IF_NONE_IS_MISSING
              ? new ProducerAnswer.Unfinished()
              : new ProducerAnswer.Stale();
      case Outcome.Refused _,
          Outcome.Unknown _,
          Outcome.Saved _,
          Outcome.Duplicate _,
          Outcome.Reused _ ->
          new ProducerAnswer.Unavailable();
    };
  }
}
