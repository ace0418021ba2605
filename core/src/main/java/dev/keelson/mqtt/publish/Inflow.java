package dev.keelson.mqtt.publish;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.keelson.cluster.metadata.Topic;
import dev.keelson.door.ClientSession;
import dev.keelson.door.MessagePublication;
import dev.keelson.door.Numbering;
import dev.keelson.door.OfferedBatch;
import dev.keelson.door.UsedNumbers;
import dev.keelson.loop.Loops;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.loop.Nanos;
import dev.keelson.mqtt.state.MqttState;
import dev.keelson.mqtt.state.StateReply;
import dev.keelson.mqtt.topic.ApplicationMessage;
import dev.keelson.mqtt.topic.Destination;
import dev.keelson.mqtt.topic.ReasonCode;
import dev.keelson.mqtt.topic.StoredMessage;
import dev.keelson.mqtt.topic.TopicMap;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.ProducerLimits;
import dev.keelson.partition.state.Fence;
import dev.keelson.record.Refusal;
import dev.keelson.record.SenderRules;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;

/**
 * One connection's messages, from their arrival to their answers, which keep the same order.
 *
 * <p>An MQTT client sends a message again only after it has connected again, and drops one that is
 * refused. So a message is kept here and tried again while its partition changes leaders, and is
 * refused only if that is final. When patience runs out, the connection must end with no answer.
 *
 * <p>A retry must not put a message behind a later one of its topic [MQTT-4.6.0-5]. One producer's
 * numbered messages are safe from that among themselves. Of the others, each topic has one batch
 * under way at a time, and what arrives meanwhile makes the next batch.
 */
public final class Inflow {
  /** The most messages that may await their answers. */
  public static final int WINDOW = 256;

  /**
   * Not stored: the stream has been made again or recovered, or has forgotten the node's producer.
   */
  public static final ReasonCode NEEDS_NEW_NUMBER =
      ReasonCode.BUSY.because("The message needs a new number.");

  private static final int WINDOW_BYTES = 1 << 20;
  private static final int MAX_BATCH_BYTES = 128 << 10;
  private static final long FIRST_PAUSE_NANOS = Nanos.millis(10);
  private static final long MAX_PAUSE_NANOS = Nanos.millis(500);
  private static final long ANNOUNCEMENT_TRUSTED_NANOS = Nanos.seconds(30);

  /** What all of a node's connections share. {@code memory} is for the messages that are kept. */
  public record Shared(
      Loops loops,
      LongSupplier timeMillis,
      StreamCreator creator,
      MqttState state,
      MemoryAccount.Share memory) {}

  /** The connection. Its {@code execute} runs a task later, on its loop. Any loop may call that. */
  public interface Owner extends Executor {
    /** The message is saved, or is refused for good. This may be called within {@link #add}. */
    void onAnswer(int packetId, ApplicationMessage message, ReasonCode reason);

    /** No answer can be given to the oldest message, which may or may not be stored. */
    void onStuck(ReasonCode reason);

    /** It is worth asking {@link #hasRoom} again. */
    void onRoom();

    /** How the connection may publish, as it last heard. */
    StateReply.Standing standing();

    /** Renews the standing, and says later whether the connection still holds its session. */
    void checkStanding(long refusedFence, Consumer<Boolean> holdsSession);

    /** The other lists of topic rules, by which a repeat's original may have been stored. */
    default List<TopicMap> otherRules() {
      return List.of();
    }

    /** A will has room for being retained, and gets one attempt, since its keeper tries again. */
    default boolean isWill() {
      return false;
    }
  }

  private static final class Pending {
    final int packetId;
    ApplicationMessage message;
    Destination to;
    final Numbering numbering;
    final int weightBytes;
    final long arrivedNanos;
    @Nullable Pending nextOfTopic;
    @Nullable ReasonCode answer;
    boolean mayBeStored;
    boolean goesAlone;
    boolean wasSent;
    boolean wasStreamRefused;

