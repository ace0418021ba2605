package dev.keelson.door;

import dev.keelson.cluster.metadata.Topic;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Tells whether a message would find its number used, and stores nothing. */
public final class UsedNumbers {
  private UsedNumbers() {}

  /** The answer is empty if one of the key's partitions cannot give one now. */
  public static void ask(
      ClientSession session,
      String stream,
      @Nullable ByteBuffer key,
      Numbering numbering,
      Consumer<Optional<Boolean>> done) {
    Topic topic = session.door().cluster.metadata().topic(stream);
    if (topic == null) {
      done.accept(Optional.of(false));
    } else {
      new Survey(session, topic, OfferedBatch.ANY_PARTITION, numbering)
          .askIfUsed(Utils.toNullableArray(key), done);
    }
  }
}
