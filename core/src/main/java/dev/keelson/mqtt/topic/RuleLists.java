package dev.keelson.mqtt.topic;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The lists of topic rules by which some messages may have been stored.
 *
 * @param all the oldest first, and with this node's {@code own}
 */
public record RuleLists(TopicMap own, List<TopicMap> all) {
  public boolean areSeveral() {
    return all.size() > 1;
  }

  /** The newest first. */
  public Stream<TopicMap> others() {
    return all.reversed().stream().filter(each -> !each.equals(own));
  }

  /** The streams whose messages may match a filter by any list, or null if any stream's may. */
  public @Nullable Set<String> streamsFor(TopicFilter filter) {
    var streams = new TreeSet<String>();
    for (TopicMap list : all) {
      Set<String> some = list.streamsFor(filter);
      if (some == null) {
        return null;
      }
      streams.addAll(some);
    }
    return streams;
  }

  /** For many streams, since the rules are searched only once. */
  public Predicate<String> mayMatch(TopicFilter filter) {
    Set<String> streams = streamsFor(filter);
    return streams == null ? _ -> true : streams::contains;
  }

  /**
   * Gives a message the topic that it was published to, if a list leads from that to its place. Any
   * other gets the first wanted topic that a list makes of it, with its stream's bare name last.
   */
  public StoredMessage withTopic(StoredMessage stored, Predicate<String> isWanted) {
    List<String> topics =
        Stream.concat(Stream.of(own), others()).map(list -> list.topicOf(stored)).toList();
    ApplicationMessage message = stored.message();
    String published =
        message.cameByMqtt() || message.text(ApplicationMessage.TOPIC) != null
            ? stored.asPublished().message().topic()
            : "";
    if (topics.contains(published)) {
      return stored.on(published);
    }
    return topics.stream()
        .filter(isWanted)
        .min(Comparator.comparing(topic -> topic.equals(stored.place().stream())))
        .map(stored::on)
        .orElse(stored);
  }
}
