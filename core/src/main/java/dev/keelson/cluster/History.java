package dev.keelson.cluster;

import static dev.keelson.cluster.metadata.ValueFamily.HISTORIES;

import dev.keelson.cluster.metadata.Change;
import dev.keelson.cluster.metadata.Hash;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Room;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.cluster.table.SortedPairs;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Slices;
import dev.keelson.partition.ReplicaManager;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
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

  /** Hashes take room in proportion to the metadata, so only the newest few forks keep theirs. */
  private static final int MAX_FORKS = 3;

  /**
   * How much of an earlier history this one has seen. A node that was absent from the recovery may
   * return with a later version, and the fork tells which of its facts are news. Each merge moves
   * the fork forward.
   *
   * @param version the last version of the earlier history that this one has seen
   * @param present the nodes that took part in the recovery. None, if it overruled that history.
   * @param hashes of each fact's name, and of the fact, as of {@code version}. Empty if not known.
   *     Only those that are in order can be stored.
   */
  public record Fork(long version, List<Integer> present, Map<Long, Long> hashes) {
    public static Fork at(Metadata metadata, List<Integer> present) {
      return new Fork(metadata.version(), present, factsOf(metadata));
    }

    public boolean isOfRival() {
      return present.isEmpty();
    }

    public boolean has(String fact) {
      return hashes.containsKey(Hash.of(fact));
    }

    public boolean hasValue(String key, ByteBuffer value) {
      return Objects.equals(hashes.get(Hash.of(valueFact(key))), hashOf(value));
    }

    /**
     * Tells the facts that have been added, changed or removed between this fork and {@code now}.
     */
    public Predicate<String> changesIn(Map<Long, Long> now) {
      return fact -> !Objects.equals(now.get(Hash.of(fact)), hashes.get(Hash.of(fact)));
    }

    private Fork withHashes(Map<Long, Long> others) {
      return new Fork(version, present, others);
    }

    /** Leaves the hashes out if they take more than the metadata has to spare. */
    public Change storedFor(long historyId, long spareBytes) {
      boolean fits = 16L * hashes.size() <= spareBytes;
      return (fits ? this : withHashes(Map.of())).storedFor(historyId);
    }

    private Change storedFor(long historyId) {
      var out = new Encoder().number(version);
      out.list(present, out::number);
      out.list(hashes.entrySet(), fact -> out.bits(fact.getKey()).bits(fact.getValue()));
      return HISTORIES.put(historyId, ByteBuffer.wrap(out.end().toArray()));
    }
  }

  private History() {}

  /** The version at which the controller's log began: at the founding, or at a recovery. */
  public static long firstVersionOf(Metadata metadata) {
    Long founded = ValueFamily.FIRST_VERSION.get(metadata, ValueFamily.ONLY);
    return Math.max(idOf(metadata), founded == null ? 0 : founded);
  }

  public static long idOf(Metadata metadata) {
    Placement controller = metadata.placement(ReplicaManager.CONTROLLER_PARTITION);
    return controller == null ? 0 : controller.recovery().version();
  }

  /**
   * The ids of the histories that this one succeeds, and last its own. Empty for the first history,
   * and for one that an earlier release began.
   */
  public static List<Long> lineageOf(Metadata metadata) {
    return HISTORIES.has(metadata, idOf(metadata)) ? storedIds(metadata) : List.of();
  }

  private static List<Long> storedIds(Metadata metadata) {
    return HISTORIES.names(metadata).stream().map(Long::valueOf).sorted().toList();
  }

  /** Null if nothing more of that history is taken into this one. */
  public static @Nullable Fork forkFrom(long historyId, Metadata metadata) {
    ByteBuffer value = HISTORIES.get(metadata, historyId);
    if (value == null || !value.hasRemaining()) {
      return null;
    }
    var in = new Decoder(value);
    long version = in.number();
    List<Integer> present = in.list(in::integer);
    int facts = in.integer();
    return new Fork(version, present, new SortedPairs(in.rest(), facts));
  }

  /** Whether the version is of an earlier history, and beyond all that has been merged of it. */
  public static boolean isYetToMerge(long version, Metadata metadata) {
    long historyId = storedIds(metadata).stream().filter(id -> id <= version).reduce(0L, Math::max);
    Fork fork = forkFrom(historyId, metadata);
    return fork != null && !fork.isOfRival() && fork.version() < version;
  }

  /**
   * The fork for a merge of {@code earlier} into {@code later}. The news of an overruled rival is
   * all that follows the last version which both have seen of a history that they share.
   */
  public static Fork forkBetween(Metadata earlier, Metadata later) {
    Fork fork = Objects.requireNonNull(forkFrom(idOf(earlier), later));
    if (fork.isOfRival() && fork.hashes.isEmpty()) {
      for (long id : storedIds(earlier).reversed()) {
        Fork ours = forkFrom(id, later);
        Fork theirs = forkFrom(id, earlier);
        if (ours != null && !ours.isOfRival() && theirs != null) {
          return fork.withHashes((ours.version < theirs.version ? ours : theirs).hashes);
        }
      }
    }
    return fork;
  }

  /**
   * Finds whether {@code earlier} has changes that {@code later}, of a later history, has yet to
   * merge. Equal versions do not settle that: the recovery may have applied a last change that
   * never committed, and the change that took its place has the same version.
   */
  public static void findIfUnmerged(
      Loop loop, Metadata earlier, Metadata later, Consumer<Boolean> done) {
    Fork fork = forkFrom(idOf(earlier), later);
    if (fork == null || fork.version != earlier.version() || fork.hashes.isEmpty()) {
      done.accept(fork != null && fork.version < earlier.version());
      return;
    }
    var same = new AtomicInteger();
    var differs = new AtomicBoolean();
    BiConsumer<Long, Long> compare =
        (name, fact) -> {
          if (fact.equals(fork.hashes.get(name))) {
            same.incrementAndGet();
          } else {
            differs.set(true);
          }
        };
    Slices.drain(
        loop,
        earlier.asChanges().iterator(),
        change -> giveFacts(change, compare),
        () -> done.accept(differs.get() || same.get() < fork.hashes.size()));
  }

  /** The changes that begin the history {@code id}, after {@code parent} and overruled rivals. */
  public static List<Change> begin(
      long id, Metadata parent, List<Integer> present, List<Long> overruled) {
    var changes = new ArrayList<Change>();
    List<Long> known = storedIds(parent);
    for (long rival : overruled) {
      if (!known.contains(rival)) {
        changes.add(new Fork(0, List.of(), Map.of()).storedFor(rival));
      }
    }
    int withHashes = 1;
    for (long ancestor : known.reversed()) {
      Fork old = forkFrom(ancestor, parent);
      if (old != null && !old.hashes.isEmpty() && ++withHashes > MAX_FORKS) {
        changes.add(old.withHashes(Map.of()).storedFor(ancestor));
      }
    }
    changes.add(
        Fork.at(parent, present)
            .storedFor(idOf(parent), Room.maxBytes(parent) - parent.sizeBytes()));
    changes.add(HISTORIES.put(id, ByteBuffer.allocate(0)));
    return changes;
  }

  /** The changes that begin a history which succeeds none, and so is a rival of every other. */
  public static List<Change> beginApart(long id, Metadata parent) {
    var changes = new ArrayList<Change>();
    storedIds(parent).forEach(ancestor -> changes.add(HISTORIES.delete(ancestor)));
    changes.add(HISTORIES.put(id, ByteBuffer.allocate(0)));
    return changes;
  }

  private static Map<Long, Long> factsOf(Metadata metadata) {
    var facts = new TreeMap<Long, Long>();
    metadata.asChanges().forEach(change -> giveFacts(change, facts::put));
    return facts;
  }

  /**
   * For a part of a snapshot: a hash of each value, topic, setting and placement, after a hash of
   * its name as a fact.
   */
  public static void giveFacts(Change change, BiConsumer<Long, Long> facts) {
    if (change instanceof Change.ValuePut(String key, ByteBuffer value) && !HISTORIES.owns(key)) {
      facts.accept(Hash.of(valueFact(key)), hashOf(value));
    } else if (change instanceof Change.TopicPut(Topic topic)) {
      facts.accept(Hash.of(topicFact(topic)), hashOf(topic));
      if (topic.isHidden()) {
        facts.accept(Hash.of(deletionFact(topic)), topic.hiddenAt());
      }
      for (TopicSetting setting : topic.settings().overridden()) {
        facts.accept(Hash.of(settingFact(topic, setting)), Hash.of(topic.settings().text(setting)));
      }
    } else if (change instanceof Change.Placed(Placement placement)) {
      long hash = placement.recovery().version();
      for (var slot : placement.slots()) {
        hash = Hash.of(Hash.of(hash, slot.node()), slot.generation());
      }
      facts.accept(Hash.of(placementFact(placement.partitionId())), hash);
    }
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

  public static String topicFact(Topic topic) {
    return "topic " + topic.id();
  }

  public static String deletionFact(Topic topic) {
    return "deletion " + topic.id();
  }

  public static String settingFact(Topic topic, TopicSetting setting) {
    return "setting " + topic.id() + " " + setting.key();
  }

  public static String placementFact(long partitionId) {
    return "placement " + partitionId;
  }
}
