package dev.keelson.mqtt;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.keelson.access.Accounts;
import dev.keelson.access.Rights;
import dev.keelson.cluster.metadata.Quota;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.door.ClientSession;
import dev.keelson.door.ConnectedClient;
import dev.keelson.door.ConnectedClient.Protocol;
import dev.keelson.door.Numbering;
import dev.keelson.door.Subscriptions;
import dev.keelson.door.UsedNumbers;
import dev.keelson.loop.Nanos;
import dev.keelson.mqtt.deliver.Coverage;
import dev.keelson.mqtt.deliver.Interest;
import dev.keelson.mqtt.deliver.Recipient;
import dev.keelson.mqtt.deliver.Subscriber;
import dev.keelson.mqtt.publish.Inflow;
import dev.keelson.mqtt.publish.MqttUser;
import dev.keelson.mqtt.publish.ProducerProperties;
import dev.keelson.mqtt.publish.Unreleased;
import dev.keelson.mqtt.publish.Wills;
import dev.keelson.mqtt.state.SessionHold;
import dev.keelson.mqtt.state.SessionName;
import dev.keelson.mqtt.state.SessionTerms;
import dev.keelson.mqtt.state.StateReply;
import dev.keelson.mqtt.topic.ApplicationMessage;
import dev.keelson.mqtt.topic.Destination;
import dev.keelson.mqtt.topic.ReasonCode;
import dev.keelson.mqtt.topic.TopicMap;
import dev.keelson.quota.QuotaMeter;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.common.acl.AclOperation;
import org.jspecify.annotations.Nullable;

/**
 * MQTT's rules for one connection, from its CONNECT on. The listener has checked each packet's
 * form, and asks {@link #takesPacket} or {@link #takesPublish} before it passes one.
 */
public final class Conversation {
  /** MQTT 3.1.1 would keep a session for ever, and those of retired devices would fill the room. */
  public static final long MAX_EXPIRY_SECONDS = 90 * 86_400;

  /** A client of MQTT 3.1.1 cannot be told the window, and its PUBRELs may be far behind. */
  private static final int MAX_UNRELEASED = 16 * Inflow.WINDOW;

  /** No client gives a connection up sooner. */
  public static final long LONG_PAUSE_NANOS = Nanos.seconds(1);

  private static final long RECHECK_MEMORY_NANOS = Nanos.millis(10);
  private static final long ORDINARY_BYTES = 1 << 10;
  private static final long LEVEL_BYTES = 56;

  /** A subscription is charged to a quota as a request of this size is. */
  private static final int SUBSCRIPTION_WORK_BYTES = 32 << 10;

  /** A subscriber that has used up its quota is looked at again only at the next tick. */
  private static final long MAX_READ_DEBT_NANOS = Nanos.millis(250);

  private static final ReasonCode UNMAPPED =
      ReasonCode.TOPIC_INVALID.because(
          "No rule of --mqtt-rules maps this topic, and its first level begins with $ or is not a valid name for a stream.");

  private static final ReasonCode UNPRINTABLE =
      ReasonCode.REFUSED.because(
          "A property has a control character, such as a tab or a line break.");

  private static final ReasonCode SESSION_AWAITED =
      ReasonCode.UNAVAILABLE.because(
          "Its session may return with the lost nodes. If they are gone, run `keelson recover --resume-cleanup`.");

  private static final ReasonCode LAPSED =
      ReasonCode.BUSY.because(
          "This node was out of touch for too long to keep the session. Connect again.");

  private static final ReasonCode DISCONNECTED =
      new ReasonCode(0x98, "An operator has disconnected it.");

  private enum Phase {
    NEW,
    CONNECTING,
    OPEN,
    CLOSED
  }

  private final MqttBroker broker;
  private final MqttPeer peer;
  private final MqttUser user;
  private final boolean isVersion5;
  private final ClientSession door;
  private final Inflow inflow;
  private final Unreleased unreleased;
  private final ProducerProperties producer;

  private Phase phase = Phase.NEW;
  private SessionTerms terms = new SessionTerms(true, 0, null);
  private String clientId = "";
  private int clientsWindow;

