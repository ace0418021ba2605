package dev.keelson.chaos.keys;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import dev.keelson.chaos.keys.KeyRecord.Certainty;
import dev.keelson.chaos.keys.KeyRecord.Found;
import dev.keelson.chaos.keys.KeyRecord.History;
import dev.keelson.chaos.keys.KeyRecord.Latest;
import dev.keelson.chaos.keys.KeyRecord.Place;
import dev.keelson.chaos.keys.KeyRecord.Read;
import dev.keelson.chaos.keys.KeyRecord.Write;
import java.util.Comparator;
import java.util.List;

/**
 * Wrongs to plant in a sound record. Each is a false answer about a key whose first three messages
 * were two values and a tombstone, one after another in one partition.
 */
enum KeyWrong {
  STALE_VALUE(KeyPromise.LATEST_IS_FRESH),
  SAVED_KEY_IS_ABSENT(KeyPromise.LATEST_IS_FRESH),
  DELETED_KEY_IS_BACK(KeyPromise.LATEST_IS_FRESH),
  AMBIGUITY_HIDES_A_STALE_VALUE(KeyPromise.LATEST_IS_FRESH),
  TOMBSTONE_IS_A_VALUE(KeyPromise.TOMBSTONE_COUNTS),
  AMBIGUOUS_FOR_NO_REASON(KeyPromise.AMBIGUITY_IS_TRUE),
  MESSAGE_OF_ANOTHER_KEY(KeyPromise.ANSWER_IS_GENUINE),
  MESSAGE_IS_CHANGED(KeyPromise.ANSWER_IS_GENUINE),
  MESSAGE_HAS_MOVED(KeyPromise.ANSWER_IS_GENUINE),
  HISTORY_REPEATS(KeyPromise.HISTORY_IS_EXACT),
  HISTORY_IS_OUT_OF_ORDER(KeyPromise.HISTORY_IS_EXACT),
  HISTORY_PASSES_ITS_END(KeyPromise.HISTORY_IS_EXACT),
  FOLLOWER_GETS_OLD_NEWS(KeyPromise.HISTORY_IS_EXACT),
  FOLLOWER_MISSES_NEWS(KeyPromise.HISTORY_IS_WHOLE),
  PART_OF_A_HISTORY_IS_CALLED_COMPLETE(KeyPromise.HISTORY_IS_WHOLE),
  PAGE_SKIPS_A_MESSAGE(KeyPromise.HISTORY_IS_WHOLE),
  COMPACTION_DROPS_ONLY_THE_TOMBSTONE(KeyPromise.TOMBSTONE_COUNTS);

  final KeyPromise breaks;

  KeyWrong(KeyPromise breaks) {
    this.breaks = breaks;
  }

  /** Returns a copy of the record, which is unchanged if it has no such key. */
  KeyRecord plantedIn(KeyRecord sound) {
    KeyRecord record = sound.copy();
    record.writes.stream().collect(groupingBy(Write::key)).values().stream()
        .map(all -> all.stream().sorted(Comparator.comparingLong(Write::sentNanos)).toList())
        .filter(all -> isSuitable(all, record))
        .findFirst()
        .ifPresent(all -> record.reads.add(answerAbout(all.get(0), all.get(1), all.get(2))));
    return record;
  }

  private static boolean isSuitable(List<Write> all, KeyRecord record) {
    if (all.size() < 4 || Parcels.mayStray(all.getFirst().key())) {
      return false;
    }
    Place first = all.getFirst().place();
    for (int i = 0; i < 3; i++) {
      Write write = all.get(i);
      if (first == null
          || write.place() == null
          || write.place().partition() != first.partition()
          || write.isTombstone() != (i == 2)
          || write.answeredNanos() + 2 >= all.get(i + 1).sentNanos()
          || record.mayHaveLost(write.sentNanos(), write.answeredNanos())) {
        return false;
      }
    }
    return true;
  }

  private Read answerAbout(Write first, Write second, Write deletion) {
    Found one = found(first);
    Found two = found(second);
    var elsewhere = new Place(two.place().partition(), two.place().offset() + 1);
    long newsNanos = first.answeredNanos();
    return switch (this) {
      case STALE_VALUE -> latest(second, false, one);
      case SAVED_KEY_IS_ABSENT -> latest(second, false);
      case DELETED_KEY_IS_BACK -> latest(deletion, false, two);
      case AMBIGUITY_HIDES_A_STALE_VALUE -> latest(second, true, one);
      case TOMBSTONE_IS_A_VALUE -> latest(deletion, false, found(deletion));
      case AMBIGUOUS_FOR_NO_REASON -> latest(second, true, two);
      case MESSAGE_OF_ANOTHER_KEY -> latest(second, false, new Found(1, elsewhere, false, true));
      case MESSAGE_IS_CHANGED ->
          latest(second, false, new Found(two.timestamp(), two.place(), false, false));
      case MESSAGE_HAS_MOVED ->
          latest(second, false, new Found(two.timestamp(), elsewhere, false, true));
      case HISTORY_REPEATS -> history(second, Long.MAX_VALUE, 0, true, one, two, two);
      case HISTORY_IS_OUT_OF_ORDER -> history(second, Long.MAX_VALUE, 0, true, two, one);
      case HISTORY_PASSES_ITS_END -> history(second, two.timestamp(), 0, true, one, two);
      case FOLLOWER_GETS_OLD_NEWS ->
          history(second, Long.MAX_VALUE, second.answeredNanos() + 1, true, two);
      case FOLLOWER_MISSES_NEWS -> history(second, Long.MAX_VALUE, newsNanos, true);
      case PART_OF_A_HISTORY_IS_CALLED_COMPLETE -> history(second, Long.MAX_VALUE, 0, true, one);
      case PAGE_SKIPS_A_MESSAGE -> history(second, Long.MAX_VALUE, 0, false, two);
      case COMPACTION_DROPS_ONLY_THE_TOMBSTONE ->
          history(deletion, Long.MAX_VALUE, 0, true, one, two);
    };
  }

  private static Found found(Write write) {
    return new Found(write.timestamp(), requireNonNull(write.place()), write.isTombstone(), true);
  }

  private static Latest latest(Write after, boolean isAmbiguous, Found... found) {
    long atNanos = after.answeredNanos() + 1;
    return new Latest(
        after.key(),
        List.of(found),
        found.length == 0,
        isAmbiguous ? Certainty.AMBIGUOUS : Certainty.CERTAIN,
        KeyWorkload.FIRST_PARTITIONS,
        atNanos,
        atNanos);
  }

  private static History history(
      Write after, long toMillis, long newsNanos, boolean isComplete, Found... found) {
    long atNanos = after.answeredNanos() + 1;
    long wholeNanos = isComplete ? atNanos : 0;
    return new History(
        after.key(), List.of(found), 0, toMillis, newsNanos, wholeNanos, false, atNanos, atNanos);
  }
}
