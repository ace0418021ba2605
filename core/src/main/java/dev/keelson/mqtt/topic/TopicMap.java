package dev.keelson.mqtt.topic;

import dev.keelson.cluster.metadata.Hash;
import dev.keelson.cluster.metadata.Topic;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which stream and key a topic stands for. The first rule that matches decides. With none, the
 * topic's first level names the stream, and the rest is the key. A leading slash is passed over. A
 * topic that begins with a dollar sign asks for a server's own feature, so it goes nowhere unless a
 * rule maps it.
 */
public record TopicMap(List<TopicRule> rules) {
  public static final TopicMap DEFAULT = new TopicMap(List.of());

  private static final String SYS = "$SYS";

  /** It follows the operator's rules. A Mosquitto bridge says there whether it is connected. */
  private static final TopicRule BRIDGES =
      new TopicRule(TopicFilter.of(SYS + "/broker/connection/+/state"), 3, "mqtt-bridges");

  /** Nodes of different releases compare it. */
  public long digest() {
    return Hash.of(
        rules.stream()
            .map(rule -> rule.filter() + "=" + rule.stream() + "@" + rule.keyLevel())
            .collect(Collectors.joining(",")));
  }

  /** Null if no rule matches, and the first level cannot be a stream's name. */
  public @Nullable Destination destinationOf(String topic) {
    return destinationOf(topic, false);
  }

  private @Nullable Destination destinationOf(String topic, boolean isStored) {
    List<String> levels = rules.isEmpty() ? List.of() : TopicFilter.levelsOf(topic);
    for (int i = 0; i < rules.size(); i++) {
      TopicRule rule = rules.get(i);
      if (rule.filter().matches(levels)) {
        return new Destination(
            rule.stream(), rule.keyLevel() < 0 ? topic : levels.get(rule.keyLevel()));
      }
    }
    if (topic.startsWith(SYS) && BRIDGES.filter().matches(TopicFilter.levelsOf(topic))) {
      return new Destination(BRIDGES.stream(), TopicFilter.levelsOf(topic).get(BRIDGES.keyLevel()));
    }
    int start = topic.startsWith("/") ? 1 : 0;
    int slash = topic.indexOf('/', start);
    String level = topic.substring(start, slash < 0 ? topic.length() : slash);
    String stream = isStored || !level.startsWith("$") ? streamNamedBy(level) : null;
    return stream == null
        ? null
        : new Destination(stream, slash < 0 ? null : topic.substring(slash + 1));
  }

  /**
   * Releases up to 0.5.0 filed {@code $NAME/KEY} in the stream {@code NAME}. Those messages keep
   * their topics, and the sessions that were saved then still get them.
   */
  private static @Nullable String streamNamedBy(String level) {
    boolean hasSign = level.startsWith("$") && !level.equals(SYS) && !level.equals("$share");
    String name = hasSign ? level.substring(1) : level;
    return Topic.isValidName(name) ? name : null;
  }

  /** Whether the filter begins with a dollar sign, and no topic that is served can match it. */
  public boolean isUnserved(TopicFilter filter) {
    return filter.levels().getFirst().startsWith("$") && rulesFor(filter).findAny().isEmpty();
  }

  /** The rules that map some topic that the filter matches, in their order. */
  private Stream<TopicRule> rulesFor(TopicFilter filter) {
    return Stream.concat(rules.stream(), Stream.of(BRIDGES))
        .filter(rule -> rule.filter().overlaps(filter.levels()))
        .filter(rule -> isForServers(rule.filter()) == isForServers(filter));
  }

  private static boolean isForServers(TopicFilter filter) {
    return filter.levels().getFirst().startsWith("$");
  }

  /**
   * The topic of a stored message: the first that leads back to its stream and key, of the one that
   * it names, those that the rules give, and {@code STREAM/KEY}. So whoever may write to one stream
   * cannot pose as another's topic. If the key fits in no topic, it is left out.
   */
  String topicOf(Destination place, @Nullable String named) {
    if (named != null && leadsTo(named, place)) {
      return named;
    }
    for (TopicRule rule : rules) {
      if (place.key() != null
          && rule.stream().equals(place.stream())
          && leadsTo(rule.topicFor(place.key()), place)) {
        return rule.topicFor(place.key());
      }
    }
    return leadsTo(place.plainTopic(), place) ? place.plainTopic() : place.stream();
  }

  public String topicOf(StoredMessage stored) {
    return topicOf(stored.place(), stored.message().text(ApplicationMessage.TOPIC));
  }

  /**
   * Gives a message its topic as a header, unless that is {@code STREAM/KEY} and would be read so.
   */
  public ApplicationMessage withTopic(ApplicationMessage message, Destination to) {
    String topic = message.topic();
    boolean isImplied =
        topic.equals(to.plainTopic()) && (rules.isEmpty() || topic.equals(topicOf(to, null)));
    return isImplied ? message : message.with(ApplicationMessage.TOPIC, topic);
  }

  private boolean leadsTo(String topic, Destination place) {
    return topic.length() <= TopicFilter.MAX_CHARS
        && TopicFilter.isTopic(topic)
        && place.equals(destinationOf(topic, true));
  }

  /** The streams whose messages may match a filter, or null if any stream's may. */
  public @Nullable Set<String> streamsFor(TopicFilter filter) {
    var streams = new TreeSet<String>();
    boolean isAllMapped = false;
    for (Iterator<TopicRule> each = rulesFor(filter).iterator(); !isAllMapped && each.hasNext(); ) {
      TopicRule rule = each.next();
      streams.add(rule.stream());
      isAllMapped = rule.filter().covers(filter);
    }
    String first = filter.levels().get(streamLevelOf(filter));
    if (TopicFilter.isWildcard(first)) {
      // A record whose key fits in no topic has its stream's name as its topic.
      return isAllMapped && !filter.matches(List.of(first)) ? streams : null;
    }
    String named = isAllMapped ? null : streamNamedBy(first);
    if (named != null) {
      streams.add(named);
    }
    return streams;
  }

  private static int streamLevelOf(TopicFilter filter) {
    return filter.levels().size() > 1 && filter.levels().getFirst().isEmpty() ? 1 : 0;
  }

  /** Filters for parts of what this one matches: by each of these streams, and by each rule. */
  public Stream<TopicFilter> partsOf(TopicFilter filter, Stream<String> streams) {
    int level = streamLevelOf(filter);
    return Stream.concat(
        TopicFilter.isWildcard(filter.levels().get(level))
            ? streams.map(each -> filter.naming(level, each))
            : Stream.empty(),
        rulesFor(filter).map(TopicRule::filter));
  }
}