  /** Null until the session has had a subscription. */
  private @Nullable Subscriber subscriber;

  /** Null for a client with no id of its own, whose session nobody could resume or take over. */
  private @Nullable SessionHold hold;

  private StateReply.Standing standing = StateReply.Standing.NONE;

  /** Leaves the session. It is set while a closed connection's last messages are being stored. */
  private @Nullable Runnable farewell;

  /** Null unless the session outlives the connection. */
  private @Nullable SessionSaver saver;

  /** Whether a packet must be dealt with before the next is taken. */
  private boolean isBusy;

  /** What the filters of the SUBSCRIBE that is being carried out hold. */
  private long askedFilterBytes;

  private long connectNanos;
  private long stoodStillNanos;

  private boolean willResume;
  private boolean hasPublished;

  public Conversation(MqttBroker broker, MqttPeer peer, MqttUser user, boolean isVersion5) {
    this.broker = broker;
    this.peer = peer;
    this.user = user;
    this.isVersion5 = isVersion5;
    producer = new ProducerProperties(user.name());
    unreleased = new Unreleased(broker.spareProducers);
    door = broker.parts().door().connect(true);
    inflow = new Inflow(broker.inflows, door, user, new Answers());
  }

  public String user() {
    return user.name();
  }

  /** What the connection's fixed cost does not cover. */
  public long heldBytes() {
    return Math.max(0, unreleased.weightBytes() - ORDINARY_BYTES)
        + askedFilterBytes
        + (subscriber == null ? 0 : subscriber.heldBytes());
  }

  /** Whether {@link #tick} has only the credential to check. No PUBLISH changes that. */
  public boolean onlyPublishes() {
    return subscriber == null;
  }

  /** The listener calls this a few times a second, unless it knows that there is nothing to do. */
  public void tick() {
    if (!user.isCurrent()) {
      close(ReasonCode.NOT_AUTHORIZED.because(Rights.LAPSED));
    } else if (subscriber != null && !mayActForUsers()) {
      close(Subscriber.RIGHTS_UNKNOWN);
    } else if (subscriber != null) {
      subscriber.tick();
      peer.resume();
    }
  }

  private boolean mayActForUsers() {
    Accounts accounts = broker.parts().accounts();
    return accounts == null || accounts.areConfirmed();
  }

  // Connecting.

  /**
   * What a CONNECT asks for.
   *
   * @param clientId empty if the client is to be given one
   * @param window how many messages the client lets be unacknowledged
   */
  public record Opening(
      String clientId,
      boolean startsClean,
      long expirySeconds,
      int window,
      @Nullable ApplicationMessage will,
      long willDelaySeconds) {}

  public void connect(Opening asked) {
    connect(asked, broker.loop().loops().nanos());
  }

  private void connect(Opening asked, long beganNanos) {
    phase = Phase.CONNECTING;
    connectNanos = beganNanos;
    clientId =
        asked.clientId().isEmpty()
            ? "keelson-" + Long.toHexString(broker.loop().random().nextLong())
            : asked.clientId();
    clientsWindow = asked.window();
    ApplicationMessage will = asked.will();
    Destination to = will == null ? null : broker.topics.destinationOf(will.topic());
    terms =
        new SessionTerms(
            asked.startsClean(),
            Math.min(asked.expirySeconds(), MAX_EXPIRY_SECONDS),
            will == null || to == null
                ? null
                : new SessionTerms.Will(
                    asked.willDelaySeconds(),
                    Wills.seal(user, to, broker.topics.withTopic(will, to))));
    BooleanSupplier isWillForbidden =
        () ->
            to != null
                && !user.rights()
                    .allowKey(AclOperation.WRITE, to.stream(), requireNonNullElse(to.key(), ""));
    if (!broker.parts().door().hasCaughtUp()) {
      close(ReasonCode.UNAVAILABLE);
    } else if (broker.announcement.isAwaited()) {
      connectSoon(asked);
    } else if (will != null && to == null) {
      close(UNMAPPED);
    } else if (will != null && !will.arePropertiesPrintable()) {
      close(UNPRINTABLE);
    } else if (isWillForbidden.getAsBoolean()) {
      door.confirmations()
          .ofRefusal(
              isWillForbidden,
              isFinal ->
                  close(
                      isFinal
                          ? ReasonCode.NOT_AUTHORIZED.because(
                              user.isCurrent() ? "No rule allows that will." : Rights.LAPSED)
                          : ReasonCode.UNAVAILABLE));
    } else if (asked.clientId().isEmpty() && asked.expirySeconds() == 0 && will == null) {
      open(false);
    } else if (will == null) {
      withState(this::claim);
    } else {
      oncePaid(Quota.PRODUCER_BYTE_RATE, () -> withState(this::claim));
    }
  }

