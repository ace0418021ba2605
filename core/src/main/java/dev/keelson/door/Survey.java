package dev.keelson.door;

import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.PartitionFate;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.partition.BatchSender;
import dev.keelson.partition.ProducerAnswer;
import dev.keelson.partition.ProducerQuestion;
import dev.keelson.quota.QuotaMeter;
import dev.keelson.record.Home;
import dev.keelson.record.Refusal;
import dev.keelson.schema.Feature;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Where one request's messages belong, and how far their producer has counted there.
 *
 * <p>A producer has one counter for a stream, so each partition sees only some of its numbers. A
 * message has a {@link Home} for each spread that the stream has had. The first spread is always 1.
 * <i>A message's number is used if one of its homes has a higher or equal number of that
 * producer.</i> So before a message is stored, its earlier homes are asked. A question
 * <i>closes</i> a home: from then on its partition refuses batches that were placed by an earlier
 * spread. Otherwise a late attempt, or a node that has yet to hear of the new partitions, could
 * still store the message there.
 *
 * <p>After a loss, a home can have passed a number whose message is in another home, or in none. So
 * each home that has passed it is searched, and a lost message goes to the latest that has not.
 */
final class Survey {
  static final Refusal STALE =
      OfferedBatch.tryAgain(
          "Not stored: this node has yet to hear of partitions that were added, or a recovery has lost them. In that case start the lost nodes, or run 'keelson recover --resume-cleanup'.");
  static final Refusal UNTOLD =
      OfferedBatch.tryAgain("Not stored: a partition could not say which numbers are saved.");
  private static final Refusal UNFINISHED =
      OfferedBatch.tryAgain(
          "Not stored: an earlier batch may be saved only in part, and must come first.");

  private static final List<Integer> ONLY_THE_FIRST = List.of(1);

  private final FrontDoor door;
  private final QuotaMeter quota;
  private final Topic topic;
  private final long namedPartition;
  private final Numbering numbering;

  /** The oldest first. */
  private final List<Integer> spreads;

  private final @Nullable ProducerProgress progress;
  private final boolean isAfterLoss;
  private final Map<Home, Integer> nextByHome = new HashMap<>();
  private final Set<Home> unasked = new LinkedHashSet<>();
  private final Set<Home> doubtedHomes = new HashSet<>();
  private final Set<Home> forgetfulHomes = new HashSet<>();
  private boolean hasForgottenAny;
  private boolean isLastBatchUnfinished;
  private int savedBelow;
  private int highestNext;
  private Home highest;

  private int lostFrom = Integer.MAX_VALUE;

  /** A home has passed the number, and has no message with it. */
  private record Absence(Home home, int number) {}

  private final Set<Absence> absences = new HashSet<>();
  private boolean mayStoreLostNumbers;

  Survey(ClientSession session, Topic topic, long namedPartition, Numbering numbering) {
    door = session.door();
    quota = session.quota();
    this.topic = topic;
    this.namedPartition = namedPartition;
    this.numbering = numbering;
    if (namedPartition > 0) {
      spreads = List.of(0);
    } else if (topic.partitions() > 1) {
      int first = Math.min(numbering.firstSpread(), topic.partitions());
      spreads = topic.spreads();
      spreads.removeIf(earlier -> earlier < first);
    } else {
      spreads = ONLY_THE_FIRST;
    }
    highest = homeOf(null, spread());
    if (spread() > 1 && !numbering.isNone()) {
      LastProducer last = session.lastProducer();
      var subject =
          new ProducerProgress.Subject(
              numbering.key(),
              topic.partitionIds().getLast(),
              door.cluster.metadata().historiesVersion());
      progress = door.producers.find(subject, last.progress);
      last.progress = progress;
      savedBelow = progress.savedBelow(door.control.nanos());
    } else {
      progress = null;
    }
    isAfterLoss = progress != null && progress.isAfterLoss(this::mayHaveLostAny);
  }

  /** See {@link BatchSender#spread}. */
  int spread() {
    return spreads.getLast();
  }

  /** Whether the messages have numbers that no one partition can check. */
  boolean isSpread() {
    return progress != null;
  }

  /**
   * The home in which the message's number is known to be used, or else its present one. Earlier
   * homes that have yet to be asked are noted for {@link #unasked}.
   */
  Home place(SimpleRecord message, int number) {
    byte[] key = spread() > 1 && message.key() != null ? Utils.toArray(message.key()) : null;
    for (int i = 0; progress != null && i < spreads.size() - 1; i++) {
      Home earlier = homeOf(key, spreads.get(i));
      Integer next = nextByHome.computeIfAbsent(earlier, progress::nextIn);
      if (next == null) {
        unasked.add(earlier);
      } else if (next > number && !isAbsent(earlier, number)) {
        return earlier;
      }
    }
    return absences.isEmpty() ? homeOf(key, spread()) : placeAfterLoss(key, number);
  }

