package dev.keelson.mqtt.state;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.keelson.coordinator.StateClock;
import dev.keelson.coordinator.StateRoom;
import dev.keelson.loop.Nanos;
import dev.keelson.mqtt.will.WillPublisher;
import dev.keelson.mqtt.will.WillQueue;
import dev.keelson.partition.state.Fence;
import dev.keelson.peer.health.MajorityClock;
import dev.keelson.record.ChangeLog;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The sessions of one partition, for one leadership. At most one connection holds a session, and
 * only that one can change it. So a node that has been paused or cut off cannot undo what the
 * client has since done through another.
 *
 * <p>A client's messages stand in one line: a connection's, then its will, then the next
 * connection's. A connection leaves only once its messages have their answers. One that cannot say
 * so is dismissed, and {@link SessionFences} keeps its messages from following later ones. A will
 * that cannot be stored in time stays owed, in a record of its own, and later messages on its topic
 * wait for it.
 */
final class SessionKeeper {
  /** Begins the key of a session's record. */
  static final int RECORD_KIND = 0;

  /** The longest that a renewal waits for its reply. */
  static final long RENEWAL_NANOS = Nanos.seconds(2);

  /** A run that has been silent for this long is taken to have lost its connections. */
  static final long LEASE_NANOS = Nanos.seconds(10);

  /** Time for word of a connection's end to arrive, when its client has connected again at once. */
  private static final long FAREWELL_NANOS = Nanos.millis(20);

  /** Two devices with one client id would otherwise displace each other as fast as they can. */
  private static final long TAKEOVER_GAP_NANOS = Nanos.seconds(1);

  /** A claim keeps its place in line by being repeated. */
  private static final long MAX_CLAIM_WAIT_NANOS = Nanos.millis(50);

  /** How long a displaced connection's run has to show that it is alive. */
  private static final long SIGN_OF_LIFE_NANOS = Nanos.millis(250);

  /** If it is, how long the connection has to store its last messages and leave. */
  private static final long HANDOVER_NANOS = SessionHold.LAST_MESSAGES_NANOS + Nanos.seconds(1);

  /**
   * How long a returning client waits for its last connection's will to be stored. After that it is
   * let in, and the will needs a record of its own.
   */
  private static final long WILL_PATIENCE_MILLIS = 2_000;

  /** For so long a clean start waits until the old session has left its shared subscriptions. */
  private static final long SHARES_PATIENCE_MILLIS = 500;

  private static final int MAX_CHANGES_PER_TICK = 1_024;
  private static final int MAX_WITHDRAWN = 1_024;
  private static final ByteBuffer EMPTY = ByteBuffer.allocate(0);

  private record Due(long millis, SessionName name) {}

  /** The will that one connection of a session has left. */
  private record LeftWill(SessionName session, long connection) {}

  /** A process whose connections hold sessions here. */
  private static final class Run {
    final NavigableMap<Long, SessionName> sessionsByConnection = new TreeMap<>();
    final Map<Long, Long> displacedNanosByConnection = new HashMap<>();
    long sum;
    long heardNanos;
    boolean hasNews;
    @Nullable Runnable answerRenewal;
  }

  private final StateClock clock;
  private final MajorityClock timeOfDay;
  private final WillPublisher wills;
  private final ShareLeaver shares;
  private final SessionFences fences;
  private final Consumer<Consumer<Boolean>> confirmLeadership;
  private final WillQueue<LeftWill> dueWills = new WillQueue<>(this::attemptWill);

  /** The wills that have records of their own: by session and topic, the oldest first. */
  private final Map<SessionName, Map<String, NavigableSet<Due>>> owed = new HashMap<>();

  /** The last connections that left with no session. Their claims may still be on the way. */
  private final SequencedSet<Long> withdrawn = new LinkedHashSet<>();

  private final ClaimLines claimants = new ClaimLines();
  private final ChangeLog log;
  private final StateRoom room;
  private final Map<SessionName, StoredSession> sessions = new HashMap<>();
  private final Map<Long, Run> runs = new TreeMap<>();
  private final NavigableSet<Due> agenda =
      new TreeSet<>(Comparator.comparingLong(Due::millis).thenComparing(Due::name));
  private final SequencedMap<SessionName, Long> nextTakeoverNanos = new LinkedHashMap<>();

