package dev.keelson.bench.load;

import static java.util.Objects.requireNonNull;

import dev.keelson.bench.audit.RecentAcks;
import dev.keelson.bench.job.Broker;
import dev.keelson.bench.job.Target;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/**
 * A consumer of several streams. It has a {@link Fetcher} for each broker, and gives its position
 * in each stream to the fetcher of that stream's leader.
 */
final class LoadConsumer {
  /** How a consumer behaves. */
  enum Mode {
    /** Keeps up, and has its delivery latency measured. */
    LIVE,
    /** Starts late and reads as fast as it can. */
    REPLAYING,
    /** Asks once, and never takes the answer. */
    STALLED
  }

  private final ClientLoop loop;
  private final LeaderLookup leaders;
  private final Mode mode;
  private final List<ConsumerPosition> positions;
  private final Map<ConsumerPosition, Object> relocations = new HashMap<>();
  private final Map<Broker, Fetcher> fetchers = new HashMap<>();

  LoadConsumer(
      ClientLoop loop,
      LeaderLookup leaders,
      List<Target> targets,
      Map<Integer, RecentAcks> recentAcks,
      Mode mode) {
    this.loop = loop;
    this.leaders = leaders;
    this.mode = mode;
    this.positions =
        targets.stream()
            .map(
                t ->
                    new ConsumerPosition(
                        loop, t, requireNonNull(recentAcks.get(t.index())), mode == Mode.LIVE))
            .toList();
  }

  void start() {
    positions.forEach(this::place);
  }

  List<ConsumerPosition> positions() {
    return positions;
  }

  Mode mode() {
    return mode;
  }

  void place(ConsumerPosition position) {
    fetchers
        .computeIfAbsent(
            position.leader().broker(), broker -> new Fetcher(loop, leaders, this, broker))
        .add(position);
  }

  /**
   * After a failed fetch: looks up the stream's leader, and fetches from there as soon as a newer
   * one is named, or else after a back-off.
   */
  void relocate(ConsumerPosition position) {
    int failedEpoch = position.leader().epoch();
    var relocation = new Object();
    relocations.put(position, relocation);
    Runnable resume =
        () -> {
          if (relocations.remove(position, relocation)) {
            place(position);
          }
        };
    leaders.lookUp(
        position.target(),
        position,
        found -> {
          position.updateLeader(found);
          if (found.epoch() > failedEpoch) {
            resume.run();
          }
        });
    loop.after(loop.backOffNanos(0), resume);
  }

  /** Asks the stream's leader where the stream ends, which tells a loss from a stall. */
  void askForEnd(ConsumerPosition position) {
    Fetcher fetcher = fetchers.get(position.leader().broker());
    if (fetcher != null) {
      fetcher.listOffset(position, ListOffsetsRequest.LATEST_TIMESTAMP, position::endsAt);
    }
  }

  void forget(Broker broker) {
    fetchers.remove(broker);
  }
}
