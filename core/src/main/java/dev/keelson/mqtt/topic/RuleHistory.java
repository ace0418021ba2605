package dev.keelson.mqtt.topic;

import static dev.keelson.cluster.metadata.ValueFamily.NODE_RULES;
import static dev.keelson.cluster.metadata.ValueFamily.RULE_LISTS;
import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.Metadata;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The lists of topic rules that the cluster's nodes have, or once had. A message was stored by one
 * of them, and only that one leads from its topic to its stream and key. Each node notes its list
 * in the metadata, with the version that it knew then.
 *
 * @param own this node's
 * @param eras one for each time that a list has been taken up while no node had it, the oldest
 *     first
 * @param digestByNode each node's present list
 * @param firstDigest of the list that was noted first, which the release before had too
 * @param version is above that of every note
 */
public record RuleHistory(
    TopicMap own, List<Era> eras, Map<Integer, Long> digestByNode, long firstDigest, long version) {
  /** In place of a digest, for a node that does not listen for MQTT. */
  public static final long NO_LIST = -1;

  private static final long IN_FORCE = Long.MAX_VALUE;

  /** A character takes three bytes at most. */
  private static final int RULES_PIECE_CHARS = Command.MAX_VALUE_BYTES / 4;

  /** From when a node last took up the list, until no node had it. */
  record Era(TopicMap rules, long fromVersion, long untilVersion) {
    Era join(Era other) {
      return new Era(
          rules,
          Math.max(fromVersion, other.fromVersion),
          Math.max(untilVersion, other.untilVersion));
    }
  }

  public static RuleHistory of(Metadata metadata, TopicMap own) {
    var notesByNode = new TreeMap<Integer, NavigableMap<Long, Long>>();
    long last = 0;
    for (String name : NODE_RULES.names(metadata)) {
      int slash = name.indexOf('/');
      long version = Long.parseLong(name.substring(slash + 1));
      notesByNode
          .computeIfAbsent(Integer.parseInt(name.substring(0, slash)), _ -> new TreeMap<>())
          .put(version, requireNonNull(NODE_RULES.get(metadata, name)));
      last = Math.max(last, version);
    }
    long version = last + 1;
    var listByDigest = new TreeMap<Long, TopicMap>(Map.of(own.digest(), own));
    var erasOfNodes = new ArrayList<Era>();
    var digestByNode = new TreeMap<Integer, Long>();
    notesByNode.forEach(
        (node, notes) -> {
          digestByNode.put(node, notes.lastEntry().getValue());

          notes.forEach(
              (from, digest) -> {
                TopicMap rules = listByDigest.computeIfAbsent(digest, _ -> read(metadata, digest));
                Long next = notes.higherKey(from);
                if (rules != null) {
                  erasOfNodes.add(new Era(rules, from, next == null ? IN_FORCE : next));
                }
              });
        });
    return new RuleHistory(
        own,
        joinOverlapping(erasOfNodes).stream()
            .sorted(Comparator.comparingLong(Era::untilVersion).thenComparingLong(Era::fromVersion))
            .toList(),
        digestByNode,
        notesByNode.values().stream()
            .map(NavigableMap::firstEntry)
            .min(Map.Entry.comparingByKey())
            .map(Map.Entry::getValue)
            .orElse(NO_LIST),
        version);
  }

  private static List<Era> joinOverlapping(List<Era> erasOfNodes) {
    var ended = new ArrayList<Era>();
    var latestByDigest = new TreeMap<Long, Era>();
    erasOfNodes.sort(Comparator.comparingLong(Era::fromVersion));
    for (Era era : erasOfNodes) {
      Era latest = latestByDigest.put(era.rules.digest(), era);
      if (latest != null && latest.untilVersion >= era.fromVersion) {
        latestByDigest.put(era.rules.digest(), latest.join(era));
      } else if (latest != null) {
        ended.add(latest);
      }
    }
    ended.addAll(latestByDigest.values());
    return ended;
  }

  /** Null if the metadata lacks a piece. */
  private static @Nullable TopicMap read(Metadata metadata, long digest) {
    var rules = new ArrayList<TopicRule>();
    List<String> piece;
    for (int i = 0; (piece = RULE_LISTS.get(metadata, digest + "/" + i)) != null; i++) {
      piece.forEach(each -> rules.add(TopicRule.parse(each)));
    }
    var found = new TopicMap(List.copyOf(rules));
    return found.digest() == digest ? found : null;
  }

  /** What a node must put in the metadata, in this order, for its list to be known. */
  public List<Command.PutValue> notesOf(int node, boolean listens, Metadata metadata) {
    long digest = listens ? own.digest() : NO_LIST;
    if (digestByNode.getOrDefault(node, NO_LIST) == digest) {
      return List.of();
    }
    var notes = new ArrayList<Command.PutValue>();
    List<List<String>> pieces = listens ? pieces() : List.of();
    for (int i = 0; i < pieces.size(); i++) {
      String name = digest + "/" + i;
      if (!RULE_LISTS.has(metadata, name)) {
        notes.add(
            new Command.PutValue(RULE_LISTS.key(name), RULE_LISTS.encode(pieces.get(i)), false));
      }
    }
    notes.add(noteOf(node, digest, metadata));
    return notes;
  }

  /** A note that ends the list of a node that has been removed, if one is lacking. */
  public Optional<Command.PutValue> noteOfRemoval(Metadata metadata) {
    return digestByNode.entrySet().stream()
        .filter(each -> each.getValue() != NO_LIST && metadata.node(each.getKey()) == null)
        .map(each -> noteOf(each.getKey(), NO_LIST, metadata))
        .findFirst();
  }

  private Command.PutValue noteOf(int node, long digest, Metadata metadata) {
    String name = node + "/" + Math.max(version, metadata.version());
    return new Command.PutValue(NODE_RULES.key(name), NODE_RULES.encode(digest), false);
  }

  private List<List<String>> pieces() {
    var pieces = new ArrayList<List<String>>();
    int chars = RULES_PIECE_CHARS;
    for (TopicRule rule : own.rules()) {
      String text = rule.text();
      chars += text.length();
      if (chars > RULES_PIECE_CHARS) {
        pieces.add(new ArrayList<>());
        chars = text.length();
      }
      pieces.getLast().add(text);
    }
    return pieces;
  }

  /** The lists by which a message may have been stored from this version on. */
  public RuleLists since(long fromVersion) {
    List<TopicMap> lists =
        erasSince(fromVersion).reversed().stream().map(Era::rules).distinct().toList().reversed();
    return new RuleLists(
        own, lists.contains(own) ? lists : Stream.concat(lists.stream(), Stream.of(own)).toList());
  }

  private List<Era> erasSince(long version) {
    return eras.stream().filter(each -> each.untilVersion >= version).toList();
  }

  /** A time in which a topic's messages went to one place, and the version at which it ended. */
  public record Stay(Destination place, long untilVersion) {}

  /** Where a topic's messages have gone from this version on, the oldest first. */
  public List<Stay> staysOf(String topic, long fromVersion) {
    var stays = new ArrayList<Stay>();
    var all = new ArrayList<>(erasSince(fromVersion));
    if (all.stream().noneMatch(each -> each.rules.equals(own))) {
      all.add(new Era(own, version, IN_FORCE));
    }
    for (Era era : all) {
      Destination place = era.rules.destinationOf(topic);
      if (place != null) {
        if (!stays.isEmpty() && stays.getLast().place.equals(place)) {
          stays.removeLast();
        }
        stays.add(new Stay(place, era.untilVersion));
      }
    }
    return stays;
  }

  /** The lowest version {@link #since} which only the lists in force count. */
  public long versionAfterEnded() {
    return Math.max(version, lastEndVersion() + 1);
  }

  /** When the last list was given up that no node has any more, or 0. */
  public long lastEndVersion() {
    return eras.stream()
        .mapToLong(Era::untilVersion)
        .filter(until -> until != IN_FORCE)
        .reduce(0, Math::max);
  }

  public RuleLists inForce() {
    return since(IN_FORCE);
  }

  /** The newest list in force, if none of those puts the topic in this place any more. */
  public Optional<TopicMap> successorFor(String topic, Destination place) {
    List<TopicMap> lists =
        eras.stream().filter(each -> each.untilVersion == IN_FORCE).map(Era::rules).toList();
    return lists.stream().anyMatch(each -> place.equals(each.destinationOf(topic)))
        ? Optional.empty()
        : lists.reversed().stream().filter(each -> each.destinationOf(topic) != null).findFirst();
  }

  /** The list with this digest, or else this node's own. {@link #NO_LIST} gives the first. */
  public TopicMap withDigest(long digest) {
    long wanted = digest == NO_LIST ? firstDigest : digest;
    return eras.stream()
        .map(Era::rules)
        .filter(each -> each.digest() == wanted)
        .findFirst()
        .orElse(own);
  }
}
