package dev.keelson.cluster.metadata;

import dev.keelson.partition.ReplicaManager;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Which history a copy of the metadata belongs to. Each recovery of the controller starts a new
 * one, whose id is the version at which it starts. That version is drawn at random, so no two
 * histories have a version, a slot's generation or a partition id in common, beyond what they have
 * from a common ancestor. The first history's id is 0.
 *
 * <p>The metadata has one value for its own history, and one for each that it succeeds.
 */
public final class History {
  private static final String PREFIX = "history/";

  /** A fork takes room in proportion to the metadata, so only the newest few are kept. */
  private static final int MAX_FORKS = 3;

  /**
   * How much of an earlier history is in this one. A node that was absent from the recovery may
   * return with a later version, and the fork tells which side has changed each fact since.
   *
   * @param version the last version of the earlier history that this one includes
   * @param present the nodes that took part in the recovery
   * @param stalled the partitions in which those nodes had no majority of the voters
   * @param hashes of each fact's name, and of the fact, as of {@code version}
   */
  public record Fork(
      long version, List<Integer> present, List<Long> stalled, Map<Long, Long> hashes) {
    public static Fork at(Metadata metadata, List<Integer> present, List<Long> stalled) {
      var hashes = new HashMap<Long, Long>();
      factsOf(metadata).forEach((name, hash) -> hashes.put(Hash.of(name), hash));
      return new Fork(metadata.version(), present, stalled, hashes);
    }

    /**
     * For a rival that was overruled. What it has changed is told by a fork in its own metadata.
     */
    public static Fork ofRival(long version) {
      return new Fork(version, List.of(), List.of(), Map.of());
    }

    public boolean isOfRival() {
      return hashes.isEmpty();
    }

    /** The hash that the fact had, or null if there was no such fact. */
    public @Nullable Long hashOf(String fact) {
      return hashes.get(Hash.of(fact));
    }

    /**
     * The recovery may have applied a last change that never committed. The change that took its
     * place has the same version.
     */
    private boolean isBehind(Metadata earlier) {
      return version < earlier.version()
          || (version == earlier.version()
              && !isOfRival()
              && factsOf(earlier).entrySet().stream()
                  .anyMatch(fact -> !fact.getValue().equals(hashOf(fact.getKey()))));
    }

    /** Leaves a fact, which {@code earlier} has, for a later merge. */
    public void keep(String fact, Fork earlier) {
      hashes.put(Hash.of(fact), Objects.requireNonNull(earlier.hashOf(fact)));
    }

    /** Whether the fork's last delta, which may never have committed, replaced this very value. */
    public boolean hasReplaced(String key, ByteBuffer value) {
      return Objects.equals(hashOf(replacedFact(key)), History.hashOf(value));
    }

    /** Records that a merge has seen the topic's ids. */
    public void note(Topic topic) {
      hashes.put(Hash.of(topicFact(topic)), History.hashOf(topic));
    }

    public Change storedFor(long historyId) {
      var out = new Encoder().number(version);
      out.list(present, out::number);
      out.list(
          new TreeMap<>(hashes).entrySet(), fact -> out.bits(fact.getKey()).bits(fact.getValue()));
      out.ignorable(1, stalled, List.<Long>of(), ids -> out.list(ids, out::number));
      return new Change.ValuePut(PREFIX + historyId, ByteBuffer.wrap(out.end().toArray()));
    }
  }

  private History() {}

  public static long idOf(Metadata metadata) {
    Placement controller = metadata.placement(ReplicaManager.CONTROLLER_PARTITION);
    return controller == null ? 0 : controller.recovery().version();
  }

  /**
   * The ids of the histories that this one succeeds, and last its own. Empty for the first history,
   * and for one that an earlier release began.
   */
  public static List<Long> lineageOf(Metadata metadata) {
    return metadata.value(PREFIX + idOf(metadata)) == null ? List.of() : storedIds(metadata);
  }

  private static List<Long> storedIds(Metadata metadata) {
    return metadata.values(PREFIX).keySet().stream()
        .map(key -> Long.valueOf(key.substring(PREFIX.length())))
        .sorted()
        .toList();
  }

  /** Null if nothing more of that history is taken into this one. */
  public static @Nullable Fork forkFrom(long historyId, Metadata metadata) {
    ByteBuffer value = metadata.value(PREFIX + historyId);
    if (value == null || !value.hasRemaining()) {
      return null;
    }
    var in = new Decoder(value);
    long version = in.number();
    List<Integer> present = in.list(in::integer);
    var hashes = new HashMap<Long, Long>();
    in.list(() -> Map.entry(in.bits(), in.bits()))
        .forEach(fact -> hashes.put(fact.getKey(), fact.getValue()));
    List<Long> stalled = in.tagged(1, () -> in.list(in::number), List.of());
    return in.end(new Fork(version, present, stalled, hashes));
  }

  /** Whether the version is of an earlier history, and beyond all that has been merged of it. */
  public static boolean isYetToMerge(long version, Metadata metadata) {
    long historyId = storedIds(metadata).stream().filter(id -> id <= version).reduce(0L, Math::max);
    Fork fork = forkFrom(historyId, metadata);
    return fork != null && !fork.isOfRival() && fork.version() < version;
  }

