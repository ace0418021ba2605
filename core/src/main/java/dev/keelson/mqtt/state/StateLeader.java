package dev.keelson.mqtt.state;

import static java.util.Objects.requireNonNull;

import dev.keelson.coordinator.CoordinatorRuntime;
import dev.keelson.coordinator.HostedCoordinator;
import dev.keelson.coordinator.StateClock;
import dev.keelson.coordinator.StateRoom;
import dev.keelson.door.Subscriptions;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.Slices;
import dev.keelson.mqtt.feed.StreamReads;
import dev.keelson.mqtt.state.KeptSessions.Kept;
import dev.keelson.mqtt.will.WillPublisher;
import dev.keelson.record.ChangeLog;
import dev.keelson.record.decode.RecordReader;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.TooNewException;
import java.nio.ByteBuffer;
import java.util.NavigableMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * One leadership of one partition. It passes each request, and each stored record, to its keeper.
 */
final class StateLeader implements HostedCoordinator {
  private static final double CROWDED = 0.6;
  private static final long EVICTION_GAP_NANOS = Nanos.seconds(10);

  final NarrowedSessions narrowed;
  private final CoordinatorRuntime runtime;
  private final StateRoom room;
  private final ChangeLog log;
  private final SessionFences fences;
  private final SessionKeeper sessions;
  private final RetainedKeeper retained;
  private final ShareKeeper shares;
  private final DisplacedState displaced;
  private final Predicate<String> isRevoked;
  private long nextEvictionNanos;
  private boolean isAdopting;

  StateLeader(
      CoordinatorRuntime runtime,
      StateRoom room,
      WillPublisher wills,
      ShareLeaver shareLeaver,
      Predicate<String> isRevoked,
      NarrowedSessions.Reader narrowing,
      StreamReads streams,
      SettledMetadata metadata) {
    this.runtime = runtime;
    displaced = new DisplacedState(runtime);
    this.room = room;
    log = runtime.log;
    StateClock clock = runtime.clock;
    fences = new SessionFences(clock, log);
    sessions =
        new SessionKeeper(
            clock,
            runtime.partitions.clock(),
            log,
            room,
            wills,
            shareLeaver,
            fences,
            runtime.leadership::readIndex);
    retained =
        new RetainedKeeper(clock, log, room, streams, metadata, new ForgottenTopics(runtime));
    this.isRevoked = isRevoked;
    narrowed = new NarrowedSessions(sessions.all(), narrowing);
    shares = new ShareKeeper(clock, log, room, new StartSearch(runtime.partitions, metadata));
  }

  @Override
  public void onLoaded() {
    sessions.onLoaded();
    retained.forgotten.beginIfAllowed();
    runtime.everyTick(this::tick);
  }

  @Override
  public long usedBytes() {
    return room.usedBytes();
  }

  @Override
  public double fullness() {
    return room.fullness();
  }

  void serve(StateRequest request, Consumer<StateReply> asker) {
    if (!admits(request)) {
      asker.accept(StateReply.Plain.NOT_HERE);
      return;
    }
    Consumer<StateReply> reply = runtime.accept(asker, StateReply.Plain.NOT_HERE);
    Consumer<StateReply> onceSaved = answer -> log.whenSaved(() -> reply.accept(answer));
    switch (request) {
      case StateRequest.Claim claim ->
          onceSaved.accept(sessions.claim(claim, this::maySessionsReturn));
      case StateRequest.Save save -> onceSaved.accept(sessions.save(save));
      case StateRequest.Leave leave -> onceSaved.accept(sessions.leave(leave));
      case StateRequest.Renew renewal -> sessions.renew(renewal, onceSaved);
      case StateRequest.Announce announce -> retained.announce(announce, false, onceSaved);
      case StateRequest.AnnounceWill(var announce) -> retained.announce(announce, true, onceSaved);
      case StateRequest.Check check -> onceSaved.accept(sessions.check(check));
      case StateRequest.Retain retain -> onceSaved.accept(retained.retain(retain));
      case StateRequest.TakeBack lost -> onceSaved.accept(retained.takeBack(lost));
      case StateRequest.FindRetained search ->
          retained.find(search, page -> runtime.whenConfirmed(() -> reply.accept(page)));
      case StateRequest.Report report -> onceSaved.accept(shares.report(report));
    }
    sessions.doWhatIsDue();
  }