  /** If no home may store the message, this gives one that lacks its number, which refuses it. */
  private Home placeAfterLoss(byte @Nullable [] key, int number) {
    List<Home> latestFirst = spreads.reversed().stream().map(each -> homeOf(key, each)).toList();
    Home present = latestFirst.getFirst();
    Optional<Home> lacking = latestFirst.stream().filter(home -> isAbsent(home, number)).findAny();
    if (lacking.isEmpty() || (isUsed(present, number) && !isAbsent(present, number))) {
      return present;
    }
    List<Home> open =
        latestFirst.stream()
            .filter(home -> !isUsed(home, number) && mayHaveHadOriginals(home))
            .toList();
    if (!mayStoreLostNumbers || open.stream().noneMatch(this::wasCut)) {
      return lacking.get();
    }
    // Readers take a key's homes in their order, so it must precede those with later numbers.
    int passed =
        latestFirst.stream().filter(home -> isUsed(home, number)).toList().getLast().spread();
    return open.stream().filter(home -> home.spread() < passed).findFirst().orElse(open.getFirst());
  }

  /**
   * Every stream counts as having begun with one partition, though few have. A producer that used
   * that spread has its first numbers there, and otherwise it would be the wrong partition for a
   * key.
   */
  private boolean mayHaveHadOriginals(Home home) {
    return home.spread() != 1 || isUsed(home, 0) || numbering.sequence() == 0;
  }

  private boolean isAbsent(Home home, int number) {
    return !absences.isEmpty() && absences.contains(new Absence(home, number));
  }

  /** Notes that the home has passed the number and has no message with it. False if known. */
  boolean noteAbsent(Home home, int number) {
    return absences.add(new Absence(home, number));
  }

  /** Only where a loss is proven. Otherwise the number may be one that was used twice. */
  void setMayStoreLostNumbers(boolean value) {
    mayStoreLostNumbers = value;
  }

  Home homeOf(byte @Nullable [] key, int spread) {
    return namedPartition == OfferedBatch.ANY_PARTITION
        ? Home.of(key, spread)
        : new Home(spread, (int) namedPartition);
  }

  boolean isUsed(Home home, int number) {
    return nextByHome.getOrDefault(home, 0) > number;
  }

  /** Notes the home for {@link #unasked}, unless it has answered. */
  void want(Home home) {
    if (!numbering.isNone() && !nextByHome.containsKey(home)) {
      unasked.add(home);
    }
  }

  /** The homes that must answer before anything is stored. */
  Collection<Home> unasked() {
    return unasked;
  }

  /** Every home that the producer's messages can have. */
  List<Home> allHomes() {
    var all = new ArrayList<Home>();
    for (int spread : spreads) {
      for (int partition = 0; partition < spread; partition++) {
        all.add(new Home(spread, partition));
      }
    }
    return all;
  }

  /** Those of {@link #allHomes} whose last known leaders are believed to be running. */
  List<Home> homesThatAreUp() {
    return allHomes().stream()
        .filter(
            home -> {
              LeaderAndEpoch leader = door.cluster.leaderOf(topic.partitionId(home.partition()));
              return leader != null && door.cluster.isUp(leader.node());
            })
        .toList();
  }

  /** The highest next number that a home has given. */
  int highestNext() {
    return highestNext;
  }

  /** The home that has given {@link #highestNext}. */
  Home highest() {
    return highest;
  }

  /** As {@link #highestNext}, or what this node has seen saved if that is more. */
  int highestKnown() {
    return Math.max(savedBelow, highestNext);
  }

  /** Null unless the numbers are spread. */
  @Nullable ProducerProgress progress() {
    return progress;
  }

  /** Whether this node has yet to make sure that the producer knows of what it has lost. */
  boolean isAuditDue(List<Piece> pieces) {
    return isAfterLoss
        && !requireNonNull(progress).passesAuditAt(numbering.sequence())
        && numbering.sequence() > 0
        && (!progress.isAuditPutOff() || writesToACutHome(pieces));
  }

  boolean writesToACutHome(List<Piece> pieces) {
    return !lastCutOf(pieces.stream().map(Piece::home).toList()).isEmpty();
  }

  /** Whether the numbers are spread, and the request began after a loss in one of their homes. */
  boolean isAfterLoss() {
    return isAfterLoss;
  }