  SessionKeeper(
      StateClock clock,
      MajorityClock timeOfDay,
      ChangeLog log,
      StateRoom room,
      WillPublisher wills,
      ShareLeaver shares,
      SessionFences fences,
      Consumer<Consumer<Boolean>> confirmLeadership) {
    this.clock = clock;
    this.timeOfDay = timeOfDay;
    this.log = log;
    this.room = room;
    this.wills = wills;
    this.shares = shares;
    this.fences = fences;
    this.confirmLeadership = confirmLeadership;
  }

  /** A view, by name. */
  Map<SessionName, StoredSession> all() {
    return Collections.unmodifiableMap(sessions);
  }

  /** The runs whose connections hold sessions. */
  List<Long> holders() {
    return runs.keySet().stream().filter(id -> !runOf(id).sessionsByConnection.isEmpty()).toList();
  }

  /**
   * The clock of the partition's leaders stands still while it has none. The time of day goes on.
   */
  long awayMillisOf(StoredSession left) {
    return left.leftMillis() == 0
        ? nowMillis() - left.changedMillis()
        : Math.max(0, timeOfDay.earliestMillis() - left.leftMillis());
  }

  private long nowMillis() {
    return clock.millis();
  }

  void replay(Decoder key, @Nullable Decoder value) {
    StoredSession session = value == null ? null : StoredSession.read(value);
    apply(SessionName.read(key), session);
    clock.onLoaded(session == null ? 0 : session.changedMillis());
  }

  StateReply claim(StateRequest.Claim claim, BooleanSupplier mayOthersReturn) {
    SessionName name = claim.name();
    StoredSession old = sessions.get(name);
    if (withdrawn.contains(claim.connection())) {
      return StateReply.Plain.LOST;
    } else if (old != null && old.connection() == claim.connection()) {
      return old.isHeld() ? granted(claim, old) : StateReply.Plain.LOST;
    } else if (claimants.isOvertaken(name, clock.awakeNanos() - claim.ageNanos())
        || (old != null && isNewer(old, claim))) {
      return StateReply.Plain.LOST;
    } else if (old == null && !claim.terms().startsClean() && mayOthersReturn.getAsBoolean()) {
      // A client that is told of no session drops its half, so the old one could not be resumed.
      return StateReply.Plain.LOST;
    } else if (!claimants.join(name, claim.connection(), clock.awakeNanos())) {
      return new StateReply.ClaimAgain(old == null ? 0 : old.connection(), FAREWELL_NANOS);
    } else if (old == null) {
      return grant(claim, null);
    } else if (old.connection() != claim.predecessor()) {
      return new StateReply.ClaimAgain(old.connection(), old.isHeld() ? FAREWELL_NANOS : 0);
    } else if (old.isHeld()) {
      return new StateReply.ClaimAgain(
          old.connection(), Math.min(displace(name, old), MAX_CLAIM_WAIT_NANOS));
    } else if (mustPublishWillFirst(name, old, claim.terms())) {
      return new StateReply.ClaimAgain(old.connection(), FAREWELL_NANOS);
    }
    SessionTerms.Will will = old.terms().will();
    if (will != null && old.dueMillis() <= nowMillis()) {
      var terms = new SessionTerms(true, 0, will);
      put(
          name.forWillOf(old.connection()),
          old.left(terms, nowMillis()).with(0, EMPTY, nowMillis()));
      put(name, old.left(old.terms().withoutWill(), nowMillis()));
    }
    return grant(
        claim, claim.terms().startsClean() || old.expiresMillis() <= nowMillis() ? null : old);
  }

  /** As {@link ClaimLines#isOvertaken}, for a grant that is not in this leader's memory. */
  private boolean isNewer(StoredSession session, StateRequest.Claim claim) {
    long ageMillis = timeOfDay.latestMillis() - session.beganMillis();
    return ageMillis >= 0
        && ageMillis < Nanos.toMillis(claim.ageNanos() - ClaimLines.RETRY_GAP_NANOS);
  }