    /** Null until its number has turned out to be wrong. */
    @Nullable WrongNumber wrongNumber;

    /** A numbered message that is tried again once those before it are answered. */
    boolean isParked;

    Pending(
        int packetId,
        ApplicationMessage message,
        Destination to,
        Numbering numbering,
        long arrivedNanos) {
      this.packetId = packetId;
      this.message = message;
      this.to = to;
      this.numbering = numbering;
      this.arrivedNanos = arrivedNanos;
      weightBytes = message.weightBytes();
      goesAlone = isNumbered() || message.retain();
    }

    boolean mayGoBeside(Pending previous) {
      return isNumbered() && previous.numbering.key() == numbering.key();
    }

    boolean isNumbered() {
      return !numbering.isNone();
    }
  }

  /**
   * A refusal that stands unless other rules have stored the message before.
   *
   * @param isUsed whether the stream has passed the number, and not fallen short of it
   */
  private record WrongNumber(
      ReasonCode reason, String stream, boolean isUsed, Iterator<TopicMap> untriedRules) {}

  private record Aside(int bytes, Runnable then) {
    static final Aside NOTHING = new Aside(0, () -> {});
  }

  private final Shared shared;
  private final ClientSession door;
  private final MqttUser user;
  private final Owner owner;
  private final ArrayDeque<Pending> unanswered = new ArrayDeque<>(1);
  private final Map<String, Pending> lastOfTopic = HashMap.newHashMap(1);
  private Aside aside = Aside.NOTHING;
  private long heldBytes;
  private long lastPartitionId = -1;

  /** The messages that a new one could overtake. */
  private int holds;

  private boolean isClosed;
  private boolean isStopped;
  private boolean hadUnknownOutcome;

  public Inflow(Shared shared, ClientSession door, MqttUser user, Owner owner) {
    this.shared = shared;
    this.door = door;
    this.user = user;
    this.owner = owner;
  }

  /**
   * Half of the node's memory for messages is kept for connections that have none under way, so the
   * clients of a stalled partition cannot hold up the others.
   */
  public boolean hasRoom() {
    return unanswered.isEmpty()
        || (holds == 0
            && unanswered.size() < WINDOW
            && heldBytes < WINDOW_BYTES
            && shared.memory().usedBytes() < shared.memory().limitBytes() / 2);
  }

  public boolean isIdle() {
    return unanswered.isEmpty();
  }

  /** Where the latest answer came from, or -1. */
  public long lastPartitionId() {
    return lastPartitionId;
  }

  public void add(int packetId, ApplicationMessage message, Destination to, Numbering numbering) {
    Pending pending = enqueue(packetId, message, to, numbering);
    Pending previous = lastOfTopic.put(message.topic(), pending);
    if (previous == null || (previous.wasSent && pending.mayGoBeside(previous))) {
      send(pending);
    } else {
      previous.nextOfTopic = pending;
    }
  }

  /**
   * Charges for a message that must wait before it is added. The task that is returned ends the
   * wait. It does not refer to the message, which {@link #close} lets go.
   */
  public Runnable setAside(ApplicationMessage message, Runnable then) {
    aside = new Aside(message.weightBytes(), then);
    charge(message.weightBytes());
    return () -> takeAside().run();
  }

  /** Ends the wait without adding the message. */
  public void dropAside() {
    takeAside();
  }

  private Runnable takeAside() {
    Aside taken = aside;
    aside = Aside.NOTHING;
    charge(-taken.bytes());
    return taken.then();
  }

  /** Answers a message that goes nowhere, in its turn. */
  public void refuse(int packetId, ApplicationMessage message, ReasonCode reason) {
    enqueue(packetId, message, new Destination("", null), Numbering.NONE).answer = reason;
    giveAnswers();
  }

  /** What has been added still gets one attempt, as long as those before it succeed. */
  public void close() {
    isClosed = true;
    takeAside();
  }

  /** Sends nothing more. */
  public void stop() {
    close();
    isStopped = true;
  }