  private void connectSoon(Opening asked) {
    long beganNanos = connectNanos;
    Runnable again =
        () -> {
          if (phase != Phase.CLOSED) {
            connect(asked, beganNanos);
          }
        };
    broker.loop().schedule(RulesAnnouncement.RETRY_NANOS, () -> peer.execute(again));
  }

  /** Runs {@code task} once the user's present debt is paid, whichever connections ran it up. */
  private void oncePaid(Quota quota, Runnable task) {
    if (door.quota().limits(user.name())) {
      door.quota().awaitDebt(quota);
    }
    afterQuotasWait(task);
  }

  private void afterQuotasWait(Runnable task) {
    long waitNanos = Math.min(door.quota().waitNanos(), QuotaMeter.RECHECK_NANOS);
    if (phase != Phase.CLOSED && waitNanos == 0) {
      task.run();
    } else if (phase != Phase.CLOSED) {
      broker.loop().schedule(waitNanos, () -> peer.execute(() -> afterQuotasWait(task)));
    }
  }

  /** Runs {@code task} once the internal topic exists. */
  private void withState(Runnable task) {
    if (broker.state().exists()) {
      task.run();
      return;
    }
    Runnable goOn =
        () -> {
          if (phase != Phase.CLOSED && broker.state().exists()) {
            task.run();
          } else {
            fail(StateReply.Plain.NOT_HERE);
          }
        };
    broker.state().prepare(() -> peer.execute(goOn));
  }

  private SessionName name() {
    return new SessionName(user.name(), clientId);
  }

  /** Whether a will, or what came with the CONNECT, could follow the client's newer messages. */
  private boolean bringsLateMessages() {
    return peer.isConnectLate() && (terms.will() != null || peer.hasSentMore());
  }

  private void claim() {
    if (bringsLateMessages()) {
      close(ReasonCode.UNAVAILABLE);
      return;
    }
    SessionHold claimed = broker.state().hold(name(), peer, connectNanos);
    hold = claimed;
    stoodStillNanos = broker.state().stoodStillNanos();
    claimed.claim(
        terms,
        peer::isConnectLate,
        reply -> {
          if (reply == StateReply.Plain.LOST && phase == Phase.OPEN) {
            giveWay();
          } else if (reply == StateReply.Plain.LOST
              && phase == Phase.CONNECTING
              && broker.state().awaitsLostSessions()) {
            close(SESSION_AWAITED);
          } else if (!(reply instanceof StateReply.Granted granted)) {
            fail(reply);
          } else if (bringsLateMessages()) {
            close(ReasonCode.UNAVAILABLE);
          } else if (phase == Phase.CONNECTING) {
            standing = granted.standing();
            subscriber = read(granted.contents());
            if (subscriber != null) {
              subscriber.resume();
            }
            if (phase == Phase.CLOSED) {
              return; // The node has no room for its subscriptions.
            }
            saver =
                terms.expirySeconds() == 0
                    ? null
                    : new SessionSaver(claimed, this::contents, this::fail);
            open(granted.isResumed());
          }
        });
  }

  private void open(boolean isResumed) {
    phase = Phase.OPEN;
    door.client().list(Protocol.MQTT, user.name(), clientId, peer.address(), new ForOperators());
    peer.accept(isResumed, clientId, terms.expirySeconds());
    peer.resume();
    tick();
  }

  private final class ForOperators implements ConnectedClient.Connection {
    private final long sessionTag = hold == null ? 0 : hold.connection();