  /**
   * A will that says "offline" must come before what the client publishes once it is back. If the
   * will's stream is down, the client is let in after a while, and the will stays owed.
   */
  private boolean mustPublishWillFirst(SessionName name, StoredSession left, SessionTerms next) {
    if (left.terms().will() == null) {
      return false;
    }
    if (left.dueMillis() > nowMillis() && next.startsClean()) { // The session ends now.
      put(
          name,
          left.left(
              new SessionTerms(
                  true, (nowMillis() - left.changedMillis()) / 1_000, left.terms().will()),
              nowMillis()));
      return true;
    }
    return left.dueMillis() <= nowMillis() && nowMillis() < left.dueMillis() + WILL_PATIENCE_MILLIS;
  }

  /** Returns how long the newcomer is to wait. */
  private long displace(SessionName name, StoredSession held) {
    Run run = runOf(held.run());
    Long displacedNanos = run.displacedNanosByConnection.get(held.connection());
    if (displacedNanos != null) {
      long patienceNanos = run.heardNanos >= displacedNanos ? HANDOVER_NANOS : SIGN_OF_LIFE_NANOS;
      if (clock.awakeNanos() - displacedNanos > patienceNanos) {
        dismiss(name);
      }
      return FAREWELL_NANOS;
    }
    long waitNanos = nextTakeoverNanos.getOrDefault(name, 0L) - clock.awakeNanos();
    if (waitNanos > 0) {
      return waitNanos;
    }
    nextTakeoverNanos.putLast(name, clock.awakeNanos() + TAKEOVER_GAP_NANOS);
    run.displacedNanosByConnection.put(held.connection(), clock.awakeNanos());
    run.hasNews = true;
    answerRenewal(run);
    return FAREWELL_NANOS;
  }

  private StateReply grant(StateRequest.Claim claim, @Nullable StoredSession resumed) {
    claimants.leave(claim.name(), claim.connection());
    ByteBuffer contents = resumed == null ? EMPTY : resumed.contents();
    var session =
        new StoredSession(
            claim.run(),
            claim.connection(),
            resumed != null,
            claim.terms(),
            nowMillis(),
            0,
            contents,
            timeOfDay.earliestMillis() - Nanos.toMillis(claim.ageNanos()));
    if (!fits(claim.name(), session)
        && !(claim.terms().expirySeconds() == 0
            && claim.terms().will() == null
            && room.hasReserve())) {
      return StateReply.Plain.NO_ROOM;
    }
    StoredSession ended = resumed == null ? sessions.get(claim.name()) : null;
    List<String> filters = ended == null ? List.of() : shares.sharesIn().apply(ended.contents());
    if (!filters.isEmpty()) {
      var out = new Encoder();
      put(
          claim.name().forSharesEndedBy(claim.connection()),
          new StoredSession(
              0,
              claim.connection(),
              false,
              new SessionTerms(true, 0, null),
              nowMillis(),
              0,
              out.list(filters, out::text).written(),
              0));
    }
    put(claim.name(), session);
    claimants.onGranted(claim.name(), clock.awakeNanos() - claim.ageNanos());
    return granted(claim, session);
  }

  private StateReply granted(StateRequest.Claim claim, StoredSession held) {
    Run run = runOf(claim.run());
    if (run.answerRenewal == null) {
      // A run renews only while it holds sessions, so its last lease may be about to run out.
      run.heardNanos = clock.awakeNanos();
    }
    StoredSession leaving = sessions.get(claim.name().forSharesEndedBy(claim.connection()));
    return leaving != null && nowMillis() < leaving.changedMillis() + SHARES_PATIENCE_MILLIS
        ? new StateReply.ClaimAgain(claim.predecessor(), FAREWELL_NANOS)
        : new StateReply.Granted(held.isResumed(), held.contents(), standingOf(claim.name()));
  }

  /** A share that the present session has joined since must keep it as a member. */
  private void leaveShares(Due due, StoredSession ended) {
    var in = new Decoder(ended.contents().duplicate());
    var filters = new ArrayList<>(in.list(in::text));
    StoredSession present = sessions.get(due.name().owner());
    filters.removeAll(shares.sharesIn().apply(present == null ? EMPTY : present.contents()));
    shares.leave(
        due.name().owner(),
        filters,
        hasLeft -> {
          if (hasLeft) {
            put(due.name(), null);
          } else if (sessions.containsKey(due.name())) {
            agenda.add(due);
          }
        });
  }