  /** Whether a message may yet be stored. */
  public boolean isInDoubt() {
    return hadUnknownOutcome || !isIdle();
  }

  private Pending enqueue(
      int packetId, ApplicationMessage message, Destination to, Numbering numbering) {
    var pending = new Pending(packetId, message, to, numbering, shared.loops().nanos());
    unanswered.add(pending);
    charge(pending.weightBytes);
    return pending;
  }

  private void charge(long bytes) {
    heldBytes += bytes;
    shared.memory().charge(bytes);
  }

  private void send(Pending first) {
    if (owner.standing().owedTopics().contains(first.message.topic())) {
      awaitWill(first);
    } else if (shared.creator().wouldCreate(user.rights(), first.to.stream())) {
      createStreamFor(first);
    } else {
      sendBatch(first);
    }
  }

  private void awaitWill(Pending first) {
    if (isStopped || isOverdue(first)) {
      giveUp(first, ReasonCode.BUSY);
    } else {
      pauseFor(first, () -> ifStillHolder(first, Fence.NONE, () -> send(first)));
    }
  }

  private void ifStillHolder(Pending first, long refusedFence, Runnable then) {
    owner.checkStanding(
        refusedFence,
        holdsSession -> {
          if (holdsSession) {
            then.run();
          } else {
            giveUp(first, ReasonCode.BUSY);
          }
        });
  }

  private boolean isOverdue(Pending pending) {
    return shared.loops().nanos() - pending.arrivedNanos > MqttState.PATIENCE_NANOS;
  }

  private void pauseFor(Pending first, Runnable then) {
    long waitedNanos = shared.loops().nanos() - first.arrivedNanos;
    shared
        .loops()
        .current()
        .schedule(Math.clamp(waitedNanos / 8, FIRST_PAUSE_NANOS, MAX_PAUSE_NANOS), then);
  }

  private void createStreamFor(Pending first) {
    holds++;
    Consumer<Boolean> goOn =
        isRefused -> {
          holds--;
          first.wasStreamRefused = isRefused;
          sendBatch(first);
          owner.onRoom();
        };
    shared
        .creator()
        .create(user, first.to.stream(), isRefused -> owner.execute(() -> goOn.accept(isRefused)));
  }

  /** Answers a batch, and lets the next of its topic go. */
  private void finish(List<Pending> batch, ReasonCode reason) {
    for (int i = 0; i < batch.size(); i++) {
      batch.get(i).answer = reason;
    }
    if (!batch.getLast().isNumbered()) {
      sendNextAfter(batch.getLast());
    }
    giveAnswers();
  }

  private void sendNextAfter(Pending last) {
    if (last.nextOfTopic == null) {
      lastOfTopic.remove(last.message.topic(), last);
    } else if (last.nextOfTopic.answer == null) {
      send(last.nextOfTopic);
    }
  }

  private void giveUp(Pending first, ReasonCode reason) {
    if (!isClosed) {
      isClosed = true;
      owner.onStuck(reason);
    }
    abandon(first);
  }

  private void sendBatch(Pending first) {
    if (isStopped) {
      abandon(first);
      return;
    }
    first.wasSent = true;
    var batch = new ArrayList<Pending>(1);
    batch.add(first);
    long bytes = first.weightBytes;
    for (Pending next = first.nextOfTopic;
        next != null && !first.goesAlone;
        next = next.nextOfTopic) {
      bytes += next.weightBytes;
      if (next.goesAlone || bytes > MAX_BATCH_BYTES || next.message.qos() != first.message.qos()) {
        break;
      }
      batch.add(next);
    }
    holds++;
    new Try(batch).start();
  }