    @Override
    public long sessionTag() {
      return sessionTag;
    }

    @Override
    public void disconnect() {
      peer.execute(() -> close(DISCONNECTED));
    }

    @Override
    public void describe(Consumer<Subscriptions> done) {
      peer.execute(
          () ->
              done.accept(
                  subscriber == null || phase != Phase.OPEN
                      ? Subscriptions.NONE
                      : subscriber.describe()));
    }
  }

  private ByteBuffer contents() {
    var out = new Encoder();
    unreleased.write(out);
    return out.tagged(1, subscriber, null, each -> each.write(out))
        .tagged(2, unreleased.spreads(), null, all -> out.list(all, out::number))
        .ignorable(
            SavedSubscriptions.COVERAGE_TAG,
            subscriber == null ? null : subscriber.coverageWriter(),
            null,
            each -> each.accept(out))
        .ignorable(4, unreleased.rules(), null, all -> out.list(all, out::bits))
        .end()
        .written();
  }

  private @Nullable Subscriber read(ByteBuffer contents) {
    if (!contents.hasRemaining()) {
      return null;
    }
    var in = new Decoder(contents);
    unreleased.read(in);
    Subscriber found = in.tagged(1, () -> newSubscriber().read(in));
    unreleased.setSpreads(in.tagged(2, () -> in.list(in::integer), List.of()));
    if (found != null) {
      found.setCoverage(in.tagged(SavedSubscriptions.COVERAGE_TAG, () -> Coverage.read(in)));
    }
    unreleased.setRules(in.tagged(4, () -> in.list(in::bits), List.of()));
    in.end();
    return found;
  }

  /** Runs {@code task} once another node would find the session as it is now. */
  private void onceSaved(Runnable task) {
    if (saver == null) {
      task.run();
    } else {
      saver.save(
          () -> {
            if (phase == Phase.OPEN) {
              task.run();
              peer.resume();
            }
          });
    }
  }

  // Taking packets.

  /** After a no, the peer is told to {@linkplain MqttPeer#resume resume}. */
  public boolean takesPacket() {
    return phase == Phase.OPEN
        && !isBusy
        && (subscriber == null || !subscriber.isBehind())
        && (saver == null || saver.waiting() < Inflow.WINDOW);
  }

  /** As {@link #takesPacket}, for a PUBLISH. */
  public boolean takesPublish(int qos) {
    if (!takesPacket() || !(qos == 2 ? inflow.isIdle() : inflow.hasRoom())) {
      return false;
    } else if (hold != null
        && broker.state().stoodStillNanos() - stoodStillNanos > LONG_PAUSE_NANOS) {
      makeSureOf(hold);
      return false;
    }
    QuotaMeter quota = door.quota();
    if (quota.limits(user.name()) && !hasPublished) { // Connecting again must gain nothing.
      quota.awaitDebt(Quota.REQUEST_PERCENTAGE);
      quota.awaitDebt(Quota.PRODUCER_BYTE_RATE);
    }
    hasPublished = true;
    long waitNanos = broker.publishMemory().isFull() ? RECHECK_MEMORY_NANOS : quota.waitNanos();
    if (waitNanos > 0) {
      resumeAfter(Math.min(waitNanos, QuotaMeter.RECHECK_NANOS));
    }
    return waitNanos == 0;
  }

  /**
   * While this node stood still, the client may have gone on through another. What it left in this
   * socket must not then be stored after its newer messages.
   */
  private void makeSureOf(SessionHold held) {
    stoodStillNanos = broker.state().stoodStillNanos();
    isBusy = true;
    held.save(
        saver == null ? ByteBuffer.allocate(0) : contents(),
        reply -> {
          if (reply == StateReply.Plain.DONE) {
            isBusy = false;
            peer.resume();
          } else {
            fail(reply);
          }
        });
  }

  private void resumeAfter(long nanos) {
    if (!willResume) {
      willResume = true;
      Runnable wake =
          () -> {
            willResume = false;
            peer.resume();
          };
      broker.loop().schedule(nanos, () -> peer.execute(wake));
    }
  }

