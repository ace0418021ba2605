package dev.keelson.mqtt.state;

import static java.util.Objects.requireNonNull;

import dev.keelson.coordinator.StateClock;
import dev.keelson.coordinator.StateRoom;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.mqtt.feed.StreamReads;
import dev.keelson.mqtt.will.WillPublisher;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.record.ChangeLog;
import dev.keelson.record.decode.RecordReader;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.TooNewException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** One leadership of one partition: it loads the state, and passes requests to the keepers. */
final class StateLeader {
  private static final long TICK_NANOS = Nanos.millis(200);
  private static final long MAX_UNSENT_BYTES = 1 << 20;
  private static final int MAX_UNANSWERED = 8_192;
  private static final double CROWDED = 0.6;
  private static final long EVICTION_GAP_NANOS = Nanos.seconds(10);

  final StateRoom room;
  final NarrowedSessions narrowed;
  private final Loop loop;
  private final LeaderHandle leadership;
  private final ChangeLog log;
  private final SessionFences fences;
  private final SessionKeeper sessions;
  private final RetainedKeeper retained;
  private final ShareKeeper shares;
  private final SequencedSet<Consumer<StateReply>> unanswered = new LinkedHashSet<>();
  private final DisplacedState displaced;
  private final Predicate<String> isRevoked;
  private long nextEvictionNanos;
  private boolean isLoaded;
  private boolean isAdopting;

  /** {@code onOver} runs soon after the leadership has ended. */
  StateLeader(
      Loop loop,
      LeaderHandle leadership,
      StateClock clock,
      StateRoom room,
      WillPublisher wills,
      ShareLeaver shareLeaver,
      Predicate<String> isRevoked,
      NarrowedSessions.Reader narrowing,
      StreamReads streams,
      SettledMetadata metadata,
      DisplacedState displaced,
      Consumer<StateLeader> onOver) {
    this.displaced = displaced;
    this.loop = loop;
    this.leadership = leadership;
    this.room = room;
    log = new ChangeLog(loop, leadership);
    fences = new SessionFences(clock, log);
    sessions =
        new SessionKeeper(
            clock,
            displaced.partitions().clock(),
            log,
            room,
            wills,
            shareLeaver,
            fences,
            done -> leadership.readIndex(leads -> loop.execute(() -> done.accept(leads))));
    retained = new RetainedKeeper(clock, log, room, streams, metadata);
    this.isRevoked = isRevoked;
    narrowed = new NarrowedSessions(sessions.all(), narrowing);
    shares = new ShareKeeper(clock, log, room, metadata);
    log.load(
        this::replay,
        () -> {
          isLoaded = true;
          sessions.onLoaded();
        });
    leadership.watch(this::sendAskersOnIfOver);
    loop.schedule(TICK_NANOS, () -> tick(onOver));
  }

  boolean isOver() {
    return leadership.isOver();
  }

  void serve(StateRequest request, Consumer<StateReply> asker) {
    if (!isLoaded || !hasRoomFor(request)) {
      asker.accept(StateReply.Plain.NOT_HERE);
      return;
    }
    unanswered.add(asker);
    Consumer<StateReply> reply =
        answer -> {
          if (unanswered.remove(asker)) {
            asker.accept(answer);
          }
        };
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
      case StateRequest.FindRetained search ->
          retained.find(
              search,
              page ->
                  leadership.readIndex(
                      leads ->
                          (leads ? onceSaved : reply)
                              .accept(leads ? page : StateReply.Plain.NOT_HERE)));
      case StateRequest.Report report -> onceSaved.accept(shares.report(report));
    }
    sessions.doWhatIsDue();
  }

  /**
   * A refused renewal would publish the wills of connected clients, and a run has only one.
   * Searches can wait for as long as a stream is down, so they get half of the places.
   */
  private boolean hasRoomFor(StateRequest request) {
    int places = request instanceof StateRequest.FindRetained ? MAX_UNANSWERED / 2 : MAX_UNANSWERED;
    return request instanceof StateRequest.Renew
        || (log.unsentBytes() <= MAX_UNSENT_BYTES && unanswered.size() < places);
  }

  /** So that a hand-off costs them no timeout. */
  private void sendAskersOnIfOver() {
    while (isOver() && !unanswered.isEmpty()) {
      unanswered.removeFirst().accept(StateReply.Plain.NOT_HERE);
    }
  }

  private void tick(Consumer<StateLeader> onOver) {
    if (isOver()) {
      onOver.accept(this);
      return;
    }
    if (isLoaded && log.unsentBytes() <= MAX_UNSENT_BYTES) {
      sessions.tick();
      retained.tick();
      shares.tick();
      narrowed.tick(loop.nanos());
      adoptDisplaced();
      evictRevoked();
    }
    loop.schedule(TICK_NANOS, () -> tick(onOver));
  }

  /** Only nodes write to the partition, so a batch that cannot be read is a bug. */
  private void replay(ByteBuffer batch) {
    try (RecordReader records = RecordReader.ofStored(batch)) {
      while (records.next()) {
        RecordReader.Fields fields = records.fields();
        var key = new Decoder(requireNonNull(fields.key()));
        Decoder value = fields.value() == null ? null : new Decoder(fields.value());
        int kind = key.integer();
        switch (kind) {
          case SessionKeeper.RECORD_KIND -> sessions.replay(key, value);
          case SessionFences.RECORD_KIND -> fences.replay(requireNonNull(value));
          case RetainedKeeper.RECORD_KIND -> retained.replay(key, value);
          case Announcements.RECORD_KIND -> retained.announced.replay(key, value);
          case ShareKeeper.RECORD_KIND -> shares.replay(key, value);
          default -> throw new TooNewException("MQTT record " + kind);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean maySessionsReturn() {
    return DisplacedState.isAwaited(displaced.cluster().metadata())
        || !displaced.partitionIds().stream().allMatch(sessions::hasAdopted);
  }

  /** A stolen device would otherwise keep what it has taken until its sessions expire. */
  private void evictRevoked() {
    if (loop.nanos() >= nextEvictionNanos && room.fullness() > CROWDED) {
      nextEvictionNanos = loop.nanos() + EVICTION_GAP_NANOS;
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