  private void giveAnswers() {
    for (Pending head; (head = unanswered.peek()) != null; ) {
      if (head.isParked) {
        head.isParked = false;
        sendAgainSoon(head);
      }
      if (head.answer == null) {
        break;
      }
      unanswered.remove();
      charge(-head.weightBytes);
      if (!isClosed) {
        owner.onAnswer(head.packetId, head.message, head.answer);
      }
      if (head.isNumbered()) { // Those that went side by side with it have their answers too.
        sendNextAfter(head);
      }
    }
    owner.onRoom();
  }

  /** Ends the hold that the caller has taken for the message. */
  private void sendAgainSoon(Pending first) {
    pauseFor(
        first,
        () -> {
          holds--;
          if (isClosed) {
            abandon(first);
          } else {
            send(first);
          }
        });
  }

  private void abandon(Pending first) {
    for (Pending each = first; each != null; each = each.nextOfTopic) {
      each.answer = ReasonCode.BUSY;
    }
    giveAnswers();
  }

  /** One attempt to store a batch of one topic's messages. */
  private final class Try extends MessagePublication {
    private final List<Pending> batch;
    private final Pending first;
    private final boolean wasOldest;
    private final long timeMillis = shared.timeMillis().getAsLong();
    private boolean hasWaited;

    /** For a message that is to be retained, the id of its open announcement, or else 0. */
    private long announcement;

    Try(List<Pending> batch) {
      super(
          door,
          user.rights(),
          batch.getFirst().to.stream(),
          OfferedBatch.ANY_PARTITION,
          batch.getFirst().numbering);
      this.batch = batch;
      first = batch.getFirst();
      wasOldest = first.equals(unanswered.peek());
      fence = owner.standing().fence();
    }

    @Override
    protected List<SimpleRecord> messages() {
      var records = new ArrayList<SimpleRecord>(batch.size());
      for (Pending each : batch) {
        records.add(each.message.toRecord(each.to, timeMillis));
      }
      return records;
    }

    @Override
    protected void attempt(Runnable step) {
      step.run();
    }

    @Override
    protected void onWait() {
      hasWaited = true;
    }

    @Override
    protected void onFound(Topic stream, long anyPartitionId, Runnable proceed) {
      if (!first.message.retain()) {
        proceed.run();
        return;
      }
      hasWaited = true;
      announcement = shared.loops().current().random().nextLong(1, Long.MAX_VALUE);
      long partitionId = stream.partitionId(partitionFor(first.to.keyBytes()));
      long askedAtNanos = shared.loops().nanos();
      shared
          .state()
          .announce(
              announcement,
              user.name(),
              first.message,
              first.to,
              partitionId,
              owner.isWill(),
              owner,
              reply -> onAnnounced(reply, askedAtNanos, proceed));
    }

    private void onAnnounced(StateReply reply, long askedAtNanos, Runnable proceed) {
      // If this node has stood still since the reply was sent, the announcement may have ended.
      if (reply == StateReply.Plain.DONE
          && shared.loops().nanos() - askedAtNanos < ANNOUNCEMENT_TRUSTED_NANOS) {
        proceed.run();
        return;
      }
      holds--;
      if (reply == StateReply.Plain.NO_ROOM) {
        refuse(ReasonCode.NO_ROOM);
      } else {
        withdraw();
        giveUp(ReasonCode.BUSY);
      }
    }

    /** Ends the announcement of a message that this attempt has certainly not stored. */
    private void withdraw() {
      if (announcement != 0) {
        shared.state().retain(announcement, first.message.topic(), null, owner, _ -> {});
      }
    }

    @Override
    protected void onInOrder() {
      Pending next = first.nextOfTopic;
      if (next != null && next.answer == null && next.mayGoBeside(first)) {
        first.nextOfTopic = null;
        owner.execute(
            () -> {
              holds--;
              send(next);
              owner.onRoom();
            });
        return;
      }
      holds--;
      if (hasWaited) {
        owner.onRoom();
      }
    }

    @Override
    protected boolean mayRenumber() {
      return ProducerProperties.isNumberedByNode(first.message) || isInAFormerStream();
    }

