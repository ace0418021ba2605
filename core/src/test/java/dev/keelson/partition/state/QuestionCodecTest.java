package dev.keelson.partition.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.partition.BatchSender;
import dev.keelson.partition.ProducerQuestion;
import dev.keelson.partition.ProducerQuestion.Kind;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class QuestionCodecTest {
  private static final long KEY = -77;

  @ParameterizedTest
  @CsvSource({"NEXT_IF_NONE_IS_MISSING,0", "MOST_MESSAGES,2", "MESSAGES_FROM,3", "NEXT,4"})
  void aQuestionThatAnEarlierReleaseKnowsKeepsItsCode(Kind kind, short code) {
    ByteBuffer payload = payloadOf(new ProducerQuestion(kind, ProducerQuestion.NO_NUMBER), 6);

    assertThat(Payload.producerEpoch(payload)).isEqualTo(code);
    assertThat(Payload.isSelfNamed(payload)).isTrue();
    assertThat(Payload.hasRecords(payload)).isFalse();
  }

  @ParameterizedTest
  @EnumSource
  void eachKindIsReadAsItWasWritten(Kind kind) {
    var question = new ProducerQuestion(kind, ProducerQuestion.NO_NUMBER);

    assertThat(QuestionCodec.questionIn(payloadOf(question, 6))).isEqualTo(question);
  }

  @Test
  void whereNumbersAreNotSpreadAQuestionHasEpochZero() {
    assertThat(Payload.producerEpoch(payloadOf(ProducerQuestion.NEXT, 1))).isZero();
  }

  @Test
  void theHeaderOfARealBatchIsNoQuestion() {
    ByteBuffer header = payloadOf(new ProducerQuestion(Kind.NEXT_IF_NONE_IS_MISSING, 41), 6);

    assertThat(QuestionCodec.questionIn(header)).isNull();
  }

  private static ByteBuffer payloadOf(ProducerQuestion question, int spread) {
    var asker = new BatchSender(0, true, spread, 0);
    return Payload.of(KEY, asker, QuestionCodec.batchOf(question, KEY, spread, 9));
  }
}
