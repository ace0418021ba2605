package dev.keelson.group.state;

import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.group.state.GroupRecord.Offset;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A sorted map of the offsets of one kind in a {@link GroupRecordTable}, at about 12 bytes for
 * each.
 */
final class OffsetPages {
  /** Each page under the lowest key that it may hold. No page is empty. */
  private final NavigableMap<GroupRecordKey, OffsetPage> pages = new TreeMap<>();

  private final ObjLongConsumer<String> onGrowth;

  // The page that was last found, and the next one's key. Cleared when a page comes or goes.
  private Map.@Nullable Entry<GroupRecordKey, OffsetPage> recent;
  private @Nullable GroupRecordKey recentEnd;

  /** {@code onGrowth} hears of each change in the weight of a group's pages. */
  OffsetPages(ObjLongConsumer<String> onGrowth) {
    this.onGrowth = onGrowth;
  }

  int sizeOf(String group) {
    return pagesOf(group).values().stream().mapToInt(OffsetPage::size).sum();
  }

  @Nullable Offset get(GroupRecordKey key) {
    var found = pageFor(key);
    int row = found == null ? -1 : found.getValue().find(key);
    return found == null || row < 0 ? null : found.getValue().offset(row);
  }

  void put(GroupRecordKey key, Offset offset) {
    var found = pageFor(key);
    if (found == null) {
      addAlone(GroupRecordKey.beforeOffsets(key.group()), key, offset);
      return;
    }
    OffsetPage page = found.getValue();
    int row = page.find(key);
    int beforeBytes = page.weightBytes();
    if (row >= 0) {
      page.set(row, key, offset);
    } else if (page.size() < OffsetPage.MAX_ROWS) {
      page.insert(-1 - row, key, offset);
    } else if (-1 - row == page.size()
        && (recentEnd == null || !recentEnd.group().equals(key.group()))) {
      // Offsets that come in order leave full pages behind them.
      addAlone(key, key, offset);
    } else {
      int half = page.size() / 2;
      replace(page.key(key.group(), half), page.copy(half, page.size()));
      replace(found.getKey(), page.copy(0, half));
      put(key, offset);
    }
    if (page.weightBytes() != beforeBytes) {
      onGrowth.accept(key.group(), page.weightBytes() - beforeBytes);
    }
  }

  void remove(GroupRecordKey key) {
    var found = pageFor(key);
    int row = found == null ? -1 : found.getValue().find(key);
    if (found == null || row < 0) {
      return;
    }
    OffsetPage page = found.getValue();
    int beforeBytes = page.weightBytes();
    page.remove(row);
    onGrowth.accept(key.group(), page.weightBytes() - beforeBytes);
    if (page.hasStaleNames()) {
      replace(found.getKey(), page.size() == 0 ? null : page.copy(0, page.size()));
    }
  }

  void removeAll(String group) {
    List.copyOf(pagesOf(group).keySet()).forEach(from -> replace(from, null));
  }

  /** The next offset, of any group, or with null the first. */
  Map.@Nullable Entry<GroupRecordKey, Offset> after(@Nullable GroupRecordKey key) {
    var found = key == null ? null : pageFor(key);
    int row = 0;
    if (found != null && key != null) {
      row = Math.abs(found.getValue().find(key) + 1);
    }
    if (found == null || row == found.getValue().size()) {
      found = key == null ? pages.firstEntry() : pages.higherEntry(key);
      row = 0;
    }
    return found == null
        ? null
        : Map.entry(
            found.getValue().key(found.getKey().group(), row), found.getValue().offset(row));
  }

  /** The later offsets of the key's group, each found as it is needed. */
  Stream<Map.Entry<GroupRecordKey, Offset>> allAfter(GroupRecordKey key) {
    return Stream.iterate(
        after(key),
        next -> next != null && next.getKey().group().equals(key.group()),
        last -> after(last.getKey()));
  }

  /** A group's offsets that are not under their partition's present name, if it has one. */
  SortedMap<GroupRecordKey, Offset> misnamed(String group, Metadata metadata) {
    var found = new TreeMap<GroupRecordKey, Offset>();
    pagesOf(group)
        .forEach(
            (from, page) -> {
              for (int row = 0; row < page.size(); row++) {
                Topic topic = metadata.topicOf(page.partitionId(row));
                if (topic != null && !topic.name().equals(page.name(row))) {
                  found.put(page.key(from.group(), row), page.offset(row));
                }
              }
            });
    return found;
  }

  private Map.@Nullable Entry<GroupRecordKey, OffsetPage> pageFor(GroupRecordKey key) {
    if (recent == null
        || key.compareTo(recent.getKey()) < 0
        || (recentEnd != null && key.compareTo(recentEnd) >= 0)) {
      recent = pages.floorEntry(key);
      recentEnd = pages.higherKey(key);
    }
    return recent != null && recent.getKey().group().equals(key.group()) ? recent : null;
  }

  private SortedMap<GroupRecordKey, OffsetPage> pagesOf(String group) {
    return pages.subMap(GroupRecordKey.summary(group), GroupRecordKey.summary(group + '\0'));
  }

  private void addAlone(GroupRecordKey from, GroupRecordKey key, Offset offset) {
    var page = new OffsetPage(key.kind());
    page.insert(0, key, offset);
    replace(from, page);
  }

  private void replace(GroupRecordKey from, @Nullable OffsetPage page) {
    OffsetPage old = page == null ? pages.remove(from) : pages.put(from, page);
    recent = null;
    onGrowth.accept(from.group(), weightBytes(from, page) - weightBytes(from, old));
  }

  private static int weightBytes(GroupRecordKey from, @Nullable OffsetPage page) {
    return page == null ? 0 : from.weightBytes() + page.weightBytes();
  }
}
