package dev.keelson.mqtt;

import dev.keelson.mqtt.deliver.Coverage;
import dev.keelson.mqtt.deliver.Interest;
import dev.keelson.mqtt.deliver.Subscriber;
import dev.keelson.mqtt.publish.SpareProducers;
import dev.keelson.mqtt.publish.Unreleased;
import dev.keelson.schema.Decoder;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The subscriptions in a session's contents, which {@link Conversation} writes, for the session's
 * keeper.
 *
 * @param coverage see {@link Subscriber#setCoverage}
 */
record SavedSubscriptions(
    Subscriber.Outline outline, @Nullable Map<String, List<String>> coverage) {
  static final int COVERAGE_TAG = 3;
  private static final Subscriber.Outline NONE = new Subscriber.Outline(List.of(), 0, Set.of());

  static SavedSubscriptions in(ByteBuffer contents) {
    if (!contents.hasRemaining()) {
      return new SavedSubscriptions(NONE, null);
    }
    var in = new Decoder(contents.duplicate());
    new Unreleased(new SpareProducers()).read(in);
    Subscriber.Outline outline = in.tagged(1, () -> Subscriber.Outline.read(in), NONE);
    var _ = in.tagged(2, () -> in.list(in::integer));
    return new SavedSubscriptions(outline, in.tagged(COVERAGE_TAG, () -> Coverage.read(in)));
  }

  /** The filters of the shared subscriptions. */
  static List<String> sharesIn(ByteBuffer contents) {
    return in(contents).outline.interests().stream()
        .filter(Interest::isShared)
        .map(Interest::text)
        .toList();
  }
}
