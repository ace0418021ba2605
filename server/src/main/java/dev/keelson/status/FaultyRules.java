package dev.keelson.status;

import dev.keelson.access.StoredAccounts;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.Slices;
import dev.keelson.status.NodeStatus.Notice;
import java.util.List;
import java.util.TreeSet;
import org.apache.kafka.common.acl.AclBinding;

/**
 * Finds the stored access rules that would now be refused, such as a denial of a name that ends in
 * a space. There may be very many rules, so it looks seldom, and at a slice in each cycle.
 */
final class FaultyRules {
  private static final long LOOK_EVERY_NANOS = Nanos.seconds(10);

  private final Loop loop;
  private List<Notice> notices = List.of();
  private long version = -1;
  private long nextLookNanos = Long.MIN_VALUE;

  FaultyRules(Loop loop) {
    this.loop = loop;
  }

  /** As of the last look that has ended. */
  List<Notice> notices(Metadata metadata) {
    if (metadata.version() != version && loop.nanos() >= nextLookNanos) {
      version = metadata.version();
      nextLookNanos = loop.nanos() + LOOK_EVERY_NANOS;
      var holders = new TreeSet<String>();
      Slices.forEach(
          loop,
          ValueFamily.ACCESS_RULES.names(metadata),
          name -> {
            AclBinding rule = StoredAccounts.rule(ValueFamily.ACCESS_RULES.key(name));
            if (StoredAccounts.fault(rule) != null) {
              holders.add(StoredAccounts.userOf(rule));
            }
          },
          () -> notices = holders.isEmpty() ? List.of() : List.of(noticeOf(List.copyOf(holders))));
    }
    return notices;
  }

  private static Notice noticeOf(List<String> holders) {
    return new Notice(
        false,
        "some rules for %s have invalid names, and do not do what they seem to: see 'keelson user list'"
            .formatted(Words.list(holders, "and")));
  }
}