  /** The partition whose shard the connection may move to now, or -1 if it must stay. */
  public long partitionToFollow() {
    return inflow.isIdle() && !isBusy ? inflow.lastPartitionId() : -1;
  }

  // Messages from the client.

  public void publish(int packetId, ApplicationMessage sent, int packetBytes) {
    door.quota().chargeRequest(packetBytes);
    door.quota().chargePublished(packetBytes);
    TopicMap rules = sent.qos() == 2 ? rulesFor(packetId, sent) : broker.topics;
    Destination to = rules.destinationOf(sent.topic());
    Numbering numbering = producer.numberingOf(sent);
    if (to == null || numbering == null) {
      inflow.refuse(packetId, sent, to == null ? UNMAPPED : ProducerProperties.INVALID);
      return;
    } else if (!sent.arePropertiesPrintable()) {
      inflow.refuse(packetId, sent, UNPRINTABLE);
      return;
    }
    ApplicationMessage message = rules.withTopic(marked(sent), to);
    long awaited = broker.opened.awaitedFor(to);
    if (awaited != OpenedPartitions.NONE) {
      publishOnceOpened(packetId, sent, awaited);
    } else if (message.retain() && !broker.state().exists()) {
      withState(setAside(packetId, sent));
    } else if (message.qos() == 2) {
      publishOnce(packetId, message, rules, numbering);
    } else {
      inflow.add(packetId, message, to, numbering);
    }
  }

  private ApplicationMessage marked(ApplicationMessage sent) {
    return subscriber == null ? sent : subscriber.marked(sent);
  }

  /** A repeat at QoS 2 goes where its original went, whatever rules this node has. */
  private TopicMap rulesFor(int packetId, ApplicationMessage sent) {
    TopicMap earlier =
        unreleased.has(packetId)
            ? broker.rules.history().withDigest(unreleased.rulesOf(packetId))
            : broker.topics;
    Destination to = earlier.equals(broker.topics) ? null : earlier.destinationOf(sent.topic());
    return to != null && unreleased.isRepeat(packetId, earlier.withTopic(marked(sent), to), name())
        ? earlier
        : broker.topics;
  }

  private void publishOnceOpened(int packetId, ApplicationMessage sent, long partitionId) {
    Runnable goOn = setAside(packetId, sent);
    broker.opened.await(
        partitionId, isOpened -> peer.execute(isOpened ? goOn : () -> close(ReasonCode.BUSY)));
  }

  /** Takes no packet until the task that is returned has published the message. */
  private Runnable setAside(int packetId, ApplicationMessage sent) {
    isBusy = true;
    return inflow.setAside(
        sent,
        () -> {
          isBusy = false;
          publish(packetId, sent, 0);
          peer.resume();
        });
  }

  /** These go one at a time, so that a refusal leaves no gap in the numbers of later ones. */
  private void publishOnce(
      int packetId, ApplicationMessage message, TopicMap rules, Numbering clients) {
    if (!unreleased.has(packetId)
        && unreleased.size() >= (isVersion5 ? Inflow.WINDOW : MAX_UNRELEASED)) {
      close(ReasonCode.RECEIVE_MAXIMUM_EXCEEDED);
      return;
    }
    isBusy = true;
    if (clients.isNone()) {
      numberAndPublish(packetId, message, rules);
    } else {
      unreleased.add(packetId);
      inflow.add(packetId, message, requireNonNull(rules.destinationOf(message.topic())), clients);
    }
  }

  private void numberAndPublish(int packetId, ApplicationMessage message, TopicMap rules) {
    Destination to = requireNonNull(rules.destinationOf(message.topic()));
    Topic stream = broker.metadata().topic(to.stream());
    Unreleased.Numbered numbered =
        unreleased.number(
            packetId,
            message,
            rules.equals(broker.topics) ? broker.rulesDigest : rules.digest(),
            stream,
            broker.parts().door().partitionFor(to.stream(), to.keyBytes()),
            name(),
            broker.loop().random());
    Runnable add =
        inflow.setAside(
            message, () -> inflow.add(packetId, numbered.message(), to, numbered.numbering()));
    if (!rules.equals(broker.topics) && !broker.rules.history().inForce().all().contains(rules)) {
      withCurrentMetadata(() -> repeatOrBeginAgain(packetId, message, to, numbered, add));
    } else if (numbered.numbering().firstSpread() > (stream == null ? 1 : stream.partitions())) {
      // The original may be in a partition that this node has yet to hear of.
      withCurrentMetadata(() -> onceSaved(add));
    } else {
      onceSaved(add);
    }
  }

