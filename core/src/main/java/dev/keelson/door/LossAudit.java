package dev.keelson.door;

import static dev.keelson.door.Survey.ifAnswered;
import static java.util.Comparator.comparingInt;

import dev.keelson.partition.ProducerQuestion;
import dev.keelson.record.Home;
import dev.keelson.record.Refusal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds whether a recovery or a restore took messages from below a producer's highest number. No
 * partition sees such a loss, since each has only some of the numbers. But each knows how many it
 * has at most, so a sum that falls short proves one. Only the sum of what each has at least proves
 * that there is none.
 */
final class LossAudit {
  private final Survey survey;
  private final Map<Home, Integer> mostByHome = new HashMap<>();
  private final Map<Home, Integer> leastByHome = new HashMap<>();
  private int countedBelow;
  private int keptFromRequest;
  private int wholeBelow;
  private boolean hasWrittenSince;

  LossAudit(Survey survey) {
    this.survey = survey;
  }

  /** Asks every home. {@code done} gets null, or the refusal if one of them does not answer. */
  void run(Consumer<@Nullable Refusal> done) {
    survey.ask(survey.allHomes(), () -> false, ifAnswered(() -> count(done), done));
  }

  /**
   * As {@link #run}, unless the home with the highest number has all the numbers, or has heard from
   * the producer since its loss. That spares most connections of a stream that was once restored. A
   * request that begins below the highest number also learns how many were kept from there on.
   */
  void runUnlessSettled(int sequence, Consumer<@Nullable Refusal> done) {
    List<Home> highest = List.of(survey.highest());
    Runnable decide =
        () -> {
          if (hasWrittenSince
              || (survey.followsOn() && sumOf(leastByHome) >= survey.highestKnown())) {
            done.accept(null);
          } else {
            run(ifAnswered(() -> countFrom(sequence, done), done));
          }
        };
    Runnable askSince = () -> askIfWrittenSince(highest, ifAnswered(decide, done));
    askBounds(highest, ifAnswered(askSince, done));
  }

  /** The counts are younger than the highest number, so writes in between cannot fake a loss. */
  private void count(Consumer<@Nullable Refusal> done) {
    countedBelow = survey.highestNext();
    List<Home> homes = survey.allHomes();
    Runnable askSince = () -> askIfWrittenSince(mayHaveLost() ? homes : List.of(), done);
    askBounds(homes, ifAnswered(askSince, done));
  }

  private void askBounds(List<Home> homes, Consumer<@Nullable Refusal> done) {
    BiConsumer<Home, Integer> takeLeast =
        (home, least) -> leastByHome.put(home, Math.min(least, mostByHome.getOrDefault(home, 0)));
    Runnable askLeast =
        () -> survey.askCounts(ProducerQuestion.LEAST_MESSAGES, homes, takeLeast, done);
    survey.askCounts(
        ProducerQuestion.MOST_MESSAGES, homes, mostByHome::put, ifAnswered(askLeast, done));
  }

  private void countFrom(int sequence, Consumer<@Nullable Refusal> done) {
    if (hasLost() && !hasWrittenSince) {
      survey.askCountsFrom(
          ProducerQuestion.Kind.MESSAGES_FROM,
          sequence,
          (_, count) -> keptFromRequest += count,
          done);
    } else {
      done.accept(null);
    }
  }

  private void askIfWrittenSince(List<Home> homes, Consumer<@Nullable Refusal> done) {
    survey.askIfWrittenSinceTheLoss(homes, () -> hasWrittenSince = true, done);
  }

  /**
   * Follows a {@link #run}, and finds {@link #wholeBelow}. The homes are asked again, since a count
   * must include no message beyond its home's next number.
   */
  void findFirstLoss(Consumer<@Nullable Refusal> done) {
    Runnable begin =
        () -> {
          long count = 0;
          for (Home home :
              leastByHome.keySet().stream().sorted(comparingInt(survey::nextIn)).toList()) {
            count += leastByHome.getOrDefault(home, 0);
            wholeBelow = count >= survey.nextIn(home) ? survey.nextIn(home) : wholeBelow;
          }
          search(survey.highestNext(), 1, done);
        };
    survey.ask(survey.allHomes(), () -> false, ifAnswered(begin, done));
  }

  /**
   * Steps back from a number below which some may be missing, and then halves. A loss is recent,
   * and each question reads the log from its end.
   */
  private void search(int doubted, long step, Consumer<@Nullable Refusal> done) {
    if (doubted - wholeBelow <= 1 || !survey.maySearchForFirstLoss()) {
      done.accept(null);
      return;
    }
    int number = (int) Math.max(doubted - step, (doubted + wholeBelow) >>> 1);
    var belowByHome = new HashMap<>(leastByHome);
    Runnable goOn =
        () -> {
          boolean isWhole = sumOf(belowByHome) >= number;
          wholeBelow = isWhole ? number : wholeBelow;
          search(isWhole ? doubted : number, 2 * step, done);
        };
    survey.askCountsFrom(
        ProducerQuestion.Kind.MOST_MESSAGES_FROM,
        number,
        (home, later) -> belowByHome.computeIfPresent(home, (_, all) -> Math.max(0, all - later)),
        ifAnswered(goOn, done));
  }

  /** The counts prove that every lower number was stored, and has not been lost. */
  int wholeBelow() {
    return wholeBelow;
  }

  boolean mayHaveLost() {
    return sumOf(leastByHome) < countedBelow;
  }

  boolean hasLost() {
    return sumOf(mostByHome) < countedBelow;
  }

  /**
   * Whether a lower number is lost, and the producer has yet to hear of that. Once it has written
   * to a partition that was cut, that partition takes no lower number.
   *
   * @param savedFromThere how many messages are known to be saved from that number on
   */
  boolean hasUntoldLossBelow(int number, int savedFromThere) {
    return hasLost()
        && !hasWrittenSince
        && sumOf(mostByHome) - Math.max(savedFromThere, keptFromRequest) < number;
  }

  /**
   * As {@link #hasUntoldLossBelow}, if there is no proof either way. A partition may have only a
   * bound of its count, or compaction may hide how much of that is from this number on.
   */
  boolean mayHaveUntoldLossBelow(int number) {
    return mayHaveLost()
        && !hasWrittenSince
        && survey.lowestPossiblyLost() < number
        && (sumOf(leastByHome) < sumOf(mostByHome) || survey.compacts());
  }

  private static long sumOf(Map<Home, Integer> counts) {
    return counts.values().stream().mapToLong(Integer::longValue).sum();
  }
}