  private StateReply.Standing standingOf(SessionName name) {
    return new StateReply.Standing(
        fences.of(name), List.copyOf(owed.getOrDefault(name, Map.of()).keySet()));
  }

  private @Nullable StoredSession heldBy(long connection, SessionName name) {
    StoredSession session = sessions.get(name);
    return session != null && session.connection() == connection && session.isHeld()
        ? session
        : null;
  }

  StateReply check(StateRequest.Check check) {
    if (heldBy(check.connection(), check.name()) == null) {
      return StateReply.Plain.LOST;
    }
    fences.onRefused(check.name(), check.refusedFence());
    return standingOf(check.name());
  }

  StateReply save(StateRequest.Save save) {
    StoredSession old = heldBy(save.connection(), save.name());
    if (old == null) {
      return StateReply.Plain.LOST;
    }
    if (save.revision() > old.revision()) {
      StoredSession changed = old.with(save.revision(), save.contents(), nowMillis());
      if (!fits(save.name(), changed)) {
        return StateReply.Plain.NO_ROOM;
      }
      put(save.name(), changed);
    }
    return StateReply.Plain.DONE;
  }

  /**
   * A connection that was dismissed may still save its contents and cancel its will, until another
   * connection has the session.
   */
  StateReply leave(StateRequest.Leave leave) {
    claimants.leave(leave.name(), leave.connection());
    StoredSession old = sessions.get(leave.name());
    if (old != null && old.connection() == leave.connection()) {
      if (leave.isInDoubt() && old.isHeld()) {
        fences.raise(leave.name());
      }
      // A will that has been published must not come back.
      SessionTerms terms = old.terms().will() == null ? leave.terms().withoutWill() : leave.terms();
      StoredSession left = old.left(terms, nowMillis());
      StoredSession updated =
          left.with(
              left.revision(), requireNonNullElse(leave.contents(), left.contents()), nowMillis());
      settle(leave.name(), fits(leave.name(), updated) ? updated : left);
    } else if (withdrawn.add(leave.connection()) && withdrawn.size() > MAX_WITHDRAWN) {
      withdrawn.removeFirst();
    }
    return StateReply.Plain.DONE;
  }

  void renew(StateRequest.Renew renewal, Consumer<StateReply> reply) {
    Run run = runOf(renewal.run());
    answerRenewal(run); // One that its run has given up.
    run.heardNanos = clock.awakeNanos();
    renewal.unknown().stream()
        .map(run.sessionsByConnection::get)
        .filter(Objects::nonNull)
        .forEach(this::dismiss);
    run.answerRenewal =
        () ->
            reply.accept(
                run.sum == renewal.sum() && !run.hasNews
                    ? StateReply.Plain.DONE
                    : new StateReply.Holders(
                        run.sessionsByConnection.keySet().stream()
                            .filter(each -> !run.displacedNanosByConnection.containsKey(each))
                            .toList(),
                        run.displacedNanosByConnection.keySet().stream().sorted().toList()));
    if (run.hasNews) {
      answerRenewal(run);
    }
  }

  private static void answerRenewal(Run run) {
    if (run.answerRenewal != null) {
      run.answerRenewal.run();
      run.answerRenewal = null;
      run.hasNews = false;
    }
  }

  void tick() {
    long nowNanos = clock.awakeNanos();
    int changes = 0;
    for (Iterator<Run> each = runs.values().iterator(); each.hasNext(); ) {
      Run run = each.next();
      if (nowNanos - run.heardNanos > LEASE_NANOS) {
        while (!run.sessionsByConnection.isEmpty() && changes++ < MAX_CHANGES_PER_TICK) {
          dismiss(run.sessionsByConnection.firstEntry().getValue());
        }
        if (run.sessionsByConnection.isEmpty()) {
          answerRenewal(run);
          each.remove();
        }
      } else if (nowNanos - run.heardNanos > RENEWAL_NANOS) {
        answerRenewal(run);
      }
    }
    doWhatIsDue();
    dueWills.tick();
    claimants.tick(nowNanos);
    if (!agenda.isEmpty()) { // A new leader then loses a second of any wait, or a hundredth.
      fences.saveTimeEvery(
          Math.clamp((agenda.first().millis() - nowMillis()) / 100, 1_000, 60_000));
    }
    while (!nextTakeoverNanos.isEmpty() && nextTakeoverNanos.firstEntry().getValue() < nowNanos) {
      nextTakeoverNanos.pollFirstEntry();
    }
  }