  /**
   * Subscribers may have stopped reading where rules that no node has any more put a message. So it
   * goes there only if its original is stored, and is otherwise taken as new.
   */
  private void repeatOrBeginAgain(
      int packetId,
      ApplicationMessage message,
      Destination to,
      Unreleased.Numbered numbered,
      Runnable repeat) {
    Runnable beginAgain =
        () -> {
          unreleased.release(packetId);
          inflow.dropAside();
          isBusy = false;
          publish(packetId, message.without(ApplicationMessage.TOPIC), 0);
          peer.resume();
        };
    UsedNumbers.ask(
        door,
        to.stream(),
        to.keyBytes(),
        numbered.numbering(),
        isUsed ->
            peer.execute(
                () -> {
                  if (isUsed.isEmpty()) {
                    close(ReasonCode.BUSY);
                  } else if (phase != Phase.CLOSED) {
                    onceSaved(isUsed.get() ? repeat : beginAgain);
                  }
                }));
  }

  /** The client may use the packet id again after PUBCOMP, so its release is saved first. */
  public void release(int packetId) {
    ReasonCode reason =
        unreleased.release(packetId) ? ReasonCode.SUCCESS : ReasonCode.PACKET_ID_NOT_FOUND;
    onceSaved(() -> peer.acknowledge(MqttPeer.Ack.PUBCOMP, packetId, reason));
  }

  private final class Answers implements Inflow.Owner {
    @Override
    public void execute(Runnable task) {
      peer.execute(task);
    }

    @Override
    public void onAnswer(int packetId, ApplicationMessage message, ReasonCode reason) {
      if (reason.equals(Inflow.NEEDS_NEW_NUMBER)) {
        unreleased.renumber(packetId);
        numberAndPublish(
            packetId, message, rulesFor(packetId, message.without(ApplicationMessage.TOPIC)));
        return;
      }
      (reason.isFailure() ? broker.refused : broker.saved).increment();
      if (message.qos() == 1) {
        answer(MqttPeer.Ack.PUBACK, packetId, reason);
      } else if (message.qos() == 2) {
        answerOnce(packetId, reason);
      } else if (reason.isFailure() && !reason.equals(ReasonCode.BUSY)) {
        close(reason); // Otherwise the client would never learn that its messages go nowhere.
      }
    }

    private void answerOnce(int packetId, ReasonCode reason) {
      Runnable answer =
          () -> {
            isBusy = false;
            answer(MqttPeer.Ack.PUBREC, packetId, reason);
          };
      if (reason.isFailure()) {
        unreleased.release(packetId);
        isBusy = true;
        onceSaved(answer);
      } else {
        unreleased.onStored();
        answer.run();
      }
    }

    /** MQTT 3.1.1 has no way to refuse a message, but to close the connection. */
    private void answer(MqttPeer.Ack kind, int packetId, ReasonCode reason) {
      if (reason.isFailure() && !isVersion5) {
        close(reason);
      } else {
        peer.acknowledge(kind, packetId, reason);
      }
    }

    @Override
    public void onStuck(ReasonCode reason) {
      close(reason);
    }

    @Override
    public void onRoom() {
      peer.resume();
      if (farewell != null && inflow.isIdle()) {
        leave();
      }
    }

    @Override
    public List<TopicMap> otherRules() {
      return broker.rules.history().since(0).others().toList();
    }

    @Override
    public StateReply.Standing standing() {
      return standing;
    }

    @Override
    public void checkStanding(long refusedFence, Consumer<Boolean> holdsSession) {
      renewStanding(refusedFence, holdsSession);
    }
  }

