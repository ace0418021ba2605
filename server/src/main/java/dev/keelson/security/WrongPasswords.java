package dev.keelson.security;

import dev.keelson.access.Accounts;
import dev.keelson.cluster.Actor;
import dev.keelson.cluster.AuditRecord.Item;
import dev.keelson.cluster.AuditRecord.Result;
import dev.keelson.cluster.Cluster;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Counts wrong passwords for the audit log. Any stranger can send them, so a node makes at most one
 * record a minute. A name that is no user's is left out, since it may be a misplaced password.
 */
final class WrongPasswords {
  private static final long PERIOD_NANOS = Nanos.seconds(60);
  private static final int MAX_NAMED_USERS = 20;

  private record Tally(long count, String lastAddress) {
    Tally plus(Tally later) {
      return new Tally(count + later.count, later.lastAddress);
    }

    Item about(String target) {
      String details = "wrong passwords: %d, such as one from %s".formatted(count, lastAddress);
      return new Item(target, details, Result.DENIED);
    }
  }

  private final Accounts accounts;
  private final Loop control;
  private final Cluster cluster;

  /** It belongs to the control loop. The metadata's size bounds it. */
  private final Map<String, Tally> tallyByUser = new TreeMap<>();

  WrongPasswords(Accounts accounts, Loop control, Cluster cluster) {
    this.accounts = accounts;
    this.control = control;
    this.cluster = cluster;
  }

  /** Any loop may call. */
  void count(String name, String address) {
    String target = accounts.credentials(name).isEmpty() ? "(unknown users)" : name;
    control.execute(
        () -> {
          if (tallyByUser.isEmpty()) {
            control.schedule(PERIOD_NANOS, this::report);
          }
          tallyByUser.merge(target, new Tally(1, address), Tally::plus);
        });
  }

  /** Only for the control loop. */
  void report() {
    if (tallyByUser.isEmpty()) {
      return;
    }
    List<Map.Entry<String, Tally>> ranked = new ArrayList<>(tallyByUser.entrySet());
    ranked.sort(Comparator.comparingLong(each -> -each.getValue().count));
    var items = new ArrayList<Item>();
    ranked.stream()
        .limit(MAX_NAMED_USERS)
        .forEach(each -> items.add(each.getValue().about(each.getKey())));
    ranked.stream()
        .skip(MAX_NAMED_USERS)
        .map(Map.Entry::getValue)
        .reduce(Tally::plus)
        .ifPresent(rest -> items.add(rest.about("(other users)")));
    tallyByUser.clear();
    cluster.audit().report(new Actor("", "", "", cluster.self()), "SignIn", items);
  }
}
