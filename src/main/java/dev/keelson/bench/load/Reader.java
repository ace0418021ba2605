package dev.keelson.bench.load;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A consumer of a lane's streams. It keeps each cursor with the fetcher for that stream's leader.
 */
final class Reader {
  /** How a consumer behaves. */
  enum Habit {
    /** Keeps up, and has its waits measured. */
    LIVE,
    /** Starts late and reads as fast as it can. */
    REPLAYING,
    /** Asks once, and never takes the answer. */
    STALLED
  }

  private final ClientLoop lane;
  private final Habit habit;
  private final List<Cursor> cursors;
  private final Map<Broker, Fetcher> fetchers = new HashMap<>();

  Reader(ClientLoop lane, List<Target> targets, Habit habit) {
    this.lane = lane;
    this.habit = habit;
    this.cursors = targets.stream().map(t -> new Cursor(lane, t, habit == Habit.LIVE)).toList();
  }

  void start() {
    cursors.forEach(this::place);
  }

  List<Cursor> cursors() {
    return cursors;
  }

  Habit habit() {
    return habit;
  }

  void place(Cursor cursor) {
    fetchers
        .computeIfAbsent(cursor.route().broker(), broker -> new Fetcher(lane, this, broker))
        .add(cursor);
  }

  /** Finds a new place for a cursor whose node failed it, after a back-off. */
  void relocate(Cursor cursor) {
    lane.directory().lookUp(cursor.target(), cursor, cursor::reroute);
    lane.after(lane.backOffNanos(0), () -> place(cursor));
  }

  void forget(Broker broker) {
    fetchers.remove(broker);
  }
}