  /** False if the request may skip a number. Where numbers are not spread, the partition checks. */
  boolean followsOn() {
    return progress == null || highestKnown() >= numbering.sequence();
  }

  void noteSavedBelow(int next, boolean hasStored) {
    if (progress != null) {
      progress.noteSavedBelow(next, door.control.nanos());
      if (hasStored) {
        progress.noteStored(door.control.nanos());
      }
    }
  }

  /**
   * Asks the homes for the producer's next number. {@code done} gets null once all have answered or
   * it {@code isEnough}, and otherwise the refusal for one that has not.
   */
  void ask(Collection<Home> homes, BooleanSupplier isEnough, Consumer<@Nullable Refusal> done) {
    new Round(List.copyOf(homes), ProducerQuestion.NEXT, this::takePosition, isEnough, done)
        .askMore();
  }

  private boolean takePosition(Home home, ProducerAnswer answer) {
    if (answer instanceof ProducerAnswer.AtLeast(int next) && isSpread()) {
      requireNonNull(progress).noteMayBeForgotten();
      forgetfulHomes.add(home);
      if (unasked.contains(home) && home.spread() < spread()) {
        requireNonNull(progress).noteMayBeForgottenInAClosedHome();
      }
      hasForgottenAny |= next > 0;
      note(home, next);
      return true;
    }
    return numbersTo(this::note).test(home, answer);
  }

  /** Whether a home that has answered may have forgotten some of the producer's numbers. */
  boolean mayHaveForgottenAny() {
    return progress != null && progress.mayBeForgotten();
  }

  /** Whether this home, or an earlier one of the producer's keys, may have forgotten numbers. */
  boolean mayHaveForgotten(Home home) {
    return forgetfulHomes.contains(home)
        || (progress != null && progress.mayBeForgottenInAClosedHome());
  }

  /** Whether the numbers are spread, and this node cannot tell that they are new. */
  boolean mayBeResending() {
    return progress != null && !progress.hasStoredLately(door.control.nanos());
  }

  /** Whether a home knows the producer, and knows that its last numbers are forgotten. */
  boolean hasForgottenAny() {
    return hasForgottenAny;
  }

  /** Asks a key's homes whether the first number is used. Empty if one has not answered. */
  void askIfUsed(byte @Nullable [] key, Consumer<Optional<Boolean>> done) {
    List<Home> homes = spreads.stream().map(each -> homeOf(key, each)).toList();
    BiPredicate<Home, ProducerAnswer> take =
        (home, answer) ->
            takePosition(
                home,
                !isSpread() && answer instanceof ProducerAnswer.AtLeast(int next)
                    ? new ProducerAnswer.Value(next)
                    : answer);
    BooleanSupplier isUsed = () -> highestNext > numbering.sequence();
    new Round(
            homes,
            ProducerQuestion.NEXT,
            take,
            isUsed,
            failure ->
                done.accept(
                    failure == null ? Optional.of(isUsed.getAsBoolean()) : Optional.empty()))
        .askMore();
  }

  /** Asks how many of the producer's messages each home has, at most or at least. */
  void askCounts(
      ProducerQuestion bound,
      List<Home> homes,
      BiConsumer<Home, Integer> counts,
      Consumer<@Nullable Refusal> done) {
    new Round(homes, bound, numbersTo(counts), () -> false, done).askMore();
  }

  /** Asks each home that has passed this number how many messages it has from there on. */
  void askCountsFrom(
      ProducerQuestion.Kind bound,
      int number,
      BiConsumer<Home, Integer> counts,
      Consumer<@Nullable Refusal> done) {
    List<Home> homes = allHomes().stream().filter(home -> isUsed(home, number)).toList();
    askCounts(new ProducerQuestion(bound, number), homes, counts, done);
  }

  boolean maySearchForFirstLoss() {
    return door.cluster.metadata().isOn(Feature.EXACT_GAPS);
  }

  int nextIn(Home home) {
    return nextByHome.getOrDefault(home, 0);
  }

  /** Says whether a message with this number is found in any home. No answer counts as no. */
  void askIfAnyHomeHas(int number, Consumer<Boolean> done) {
    List<Home> homes = allHomes().stream().filter(home -> isUsed(home, number)).toList();
    var question = new ProducerQuestion(ProducerQuestion.Kind.HAS_NUMBER, number);
    var found = new HashSet<Integer>();
    BooleanSupplier isFound = () -> found.contains(1);
    new Round(
            homes,
            question,
            numbersTo((_, has) -> found.add(has)),
            isFound,
            _ -> done.accept(isFound.getAsBoolean()))
        .askMore();
  }

