package dev.keelson.status;

import dev.keelson.cluster.ReturnedStreams;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.returned.Ledger;
import dev.keelson.cluster.returned.ReturnedMessages;
import dev.keelson.status.NodeStatus.Notice;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.Collectors;

/** What the status says of messages that were lost, and that a disk has brought back. */
public final class ReturnedNotices {
  /** The answer to a command or a request that earlier releases had. */
  public static final String APPEND_IS_GONE =
      "Keelson no longer appends a returned stream. Read it, publish again what is still wanted, and delete it, as 'Messages that come back' in docs/recovery.md shows";

  private ReturnedNotices() {}

  /** A deleted stream's files degrade nothing, but they keep their node from being removed. */
  public static List<Notice> of(int node, Metadata metadata, ReturnedMessages own) {
    var notices = new ArrayList<>(of(node, metadata, own.waiting()));
    List<String> deleted = own.awaitingRestore();
    if (!deleted.isEmpty()) {
      String text =
          "node %d has set aside messages of the deleted %s, and cannot be removed before 'keelson stream restore' or 'keelson stream erase'"
              .formatted(node, Words.list(deleted, "and"));
      notices.add(new Notice(false, text, true));
    }
    return notices;
  }

  /** {@code waiting} has the streams whose set-aside files the node has yet to go through. */
  public static List<Notice> of(int node, Metadata metadata, SortedMap<String, String> waiting) {
    var notices = new ArrayList<Notice>();
    List<Topic> returned = ReturnedStreams.allIn(metadata);
    if (!returned.isEmpty()) {
      List<String> others = returned.stream().skip(1).map(Topic::name).toList();
      String more = others.isEmpty() ? "" : ", and more are in " + Words.list(others, "and");
      notices.add(new Notice(true, describe(returned.getFirst(), metadata) + more));
    }

    if (!waiting.isEmpty()) {
      String text =
          "node %d has set aside messages of %s, and "
              .formatted(node, Words.list(List.copyOf(waiting.keySet()), "and"));
      String obstacle = waiting.values().stream().max(String::compareTo).orElseThrow();
      notices.add(
          new Notice(
              true,
              text
                  + "has yet to return those that were lost"
                  + (obstacle.isEmpty() ? "" : " (" + obstacle + ")"),
              true));
    }
    return notices;
  }

  private static String describe(Topic returned, Metadata metadata) {
    Topic origin = ReturnedStreams.originOf(returned, metadata);
    if (origin == null) {
      return "lost messages of a deleted stream are in %1$s: drop them with 'keelson stream delete %1$s'"
          .formatted(returned.name());
    } else if (ReturnedStreams.hasUnfinishedAppend(returned, metadata)) {
      return "an earlier release began to append %1$s to %2$s, and this one does not finish that: publish again what is still wanted (from offset %3$s, in the order of the partitions; the first of those may be there already), and then run 'keelson stream delete %1$s'"
          .formatted(
              returned.name(),
              origin.name(),
              Ledger.appendedOffsets(returned, origin, metadata).stream()
                  .map(String::valueOf)
                  .collect(Collectors.joining(", ")));
    }
    return "lost messages of %2$s have come back in %1$s: publish again those that are still wanted, and then run 'keelson stream delete %1$s'"
        .formatted(returned.name(), origin.name());
  }
}
