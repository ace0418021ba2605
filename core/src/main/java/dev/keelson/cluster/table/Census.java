package dev.keelson.cluster.table;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import org.agrona.collections.LongHashSet;

/**
 * Partition ids, sorted into kinds. There are few kinds however many partitions there are, so what
 * holds for a whole kind need be worked out only once.
 */
public final class Census<K> {
  private final Map<K, LongHashSet> idsByKind = new LinkedHashMap<>();

  public void add(K kind, long id) {
    idsByKind.computeIfAbsent(kind, _ -> new LongHashSet()).add(id);
  }

  public void remove(K kind, long id) {
    LongHashSet ids = Objects.requireNonNull(idsByKind.get(kind));
    ids.remove(id);
    if (ids.isEmpty()) {
      idsByKind.remove(kind);
    } else if (ids.size() < ids.capacity() / 16) {
      ids.compact();
    }
  }

  /** All ids of the kinds for which {@code isWanted} holds of one id. */
  public List<Long> idsOfKinds(LongPredicate isWanted) {
    return idsByKind.values().stream()
        .filter(ids -> isWanted.test(ids.iterator().nextValue()))
        .flatMap(LongHashSet::stream)
        .toList();
  }

  /** Gives one id of each kind, and how many there are of that kind. */
  public void forEachKind(BiConsumer<Long, Integer> visit) {
    idsByKind.values().forEach(ids -> visit.accept(ids.iterator().nextValue(), ids.size()));
  }

  /**
   * Up to {@code total} ids, an equal part of each kind but one at least. Which they are depends on
   * {@code seed}.
   *
   * @param includesKindOf is asked about one id of each kind
   */
  public List<Long> sample(int total, long seed, LongPredicate includesKindOf) {
    List<LongHashSet> kinds =
        idsByKind.values().stream()
            .filter(ids -> includesKindOf.test(ids.iterator().nextValue()))
            .toList();
    int each = Math.max(1, total / Math.max(1, kinds.size()));
    var sample = new ArrayList<Long>();
    for (LongHashSet ids : kinds) {
      ids.stream()
          .skip(Math.floorMod(seed, Math.max(1, ids.size() - each + 1)))
          .limit(each)
          .forEach(sample::add);
    }
    return sample;
  }
}