    /** There it is only compared, and must not be stored even in the place of a lost message. */
    private boolean isInAFormerStream() {
      return first.wrongNumber != null && !first.wrongNumber.stream().equals(first.to.stream());
    }

    @Override
    protected void onOutcome(Outcome outcome, int duplicates) {
      Topic stream = topic();
      lastPartitionId = stream == null ? -1 : stream.partitionId(partition());
      hadUnknownOutcome |= outcome instanceof Outcome.Unknown;
      if (!(outcome instanceof Outcome.Saved
          || outcome instanceof Outcome.Duplicate
          || outcome instanceof Outcome.Unknown)) {
        withdraw();
      }
      switch (outcome) {
        case Outcome.Saved(long at, _) -> onStored(at);
        case Outcome.Duplicate(long at, _) -> onStored(at);
        // The number is stored, and only this message's ticket has ever had it.
        case Outcome.Used _ when ProducerProperties.isNumberedByNode(first.message) ->
            finish(batch, ReasonCode.SUCCESS);
        case Outcome.Reused _, Outcome.OutOfSequence _
            when ProducerProperties.isNumberedByNode(first.message) ->
            finish(batch, NEEDS_NEW_NUMBER);
        case Outcome.Used _, Outcome.OutOfSequence _ when isInAFormerStream() ->
            tryOtherRules(requireNonNull(first.wrongNumber));
        case Outcome.Used(int next) -> refuse(ProducerProperties.used(next));
        case Outcome.Reused(_, int next) -> onWrongNumber(ProducerProperties.reused(next), true);
        case Outcome.OutOfSequence(int next) when wasOldest ->
            onWrongNumber(ProducerProperties.gap(next), false);
        case Outcome.OutOfSequence _ -> tryAgain(ReasonCode.BUSY);
        case Outcome.Refused(Outcome.Reason reason) when reason == Outcome.Reason.SUPERSEDED ->
            ifStillHolder(
                first,
                fence,
                first.isNumbered() || isOverdue(first)
                    ? () -> tryAgain(ReasonCode.BUSY)
                    : () -> send(first));
        // Partitions have been added. That is no failed attempt, even if the client has left.
        case Outcome.Refused(Outcome.Reason reason)
            when reason == Outcome.Reason.FENCED && !owner.isWill() && !isOverdue(first) ->
            pauseFor(first, () -> send(first));
        case Outcome.Refused(Outcome.Reason reason) -> tryAgain(wordsFor(reason));
        case Outcome.Unknown _ when first.message.qos() == 0 && !first.isNumbered() ->
            finish(batch, ReasonCode.BUSY);
        case Outcome.Unknown _ -> {
          batch.forEach(each -> each.mayBeStored = true);
          tryAgain(ReasonCode.BUSY);
        }
      }
    }

    @Override
    protected void onRefusal(Refusal refusal) {
      withdraw();
      switch (refusal.error()) {
        case NOT_LEADER_OR_FOLLOWER, NOT_ENOUGH_REPLICAS ->
            tryAgain(ReasonCode.BUSY.because(refusal.message()));
        case TOPIC_AUTHORIZATION_FAILED -> refuse(ReasonCode.NOT_AUTHORIZED);
        case UNKNOWN_TOPIC_OR_PARTITION -> {
          if (!first.wasStreamRefused
              && shared.creator().mayMake(user.rights(), first.to.stream())) {
            tryAgain(ReasonCode.BUSY);
          } else {
            refuse(
                ReasonCode.TOPIC_INVALID.because(
                    "There is no stream named " + first.to.stream() + "."));
          }
        }
        case INVALID_TOPIC_EXCEPTION -> refuse(ReasonCode.TOPIC_INVALID.because(refusal.message()));
        default -> {
          if (batch.size() == 1) {
            refuse(ReasonCode.REFUSED.because(refusal.message()));
          } else { // The stream's settings may admit some of them, or each by itself.
            batch.forEach(each -> each.goesAlone = true);
            send(first);
          }
        }
      }
    }

