package dev.keelson.mqtt;

import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.door.Subscriptions;
import dev.keelson.mqtt.deliver.Coverage;
import dev.keelson.mqtt.deliver.Interest;
import dev.keelson.mqtt.deliver.Subscriber;
import dev.keelson.mqtt.publish.SpareProducers;
import dev.keelson.mqtt.publish.Unreleased;
import dev.keelson.mqtt.topic.RuleLists;
import dev.keelson.schema.Decoder;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The subscriptions in a session's contents, which {@link Conversation} writes, for the session's
 * keeper.
 *
 * @param coverage see {@link Subscriber#setCoverage}
 */
record SavedSubscriptions(List<Interest> interests, @Nullable Map<String, List<String>> coverage) {
  static final int COVERAGE_TAG = 3;

  static SavedSubscriptions in(ByteBuffer contents) {
    if (!contents.hasRemaining()) {
      return new SavedSubscriptions(List.of(), null);
    }
    var in = new Decoder(contents.duplicate());
    new Unreleased(new SpareProducers()).read(in);
    List<Interest> interests = in.tagged(1, () -> Subscriber.interestsIn(in), List.of());
    var _ = in.tagged(2, () -> in.list(in::integer));
    return new SavedSubscriptions(interests, in.tagged(COVERAGE_TAG, () -> Coverage.read(in)));
  }

  static Subscriptions describe(ByteBuffer contents, Metadata metadata, RuleLists lists) {
    if (!contents.hasRemaining()) {
      return Subscriptions.NONE;
    }
    var in = new Decoder(contents.duplicate());
    new Unreleased(new SpareProducers()).read(in);
    return in.tagged(
        1, () -> Subscriber.progressIn(in).describe(metadata, lists), Subscriptions.NONE);
  }

  /** The filters of the shared subscriptions. */
  static List<String> sharesIn(ByteBuffer contents) {
    return in(contents).interests.stream().filter(Interest::isShared).map(Interest::text).toList();
  }
}
