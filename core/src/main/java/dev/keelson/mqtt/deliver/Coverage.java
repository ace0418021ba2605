package dev.keelson.mqtt.deliver;

import static java.util.Objects.requireNonNullElse;
import static org.apache.kafka.common.acl.AclOperation.READ;

import dev.keelson.access.Rights;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.mqtt.topic.Destination;
import dev.keelson.mqtt.topic.TopicFilter;
import dev.keelson.mqtt.topic.TopicMap;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * Which streams a session's subscriptions follow.
 *
 * <p>No offset says where a right began. So a <i>whole</i> subscription follows every stream that
 * its filter can match, whatever the rights do later, and each message is judged as it is sent. To
 * make one, the client must be allowed to read all those streams.
 *
 * <p>A <i>narrowed</i> subscription follows only the streams that the client could read when it was
 * narrowed, and those that the client may read when they appear. Only a session that ends with its
 * connection can make one. The others were saved by release 0.5.0 or earlier.
 */
public final class Coverage {
  static final int MAX_PARTITIONS = 10_000;

  /** A deleted stream may be restored, so its name is forgotten only beyond this many. */
  private static final int MAX_NAMES = 1_024;

  private static final int MAX_ADVISED = 3;
  private static final int MAX_HIDDEN_PARTITIONS = 256;

  /** What a subscription would follow if it were made now, with the partitions' streams. */
  record Reach(boolean isWhole, NavigableMap<Long, String> partitions) {}

  /** The streams that narrowed subscriptions are to follow from now on, by their filters. */
  public record Growth(Map<String, Set<String>> streams, boolean opensAnOldStream) {}

  private final Cluster cluster;
  private final TopicMap topics;
  private final Rights rights;

  /** The names of the streams that each narrowed subscription follows. */
  private final Map<String, Set<String>> narrowed = new TreeMap<>();

  /** The subscriptions that an earlier release has saved, until their narrowing is final. */
  private final Set<String> unjudged = new HashSet<>();

  /** The narrowed subscriptions that this connection has made, and that end with it. */
  private final Set<String> fleeting = new HashSet<>();

  public Coverage(Cluster cluster, TopicMap topics, Rights rights) {
    this.cluster = cluster;
    this.topics = topics;
    this.rights = rights;
  }

  /** Whether some message that the client may read could match. */
  boolean mayReadSome(TopicFilter filter) {
    Destination only = filter.hasWildcard() ? null : topics.destinationOf(filter.toString());
    if (only != null) {
      return rights.allowKey(READ, only.stream(), requireNonNullElse(only.key(), ""));
    }
    Set<String> streams = topics.streamsFor(filter);
    return streams == null
        || streams.isEmpty()
        || streams.stream().anyMatch(each -> rights.allowSomeKey(READ, each));
  }

  /** Whether the client may read some keys, at least, of every stream that could match. */
  public boolean mayReadEach(TopicFilter filter) {
    Set<String> streams = topics.streamsFor(filter);
    return streams == null
        ? rights.allowSomeKeyOfEveryStream(READ)
        : streams.stream().allMatch(each -> rights.allowSomeKey(READ, each));
  }

  /** A few filters that overlap this one, and for which the client has the rights. */
  List<String> adviceFor(TopicFilter filter) {
    return topics
        .partsOf(filter, readableStreamsOf(filter).map(Topic::name).sorted())
        .filter(this::mayReadEach)
        .map(TopicFilter::toString)
        .distinct()
        .limit(MAX_ADVISED)
        .toList();
  }

  /** {@code exists} says whether the session has this subscription already. */
  Reach reachOf(Interest interest, boolean exists) {
    boolean isWhole =
        (exists && !narrowed.containsKey(interest.text())) || mayReadEach(interest.filter());
    return new Reach(
        isWhole,
        partitionsOf(
            isWhole ? streamsOf(interest.filter()) : readableStreamsOf(interest.filter())));
  }

  void onSubscribed(Interest interest, Reach reach, boolean isNew) {
    if (reach.isWhole) {
      onUnsubscribed(interest.text());
      return;
    }
    follow(interest.text(), reach.partitions.values());
    if (isNew) {
      fleeting.add(interest.text());
    }
  }

  void onUnsubscribed(String text) {
    narrowed.remove(text);
    unjudged.remove(text);
    fleeting.remove(text);
  }

  /**
   * Looks for more streams that narrowed subscriptions should follow. This changes nothing, since
   * the caller must first make sure that the rights were known meanwhile.
   *
   * @param hasPlace whether a subscription knows where to begin in a stream: it is new, or the
   *     session has an offset there
   */
  public Growth growthOf(Collection<Interest> interests, BiPredicate<Interest, Topic> hasPlace) {
    var streams = new TreeMap<String, Set<String>>();
    boolean opensAnOldStream = false;
    for (Interest each : interests) {
      String text = each.text();
      boolean isUnjudged = unjudged.contains(text);
      if (isUnjudged ? mayReadEach(each.filter()) : !narrowed.containsKey(text)) {
        continue;
      }
      var more = new TreeSet<String>();
      Set<String> followed = narrowed.getOrDefault(text, Set.of());
      for (Topic stream : readableStreamsOf(each.filter()).toList()) {
        if (isUnjudged || hasPlace.test(each, stream)) {
          more.add(stream.name());
        } else {
          opensAnOldStream |= fleeting.contains(text) && !followed.contains(stream.name());
        }
      }
      streams.put(text, more);
    }
    return new Growth(streams, opensAnOldStream);
  }

