package dev.keelson.mqtt.deliver;

import static java.util.Objects.requireNonNullElse;
import static org.apache.kafka.common.acl.AclOperation.READ;

import dev.keelson.access.Rights;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.mqtt.topic.Destination;
import dev.keelson.mqtt.topic.RuleLists;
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
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which streams a session's subscriptions follow.
 *
 * <p>No offset says where a right began. So a <i>whole</i> subscription follows every stream that
 * its filter can match, whatever the rights do later, and each message is judged as it is sent. To
 * make one, the client must be allowed to read all those streams.
 *
 * <p>A <i>narrowed</i> subscription follows only the streams that the client may read and in which
 * it has a place: the session has offsets there, or the stream is new. Only a session that ends
 * with its connection can make one. The others were saved by release 0.5.0 or earlier. Those begin
 * with all that the client may read when it first returns.
 */
public final class Coverage {
  static final int MAX_PARTITIONS = 10_000;

  /** A deleted stream may be restored, so its name is forgotten only beyond this many. */
  private static final int MAX_NAMES = 1_024;

  private static final int MAX_ADVISED = 3;

  /** What a subscription would follow if it were made now, with the partitions' streams. */
  record Reach(boolean isWhole, NavigableMap<Long, String> partitions) {}

  /**
   * How narrowed subscriptions are to grow.
   *
   * @param streams what each is to follow from now on as well, by its filter
   * @param whole the filters of those that lack nothing any more
   */
  record Growth(Map<String, List<String>> streams, Set<String> whole, boolean opensAnOldStream) {}

  private final Cluster cluster;
  private final TopicMap topics;
  private final Rights rights;

  /** The names of the streams that each narrowed subscription follows. */
  private final Map<String, Set<String>> narrowed = new TreeMap<>();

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
  Reach reachOf(Interest interest, boolean exists, RuleLists lists) {
    boolean isWhole =
        (exists && !narrowed.containsKey(interest.text())) || mayReadEach(interest.filter());
    return new Reach(
        isWhole,
        partitionsOf(
            isWhole
                ? streamsNamed(lists.streamsFor(interest.filter()))
                : readableStreamsOf(interest.filter())));
  }

  void onSubscribed(Interest interest, Reach reach, boolean isNew) {
    if (reach.isWhole) {
      onUnsubscribed(interest.text());
      return;
    }
    follow(interest.text(), reach.partitions.values());
    follow(interest.text(), readable(hiddenStreamsOf(interest.filter())).map(Topic::name).toList());
    if (isNew) {
      fleeting.add(interest.text());
    }
  }

  void onUnsubscribed(String text) {
    narrowed.remove(text);
    fleeting.remove(text);
  }

  /**
   * Looks for more streams that narrowed subscriptions should follow. This changes nothing, since
   * the caller must first make sure that the rights were known meanwhile.
   *
   * @param hasPlace whether a subscription knows where to begin in a partition
   */
  Growth growthOf(Collection<Interest> interests, BiPredicate<Interest, Long> hasPlace) {
    var streams = new TreeMap<String, List<String>>();
    var whole = new TreeSet<String>();
    boolean opensAnOldStream = false;
    for (Interest each : interests) {
      Set<String> followed = narrowed.get(each.text());
      if (followed == null) {
        continue;
      }
      Predicate<Long> isPlaced = id -> hasPlace.test(each, id);
      var more = new ArrayList<String>();
      for (Topic stream : readable(liveOrHiddenStreamsOf(each.filter())).toList()) {
        if (followed.contains(stream.name())) {
          continue;
        }
        if (stream.partitionIds().stream().allMatch(isPlaced)) {
          more.add(stream.name());
        } else {
          opensAnOldStream |= !stream.isHidden() && fleeting.contains(each.text());
        }
      }
      streams.put(each.text(), more);
      if (canBeWhole(each.filter(), isPlaced)) {
        whole.add(each.text());
      }
    }
    return new Growth(streams, whole, opensAnOldStream);
  }

  /** Whether the client may read all that the filter can match, and has a place everywhere. */
  private boolean canBeWhole(TopicFilter filter, Predicate<Long> hasPlace) {
    return mayReadEach(filter)
        && liveOrHiddenStreamsOf(filter)
            .allMatch(each -> each.partitionIds().stream().allMatch(hasPlace));
  }

  void apply(Growth growth) {
    growth.streams.forEach(this::follow);
    growth.whole.forEach(this::onUnsubscribed);
  }

  private void follow(String text, Collection<String> streams) {
    Set<String> names = narrowed.computeIfAbsent(text, _ -> new TreeSet<>());
    names.addAll(streams);
    if (names.size() > MAX_NAMES) {
      names.removeIf(name -> cluster.metadata().topic(name) == null);
    }
  }

  /** The partitions that these subscriptions follow, with their streams' names. */
  NavigableMap<Long, String> partitionsOf(Collection<Interest> interests, RuleLists lists) {
    var names = new TreeSet<String>();
    for (Interest each : interests) {
      Set<String> named = narrowed.get(each.text());
      named = named == null ? lists.streamsFor(each.filter()) : named;
      if (named == null) {
        return partitionsOf(streamsNamed(null));
      }
      names.addAll(named);
    }
    return partitionsOf(streamsNamed(names));
  }

  private Stream<Topic> liveOrHiddenStreamsOf(TopicFilter filter) {
    return Stream.concat(streamsOf(filter), hiddenStreamsOf(filter));
  }

  private Stream<Topic> hiddenStreamsOf(TopicFilter filter) {
    Set<String> names = topics.streamsFor(filter);
    Metadata metadata = cluster.metadata();
    return served(
        names == null
            ? metadata.hiddenTopicsNamed(null).stream()
            : names.stream().flatMap(name -> metadata.hiddenTopicsNamed(name).stream()));
  }

  private static NavigableMap<Long, String> partitionsOf(Stream<Topic> streams) {
    var found = new TreeMap<Long, String>();
    streams
        .takeWhile(_ -> found.size() <= MAX_PARTITIONS)
        .forEach(each -> each.partitionIds().forEach(id -> found.put(id, each.name())));
    return found;
  }

  private Stream<Topic> readableStreamsOf(TopicFilter filter) {
    return readable(streamsOf(filter));
  }

  private Stream<Topic> readable(Stream<Topic> streams) {
    return streams.filter(each -> rights.allowSomeKey(READ, each.name()));
  }

  private Stream<Topic> streamsOf(TopicFilter filter) {
    return streamsNamed(topics.streamsFor(filter));
  }

  /** Null stands for all. */
  private Stream<Topic> streamsNamed(@Nullable Set<String> names) {
    Metadata metadata = cluster.metadata();
    return served(
        names == null
            ? metadata.topicsInAnyOrder().stream()
            : names.stream().map(metadata::topic).filter(Objects::nonNull));
  }

  private static Stream<Topic> served(Stream<Topic> streams) {
    return streams.filter(each -> !each.settings().isReadOnly());
  }

  /** Filters that begin with a wildcard follow the same streams, which are written once. */
  void write(Encoder out) {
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

  /**
   * For subscriptions that an earlier release has saved, which then {@linkplain #growthOf grow}.
   */
  void narrowAll(Collection<Interest> interests) {
    interests.forEach(each -> follow(each.text(), List.of()));
  }
}