  /**
   * Runs {@code ifSo} for each of the homes that the last loss cut, and that has a later message.
   */
  void askIfWrittenSinceTheLoss(List<Home> homes, Runnable ifSo, Consumer<@Nullable Refusal> done) {
    BiPredicate<Home, ProducerAnswer> take =
        (_, answer) -> {
          boolean vouches = answer instanceof ProducerAnswer.Value(int next) && next > 0;
          if (vouches || answer instanceof ProducerAnswer.Unfinished) {
            ifSo.run();
          }
          return answer instanceof ProducerAnswer.Value
              || answer instanceof ProducerAnswer.Unfinished;
        };
    new Round(
            usedAndLastCutOf(homes),
            ProducerQuestion.NEXT_IF_NONE_IS_MISSING,
            take,
            () -> false,
            done)
        .askMore();
  }

  /** Runs {@code then} if the homes have answered, and otherwise passes the refusal on. */
  static Consumer<@Nullable Refusal> ifAnswered(Runnable then, Consumer<@Nullable Refusal> done) {
    return failure -> {
      if (failure == null) {
        then.run();
      } else {
        done.accept(failure);
      }
    };
  }

  private static BiPredicate<Home, ProducerAnswer> numbersTo(BiConsumer<Home, Integer> taker) {
    return (home, answer) -> {
      if (answer instanceof ProducerAnswer.Value(int number)) {
        taker.accept(home, number);
        return true;
      }
      return false;
    };
  }

  /**
   * As {@link #ask}, but {@code done} gets null only if every number below {@link #expected} is
   * saved.
   */
  void askIfNoneIsMissing(Consumer<@Nullable Refusal> done) {
    List<Home> homes =
        allHomes().stream()
            .filter(home -> home.equals(highest) || (isUsed(home, 0) && wasCut(home)))
            .toList();
    Consumer<@Nullable Refusal> judge =
        failure -> {
          // The rest of a batch is still on its way, or was acknowledged and then lost or
          // forgotten.
          isLastBatchUnfinished = UNFINISHED.equals(failure);
          boolean mayNeverCome =
              isLastBatchUnfinished && (isUnheardSinceALoss() || !forgetfulHomes.isEmpty());
          if (mayNeverCome) {
            doubt(highest);
          }
          done.accept(mayNeverCome ? null : failure);
        };
    new Round(
            homes, ProducerQuestion.NEXT_IF_NONE_IS_MISSING, this::takeVouched, () -> false, judge)
        .askMore();
  }

  private boolean takeVouched(Home home, ProducerAnswer answer) {
    if (!(answer instanceof ProducerAnswer.Value(int next))) {
      return answer instanceof ProducerAnswer.Unfinished && !home.equals(highest);
    } else if (isUsed(home, next)) {
      doubt(home);
    } else {
      note(home, next);
    }
    return true;
  }

  private boolean isUnheardSinceALoss() {
    return mayHaveLostAny() && doubtedHomes.containsAll(usedAndLastCutOf(allHomes()));
  }

  /** The homes that the last loss cut, and that know the producer. Earlier losses do not count. */
  private List<Home> usedAndLastCutOf(List<Home> homes) {
    return lastCutOf(homes).stream().filter(home -> isUsed(home, 0)).toList();
  }

  /** Those of the homes that the last recovery or restore has cut. */
  List<Home> lastCutOf(List<Home> homes) {
    long last = allHomes().stream().mapToLong(this::cutVersionOf).max().orElseThrow();
    return homes.stream().filter(home -> wasCut(home) && cutVersionOf(home) == last).toList();
  }

  /** Whether a home that the last loss has cut knows the producer, once all have answered. */
  boolean isKnownInACutHome() {
    return !usedAndLastCutOf(allHomes()).isEmpty();
  }

  boolean compacts() {
    return topic.settings().compacts();
  }

  private long cutVersionOf(Home home) {
    Placement placement = door.cluster.metadata().placement(topic.partitionId(home.partition()));
    return placement == null ? 0 : placement.recovery().version();
  }

  private boolean wasCut(Home home) {
    return door.cluster.metadata().fateOf(topic.partitionId(home.partition()))
            instanceof PartitionFate.Live live
        && live.history() != 0;
  }

  /** Whether a recovery or a restore may have taken messages from any of the producer's homes. */
  boolean mayHaveLostAny() {
    return allHomes().stream().anyMatch(this::wasCut);
  }

  /**
   * No lost number that can still be stored lies below this, once all homes have answered. A
   * partition loses only the end of its log, and so only numbers beyond all that it has. One that
   * was never cut counts too, since it may replace one that was lost whole.
   */
  int lowestPossiblyLost() {
    return lowestNextOf(_ -> true);
  }

