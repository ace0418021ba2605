package dev.keelson.kafka.fetch;

import dev.keelson.cluster.metadata.Topic;
import dev.keelson.kafka.dialect.Quirk;
import dev.keelson.kafka.fetch.FetchRequest.PartitionList;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.network.ClientContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchMetadata;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** The partitions that one connection consumes, which each fetch replaces or amends (KIP-227). */
final class FetchSession implements ForwardedPolls.Room {
  /** The heap that a cursor takes, with a topic's name of up to {@link #NAME_CHARS_PER_CURSOR}. */
  private static final int CURSOR_BYTES = 250;

  /** The heap that a long poll at another node takes, in cursors. It may keep a closed one. */
  private static final int POLL_WEIGHT = 3;

  private static final int NAME_CHARS_PER_CURSOR = 64;
  private static final int MOST_CURSORS = 250_000;

  private static final int SMALL_SESSION_CURSORS = 256;

  /**
   * A session this small is always allowed: it costs less than its connection, and connections are
   * bounded.
   */
  private static final int TINY_SESSION_CURSORS = 4;

  private static final int MAX_TOPIC_NAME_LENGTH = 249;

  private final FetchContext context;

  /** The weight of each user's sessions. Null if nobody signs in. */
  private final @Nullable Map<String, Long> weightsByUser;

  private final LongPoll poll;
  private final CursorTable cursors;

  private int id = FetchMetadata.INVALID_SESSION_ID;
  private int nextEpoch;
  private boolean usesTopicIds;
  private long fetches;
  private long deletionsVersion;
  private int weight;

  /** The most that its cursors have weighed. That stays charged, as its tables never shrink. */
  private int chargedWeight;

  private boolean closed;

  private FetchSession(
      FetchContext context, String user, @Nullable Map<String, Long> weightsByUser) {
    this.weightsByUser = weightsByUser;
    this.context = context;
    this.poll = new LongPoll(context, user, new ForwardedPolls(this));
    this.cursors = new CursorTable(context.loop().random().nextLong());
  }

  static FetchSession open(
      FetchContext context, ClientContext client, @Nullable Map<String, Long> weightsByUser) {
    var session = new FetchSession(context, client.user(), weightsByUser);
    client.onClose(session::close);
    return session;
  }

  void fetch(Call call, FetchRequest request) {
    if (closed) {
      call.finishSilently();
      return;
    }
    int epoch = request.sessionEpoch();
    boolean full = epoch == FetchMetadata.INITIAL_EPOCH || epoch == FetchMetadata.FINAL_EPOCH;
    boolean byId = call.version() >= FetchVersions.TOPIC_IDS;
    Errors error = full ? restart(epoch, byId) : advance(request.sessionId(), epoch, byId);
    if (error != Errors.NONE) {
      call.reply(new FetchResponseData().setErrorCode(error.code()));
      return;
    }
    List<FetchCursor> listed = update(call, request, full);
    if (listed == null) {
      call.disconnect("there was no room for its fetch session");
      return;
    }
    leaveDeletedPartitions();
    if (request.isolation() != poll.isolation()) {
      cursors.toList().forEach(FetchCursor::unwatch);
    }
    if (call.client().has(Quirk.MAY_HAVE_GATEWAY) && context.routing().isUnfitAsGateway()) {
      cursors.toList().forEach(FetchCursor::stopForwarding);
    }
    poll.begin(call, request, id, full ? listed : null);
  }

  private Errors restart(int epoch, boolean byId) {
    usesTopicIds = byId;
    id =
        epoch == FetchMetadata.FINAL_EPOCH
            ? FetchMetadata.INVALID_SESSION_ID
            : context.loop().random().nextInt(1, Integer.MAX_VALUE);
    nextEpoch = 1;
    return Errors.NONE;
  }

  /**
   * Checks an incremental fetch against the session. A session cannot switch between topic names
   * and IDs, since a response of one kind cannot refer to a partition that was asked for by the
   * other.
   */
  private Errors advance(int sessionId, int epoch, boolean byId) {
    if (sessionId != id || id == FetchMetadata.INVALID_SESSION_ID) {
      return Errors.FETCH_SESSION_ID_NOT_FOUND;
    }
    if (epoch != nextEpoch) {
      return Errors.INVALID_FETCH_SESSION_EPOCH;
    }
    if (byId != usesTopicIds) {
      return Errors.FETCH_SESSION_TOPIC_ID_ERROR;
    }
    nextEpoch = FetchMetadata.nextEpoch(epoch);
    return Errors.NONE;
  }