  /** Where an overruled rival left the histories that it shares with ours. Null if not known. */
  public static @Nullable Fork forkOfRival(Metadata rival, Metadata ours) {
    for (long id : storedIds(rival).reversed()) {
      if (hasOwnFork(id, ours)) {
        return forkFrom(id, rival);
      }
    }
    return null;
  }

  private static boolean hasOwnFork(long historyId, Metadata metadata) {
    Fork fork = forkFrom(historyId, metadata);
    return fork != null && !fork.isOfRival();
  }

  /**
   * Whether {@code earlier} has changes that {@code later}, of a later history, has yet to merge.
   */
  public static boolean isUnmerged(Metadata earlier, Metadata later) {
    Fork fork = idOf(earlier) == idOf(later) ? null : forkFrom(idOf(earlier), later);
    return fork != null
        && (fork.isBehind(earlier) || !contestedIds(earlier, later, fork).isEmpty());
  }

  /**
   * The partition ids that the two histories have given to different topics, and that no merge has
   * seen yet. A recovery can be misled by old copies into applying a change that never committed.
   */
  public static List<Long> contestedIds(Metadata earlier, Metadata later, Fork fork) {
    if (fork.isOfRival()) {
      return List.of(); // No layout is merged from a rival, so no merge would settle them.
    }
    var contested = new ArrayList<Long>();
    for (Topic topic : earlier.topics()) {
      for (long partitionId : topic.partitionIds()) {
        Topic other = later.topicOf(partitionId);
        if (other != null
            && !other.id().equals(topic.id())
            && !Objects.equals(fork.hashOf(topicFact(topic)), hashOf(topic))) {
          contested.add(partitionId);
        }
      }
    }
    return contested;
  }

  /**
   * The changes that begin the history {@code id}, after {@code parent} and overruled rivals.
   *
   * @param replaced the values that the parent's last delta has replaced, by key
   */
  public static List<Change> begin(
      long id,
      Metadata parent,
      Map<String, ByteBuffer> replaced,
      List<Integer> present,
      List<Long> stalled,
      List<Long> overruled) {
    var changes = new ArrayList<Change>();
    List<Long> known = storedIds(parent);
    for (long rival : overruled) {
      if (!known.contains(rival)) {
        changes.add(Fork.ofRival(0).storedFor(rival));
      }
    }
    Fork fork = Fork.at(parent, present, stalled);
    replaced.forEach((key, value) -> fork.hashes.put(Hash.of(replacedFact(key)), hashOf(value)));
    boolean fits =
        parent.sizeBytes() + 16L * fork.hashes.size() + 8L * stalled.size()
            <= Room.MAX_METADATA_BYTES;
    known.reversed().stream()
        .filter(ancestor -> hasOwnFork(ancestor, parent))
        .skip(MAX_FORKS - 1)
        .forEach(ancestor -> changes.add(withoutFork(ancestor)));
    changes.add(fits ? fork.storedFor(idOf(parent)) : withoutFork(idOf(parent)));
    changes.add(withoutFork(id));
    return changes;
  }

  private static Change withoutFork(long historyId) {
    return new Change.ValuePut(PREFIX + historyId, ByteBuffer.allocate(0));
  }

  /** What a merge compares: a hash of each value, topic, setting and placement, by a name. */
  public static Map<String, Long> factsOf(Metadata metadata) {
    var facts = new HashMap<String, Long>();
    for (Map.Entry<String, ByteBuffer> value : metadata.values("").entrySet()) {
      if (!value.getKey().startsWith(PREFIX)) {
        facts.put(valueFact(value.getKey()), hashOf(value.getValue()));
      }
    }
    for (Topic topic : metadata.topics()) {
      facts.put(topicFact(topic), hashOf(topic));
      for (TopicSetting setting : topic.settings().overridden()) {
        facts.put(settingFact(topic, setting), Hash.of(topic.settings().text(setting)));
      }
    }
    for (Placement placement : metadata.placements()) {
      long hash = placement.recovery().version();
      for (var slot : placement.slots()) {
        hash = Hash.of(Hash.of(hash, slot.node()), slot.generation());
      }
      facts.put(placementFact(placement.partitionId()), hash);
    }
    return facts;
  }

  private static long hashOf(Topic topic) {
    return topic.partitionIds().stream().reduce(0L, Hash::of);
  }

  private static long hashOf(ByteBuffer bytes) {
    long hash = bytes.remaining();
    for (int at = bytes.position(); at < bytes.limit(); at++) {
      hash = Hash.of(hash, bytes.get(at));
    }
    return hash;
  }

  public static String valueFact(String key) {
    return "value " + key;
  }

  private static String replacedFact(String key) {
    return "replaced " + key;
  }

  public static String topicFact(Topic topic) {
    return "topic " + topic.id();
  }

  public static String settingFact(Topic topic, TopicSetting setting) {
    return "setting " + topic.id() + " " + setting.key();
  }

  public static String placementFact(long partitionId) {
    return "placement " + partitionId;
  }
}