  /**
   * As {@link #lowestPossiblyLost}, without the partitions that may have forgotten the producer.
   * They refuse a message that is sent again, so every lower number is either saved or refused.
   */
  int lowestNumberThatCanBeStored() {
    return lowestNextOf(partition -> !mayHaveForgotten(new Home(spread(), partition)));
  }

  private int lowestNextOf(Predicate<Integer> partitions) {
    var nextByPartition = new HashMap<Integer, Integer>();
    nextByHome.forEach((home, next) -> nextByPartition.merge(home.partition(), next, Math::max));
    nextByPartition.keySet().removeIf(partitions.negate());
    return nextByPartition.values().stream().reduce(highestNext, Math::min);
  }

  /** A partition has contradicted what this node remembers, so the next request asks again. */
  void forgetProgress() {
    if (progress != null) {
      progress.forget();
    }
  }

  /**
   * Whether the producer has had an answer for this number, once {@link #askIfNoneIsMissing} has
   * its own. After a loss, the message need not be saved any more.
   */
  boolean wasSaved(int number) {
    return !isLastBatchUnfinished && number < (isAfterLoss ? highestNext : expected());
  }

  /** What a gap's refusal may call saved, once {@link #askIfNoneIsMissing} has its answer. */
  int expected() {
    return Math.min(highestNext, lostFrom);
  }

  /**
   * The home cannot vouch for the producer's numbers, and may have lost its next messages. If no
   * other has a later one, any home may lack even the first.
   */
  private void doubt(Home home) {
    doubtedHomes.add(home);
    List<Home> doubted =
        home.equals(highest)
            ? allHomes().stream().filter(each -> each.spread() == spread()).toList()
            : List.of(home);
    doubted.forEach(each -> lostFrom = Math.min(lostFrom, nextByHome.getOrDefault(each, 0)));
  }

  private void note(Home home, int next) {
    nextByHome.put(home, next);
    if (unasked.remove(home) && progress != null && home.spread() < spread()) {
      progress.noteClosed(home, next);
    }
    if (next > highestNext) {
      highestNext = next;
      highest = home;
    }
  }

  /** Asks in waves that double, and charges each question as a request. */
  private final class Round {
    private static final int FIRST_WAVE = 32;

    private final List<Home> homes;
    private final ProducerQuestion question;

    /** Takes what a home has said, and returns false if that is no answer. */
    private final BiPredicate<Home, ProducerAnswer> taker;

    private final BooleanSupplier isEnough;
    private @Nullable Consumer<@Nullable Refusal> done;
    private @Nullable Refusal failure;
    private int asked;
    private int open;

    Round(
        List<Home> homes,
        ProducerQuestion question,
        BiPredicate<Home, ProducerAnswer> taker,
        BooleanSupplier isEnough,
        Consumer<@Nullable Refusal> done) {
      this.homes = homes;
      this.question = question;
      this.taker = taker;
      this.isEnough = isEnough;
      this.done = done;
    }

    void askMore() {
      if (homes.isEmpty()) {
        requireNonNull(done).accept(null);
        return;
      }
      List<Home> wave = homes.subList(asked, Math.min(homes.size(), 2 * asked + FIRST_WAVE));
      asked += wave.size();
      open = wave.size();
      var sender = new BatchSender(numbering.user(), true, spread(), 0);
      for (Home home : wave) {
        quota.chargeRequest(0);
        long key = home.producerKey(numbering.key(), topic.linksProducerKeys());
        door.partitions.ask(
            topic.partitionId(home.partition()),
            key,
            sender,
            door.cluster.metadata().version(),
            question,
            answer -> take(home, answer));
      }
    }

    private void take(Home home, ProducerAnswer answer) {
      Consumer<@Nullable Refusal> waiting = done;
      if (waiting == null) {
        return;
      }
      if (!taker.test(home, answer)) {
        failure =
            switch (answer) {
              case ProducerAnswer.Stale _ -> STALE;
              case ProducerAnswer.Unfinished _ -> UNFINISHED;
              case ProducerAnswer.Unavailable _, ProducerAnswer.Value _, ProducerAnswer.AtLeast _ ->
                  UNTOLD;
            };
      }
      if (--open == 0 && asked < homes.size() && !isEnough.getAsBoolean()) {
        askMore();
      } else if (open == 0 || isEnough.getAsBoolean()) {
        done = null;
        waiting.accept(isEnough.getAsBoolean() ? null : failure);
      }
    }
  }
}
