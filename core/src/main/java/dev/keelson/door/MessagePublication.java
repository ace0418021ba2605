package dev.keelson.door;

import static java.util.Objects.requireNonNull;

import dev.keelson.access.Rights;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.loop.Loop;
import dev.keelson.loop.WaitingLine;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.state.Fence;
import dev.keelson.record.Home;
import dev.keelson.record.Refusal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * The publishing of messages that come without a record batch, as over HTTP and MQTT. It chooses
 * their partitions, builds their batches, skips what an earlier attempt has saved, and gives one
 * answer for them all: {@link #onOutcome} or {@link #onRefusal}.
 *
 * <p>Most requests make one {@link Piece}, which is sent at once. Otherwise there are these steps.
 *
 * <ol>
 *   <li>If the stream would refuse a piece, that one goes first, so that nothing else is stored.
 *   <li>A {@link Survey} finds which numbers are used, and that none is left out.
 *   <li>Messages with used numbers are compared with their originals.
 *   <li>After a recovery or a restore, a {@link LossAudit} finds whether earlier ones were lost.
 *   <li>The rest are stored, in each partition one piece at a time. The piece with the highest
 *       number goes last, so whoever finds that number knows that all before it are saved.
 * </ol>
 */
public abstract class MessagePublication extends Publication {
  public static final int MAX_MESSAGES = 10_000;

  final String stream;
  final Numbering numbering;
  final Piece lookup;

  /** See {@link Fence}. A listener that has one sets it before {@link #start}. */
  protected long fence = Fence.NONE;

  /** By their places in the request, the messages that are saved. */
  final BitSet saved = new BitSet(1);

  private final long namedPartition;
  private @Nullable Survey survey;
  private List<Piece> unsent = List.of();
  private List<Piece> sent = List.of();
  private int messages;
  private int stored;
  private boolean isInOrder;
  private boolean isOver;
  private boolean isAudited;
  private boolean hasLookedForReuse;

  /** Some of the messages could not be compared, so they cannot be called saved. */
  private boolean hasUncompared;

  // The first message that this request stored, or else that it found saved.
  private int shownIndex = Integer.MAX_VALUE;
  private int shownPartition;
  private Outcome shown = new Outcome.Duplicate(-1);

  /** {@code partition} is {@link OfferedBatch#ANY_PARTITION} if the keys are to choose. */
  @SuppressWarnings("this-escape") // The piece reads only fields that have been set.
  protected MessagePublication(
      ClientSession session, Rights rights, String stream, long partition, Numbering numbering) {
    super(session, rights, true);
    this.stream = stream;
    this.numbering = numbering;
    namedPartition = partition;
    lookup = new Piece(this, partition);
    add(lookup);
  }

  /**
   * From 1 to {@link #MAX_MESSAGES} messages. They are not kept, so this may be called again for as
   * long as {@link #onNeed} says. It may run off the loop.
   */
  protected abstract List<SimpleRecord> messages();

  /** Comes before each call of {@link #messages}, and says whether that would hold up the loop. */
  protected boolean isLong() {
    return false;
  }

  /**
   * Whether the node chose the numbers, and gives a message another if its own is reused. It is
   * then told so of a number that was lost, too, and never takes that for stored.
   */
  protected boolean mayRenumber() {
    return false;
  }

  /** Where long batches are built. */
  protected Executor workers() {
    return session.door().converting;
  }

  /** The connection may start its next publish. It comes once, and before the answer. */
  protected abstract void onInOrder();

  /**
   * The partitions have answered. If the request stored only some of its messages, the outcome is
   * {@link Outcome.Unknown}.
   *
   * @param outcome its offset is that of the first message stored, or in a duplicate, of the first
   * @param duplicates how many of the messages were saved earlier
   */
  protected abstract void onOutcome(Outcome outcome, int duplicates);

  /** This request stored nothing. The error says whether to try again. */
  protected abstract void onRefusal(Refusal refusal);

  /** What a request needs of its listener's memory while it waits for partitions. */
  protected enum Need {
    /** The partitions' own budget covers all that is left. */
    NOTHING,
    /** The messages, but only if some of them turn out to be saved already. */
    PERHAPS_MESSAGES,
    /** The messages, and as much again for batches. {@link #giveUp} ends that. */
    BATCHES
  }

  protected void onNeed(Need need) {}

  /** The stream exists. A listener with conditions of its own runs {@code proceed} if they hold. */
  protected void onFound(Topic topic, long partitionId, Runnable proceed) {
    proceed.run();
  }

  /** From {@link #onFound} on: the only partition in which this request can store such a key. */
  protected final int partitionFor(@Nullable ByteBuffer key) {
    return survey().homeOf(Utils.toNullableArray(key), survey().spread()).partition();
  }

  /** Null if there is no such stream. */
  public final @Nullable Topic topic() {
    return lookup.topic();
  }

  /** The partition that the outcome's offset belongs to. */
  public final int partition() {
    return shownPartition;
  }

  /** How many of the first messages are known to be saved. */
  public final int savedInARow() {
    return saved.nextClearBit(0);
  }

  /** Answers at once, and sends nothing more. */
  public final void giveUp() {
    boolean mayStore = sent.stream().anyMatch(piece -> !piece.isQuestion());
    attempt(
        () ->
            end(mayStore ? new Outcome.Unknown() : new Outcome.Refused(Outcome.Reason.OVERLOADED)));
  }

  @Override
  protected final void onLookedUp() {
    if (lookup.partitionId() < 0) {
      send(List.of(lookup));
    } else {
      Topic topic = requireNonNull(topic());
      survey = new Survey(session, topic, namedPartition, numbering);
      onFound(topic, lookup.partitionId(), this::build);
    }
  }

  private void build() {
    unsent = List.of();
    var cutter = new PieceCutter(this, survey());
    if (isLong() || requireNonNull(topic()).settings().recordRules().codec() != null) {
      buildOffLoop(cutter);
    } else {
      take(cutter.cut());
    }
  }

  private void buildOffLoop(PieceCutter cutter) {
    await();
    Loop loop = session.door().control.loops().current();
    workers()
        .execute(
            () -> {
              Runnable then = cutOrFail(cutter);
              loop.execute(() -> resume(then));
            });
  }

  /** Returns the step that follows on the loop. */
  private Runnable cutOrFail(PieceCutter cutter) {
    try {
      PieceCutter.Cut cut = cutter.cut();
      return () -> take(cut);
    } catch (RuntimeException | Error failure) {
      return () -> {
        throw failure instanceof RuntimeException e ? e : new IllegalStateException(failure);
      };
    }
  }

  private void take(PieceCutter.Cut cut) {
    messages = cut.messages();
    unsent = cut.pieces();
    if (cut.refusal() != null) {
      refuse(cut.refusal());
    } else {
      plan();
    }
  }

  /** Takes the first of the steps that is due. */
  private void plan() {
    boolean isAuditDue = !isAudited && !mayRenumber() && survey().isAuditDue(unsent);
    Piece unfit = null;
    for (Piece piece : unsent) {
      Refusal refusal = unsent.size() > 1 || survey().isSpread() ? piece.foreseenRefusal() : null;
      if (refusal != null && !piece.isOpenToSender()) {
        send(List.of(piece));
        return;
      }
      unfit = unfit == null && refusal != null ? piece : unfit;
      if (unsent.size() > 1
          || !survey().followsOn()
          || isAuditDue
          || mayReuse(piece)
          || (survey().mayBeResending() && !mayRenumber())) {
        survey().want(piece.home());
      }
    }
    if (!survey().unasked().isEmpty()) {
      askHomes();
    } else if (!survey().followsOn()) {
      lookForGap();
    } else if (mayReuse(unsent.getFirst()) && unsent.stream().noneMatch(Piece::isQuestion)) {
      lookForReuse(unsent.getFirst());
    } else if (isAuditDue && unsent.stream().noneMatch(Piece::isQuestion)) {
      lookForLostNumbers();
    } else {
      send(unsent.size() == 1 ? unsent : nextWave(unfit));
    }
  }

  private void askHomes() {
    awaitSurvey();
    Runnable then =
        () -> {
          if (survey().highestNext() > numbering.sequence()) {
            build();
          } else {
            plan();
          }
        };
    survey().ask(survey().unasked(), () -> false, ifAnswered(then));
  }

  /** Asks all homes for the number before this request's first, since its key is not known. */
  private void lookForGap() {
    awaitSurvey();
    Runnable makeSure = () -> survey().askIfNoneIsMissing(ifAnswered(() -> ifGap(this::tellOfGap)));
    survey().ask(survey().allHomes(), survey()::followsOn, ifAnswered(() -> ifGap(makeSure)));
  }

  /**
   * Whether the piece's first number may not be new. A device that has lost its counter begins at
   * 0. After a loss, a number that its home lacks is a lost one and must be stored, unless that
   * home may have forgotten it.
   */
  private boolean mayReuse(Piece piece) {
    if (!survey().isSpread() || hasLookedForReuse || stored > 0 || mayRenumber()) {
      return false;
    } else if (isAfterLoss()) {
      return survey().mayHaveForgotten(piece.home()) && survey().mayBeResending();
    }
    return isDoubted(piece) || (numbering.sequence() == 0 && survey().mayBeResending());
  }

  private boolean isDoubted(Piece piece) {
    return survey().highestKnown() > numbering.sequence() + piece.firstIndex()
        || (survey().mayHaveForgottenAny() && survey().mayBeResending());
  }

  /**
   * The piece is the rest of a half-stored batch, or another key's message has its first number, or
   * its home has forgotten it. It is refused only if that number is vouched for as saved, and its
   * home lacks it even after that.
   */
  private void lookForReuse(Piece piece) {
    awaitSurvey();
    hasLookedForReuse = true;
    int number = numbering.sequence() + piece.firstIndex();
    Runnable judge =
        () -> {
          if (!survey().wasSaved(number) || survey().isUsed(piece.home(), number)) {
            plan();
          } else if (isAfterLoss()) {
            survey()
                .askIfAnyHomeHas(
                    number,
                    isFound ->
                        resume(
                            () ->
                                end(
                                    isFound
                                        ? new Outcome.Reused(number, survey().highestNext())
                                        : new Outcome.Used(firstNumberThatMayBeLost()))));
          } else {
            int next = survey().highestNext();
            endWithNextOfStream(
                survey().mayHaveForgottenAny()
                    ? new Outcome.Used(next)
                    : new Outcome.Reused(number, next));
          }
        };
    Runnable askAgain = () -> survey().ask(List.of(piece.home()), () -> false, orPlan(judge));
    Runnable makeSure = () -> survey().askIfNoneIsMissing(orPlan(askAgain));
    // Only a number that cannot be a forgotten one is stored without every home's answer.
    Consumer<@Nullable Refusal> then =
        failure -> {
          boolean isNew =
              !survey().hasForgottenAny()
                  && !survey().mayHaveForgotten(piece.home())
                  && survey().highestNext() <= number;
          (isNew ? orPlan(this::plan) : ifAnswered(makeSure)).accept(failure);
        };
    // Only the home with the highest number is sure to vouch for a forgotten one.
    BooleanSupplier isEnough =
        () -> survey().highestNext() > number && !survey().mayHaveForgottenAny();
    // With no sign of an earlier number, a new device does not wait for a partition that is down.
    survey()
        .ask(isDoubted(piece) ? survey().allHomes() : survey().homesThatAreUp(), isEnough, then);
  }

  /** The producer must not be sent past a message that can still be stored. */
  private int firstNumberThatMayBeLost() {
    int beyond = Math.max(numbering.sequence() + messages, survey().lowestNumberThatCanBeStored());
    return unsent.stream()
        .filter(piece -> !survey().mayHaveForgotten(piece.home()))
        .flatMapToInt(Piece::numbers)
        .reduce(Math.min(beyond, survey().highestNext()), Math::min);
  }

  private Consumer<@Nullable Refusal> orPlan(Runnable ifAnswered) {
    return failure -> resume(failure == null ? ifAnswered : this::plan);
  }

  private void tellOfGap() {
    int expected = survey().expected();
    audit(
        audit -> {
          int lost = audit.mayHaveLost() ? survey().lowestPossiblyLost() : expected;
          Runnable tell =
              () -> {
                int first = Math.max(Math.min(expected, lost), audit.wholeBelow());
                ifGap(() -> end(new Outcome.OutOfSequence(first)));
              };
          if (isAfterLoss()) {
            audit.findFirstLoss(ifAnswered(tell));
          } else {
            tell.run();
          }
        });
  }

  /** The number before this request's first is saved, but a loss may have taken earlier ones. */
  private void lookForLostNumbers() {
    awaitSurvey();
    isAudited = true;
    var audit = new LossAudit(survey());
    ProducerProgress progress = requireNonNull(survey().progress());
    Runnable then =
        () -> {
          int first = numbering.sequence();
          boolean isInDoubt = audit.mayHaveUntoldLossBelow(first) && !progress.hasGoneBack();
          // Only a write to a cut home ends a doubt for good, and many producers never use one.
          if (audit.hasUntoldLossBelow(first, saved.cardinality())
              || (isInDoubt
                  && (survey().isKnownInACutHome() || survey().writesToACutHome(unsent)))) {
            audit.findFirstLoss(ifAnswered(() -> tellOfLoss(audit, progress)));
            return;
          } else if (isInDoubt) {
            progress.putOffAudit();
          } else if (!audit.hasUntoldLossBelow(Integer.MAX_VALUE, 0)) {
            progress.noteAudited();
          }
          plan();
        };
    audit.runUnlessSettled(numbering.sequence(), ifAnswered(then));
  }

  private void tellOfLoss(LossAudit audit, ProducerProgress progress) {
    int first = Math.max(survey().lowestPossiblyLost(), audit.wholeBelow());
    if (audit.wholeBelow() >= numbering.sequence()) {
      plan();
    } else {
      progress.noteToldToResendFrom(first, numbering.sequence());
      end(new Outcome.OutOfSequence(first));
    }
  }

  /** In a stream that has had no loss, the audit asks nothing and finds nothing lost. */
  private void audit(Consumer<LossAudit> then) {
    var audit = new LossAudit(survey());
    if (isAfterLoss()) {
      audit.run(ifAnswered(() -> then.accept(audit)));
    } else {
      then.accept(audit);
    }
  }

  private boolean isAfterLoss() {
    return survey != null && survey.isAfterLoss() && !mayRenumber();
  }

  private void ifGap(Runnable step) {
    if (survey().followsOn()) {
      plan();
    } else {
      step.run();
    }
  }

  private void awaitSurvey() {
    await();
    onNeed(Need.BATCHES);
  }

  private Consumer<@Nullable Refusal> ifAnswered(Runnable then) {
    return failure -> resume(failure == null ? then : () -> refuse(failure));
  }

  private static boolean isFenced(Outcome outcome) {
    return outcome instanceof Outcome.Refused(var reason) && reason == Outcome.Reason.FENCED;
  }

  private List<Piece> nextWave(@Nullable Piece unfit) {
    boolean compares = unsent.stream().anyMatch(Piece::isQuestion);
    if (unfit != null && !compares) {
      return List.of(unfit);
    }
    var homes = new HashSet<Home>();
    return unsent.stream()
        .filter(piece -> piece.isQuestion() == compares && !piece.goesLast())
        .filter(piece -> homes.add(piece.home()))
        .toList();
  }

  /** Waits in line again if the node has become congested since the connection read the request. */
  private void send(List<Piece> wave) {
    sent = wave;
    if (wave.size() < unsent.size()) {
      unsent = new ArrayList<>(unsent);
      unsent.removeAll(new HashSet<>(wave));
    } else {
      unsent = List.of();
    }
    replace(wave);
    WaitingLine line = session.door().lines().get();
    if (line.isClosed()) {
      await();
      line.join(() -> resume(this::publishAll));
    } else {
      publishAll();
    }
  }

  @Override
  protected final void onHandedOver() {
    if (!unsent.isEmpty()) {
      await();
      onNeed(Need.BATCHES);
    } else if (!numbering.isNone() && (messages - saved.cardinality() > 1 || isAfterLoss())) {
      await();
      // Once a piece may be stored, the request cannot be refused, so it must keep its messages.
      onNeed(stored == 0 && sent.size() == 1 ? Need.PERHAPS_MESSAGES : Need.BATCHES);
    } else {
      onNeed(Need.NOTHING);
      // Where numbers are spread, no partition would keep the next from overtaking this one.
      if (survey != null && survey.isSpread()) {
        await();
      } else {
        letNextStart();
      }
    }
  }

  @Override
  protected final void onAnswered() {
    resume(this::takeAnswers);
  }

  private void takeAnswers() {
    Piece failed = null;
    boolean isCutWrongly = false;
    for (Piece piece : sent) {
      int count = piece.markSaved(saved);
      if (count == 0) {
        failed = failed == null || piece.outcome() instanceof Outcome.Unknown ? piece : failed;
      } else if (count < piece.count()) {
        isCutWrongly = true;
      } else {
        show(piece, requireNonNull(piece.outcome()));
      }
    }
    List<Piece> answered = sent;
    sent = List.of();
    if (failed != null) {
      fail(failed, answered);
    } else if (isCutWrongly) {
      build(); // Each time more messages are known to be saved, so this ends.
    } else if (!unsent.isEmpty()) {
      plan();
    } else if (hasUncompared) {
      end(new Outcome.Unknown());
    } else {
      survey().noteSavedBelow(numbering.sequence() + messages, stored > 0);
      end(shown);
    }
  }

  private void show(Piece piece, Outcome outcome) {
    boolean isStored = outcome instanceof Outcome.Saved;
    if (isStored
        ? stored == 0 || piece.firstIndex() < shownIndex
        : stored == 0 && piece.firstIndex() == 0) {
      shown = outcome;
      shownIndex = piece.firstIndex();
      shownPartition = piece.home().partition();
    }
    stored += isStored ? piece.count() : 0;
  }

  private void fail(Piece piece, List<Piece> answered) {
    Outcome outcome = piece.outcome();
    if (outcome == null) {
      refuse(requireNonNull(piece.refusal()));
    } else if (isFenced(outcome) && numbering.isNone()) {
      await();
      GrowthBarrier barrier = session.door().barrier();
      barrier.awaitGrowth(
          requireNonNull(topic()), session.confirmations(), () -> resume(() -> end(outcome)));
    } else if (isFenced(outcome)) {
      refuse(Survey.STALE);
    } else if (outcome instanceof Outcome.OutOfSequence && survey().isSpread()) {
      survey().forgetProgress();
      refuse(Survey.UNTOLD); // The partition has forgotten the producer since it was asked.
    } else if (survey().isSpread()
        && (outcome instanceof Outcome.Reused || outcome instanceof Outcome.Used)) {
      boolean differs = outcome instanceof Outcome.Reused reused && reused.missingInARow() == 0;
      if (differs || mayRenumber() || !survey().mayHaveLostAny()) {
        endWithNextOfStream(outcome);
      } else if (isAfterLoss()) {
        awaitSurvey();
        audit(audit -> goOnAfterLoss(answered, audit));
      } else {
        refuse(
            Survey.UNTOLD); // The loss came during this request, which has not kept its messages.
      }
    } else {
      end(outcome);
    }
  }

  /** Replaces a partition's next number in the outcome with the highest of the whole stream. */
  private void endWithNextOfStream(Outcome outcome) {
    unsent = List.of();
    onNeed(Need.NOTHING);
    Runnable then =
        () ->
            end(
                outcome instanceof Outcome.Reused reused
                    ? new Outcome.Reused(reused.sequence(), survey().highestNext())
                    : new Outcome.Used(survey().highestNext()));
    survey().ask(survey().allHomes(), () -> false, ifAnswered(then));
  }

  /** Some originals were not found. That must not send the producer past messages that are lost. */
  private void goOnAfterLoss(List<Piece> answered, LossAudit audit) {
    boolean isNews = false;
    for (Piece piece : answered) {
      for (int number : piece.absentNumbers().toArray()) {
        isNews |= survey().noteAbsent(piece.home(), number);
      }
    }
    if (isNews) {
      survey().setMayStoreLostNumbers(audit.hasLost());
      build();
      return;
    }
    int next = survey().highestNext();
    if (audit.mayHaveLost()) {
      next = Math.min(next, Math.max(survey().lowestPossiblyLost(), firstUnused(answered)));
    }
    unsent = unsent.stream().filter(piece -> !piece.isQuestion()).toList();
    if (next > numbering.sequence() || unsent.isEmpty()) {
      end(new Outcome.Used(next));
    } else {
      hasUncompared = true; // The first message is a lost one, so only storing it leads on.
      plan();
    }
  }

  private int firstUnused(List<Piece> answered) {
    return Stream.concat(answered.stream(), unsent.stream())
        .flatMapToInt(piece -> piece.numbers().filter(n -> !survey().isUsed(piece.home(), n)))
        .min()
        .orElse(numbering.sequence() + messages);
  }

  private void refuse(Refusal refusal) {
    if (stored > 0) {
      end(new Outcome.Unknown());
    } else if (close()) {
      onRefusal(refusal);
    }
  }

  private void end(Outcome outcome) {
    if (close()) {
      boolean isPartial = stored > 0 && !(outcome instanceof Outcome.Saved);
      onOutcome(isPartial ? new Outcome.Unknown() : outcome, saved.cardinality() - stored);
    }
  }

  /** False if the request has its answer already. */
  private boolean close() {
    boolean wasOpen = !isOver;
    isOver = true;
    unsent = List.of();
    letNextStart();
    return wasOpen;
  }

  private void await() {
    if (!isInOrder) {
      onWait();
    }
  }

  private void resume(Runnable step) {
    if (!isOver) {
      attempt(step);
    }
  }

  private void letNextStart() {
    if (!isInOrder) {
      isInOrder = true;
      onInOrder();
    }
  }

  private Survey survey() {
    return requireNonNull(survey);
  }
}
