package dev.keelson.mqtt.deliver;

import dev.keelson.loop.Nanos;
import dev.keelson.mqtt.position.SharePosition;
import dev.keelson.mqtt.position.ShareProgress;
import dev.keelson.mqtt.position.Since;
import dev.keelson.mqtt.state.SessionName;
import dev.keelson.mqtt.state.StateReply;
import dev.keelson.mqtt.topic.ReasonCode;
import dev.keelson.mqtt.topic.RuleHistory;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A session's part in a shared subscription: it reads the partitions that it is told to. */
final class ShareMember {
  /** Often enough to keep its place among the members. */
  private static final long SLOW_REPORT_NANOS = Nanos.seconds(3);

  private static final int POSITION_BYTES = 32;

  final Reading reading;

  private final Sources sources;
  private final Recipient client;
  private final Unacknowledged unacknowledged;
  private final SessionName share;
  private final long member;
  private long reportedNanos;
  private boolean isReporting;
  private boolean isJoining;
  private boolean hasLeft;
  private boolean lacksRules;

  /** A share's name counts within its user, so that nobody takes another user's messages. */
  ShareMember(
      Sources sources, Recipient client, Outflow outflow, SessionName session, String text) {
    this.sources = sources;
    this.client = client;
    unacknowledged = outflow.unacknowledged;
    reading = new Reading(sources, outflow.inbox, true);
    share = new SessionName(session.user(), text);
    member = session.hash();
  }

  /** A new subscription's cursors know nothing of what the share is owed. */
  void onSubscribed(boolean isNew, Runnable then) {
    isJoining |= isNew;
    report(then);
  }

  /**
   * The keeper has the share's offsets. But a session may outlive that record, and would then have
   * to make the share anew from the start of its streams.
   */
  void write(Encoder out) {
    reading.writeCursors(out, unacknowledged::doneBelow);
  }

  ShareMember read(Decoder in) {
    reading.readCursors(in);
    return this;
  }

  void tick() {
    if ((!reading.cursors.isEmpty() && !client.isOverRequestQuota())
        || sources.loops().nanos() - reportedNanos >= SLOW_REPORT_NANOS) {
      report(() -> {});
    }
  }

  /** Whether the share's backlog may have been stored by rules that this member does not follow. */
  boolean lacksRules() {
    return lacksRules;
  }

  /** Chooses the lists that count, before a review. */
  void followRules(RuleHistory rules) {
    reading.lists = rules.since(reading.oldestVersion());
    lacksRules = false;
  }

  /** A member is owed the backlog of a share that is older, wherever the rules of then put it. */
  private void dateBackTo(@Nullable Since made) {
    RuleHistory rules = sources.rules().history();
    if (made != null
        && made.version() < reading.oldestVersion()
        && !rules.since(made.version()).equals(rules.since(reading.oldestVersion()))) {
      reading.since.replaceAll((_, _) -> made);
      lacksRules = true;
    }
  }

  /** Says how far it has got, unless it is doing so. {@code then} runs if that is saved. */
  private void report(Runnable then) {
    if (isReporting) {
      then.run();
      return;
    }
    isReporting = true;
    reportedNanos = sources.loops().nanos();
    client.chargeRequest(POSITION_BYTES * reading.cursors.size());
    sources
        .state()
        .report(
            share,
            member,
            true,
            client.expirySeconds(),
            progress(),
            client,
            reply -> {
              isReporting = false;
              if (hasLeft) {
                return;
              } else if (reply instanceof StateReply.Assigned assigned) {
                isJoining = false;
                dateBackTo(assigned.since());
                if (!lacksRules) {
                  follow(assigned.positions());
                }
                then.run();
              } else {
                client.close(
                    reply == StateReply.Plain.NO_ROOM ? ReasonCode.NO_ROOM : ReasonCode.BUSY);
              }
            });
  }

  /**
   * The shared subscription waits for this member for {@code expirySeconds}, if it has no other.
   */
  void leave(long expirySeconds) {
    hasLeft = true;
    sources.state().report(share, member, false, expirySeconds, progress(), client, _ -> {});
    reading.close();
  }

  private ShareProgress progress() {
    reading.catchUp();
    var positions = new ArrayList<SharePosition>();
    for (Reading.Cursor cursor : reading.cursors.values()) {
      if (!cursor.isPlaced() || cursor.isDormant()) {
        continue;
      }
      long doneBelow = unacknowledged.doneBelow(cursor);
      positions.add(
          new SharePosition(
              cursor.partitionId,
              doneBelow,
              cursor.wasAssigned,
              cursor.isAssigned || doneBelow < cursor.sentBelow));
    }
    return new ShareProgress(positions, isJoining);
  }

  private void follow(List<SharePosition> assigned) {
    Map<Long, Long> offsets =
        assigned.stream()
            .collect(Collectors.toMap(SharePosition::partitionId, SharePosition::offset));
    for (Reading.Cursor cursor : reading.cursors.values()) {
      Long offset = offsets.get(cursor.partitionId);
      if (offset != null && !cursor.isAssigned) {
        cursor.sentBelow = offset;
        cursor.historyId = 0;
        cursor.moveTo(offset);
        cursor.isAssigned = true;
        cursor.wasAssigned = true;
        cursor.open();
      } else if (offset == null) {
        cursor.isAssigned = false;
        cursor.close();
      }
    }
  }
}
