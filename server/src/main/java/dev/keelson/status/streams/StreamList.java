package dev.keelson.status.streams;

import dev.keelson.cluster.metadata.Topic;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A page of streams, in order of name.
 *
 * @param total how many names match, on all pages
 * @param next what to pass as {@code after} for the next page; null on the last
 */
public record StreamList(List<StreamView> streams, int total, @Nullable String next) {
  /**
   * A page ends once it has this many partitions, because every node is asked about each of them.
   */
  private static final int PAGE_PARTITIONS = 1000;

  /** The topics on a page, before their leaders have been asked. */
  public record Selection(List<Topic> topics, int total, @Nullable String next) {
    public static Selection of(
        List<Topic> all, String prefix, String search, String after, int limit) {
      String sought = search.toLowerCase(Locale.ROOT);
      List<Topic> matching =
          all.stream()
              .filter(topic -> topic.name().startsWith(prefix))
              .filter(topic -> topic.name().toLowerCase(Locale.ROOT).contains(sought))
              .filter(topic -> !topic.settings().internal() || !prefix.isEmpty())
              .sorted(Comparator.comparing(Topic::name))
              .toList();
      var page = new ArrayList<Topic>();
      int partitions = 0;
      for (Topic topic : matching) {
        if (topic.name().compareTo(after) <= 0) {
          continue;
        }
        if (page.size() == limit || partitions >= PAGE_PARTITIONS) {
          return new Selection(page, matching.size(), page.getLast().name());
        }
        page.add(topic);
        partitions += topic.partitions();
      }
      return new Selection(page, matching.size(), null);
    }

    public StreamList listing(List<StreamView> views) {
      return new StreamList(views, total, next);
    }
  }
}