  private void renewStanding(long refusedFence, Consumer<Boolean> holdsSession) {
    requireNonNull(hold)
        .check(
            refusedFence,
            reply -> {
              if (reply instanceof StateReply.Standing renewed) {
                standing = renewed;
              } else {
                inflow.stop();
                fail(reply);
              }
              holdsSession.accept(reply instanceof StateReply.Standing);
            });
  }

  // Messages to the client.

  private Subscriber newSubscriber() {
    return new Subscriber(
        broker.sources, new Deliveries(), user.rights(), name(), isVersion5 ? clientsWindow : 0);
  }

  private Subscriber subscriber() {
    if (subscriber == null) {
      subscriber = newSubscriber();
    }
    return subscriber;
  }

  public void subscribe(int packetId, List<Interest> asked) {
    isBusy = true;
    askedFilterBytes =
        asked.stream()
            .mapToLong(
                each -> 2L * each.text().length() + LEVEL_BYTES * each.filter().levels().size())
            .sum();
    if (door.quota().limits(user.name())) {
      door.quota().chargeRequest((long) SUBSCRIPTION_WORK_BYTES * asked.size());
    }
    afterQuotasWait(() -> subscribeNow(packetId, asked));
  }

  private void subscribeNow(int packetId, List<Interest> asked) {
    Runnable carryOut =
        () ->
            subscriber()
                .subscribe(
                    asked,
                    reasons -> {
                      isBusy = false;
                      askedFilterBytes = 0;
                      peer.answerFilters(true, packetId, reasons);
                      peer.resume();
                    });
    if (asked.stream().allMatch(subscriber()::mayRead)) {
      withState(carryOut);
    } else {
      withCurrentMetadata(() -> withState(carryOut));
    }
  }

  private void withCurrentMetadata(Runnable task) {
    door.confirmations()
        .await(
            isConfirmed -> {
              if (isConfirmed && phase == Phase.OPEN) {
                task.run();
              } else {
                close(ReasonCode.BUSY);
              }
            });
  }

  public void unsubscribe(int packetId, List<String> filters) {
    List<ReasonCode> reasons = subscriber().unsubscribe(filters);
    onceSaved(() -> peer.answerFilters(false, packetId, reasons));
  }

  /** The client has sent PUBACK, PUBREC or PUBCOMP. */
  public void onAcknowledged(MqttPeer.Ack kind, int packetId, boolean isFailure) {
    if (kind == MqttPeer.Ack.PUBREC && !isFailure) {
      subscriber().onReceived(packetId);
    } else if (subscriber != null) {
      subscriber.onDone(packetId, kind == MqttPeer.Ack.PUBCOMP);
    }
  }

  /** The socket has taken what it was given. */
  public void onRoom() {
    if (subscriber != null) {
      subscriber.onRoom();
    }
  }

  private final class Deliveries implements Recipient {
    @Override
    public void execute(Runnable task) {
      peer.execute(task);
    }

    @Override
    public boolean hasRoomFor(int bytes) {
      return (!door.quota().limits(user.name())
              || door.quota().debtNanos(Quota.CONSUMER_BYTE_RATE) < MAX_READ_DEBT_NANOS)
          && peer.hasRoomFor(bytes);
    }

    @Override
    public boolean send(
        String stream,
        int packetId,
        ApplicationMessage message,
        boolean isRepeat,
        List<Integer> subscriptionIds) {
      door.quota().chargeFetched(message.contentBytes());
      door.client().fetched(stream, 1, message.contentBytes());
      broker.delivered.increment();
      return peer.deliver(packetId, message, isRepeat, subscriptionIds);
    }

    @Override
    public void release(int packetId, ReasonCode reason) {
      peer.acknowledge(MqttPeer.Ack.PUBREL, packetId, reason);
    }

    @Override
    public void onceSaved(Runnable task) {
      Conversation.this.onceSaved(task);
    }

    @Override
    public boolean areRightsKnown() {
      return user.isCurrent() && mayActForUsers();
    }

    @Override
    public void confirmMetadata(Consumer<Boolean> done) {
      door.confirmations().await(isConfirmed -> peer.execute(() -> done.accept(isConfirmed)));
    }