  void doWhatIsDue() {
    for (int turns = 0;
        turns < MAX_CHANGES_PER_TICK && !agenda.isEmpty() && agenda.first().millis() <= nowMillis();
        turns++) {
      Due due = agenda.removeFirst();
      StoredSession left = requireNonNull(sessions.get(due.name()));
      SessionTerms.Will will = left.terms().will();
      if (due.name().isForEndedShares()) {
        log.whenSaved(() -> leaveShares(due, left));
        continue;
      } else if (will == null) {
        settle(due.name(), left);
        continue;
      }
      SessionName owner = due.name().owner();
      WillPublisher.Target target = wills.targetOf(will.sealed());
      NavigableSet<Due> line = owed.getOrDefault(owner, Map.of()).get(target.topic());
      // Otherwise it is put on the agenda again when the will before it is settled.
      if (line == null || line.first().equals(due)) {
        dueWills.add(new LeftWill(owner, left.connection()), target.route());
      }
    }
  }

  /** The record that has the will, or null if its connection has since said goodbye. */
  private @Nullable SessionName recordOf(LeftWill will) {
    for (SessionName name : List.of(will.session().forWillOf(will.connection()), will.session())) {
      StoredSession left = sessions.get(name);
      if (left != null && left.connection() == will.connection() && left.terms().will() != null) {
        return name;
      }
    }
    return null;
  }

  /** If this node no longer leads, the session may have been resumed elsewhere. */
  private void attemptWill(LeftWill will, Consumer<Boolean> isSettled) {
    long fence = fences.of(will.session());
    log.whenSaved(
        () ->
            confirmLeadership.accept(
                leads -> {
                  SessionName name = recordOf(will);
                  if (leads && name != null) {
                    ByteBuffer sealed =
                        requireNonNull(requireNonNull(sessions.get(name)).terms().will()).sealed();
                    wills.publish(
                        sealed, fence, result -> onAttempted(will, fence, result, isSettled));
                  } else {
                    isSettled.accept(name == null);
                  }
                }));
  }

  private void onAttempted(
      LeftWill will, long fence, WillPublisher.Result result, Consumer<Boolean> isSettled) {
    switch (result) {
      case SETTLED -> {
        for (SessionName name; (name = recordOf(will)) != null; ) {
          StoredSession left = requireNonNull(sessions.get(name));
          settle(name, left.left(left.terms().withoutWill(), nowMillis()));
        }
      }
      case IN_DOUBT -> fences.raise(will.session());
      case SUPERSEDED -> {
        fences.onRefused(will.session(), fence);
        attemptWill(will, isSettled);
        return;
      }
      case NOT_STORED -> {}
    }
    isSettled.accept(result == WillPublisher.Result.SETTLED);
  }

  /** Ends some or all of the user's sessions that no connection holds. */
  void endThoseOf(String user) {
    sessions.entrySet().stream()
        .filter(each -> each.getKey().user().equals(user) && !each.getValue().isHeld())
        .map(Map.Entry::getKey)
        .limit(MAX_CHANGES_PER_TICK)
        .toList()
        .forEach(name -> put(name, null));
  }

  /** Takes a session from a connection that has not said goodbye. */
  private void dismiss(SessionName name) {
    StoredSession held = requireNonNull(sessions.get(name));
    fences.raise(name);
    settle(name, held.left(held.terms(), nowMillis()));
  }

  /** Stores a session that nobody holds, or removes it if it has expired and left no will. */
  private void settle(SessionName name, StoredSession settled) {
    StoredSession old = sessions.get(name);
    StoredSession left =
        old != null && old.isHeld() ? settled.leftAt(timeOfDay.earliestMillis()) : settled;
    put(name, left.terms().will() == null && left.expiresMillis() <= nowMillis() ? null : left);
  }

  private boolean fits(SessionName name, StoredSession session) {
    StoredSession old = sessions.get(name);
    return room.allows(
        name.user(),
        session.weightBytes(name) - (old == null ? 0 : old.weightBytes(name)),
        old != null && old.terms().expirySeconds() > 0);
  }

