package dev.keelson.keys;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * What one call has found in one partition.
 *
 * @param messages in the order of their offsets
 * @param wasRewound a recovery has taken the search back, so messages may come again
 * @param missedExpired messages expired before the search came to them
 * @param isWhole the partition is known to have the last message of every key that it ever had
 */
record PartitionAnswer(
    Ending ending,
    SearchProgress progress,
    List<KeyMessage> messages,
    boolean wasRewound,
    boolean missedExpired,
    boolean isWhole) {

  static PartitionAnswer unavailable(SearchProgress progress) {
    return new PartitionAnswer(Ending.UNAVAILABLE, progress, List.of(), false, false, false);
  }

  PartitionAnswer with(List<KeyMessage> others) {
    return new PartitionAnswer(ending, progress, others, wasRewound, missedExpired, isWhole);
  }

  /** Keeps only what gives the first message its place in the order. */
  PartitionAnswer withoutContents() {
    return messages.isEmpty() ? this : with(List.of(messages.getFirst().withoutContent()));
  }

  long heapBytes() {
    return messages.stream().mapToLong(KeyMessage::heapBytes).sum();
  }

  ByteBuffer encode() {
    Encoder out = progress.write(new Encoder().constant(ending));
    return out.list(messages, each -> each.write(out))
        .flag(wasRewound)
        .flag(missedExpired)
        .flag(isWhole)
        .ignorable(1, progress.horizon(), Horizon.NONE, each -> each.write(out))
        .end()
        .written();
  }

  static PartitionAnswer decode(ByteBuffer bytes) {
    var in = new Decoder(bytes);
    Ending ending = in.constant(Ending.values());
    SearchProgress progress = SearchProgress.read(in);
    List<KeyMessage> messages = in.list(() -> KeyMessage.read(in));
    boolean wasRewound = in.flag();
    boolean missedExpired = in.flag();
    boolean isWhole = in.flag();
    Horizon horizon = in.tagged(1, () -> Horizon.read(in), Horizon.NONE);
    return in.end(
        new PartitionAnswer(
            ending, progress.with(horizon), messages, wasRewound, missedExpired, isWhole));
  }
}
