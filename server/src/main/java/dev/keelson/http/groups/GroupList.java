package dev.keelson.http.groups;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A page of consumer groups, in order of name.
 *
 * @param total how many names have the prefix, on all pages
 * @param next what to pass as {@code after} for the next page; null on the last
 * @param complete false if a coordinator did not answer, so that groups may be missing
 */
public record GroupList(List<Entry> groups, int total, @Nullable String next, boolean complete) {
  public record Entry(
      String name,
      GroupView.Type type,
      GroupView.State state,
      int members,
      List<String> streams,
      @Nullable Long lag,
      @Nullable Long lagAtMost) {

    static Entry of(GroupView group) {
      var streams = group.partitions().stream().map(GroupView.Partition::stream).distinct();
      return new Entry(
          group.name(),
          group.type(),
          group.state(),
          group.members().size(),
          streams.toList(),
          group.lag(),
          group.lagAtMost());
    }
  }
}
