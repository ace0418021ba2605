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
    progress.write(out).number(budgetNanos).flag(wantsSpreads);
    return out.ignorable(1, progress.horizon(), Horizon.NONE, each -> each.write(out))
        .end()
        .written();
  }

  static PartitionQuestion decode(ByteBuffer bytes) {
    var in = new Decoder(bytes);
    long partitionId = in.number();
    KeyQuestion question = KeyQuestion.read(in);
    SearchProgress progress = SearchProgress.read(in);
    long budgetNanos = Math.clamp(in.number(), 0, KeyReads.BUDGET_NANOS);
    boolean wantsSpreads = in.flag();
    Horizon horizon = in.tagged(1, () -> Horizon.read(in), Horizon.NONE);
    return in.end(
        new PartitionQuestion(
            partitionId, question, progress.with(horizon), budgetNanos, wantsSpreads));
  }
}