  private void put(SessionName name, @Nullable StoredSession session) {
    apply(name, session);
    log.add(
        name.write(new Encoder().number(RECORD_KIND)).toArray(),
        session == null ? null : session.write(new Encoder()).toArray());
  }

  private void apply(SessionName name, @Nullable StoredSession session) {
    StoredSession old = session == null ? sessions.remove(name) : sessions.put(name, session);
    if (old != null) {
      room.charge(name.user(), -old.weightBytes(name));
      if (old.isHeld()) {
        runOf(old.run()).sessionsByConnection.remove(old.connection());
        runOf(old.run()).sum -= old.connection();
        if (session == null || !session.isHeld()) {
          runOf(old.run()).displacedNanosByConnection.remove(old.connection());
        }
      } else {
        agenda.remove(new Due(old.dueMillis(), name));
        noteOwed(name, old, false);
      }
    }
    if (session != null) {
      room.charge(name.user(), session.weightBytes(name));
      if (session.isHeld()) {
        runOf(session.run()).sessionsByConnection.put(session.connection(), name);
        runOf(session.run()).sum += session.connection();
      } else {
        agenda.add(new Due(session.dueMillis(), name));
        noteOwed(name, session, true);
      }
    }
  }

  private void noteOwed(SessionName name, StoredSession left, boolean isOwed) {
    SessionName owner = name.owner();
    SessionTerms.Will will = left.terms().will();
    if (will == null || owner.equals(name)) {
      return;
    }
    String topic = wills.targetOf(will.sealed()).topic();
    Map<String, NavigableSet<Due>> byTopic = owed.computeIfAbsent(owner, _ -> new TreeMap<>());
    NavigableSet<Due> line =
        byTopic.computeIfAbsent(topic, _ -> new TreeSet<>(agenda.comparator()));
    var due = new Due(left.dueMillis(), name);
    if (isOwed) {
      line.add(due);
    } else if (line.remove(due) && !line.isEmpty()) {
      agenda.add(line.first());
    } else {
      byTopic.remove(topic);
      owed.remove(owner, Map.of());
      StoredSession latest = sessions.get(owner);
      if (latest != null && !latest.isHeld()) {
        agenda.add(new Due(latest.dueMillis(), owner));
      }
    }
  }

  private Run runOf(long id) {
    Run run = runs.get(id);
    if (run == null) {
      run = new Run();
      run.heardNanos = clock.awakeNanos();
      runs.put(id, run);
    }
    return run;
  }

  /**
   * No run could renew its lease while the partition was being loaded. An earlier leader may have
   * any will on its way.
   */
  void onLoaded() {
    var lanes = new HashSet<Integer>();
    for (Due due : agenda) {
      SessionName owner = due.name().owner();
      if (requireNonNull(sessions.get(due.name())).terms().will() != null
          && lanes.add(Fence.laneOf(owner.hash()))) {
        fences.raise(owner);
      }
    }

    runs.values().forEach(run -> run.heardNanos = clock.awakeNanos());
  }

  /**
   * Takes a session of a {@link DisplacedState}. That had another clock, so it counts as left now.
   */
  void adopt(Decoder key, Decoder value) {
    SessionName name = SessionName.read(key);
    StoredSession found = StoredSession.read(value);
    if (!sessions.containsKey(name)) {
      settle(
          name,
          new StoredSession(
              0,
              found.connection(),
              found.isResumed(),
              found.terms(),
              nowMillis(),
              found.revision(),
              found.contents(),
              found.beganMillis()));
    }
  }

  boolean hasAdopted(long partitionId) {
    return sessions.containsKey(nameOfAdoption(partitionId));
  }

  /** A second adoption would bring back what has been deleted since. */
  void noteAdopted(long partitionId) {
    var forGood = new SessionTerms(false, Integer.MAX_VALUE, null);
    put(
        nameOfAdoption(partitionId),
        new StoredSession(0, 0, false, forGood, nowMillis(), 0, EMPTY, 0));
  }

  /** MQTT forbids a null character in a client id. */
  private static SessionName nameOfAdoption(long partitionId) {
    return new SessionName("", "\0adopted " + partitionId);
  }
}
