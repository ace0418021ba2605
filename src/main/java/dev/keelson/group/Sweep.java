package dev.keelson.group;

import dev.keelson.cluster.Cluster;
import dev.keelson.group.Fact.Membership;
import dev.keelson.group.Fact.Offset;
import dev.keelson.group.Fact.Phase;
import dev.keelson.group.Fact.Summary;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.stream.Tenure;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Walks a ledger once a minute, a little at a time. It removes expired offsets, those of deleted
 * topics and idle groups, and wakes the groups that have members, who may all be dead.
 */
record Sweep(Loop loop, Cluster cluster, Tenure tenure, Ledger ledger, Consumer<String> wake) {
  private static final int FACTS_PER_STEP = 256;
  private static final long STEP_NANOS = Nanos.millis(10);
  private static final long REST_NANOS = Nanos.seconds(60);

  void start() {
    stepAfter(null);
  }

  private void stepAfter(@Nullable Key visited) {
    if (tenure.isOver()) {
      return;
    }
    Key last = visited;
    for (int i = 0; i < FACTS_PER_STEP && !ledger.isBacklogged(); i++) {
      var next = ledger.table().after(last);
      if (next == null) {
        loop.schedule(REST_NANOS, this::start);
        return;
      }
      last = next.getKey();
      if (isObsolete(last, next.getValue())) {
        ledger.put(last, null);
      } else if (next.getValue() instanceof Summary summary && summary.phase() != Phase.EMPTY) {
        wake.accept(last.group());
      }
    }
    Key reached = last;
    loop.schedule(STEP_NANOS, () -> stepAfter(reached));
  }

  private boolean isObsolete(Key key, Fact fact) {
    return switch (fact) {
      case Membership _ -> false;
      case Summary _ -> {
        var next = ledger.table().after(key);
        boolean alone = next == null || !next.getKey().group().equals(key.group());
        yield alone && emptyMillis(key.group()) > Limits.EMPTY_GROUP_MILLIS;
      }
      case Offset offset ->
          cluster.metadata().isDeleted(offset.stream())
              || Math.min(emptyMillis(key.group()), ledger.nowMillis() - offset.commitMillis())
                  > Limits.OFFSET_RETENTION_MILLIS;
    };
  }

  private long emptyMillis(String group) {
    Summary summary = ledger.table().summaries().get(group);
    return summary != null && summary.phase() == Phase.EMPTY
        ? ledger.nowMillis() - summary.sinceMillis()
        : 0;
  }
}
