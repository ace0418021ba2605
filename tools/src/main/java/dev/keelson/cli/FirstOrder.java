package dev.keelson.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;

/**
 * Gives one partition of a returned stream in the order that its messages first had. Disks come
 * back in any order, and each adds its messages at the end. So this reads the partition twice:
 * first to find the runs of messages that are still in a row, and then to give those, oldest first.
 */
final class FirstOrder {
  /** The field of a returned message that says where it was. */
  static final String FIELD = "first";

  /** Reads a page from an offset. */
  interface Pages {
    JsonNode from(long offset) throws Exception;
  }

  /** The messages from {@code offset} to {@code endOffset}, and where the first of them was. */
  private record Run(long firstEpoch, long firstOffset, long offset, long endOffset) {
    boolean isContinuedBy(Run next) {
      return firstEpoch == next.firstEpoch
          && firstOffset - offset == next.firstOffset - next.offset;
    }

    Run withOffsets(long from, long end) {
      return new Run(firstEpoch, firstOffset, from, end);
    }
  }

  private final Pages pages;
  private final Deque<Run> left = new ArrayDeque<>();

  /** Covers the messages from {@code offset} up to {@code endOffset}. */
  FirstOrder(Pages pages, long offset, long endOffset) throws Exception {
    this.pages = pages;
    List<Run> runs = findRuns(offset, endOffset);
    runs.sort(Comparator.comparingLong(Run::firstEpoch).thenComparingLong(Run::firstOffset));
    for (Run run : runs) {
      boolean follows = !left.isEmpty() && left.getLast().endOffset == run.offset;
      left.add(follows ? run.withOffsets(left.removeLast().offset, run.endOffset) : run);
    }
  }

  /** A message that an earlier release returned has no first place, and stays where it is. */
  private List<Run> findRuns(long offset, long endOffset) throws Exception {
    var runs = new ArrayList<>(List.of(new Run(-1, offset, offset, endOffset)));
    for (long next = offset; next < endOffset; ) {
      JsonNode page = pages.from(next);
      for (JsonNode message : page.path("messages")) {
        JsonNode first = message.path(FIELD);
        long at = message.path("offset").asLong();
        var run =
            new Run(first.path("epoch").asLong(), first.path("offset").asLong(), at, endOffset);
        Run last = runs.getLast();
        if (first.isObject() && at < endOffset && !last.isContinuedBy(run)) {
          runs.set(runs.size() - 1, last.withOffsets(last.offset, at));
          runs.add(run);
        }
      }
      next = page.path("next").asLong();
    }
    runs.removeIf(run -> run.offset >= run.endOffset);
    return runs;
  }

  boolean hasMore() {
    return !left.isEmpty();
  }

  /** The next messages. There may be none before the end. */
  List<JsonNode> next() throws Exception {
    Run run = left.removeFirst();
    JsonNode page = pages.from(run.offset);
    long next = page.path("next").asLong();
    if (next < run.endOffset) {
      left.addFirst(run.withOffsets(next, run.endOffset));
    }
    return page.path("messages")
        .valueStream()
        .filter(message -> message.path("offset").asLong() < run.endOffset)
        .toList();
  }
}