  /**
   * A narrowing is final only if the controller has confirmed the rules, since a node that has yet
   * to hear of a grant would leave that stream out for good.
   */
  public void apply(Growth growth, boolean areRulesConfirmed) {
    List.copyOf(unjudged).stream()
        .filter(text -> !growth.streams.containsKey(text))
        .forEach(this::onUnsubscribed);
    growth.streams.forEach(this::follow);
    if (areRulesConfirmed) {
      unjudged.clear();
    }
  }

  /** If not, the session is saved as an earlier release would, and is judged again. */
  boolean isFinal() {
    return unjudged.isEmpty();
  }

  private void follow(String text, Collection<String> streams) {
    Set<String> names = narrowed.computeIfAbsent(text, _ -> new TreeSet<>());
    names.addAll(streams);
    if (names.size() > MAX_NAMES) {
      names.removeIf(name -> cluster.metadata().topic(name) == null);
    }
  }

  /** The partitions that these subscriptions follow, with their streams' names. */
  NavigableMap<Long, String> partitionsOf(Collection<Interest> interests) {
    var names = new TreeSet<String>();
    for (Interest each : interests) {
      Set<String> named = narrowed.get(each.text());
      named = named == null ? topics.streamsFor(each.filter()) : named;
      if (named == null) {
        return partitionsOf(streamsOf(each.filter()));
      }
      names.addAll(named);
    }
    return partitionsOf(streamsNamed(names));
  }

  /** Some of the hidden partitions that a filter would match if they were restored. */
  Map<Long, String> hiddenPartitionsOf(TopicFilter filter) {
    Set<String> names = topics.streamsFor(filter);
    Metadata metadata = cluster.metadata();
    Stream<Topic> streams =
        names == null
            ? metadata.hiddenTopicsNamed(null).stream()
            : names.stream().flatMap(name -> metadata.hiddenTopicsNamed(name).stream());
    var found = new TreeMap<Long, String>();
    served(streams)
        .limit(MAX_HIDDEN_PARTITIONS)
        .filter(
            each ->
                found.size() + each.partitions() <= MAX_HIDDEN_PARTITIONS
                    && rights.allowSomeKey(READ, each.name()))
        .forEach(each -> each.partitionIds().forEach(id -> found.put(id, each.name())));
    return found;
  }

  private static NavigableMap<Long, String> partitionsOf(Stream<Topic> streams) {
    var found = new TreeMap<Long, String>();
    streams
        .takeWhile(_ -> found.size() <= MAX_PARTITIONS)
        .forEach(each -> each.partitionIds().forEach(id -> found.put(id, each.name())));
    return found;
  }

  private Stream<Topic> readableStreamsOf(TopicFilter filter) {
    return streamsOf(filter).filter(each -> rights.allowSomeKey(READ, each.name()));
  }

  private Stream<Topic> streamsOf(TopicFilter filter) {
    Set<String> names = topics.streamsFor(filter);
    return names == null
        ? served(cluster.metadata().topicsInAnyOrder().stream())
        : streamsNamed(names);
  }

  private Stream<Topic> streamsNamed(Set<String> names) {
    Metadata metadata = cluster.metadata();
    return served(names.stream().map(metadata::topic).filter(Objects::nonNull));
  }

  private static Stream<Topic> served(Stream<Topic> streams) {
    return streams.filter(each -> !each.settings().isReadOnly());
  }

  /** Filters that begin with a wildcard follow the same streams, which are written once. */
  public void write(Encoder out) {
    var filtersByStreams = new LinkedHashMap<Set<String>, List<String>>();
    narrowed.forEach(
        (text, names) -> {
          if (!fleeting.contains(text)) {
            filtersByStreams.computeIfAbsent(names, _ -> new ArrayList<>()).add(text);
          }
        });
    out.list(
        filtersByStreams.entrySet(),
        each -> out.list(each.getValue(), out::text).list(each.getKey(), out::text));
  }

  /** The streams of each narrowed subscription. */
  public static Map<String, List<String>> read(Decoder in) {
    var streamsByFilter = new TreeMap<String, List<String>>();
    for (int left = in.integer(); left > 0; left--) {
      List<String> filters = in.list(in::text);
      List<String> streams = in.list(in::text);
      filters.forEach(each -> streamsByFilter.put(each, streams));
    }
    return streamsByFilter;
  }

  void resume(Map<String, List<String>> saved) {
    saved.forEach(this::follow);
  }

  public void resumeUnjudged(Collection<Interest> interests) {
    interests.forEach(each -> unjudged.add(each.text()));
  }
}