  /** Returns the cursors that the request lists, or null if the session would be too large. */
  private @Nullable List<FetchCursor> update(Call call, FetchRequest request, boolean full) {
    fetches++;
    boolean anyClosed = false;
    for (int i = 0; i < request.forgotten().size(); i++) {
      FetchCursor cursor = cursors.find(request.forgotten(), i);
      if (cursor != null) {
        forget(cursor);
        anyClosed = true;
      }
    }
    PartitionList wanted = request.wanted();
    List<FetchCursor> listed = new ArrayList<>(wanted.size());
    for (int i = 0; i < wanted.size(); i++) {
      FetchCursor cursor = cursors.find(wanted, i);
      cursor = cursor != null ? cursor : addCursor(call, wanted, i);
      if (cursor == null) {
        return null;
      }
      if (cursor.markListedIn(fetches)) {
        cursor.moveTo(wanted.offset(i), wanted.leaderEpoch(i), wanted.maxBytes(i));
        listed.add(cursor);
      }
    }
    if (full && cursors.size() > listed.size()) {
      for (FetchCursor cursor : cursors.toList()) {
        if (!cursor.isListedIn(fetches)) {
          forget(cursor);
        }
      }
      anyClosed = true;
    }
    if (anyClosed) {
      poll.dropClosedCursors();
    }
    return listed;
  }

  private void leaveDeletedPartitions() {
    long versionNow = context.routing().metadata().deletionsVersion();
    if (deletionsVersion != versionNow) {
      deletionsVersion = versionNow;
      cursors.toList().forEach(FetchCursor::leaveIfDeleted);
    }
  }

  private @Nullable FetchCursor addCursor(Call call, PartitionList wanted, int i) {
    var key =
        new FetchCursor.Key(
            wanted.topic(i), wanted.topicIdHigh(i), wanted.topicIdLow(i), wanted.partition(i));
    if (key.topic().length() > MAX_TOPIC_NAME_LENGTH || !hasRoomFor(call, key)) {
      return null;
    }
    var cursor = new FetchCursor(key, poll, context);
    cursors.add(cursor);
    weight += weightOf(key);
    charge(Math.max(0, weight - chargedWeight));
    chargedWeight = Math.max(chargedWeight, weight);
    return cursor;
  }

  /** A consumer can do without its polls, so they leave two fifths of the room to cursors. */
  @Override
  public boolean tryChargePoll() {
    boolean fits = freeWeight() > 2 * mostWeight() / 5;
    if (fits) {
      charge(POLL_WEIGHT);
    }
    return fits;
  }

  @Override
  public void releasePoll() {
    charge(-POLL_WEIGHT);
  }

  private long mostWeight() {
    return Math.min(MOST_CURSORS, context.heap().limitBytes() / CURSOR_BYTES);
  }

  private long freeWeight() {
    return mostWeight() - context.heap().usedBytes() / CURSOR_BYTES;
  }

  private void charge(int moreWeight) {
    context.heap().charge((long) CURSOR_BYTES * moreWeight);
    if (weightsByUser != null) {
      weightsByUser.compute(
          poll.user(),
          (_, before) -> {
            long after = (before == null ? 0 : before) + moreWeight;
            return after == 0 ? null : after;
          });
    }
  }

  /**
   * The heap that a cursor takes, as a multiple of {@link #CURSOR_BYTES}. A long topic name, at two
   * bytes a character, counts as several cursors.
   */
  private static int weightOf(FetchCursor.Key key) {
    return 1 + key.topic().length() / NAME_CHARS_PER_CURSOR;
  }

  private boolean hasRoomFor(Call call, FetchCursor.Key key) {
    int wanted = weight + weightOf(key);
    long free = freeWeight();
    if (wanted <= Math.max(chargedWeight, TINY_SESSION_CURSORS)) {
      return true;
    } else if (weightsByUser == null) {
      // The last fifth is kept for small sessions.
      return free > mostWeight() / 5 || (free > 0 && wanted <= SMALL_SESSION_CURSORS);
    }
    // A user's share shrinks with what is free, so some is always left for the next user.
    long own = weightsByUser.getOrDefault(poll.user(), 0L);
    return own < free / 8 || (own < 4 * free && isReadable(call, key));
  }

  private boolean isReadable(Call call, FetchCursor.Key key) {
    Topic topic = context.routing().topic(key.topic(), key.topicId());
    return topic != null
        && topic.partitionId(key.partition()) >= 0
        && call.may(AclOperation.READ, ResourceType.TOPIC, topic.name());
  }

  private void forget(FetchCursor cursor) {
    cursors.remove(cursor);
    cursor.close();
    weight -= weightOf(cursor.key);
  }

  private void close() {
    closed = true;
    poll.close();
    cursors.toList().forEach(this::forget);
    charge(-chargedWeight);
    chargedWeight = 0;
    poll.dropClosedCursors();
  }
}