  void show(KeptSessions.Visitor visitor, Function<ByteBuffer, Subscriptions> reader) {
    if (!runtime.isLoaded()) {
      visitor.end(false);
      return;
    }
    sessions.holders().forEach(visitor::onHolder);
    Consumer<SessionName> showSession =
        name -> {
          StoredSession session = sessions.all().get(name);
          if (session != null
              && !session.isHeld()
              && name.owner().equals(name)
              && session.terms().expirySeconds() > 0) {
            long awayMillis = sessions.awayMillisOf(session);
            visitor.visit(
                new Kept(
                    name,
                    awayMillis,
                    -1,
                    session.connection(),
                    () -> reader.apply(session.contents())));
          }
        };
    Slices.forEach(
        runtime.loop,
        sessions.all().keySet(),
        showSession,
        () -> shares.show(runtime.loop, visitor));
  }

  private boolean admits(StateRequest request) {
    return switch (request) {
      // Never refuse a lease renewal, or that node's clients count as dead. Each process sends one
      // at a time, so no limit is needed.
      case StateRequest.Renew _ -> runtime.isLoaded();
      // A search can wait for as long as a stream is down, so searches get only half of the places.
      case StateRequest.FindRetained _ -> runtime.admits(CoordinatorRuntime.MAX_UNANSWERED / 2);
      default -> runtime.admits(CoordinatorRuntime.MAX_UNANSWERED);
    };
  }

  private void tick() {
    if (!runtime.isBacklogged()) {
      sessions.tick();
      retained.tick();
      shares.tick();
      narrowed.tick(runtime.loop.nanos());
      adoptDisplaced();
      evictRevoked();
    }
  }

  @Override
  public void replay(ByteBuffer batch) {
    RecordReader.forEach(batch, this::replayRecord);
  }

  private void replayRecord(RecordReader.Fields fields) {
    var key = new Decoder(requireNonNull(fields.key()));
    Decoder value = fields.value() == null ? null : new Decoder(fields.value());
    int kind = key.integer();
    switch (kind) {
      case SessionKeeper.RECORD_KIND -> sessions.replay(key, value);
      case SessionFences.RECORD_KIND -> fences.replay(requireNonNull(value));
      case RetainedKeeper.RECORD_KIND -> retained.replay(key, value);
      case Announcements.RECORD_KIND -> retained.announced.replay(key, value);
      case ForgottenTopics.RECORD_KIND -> retained.forgotten.replay(key, requireNonNull(value));
      case ShareKeeper.RECORD_KIND -> shares.replay(key, value);
      default -> throw new TooNewException("MQTT record " + kind);
    }
  }

  private boolean maySessionsReturn() {
    return DisplacedState.isAwaited(runtime.cluster.metadata())
        || !displaced.partitionIds().stream().allMatch(sessions::hasAdopted);
  }

  /**
   * When room is short, ends the sessions of revoked devices that hold much of it. A stolen device
   * would otherwise keep that room until its sessions expire.
   */
  private void evictRevoked() {
    if (runtime.loop.nanos() >= nextEvictionNanos && room.fullness() > CROWDED) {
      nextEvictionNanos = runtime.loop.nanos() + EVICTION_GAP_NANOS;
      for (String user : room.largeUsers()) {
        if (isRevoked.test(user)) {
          sessions.endThoseOf(user);
          shares.endThoseOf(user);
        }
      }
    }
  }

  private void adoptDisplaced() {
    for (long source : displaced.partitionIds()) {
      if (!isAdopting && !sessions.hasAdopted(source)) {
        isAdopting = true;
        displaced.read(source, records -> adopt(source, records));
      }
    }
  }

  /** What has been stored since the recovery is newer, and stays. */
  private void adopt(long source, NavigableMap<ByteBuffer, ByteBuffer> records) {
    while (!records.isEmpty() && log.unsentBytes() < ChangeLog.PIECE_BYTES) {
      var next = records.pollFirstEntry();
      var key = new Decoder(next.getKey());
      var value = new Decoder(next.getValue());
      switch (key.integer()) {
        case SessionKeeper.RECORD_KIND -> sessions.adopt(key, value);
        case RetainedKeeper.RECORD_KIND -> retained.adopt(key, value);
        case ShareKeeper.RECORD_KIND -> shares.adopt(key, value);
        default -> {} // An announcement's message was never acknowledged.
      }
    }
    if (records.isEmpty()) {
      sessions.noteAdopted(source);
      isAdopting = false;
    } else {
      log.whenSaved(() -> adopt(source, records));
    }
  }
}