    private void onWrongNumber(ReasonCode reason, boolean isUsed) {
      if (first.wrongNumber == null) {
        first.wrongNumber =
            new WrongNumber(reason, first.to.stream(), isUsed, owner.otherRules().iterator());
      }
      tryOtherRules(first.wrongNumber);
    }

    /**
     * Compares a numbered message again, with the stream, the key and the headers that another list
     * of rules gives it. That is done only where its number is used, so it cannot come to be
     * stored.
     */
    private void tryOtherRules(WrongNumber wrong) {
      while (wrong.untriedRules().hasNext()) {
        TopicMap rules = wrong.untriedRules().next();
        Destination to = rules.destinationOf(first.message.topic());
        if (to == null
            || !user.rights()
                .allowKey(AclOperation.WRITE, to.stream(), requireNonNullElse(to.key(), ""))) {
          continue;
        }
        if (!to.stream().equals(wrong.stream())) {
          Consumer<Optional<Boolean>> goOn =
              isUsed -> {
                if (isUsed.isEmpty()) {
                  giveUp(ReasonCode.BUSY);
                } else if (isUsed.get()) {
                  compareAs(rules, to);
                } else {
                  tryOtherRules(wrong);
                }
              };
          UsedNumbers.ask(
              door,
              to.stream(),
              to.keyBytes(),
              first.numbering,
              isUsed -> owner.execute(() -> goOn.accept(isUsed)));
          return;
        } else if (wrong.isUsed()) {
          compareAs(rules, to);
          return;
        }
      }
      refuse(wrong.reason());
    }

    private void compareAs(TopicMap rules, Destination to) {
      first.to = to;
      first.message = rules.withTopic(first.message.without(ApplicationMessage.TOPIC), to);
      tryAgain(ReasonCode.BUSY);
    }

    /** A refusal says that the message is not stored, which must be true of every attempt. */
    private void refuse(ReasonCode reason) {
      if (first.mayBeStored) {
        giveUp(ReasonCode.BUSY);
      } else {
        finish(batch, reason);
      }
    }

    /** A message that is to be retained is answered only once that is saved too. */
    private void onStored(long offset) {
      if (announcement == 0) {
        finish(batch, ReasonCode.SUCCESS);
      } else {
        retain(offset);
      }
    }

    /** A repeat's offset may be forgotten. The announcement of its original has it retained. */
    private void retain(long offset) {
      String sender = user.rights().stamp();
      ApplicationMessage stamped =
          sender == null ? first.message : first.message.with(SenderRules.HEADER, sender);
      StoredMessage stored =
          offset < 0
              ? null
              : new StoredMessage(first.to, lastPartitionId, offset, timeMillis, stamped);
      shared
          .state()
          .retain(
              announcement,
              stamped.topic(),
              stored,
              owner,
              reply -> {
                if (reply == StateReply.Plain.DONE) {
                  finish(batch, ReasonCode.SUCCESS);
                } else {
                  giveUp(ReasonCode.BUSY);
                }
              });
    }

    private void tryAgain(ReasonCode otherwise) {
      if (isClosed || owner.isWill() || isOverdue(first)) {
        giveUp(otherwise);
        return;
      }
      holds++;
      if (first.isNumbered()) {
        first.isParked = true;
        giveAnswers();
      } else {
        sendAgainSoon(first);
      }
    }

    private void giveUp(ReasonCode reason) {
      Inflow.this.giveUp(first, reason);
    }
  }

  private static ReasonCode wordsFor(Outcome.Reason reason) {
    return switch (reason) {
      case NO_LEADER, OVERLOADED, FENCED, SUPERSEDED -> ReasonCode.BUSY;
      case DISK_FULL ->
          ReasonCode.NO_ROOM.because(
              "The partition's disks are full. Shorten retention, or add a node.");
      case TOO_MANY_PRODUCERS -> ReasonCode.NO_ROOM.because(ProducerLimits.NO_ROOM);
    };
  }
}
