package dev.keelson.keys;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;

/** One call's part in one partition. {@code wantsSpreads} if its stream's keys have ever moved. */
record PartitionQuestion(
    long partitionId,
    KeyQuestion question,
    SearchProgress progress,
    long budgetNanos,
    boolean wantsSpreads) {

  ByteBuffer encode() {
    Encoder out = question.write(new Encoder().number(partitionId));
    return progress.write(out).number(budgetNanos).flag(wantsSpreads).end().written();
  }

  static PartitionQuestion decode(ByteBuffer bytes) {
    var in = new Decoder(bytes);
    return in.end(
        new PartitionQuestion(
            in.number(),
            KeyQuestion.read(in),
            SearchProgress.read(in),
            Math.clamp(in.number(), 0, KeyReads.BUDGET_NANOS),
            in.flag()));
  }
}