    @Override
    public void chargeRequest(int bytes) {
      if (door.quota().limits(user.name())) {
        door.quota().chargeRequest(bytes);
      }
    }

    @Override
    public boolean isOverRequestQuota() {
      return door.quota().limits(user.name())
          && door.quota().debtNanos(Quota.REQUEST_PERCENTAGE) > 0;
    }

    @Override
    public long expirySeconds() {
      return terms.expirySeconds();
    }

    @Override
    public void close(ReasonCode reason) {
      Conversation.this.close(reason);
    }
  }

  // Ending.

  /** The client has sent DISCONNECT. {@code expirySeconds} is -1 if that names none. */
  public void disconnect(boolean wantsWill, long expirySeconds) {
    if (expirySeconds > 0 && terms.expirySeconds() == 0) {
      close(
          ReasonCode.PROTOCOL_ERROR.because(
              "A session that had no expiry interval cannot be given one."));
      return;
    }
    if (expirySeconds >= 0) {
      terms =
          new SessionTerms(
              terms.startsClean(), Math.min(expirySeconds, MAX_EXPIRY_SECONDS), terms.will());
    }
    terms = wantsWill ? terms : terms.withoutWill();
    close(ReasonCode.SUCCESS);
  }

  /** The connection has ended, for whatever reason. Call this once. */
  public void onClosed() {
    SessionHold held = hold;
    if (held != null) {
      SessionTerms last =
          phase == Phase.OPEN || mayHaveCancelledAWill() ? terms : terms.withoutWill();
      if (last.will() != null && door.quota().limits(user.name())) {
        door.quota().chargePublished(last.will().sealed().remaining());
      }
      ByteBuffer contents = saver == null ? null : contents();
      Runnable onLeft = subscriber == null ? () -> {} : subscriber.chargeLastSave();
      farewell = () -> held.leave(last, contents, inflow.isInDoubt(), onLeft);
    }
    phase = Phase.CLOSED;
    door.client().close();
    inflow.close();
    if (inflow.isIdle()) {
      leave();
    }
    unreleased.giveProducersBack();
    if (subscriber != null) {
      subscriber.close();
    }
  }

  /**
   * A client that was never accepted leaves no will, unless its claim may have counted as a return
   * within the last will's delay. Its own will then takes that one's place.
   */
  private boolean mayHaveCancelledAWill() {
    SessionTerms.Will will = terms.will();
    return will != null && will.delaySeconds() > 0 && !terms.startsClean() && !peer.isConnectLate();
  }

  /** The will, and the client's next connection, follow this. So no message may. */
  private void leave() {
    Runnable due = farewell;
    farewell = null;
    if (due != null) {
      inflow.stop();
      due.run();
    }
  }

  /** Another connection wants the session. A DISCONNECT may be unread, or still on its way. */
  private void giveWay() {
    if (!peer.hasSentMore() && terms.will() == null) {
      fail(StateReply.Plain.LOST);
      return;
    }
    ReasonCode reason = reasonForLoss();
    Runnable end = () -> close(reason);
    broker.loop().schedule(SessionHold.LAST_MESSAGES_NANOS / 2, () -> peer.execute(end));
    leaveSoon();
  }

  /** Clients give up when they hear of a takeover, so they are not told of one that is in doubt. */
  private ReasonCode reasonForLoss() {
    return hold != null && hold.mayHaveLapsed() ? LAPSED : ReasonCode.TAKEN_OVER;
  }

  private void leaveSoon() {
    broker.loop().schedule(SessionHold.LAST_MESSAGES_NANOS, () -> peer.execute(this::leave));
  }

  private void fail(StateReply reply) {
    if (reply == StateReply.Plain.LOST && !inflow.isIdle()) {
      leaveSoon();
    }
    close(
        reply == StateReply.Plain.NO_ROOM
            ? ReasonCode.NO_ROOM
            : phase == Phase.CONNECTING
                ? ReasonCode.UNAVAILABLE
                : reply == StateReply.Plain.LOST ? reasonForLoss() : ReasonCode.BUSY);
  }

  private void close(ReasonCode reason) {
    if (phase != Phase.CLOSED) {
      peer.close(reason);
    }
  }
}
