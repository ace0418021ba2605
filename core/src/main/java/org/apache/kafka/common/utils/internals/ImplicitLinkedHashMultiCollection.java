package org.apache.kafka.common.utils.internals;

import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.utils.internals.ImplicitLinkedHashCollection.Element;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/**
 * Takes the place of the class of this name in kafka-clients, in which Kafka's messages keep every
 * list whose items have keys. That class is a hash table whose growth takes cubic time if the keys
 * collide, and clients choose the keys. This class is a list, so building a message takes linear
 * time whatever is in it.
 *
 * <p>The generated classes of the messages extend this class by name, and offer no other way to
 * choose their collection. So Keelson's jars must come before kafka-clients on the class path. The
 * Kafka listener refuses to start otherwise.
 */
@NullMarked
public class ImplicitLinkedHashMultiCollection<E extends Element> extends AbstractCollection<E> {
  private final ArrayList<E> items;

  /** The items by hash code. Only a search needs it, and most lists are never searched. */
  private @Nullable Map<Integer, List<E>> index;

  /** If this is not the size of the list, items have been removed since the index was made. */
  private int indexedItems;

  public ImplicitLinkedHashMultiCollection() {
    this(0);
  }

  public ImplicitLinkedHashMultiCollection(int expectedItems) {
    items = new ArrayList<>(expectedItems);
  }

  public ImplicitLinkedHashMultiCollection(Iterator<E> source) {
    this(0);
    source.forEachRemaining(items::add);
  }

  @Override
  public final int size() {
    return items.size();
  }

  @Override
  public final Iterator<E> iterator() {
    return items.iterator();
  }

  @Override
  public final boolean add(E item) {
    if (index != null) {
      enter(index, item);
    }
    return items.add(item);
  }

  public final void mustAdd(E item) {
    add(item);
  }

  public final @Nullable E find(E key) {
    for (E item : withHashOf(key)) {
      if (item.elementKeysAreEqual(key)) {
        return item;
      }
    }
    return null;
  }

  public final List<E> findAll(E key) {
    return withHashOf(key).stream().filter(key::elementKeysAreEqual).toList();
  }

  public List<E> valuesList() {
    return Collections.unmodifiableList(items);
  }

  public Set<E> valuesSet() {
    return Collections.unmodifiableSet(new LinkedHashSet<>(items));
  }

  @Override
  @SuppressWarnings("UndefinedEquals") // The generated messages compare their lists with this.
  public boolean equals(@Nullable Object other) {
    return other instanceof ImplicitLinkedHashMultiCollection<?> list && items.equals(list.items);
  }

  @Override
  public int hashCode() {
    return items.hashCode();
  }

  /** Synchronized, since threads may share a message that none of them changes. */
  private synchronized List<E> withHashOf(E key) {
    if (index == null || indexedItems != items.size()) {
      index = new HashMap<>();
      indexedItems = 0;
      for (E item : items) {
        enter(index, item);
      }
    }
    return index.getOrDefault(key.hashCode(), List.of());
  }

  private void enter(Map<Integer, List<E>> byHash, E item) {
    byHash.computeIfAbsent(item.hashCode(), _ -> new ArrayList<>(1)).add(item);
    indexedItems++;
  }
}
