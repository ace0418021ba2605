package dev.keelson.partition.archive;

import dev.keelson.archive.ArchiveIndex;
import dev.keelson.archive.ArchivedObject;
import dev.keelson.archive.Bucket;
import dev.keelson.archive.ObjectName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares a partition's folder with its index. Every method blocks. */
record Inventory(Bucket bucket, String folder, long partitionId, ArchiveIndex index) {
  /** Offsets that count as archived, and that no object has. */
  record Gap(long firstOffset, long endOffset) {}

  /**
   * The object that a reader would get to, or the first on its way that is missing.
   *
   * @param earlier for a missing object, stands for all that is stored before it
   */
  record Stop(ArchivedObject object, boolean isMissing, List<ArchivedObject> earlier) {}

  /** What one listing has shown: the gaps, oldest first, of the offsets below {@code endOffset}. */
  record Page(List<Gap> gaps, long endOffset, @Nullable ObjectName last) {}

  /** Gets further, but not always to the index's end. No orphan makes up for a named object. */
  Page pageAfter(Page before) throws IOException {
    var gaps = new ArrayList<Gap>();
    long covered = before.endOffset;
    ObjectName last = before.last;
    for (ObjectName name : nextStored(covered, index.endOffset())) {
      long offset = name.firstOffset();
      if (offset > covered) {
        gaps.add(new Gap(covered, offset));
      } else if (last != null
          && offset > 0
          && name.skips(last)
          && descendTo(offset - 1).isMissing) {
        gaps.add(new Gap(offset - 1, offset));
      }
      covered = name.endOffset();
      last = name;
    }
    return covered > before.endOffset
        ? new Page(gaps, covered, last)
        : new Page(List.of(new Gap(covered, index.endOffset())), index.endOffset(), null);
  }

  private static boolean isRival(ObjectName name, ObjectName root) {
    return !name.equals(root)
        && name.firstOffset() < root.endOffset()
        && name.endOffset() > root.firstOffset();
  }

  /** Follows a reader's way to an archived offset. A damaged head ends it too. */
  Stop descendTo(long offset) throws IOException {
    for (List<ArchivedObject> objects = index.roots(); ; ) {
      int at = (int) objects.stream().takeWhile(each -> each.endOffset() <= offset).count();
      ArchivedObject object = objects.get(at);
      if (!bucket.has(folder, object.name().toString())) {
        return new Stop(object, true, storedBefore(object, objects.subList(0, at)));
      }
      objects = headOf(object.name()).map(ObjectHead::earlier).orElse(List.of());
      if (endOf(objects) <= offset) {
        return new Stop(object, false, List.of());
      }
    }
  }

  /** The last survivor among those that an object stood for leads to all before it. */
  private List<ArchivedObject> storedBefore(ArchivedObject missing, List<ArchivedObject> preceding)
      throws IOException {
    ObjectName last = null;
    long endOffset = missing.level() == 0 ? 0 : missing.name().firstOffset();
    for (List<ObjectName> page = nextStored(endOf(preceding), endOffset);
        !page.isEmpty();
        page = nextStored(page.getLast().endOffset(), endOffset)) {
      last =
          page.stream()
              .filter(name -> name.nonce() == missing.previousNonce())
              .findAny()
              .orElse(page.getLast());
    }
    if (last == null) {
      return preceding;
    }
    ObjectHead head = ObjectHead.read(bucket, folder, partitionId, last);
    return Stream.concat(head.earlier().stream(), Stream.of(head.object())).toList();
  }

  private Optional<ObjectHead> headOf(ObjectName name) throws IOException {
    try {
      return Optional.of(ObjectHead.read(bucket, folder, partitionId, name));
    } catch (Bucket.BadObjectException _) {
      return Optional.empty();
    }
  }

  /**
   * The first few of this log's objects that end after the one offset, and no later than the other.
   */
  private List<ObjectName> nextStored(long offset, long endOffset) throws IOException {
    var names = new ArrayList<ObjectName>();
    String limit = ObjectName.beforeAllEndingAfter(endOffset);
    String after = ObjectName.beforeAllEndingAfter(offset);
    while (names.isEmpty() && after.compareTo(limit) < 0) {
      List<String> page = bucket.list(folder, after);
      for (String text : page) {
        ObjectName name = ObjectName.parse(text);
        if (name != null
            && name.endOffset() <= endOffset
            && index.hasReached(name)
            && index.roots().stream().noneMatch(root -> isRival(name, root.name()))) {
          names.add(name);
        }
      }
      after = page.isEmpty() ? limit : page.getLast();
    }
    return names;
  }

  static long endOf(List<ArchivedObject> objects) {
    return objects.isEmpty() ? 0 : objects.getLast().endOffset();
  }
}
