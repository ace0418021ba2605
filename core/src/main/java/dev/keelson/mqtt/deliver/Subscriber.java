package dev.keelson.mqtt.deliver;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.keelson.access.Rights;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.loop.Nanos;
import dev.keelson.mqtt.position.Denial;
import dev.keelson.mqtt.position.ShareHorizon;
import dev.keelson.mqtt.state.MqttState;
import dev.keelson.mqtt.state.SessionName;
import dev.keelson.mqtt.state.SettledMetadata;
import dev.keelson.mqtt.topic.ApplicationMessage;
import dev.keelson.mqtt.topic.Destination;
import dev.keelson.mqtt.topic.ReasonCode;
import dev.keelson.mqtt.topic.TopicFilter;
import dev.keelson.partition.Partitions;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;

/**
 * A session's subscriptions. Each begins where its partitions ended when it was made, and the
 * session keeps an offset for each partition. So what a client misses while it is away waits in the
 * streams, and costs nothing.
 */
public final class Subscriber {
  public static final int MAX_SUBSCRIPTIONS = 256;
  private static final int MAX_PARTITIONS = 10_000;

  /** A session is saved as one record. The rest of a batch is for what it comes to hold later. */
  private static final int MAX_SAVED_BYTES = Partitions.MAX_BATCH_BYTES / 2;

  /** The last save of a session up to this size needs no memory beyond its connection's. */
  private static final int SMALL_SAVED_BYTES = 4 << 10;

  private static final int STREAM_VISITS_PER_TICK = 100_000;

  /** After a node's death, what was acknowledged at QoS 1 within this time may come again. */
  private static final long SAVE_GAP_NANOS = Nanos.seconds(1);

  /** Offsets move on past others' messages too. This bounds what would have to be read again. */
  private static final long IDLE_SAVE_GAP_NANOS = Nanos.seconds(600);

  private static final ReasonCode NO_SUCH_SUBSCRIPTION = new ReasonCode(0x11, "");
  private static final ReasonCode FILTER_TOO_LONG =
      new ReasonCode(
          0x8f,
          "A filter has %d characters and %d levels at most."
              .formatted(TopicFilter.MAX_CHARS, TopicFilter.MAX_LEVELS));
  private static final ReasonCode FILTER_UNSERVED =
      FILTER_TOO_LONG.because(
          "No topic that begins so is served. Use $share/NAME/FILTER, or map it with --mqtt-rules.");
  public static final ReasonCode RIGHTS_UNKNOWN =
      ReasonCode.BUSY.because("This node cannot tell what the client may read. Connect again.");
  public static final ReasonCode TOO_MANY =
      ReasonCode.NO_ROOM.because(
          "A session has %d subscriptions at most, over %d partitions, within its node's memory."
              .formatted(MAX_SUBSCRIPTIONS, MAX_PARTITIONS));

  private final Sources sources;
  private final Recipient client;
  private final Rights rights;
  private final SessionName name;
  private final Outflow outflow;
  private final Reading own;
  private final Bookmarks bookmarks = new Bookmarks();
  private final LackingOffsets<Long> starts;
  private final LackingOffsets<PartitionEnd> keyEnds;
  private final Map<String, ShareMember> shares = new TreeMap<>();

  /**
   * A partition from this id on is newer than every subscription, and so is read from its start.
   */
  private long nextPartitionId;

  /** A node with older metadata could lack a right that the client has, and pass over messages. */
  private long metadataVersion;

  /**
   * A stream that is opened later is read from here on. It moves only while no offset is lacking.
   */
  private Denial denial = Denial.UNKNOWN;

  private long reviewedVersion = -1;
  private Weight charged = Weight.NONE;
  private long savedNanos;
  private boolean hasNews;
  private boolean isWide;

  private boolean isClosed;

  /**
   * {@code window} is how many messages the client lets be unacknowledged, or 0 if it cannot say.
   */
  public Subscriber(
      Sources sources, Recipient client, Rights rights, SessionName name, int window) {
    this.sources = sources;
    this.client = client;
    this.rights = rights;
    this.name = name;
    outflow = new Outflow(sources, client, rights, name, window);
    own = outflow.own;
    starts =
        lacking(
            () -> readings().stream().flatMap(Reading::unknownStarts),
            (id, offset) -> readings().forEach(each -> each.onStart(id, offset)));
    keyEnds = lacking(outflow.keyOrder::unknownEnds, outflow.keyOrder::onEnd);
    savedNanos = sources.loops().nanos();
  }

  /** Marks a message of this client's, if one of its subscriptions must pass over those. */
  public ApplicationMessage marked(ApplicationMessage message) {
    for (Interest each : own.interests.values()) {
      if (each.skipsOwn() && each.filter().matches(TopicFilter.levelsOf(message.topic()))) {
        return message.with(ApplicationMessage.SESSION, outflow.ownMark);
      }
    }
    return message;
  }

  // Subscribing.

  /** Whether some message that the client may read could match. */
  public boolean mayRead(Interest interest) {
    TopicFilter filter = interest.filter();
    Destination only =
        filter.hasWildcard() ? null : sources.topics().destinationOf(filter.toString());
    if (only != null) {
      return rights.allowKey(AclOperation.READ, only.stream(), requireNonNullElse(only.key(), ""));
    }
    Set<String> streams = sources.topics().streamsFor(filter);
    return streams == null
        || streams.isEmpty()
        || streams.stream().anyMatch(each -> rights.allowSomeKey(AclOperation.READ, each));
  }

  /** {@code done} gets the codes for SUBACK, once the subscriptions would outlive this node. */
  public void subscribe(List<Interest> asked, Consumer<List<ReasonCode>> done) {
    subscribeNext(asked, new ArrayList<>(), done);
  }

  /** One at a time, so that a long list costs no more at once than a short one. */
  private void subscribeNext(
      List<Interest> asked, List<ReasonCode> codes, Consumer<List<ReasonCode>> done) {
    if (codes.size() == asked.size()) {
      client.onceSaved(
          () -> {
            done.accept(codes);
            outflow.isPaused = false;
            outflow.sendMore();
          });
      return;
    }
    outflow.isPaused = true;
    Interest interest = asked.get(codes.size());
    Consumer<ReasonCode> next =
        code -> {
          if (client.areRightsKnown()) {
            codes.add(code);
            subscribeNext(asked, codes, done);
          } else {
            client.close(RIGHTS_UNKNOWN);
          }
        };
    long firstNewId = sources.settled().mark().nextPartitionId();
    Map<Long, String> partitions = partitionsOf(List.of(interest));
    ReasonCode code = judge(interest, partitions, Map.of());
    findEnds(
        has(interest.text()) || code.isFailure() ? Set.of() : partitions.keySet(),
        ends -> {
          if (code.isFailure()) {
            next.accept(code);
          } else {
            add(interest, ends, firstNewId, next, () -> subscribeNext(asked, codes, done));
          }
        });
  }

  private void findEnds(Set<Long> partitionIds, Consumer<Map<Long, Long>> then) {
    PartitionSurvey.<Long>run(
        sources,
        partitionIds,
        (id, answer) -> PartitionEnd.findOffset(sources, id, answer),
        MqttState.PATIENCE_NANOS,
        client,
        search -> {
          Map<Long, Long> ends = search.takeFound();
          Metadata metadata = sources.cluster().metadata();
          if (partitionIds.stream()
              .anyMatch(id -> !ends.containsKey(id) && metadata.topicOf(id) != null)) {
            client.close(ReasonCode.BUSY);
          } else if (!isClosed) {
            then.accept(ends);
          }
        });
  }

  /** One that replaces a subscription with the same filter goes on unbroken [MQTT-3.8.4-4]. */
  private void add(
      Interest interest,
      Map<Long, Long> ends,
      long firstNewId,
      Consumer<ReasonCode> then,
      Runnable startOver) {
    long version = sources.settled().mark().version();
    // The earlier subscriptions must come first to a new partition, to begin at its start.
    review();
    Map<Long, String> partitions = partitionsOf(List.of(interest));
    if (!client.areRightsKnown()) {
      client.close(RIGHTS_UNKNOWN); // It would have been given no partitions.
    }
    if (isClosed) {
      return;
    }
    own.catchUp();
    ReasonCode code = judge(interest, partitions, ends);
    if (code.isFailure()) {
      then.accept(code);
      return;
    } else if (!has(interest.text())
        && partitions.keySet().stream().anyMatch(id -> id < firstNewId && !ends.containsKey(id))) {
      startOver.run(); // An old stream has been opened or restored since the ends were asked for.
      return;
    }
    var deniedNow = new Denial(sources.partitions().clock().earliestMillis(), version);
    if (own.interests.isEmpty() && shares.isEmpty()) {
      denial = deniedNow;
      bookmarks.clear();
    }
    ShareMember member = interest.isShared() ? memberFor(interest) : null;
    Reading reading = member == null ? own : member.reading;
    boolean isNew = reading.interests.put(interest.text(), interest) == null;
    if (isNew) {
      bookmarks.onSubscribed(interest.text());
      // A partition that has appeared since the ends were asked for is newer than the subscription.
      partitions.forEach(
          (id, stream) -> reading.begin(interest, id, stream, ends.getOrDefault(id, 0L)));
    }
    reading.retune();
    recount();
    if (interest.wantsRetained(isNew)) {
      outflow.retained.add(interest, isNew);
    }
    if (member == null) {
      then.accept(code);
    } else {
      if (isNew) {
        member.onReached(new ShareHorizon(firstNewId, deniedNow));
      }
      member.onSubscribed(isNew, () -> then.accept(code));
    }
  }

  private ShareMember memberFor(Interest interest) {
    return shares.computeIfAbsent(
        interest.text(), text -> new ShareMember(sources, client, outflow, name, text));
  }

  private boolean has(String text) {
    return own.interests.containsKey(text) || shares.containsKey(text);
  }

  private ReasonCode judge(Interest interest, Map<Long, String> partitions, Map<Long, Long> ends) {
    if (interest.text().length() > TopicFilter.MAX_CHARS
        || interest.filter().levels().size() > TopicFilter.MAX_LEVELS) {
      return FILTER_TOO_LONG;
    } else if (!has(interest.text()) && sources.topics().isUnserved(interest.filter())) {
      return FILTER_UNSERVED;
    } else if (!mayRead(interest)) {
      return ReasonCode.NOT_AUTHORIZED;
    }
    return has(interest.text()) || hasRoomFor(interest, partitions, ends)
        ? new ReasonCode(interest.grantedQos(), "")
        : TOO_MANY;
  }

  private boolean hasRoomFor(
      Interest interest, Map<Long, String> partitions, Map<Long, Long> ends) {
    if (own.interests.size() + shares.size() >= MAX_SUBSCRIPTIONS
        || own.endedFilters.size() > MAX_SUBSCRIPTIONS) {
      return false;
    }
    Reading reading = interest.isShared() ? new Reading(sources, outflow.inbox, true) : own;
    Weight weight =
        readings().stream()
            .filter(each -> !each.equals(reading))
            .map(Reading::weight)
            .reduce(
                reading.weightWith(interest, partitions, ends).plus(bookmarks.weight()),
                Weight::plus);
    return weight.savedBytes() <= MAX_SAVED_BYTES && hasRoomFor(weight);
  }

  /** A session grows to half of what is free at most, so there is always room for smaller ones. */
  private boolean hasRoomFor(Weight weight) {
    MemoryAccount.Share memory = sources.memory();
    return weight.partitions() <= MAX_PARTITIONS
        && weight.totalBytes()
            <= Math.max(charged.totalBytes(), (memory.limitBytes() - memory.usedBytes()) / 2);
  }

  public List<ReasonCode> unsubscribe(List<String> texts) {
    var codes = new ArrayList<ReasonCode>();
    for (String text : texts) {
      codes.add(has(text) ? ReasonCode.SUCCESS : NO_SUCH_SUBSCRIPTION);
      bookmarks.onUnsubscribed(text);
      if (own.interests.remove(text) != null) {
        outflow.retained.cancel(text);
        if (outflow.unacknowledged.mayNeed(text)) {
          own.endedFilters.add(text);
        }
      }
      ShareMember member = shares.remove(text);
      if (member != null) {
        member.leave(0);
      }
    }
    own.retune();
    recount();
    return codes;
  }

  // Following the streams.

  /** The partitions that the client may read for these subscriptions, with their streams' names. */
  private NavigableMap<Long, String> partitionsOf(Collection<Interest> interests) {
    Metadata metadata = sources.cluster().metadata();
    var names = new TreeSet<String>();
    boolean isAny = false;
    for (Interest each : interests) {
      Set<String> named = sources.topics().streamsFor(each.filter());
      isAny |= named == null;
      names.addAll(requireNonNullElse(named, Set.of()));
    }
    Stream<Topic> streams =
        isAny
            ? metadata.topicsInAnyOrder().stream()
            : names.stream().map(metadata::topic).filter(Objects::nonNull);
    var found = new TreeMap<Long, String>();
    streams
        .filter(
            each ->
                !each.settings().isReadOnly()
                    && rights.allowSomeKey(AclOperation.READ, each.name()))
        .takeWhile(_ -> found.size() <= MAX_PARTITIONS)
        .forEach(each -> each.partitionIds().forEach(id -> found.put(id, each.name())));
    return found;
  }

  /**
   * Gives the subscriptions the partitions that have been created, brought back or opened to the
   * client since. All of that is weighed before any of it is read.
   */
  private void review() {
    SettledMetadata.Mark metadata = sources.settled().mark();
    if (metadata.version() < metadataVersion || metadata.contentVersion() == reviewedVersion) {
      return;
    }
    var missing = new LinkedHashMap<Reading, Map<Long, String>>();
    Weight weight = Weight.NONE;
    for (Reading reading : readings()) {
      Map<Long, String> partitions = partitionsOf(reading.interests.values());
      partitions.keySet().removeIf(reading.cursors::containsKey);
      missing.put(reading, partitions);
      weight = weight.plus(reading.weightWith(null, partitions, Map.of()));
      if (!hasRoomFor(weight)) {
        client.close(TOO_MANY);
        return;
      }
    }
    if (!client.areRightsKnown()) {
      return;
    }
    resetSearches();
    own.catchUp();
    own.cursorsWithOffsets().forEach(this::noteFateOf);
    if (!own.interests.isEmpty() || !shares.isEmpty()) {
      bookmarks.noteUnseen(nextPartitionId, metadata.nextPartitionId(), sources.settled()::isGone);
    }
    missing.forEach(this::extend);
    bookmarks.forgetThoseSeen(
        id -> {
          // One that has come back in the middle of this review is left to the next.
          Placement placement = sources.cluster().metadata().placement(id);
          return placement == null || placement.version() > metadata.version();
        });
    reviewedVersion = metadata.contentVersion();
    metadataVersion = metadata.version();
    nextPartitionId = metadata.nextPartitionId();
    outflow.unacknowledged.enter(sources.state().historyOf(name));
    recount();
    searchForOffsets();
  }

  private void noteFateOf(Reading.Cursor cursor) {
    cursor.awaitsRestore = false;
    if (sources.settled().isGone(cursor.partitionId)) {
      cursor.restorableUntilMillis =
          bookmarks.put(cursor, sources.partitions().clock().earliestMillis())
              + sources.cluster().backup().restorableMillis();
      cursor.awaitsRestore = outflow.unacknowledged.mayAwaitRestoreOf(cursor);
    } else if (bookmarks.has(cursor.partitionId)
        && sources.cluster().metadata().topicOf(cursor.partitionId) != null) {
      long backAt = sources.settled().offsetOfReturn(cursor.partitionId, denial);
      bookmarks.resume(own, cursor.partitionId, cursor.stream, backAt);
    }
  }

  private void extend(Reading reading, Map<Long, String> partitions) {
    var added = new ArrayList<Long>();
    partitions.forEach(
        (id, stream) -> {
          long backAt = sources.settled().offsetOfReturn(id, denial);
          bookmarks.resume(reading, id, stream, backAt);
          long firstOffset = id >= nextPartitionId || backAt == 0 ? 0 : Reading.UNKNOWN;
          if (reading.cursorAt(id, stream, firstOffset).hasOffset()) {
            added.add(id);
          }
        });
    if (reading.equals(own)) {
      outflow.keyOrder.onAdded(added);
    }
    reading.retune();
  }

  private <T> LackingOffsets<T> lacking(
      Supplier<Stream<Long>> partitionIds, BiConsumer<Long, T> onFound) {
    return new LackingOffsets<>(
        sources,
        client,
        partitionIds,
        onFound.andThen((_, _) -> hasNews = true),
        outflow::sendMore);
  }

  private void searchForOffsets() {
    Denial last = denial;
    starts.goOn((id, answer) -> new GrantSearch(sources, id, last, answer).start());
    keyEnds.goOn((id, answer) -> PartitionEnd.find(sources, id, answer));
  }

  private void resetSearches() {
    starts.reset();
    keyEnds.reset();
  }

  private void noteDenials() {
    long confirmedMillis = sources.confirmed().millis(); // Before the version is looked at.
    SettledMetadata.Mark metadata = sources.settled().mark();
    if (!starts.mayLackSome()
        && metadata.contentVersion() == reviewedVersion
        && shares.values().stream().allMatch(ShareMember::hasReportedAll)) {
      long millis = Math.max(denial.untilMillis(), confirmedMillis);
      denial =
          new Denial(
              Math.min(millis, sources.partitions().clock().earliestMillis()), metadata.version());
      shares.values().forEach(each -> each.onReached(new ShareHorizon(nextPartitionId, denial)));
    }
  }

  private List<Reading> readings() {
    return Stream.concat(Stream.of(own), shares.values().stream().map(each -> each.reading))
        .toList();
  }

  private Weight weight() {
    return readings().stream().map(Reading::weight).reduce(bookmarks.weight(), Weight::plus);
  }

  private void recount() {
    Weight weight = isClosed ? Weight.NONE : weight();
    sources.memory().charge(weight.totalBytes() - charged.totalBytes());
    charged = weight;
    outflow.unacknowledged.usesQos2 =
        own.interests.values().stream().anyMatch(each -> each.qos() == 2);
    boolean wasWide = isWide;
    isWide =
        !isClosed
            && readings().stream()
                .flatMap(each -> each.interests.values().stream())
                .anyMatch(each -> sources.topics().streamsFor(each.filter()) == null);
    sources.wideSubscribers().addAndGet(Boolean.compare(isWide, wasWide));
  }

  /** To be called a few times a second, and as soon as a resumed session has been accepted. */
  public void tick() {
    if (!isWide || hasTurnToReview()) {
      review();
    }
    if (isClosed || isBehind()) {
      return;
    }
    searchForOffsets();
    noteDenials();
    if (own.endedFilters.removeIf(each -> !outflow.unacknowledged.mayNeed(each))) {
      own.retune();
      recount();
    }
    outflow.tick();
    shares.values().forEach(ShareMember::tick);
    long sinceNanos = sources.loops().nanos() - savedNanos;
    if (sinceNanos > (hasNews || outflow.hasSent ? SAVE_GAP_NANOS : IDLE_SAVE_GAP_NANOS)) {
      savedNanos += sinceNanos;
      client.onceSaved(() -> {});
    }
  }

  /**
   * Whether this node has yet to hear of changes that the session's last node knew. It must wait.
   */
  public boolean isBehind() {
    return reviewedVersion < 0 && metadataVersion > 0;
  }

  /**
   * A review for a filter that begins with a wildcard visits every stream. So such subscribers draw
   * lots, and a crowd of them takes longer to begin on a new stream.
   */
  private boolean hasTurnToReview() {
    long visits =
        (long) sources.wideSubscribers().get()
            * sources.cluster().metadata().topicsInAnyOrder().size();
    return sources.loops().current().random().nextLong(visits + 1) < STREAM_VISITS_PER_TICK;
  }

  // The client's answers.

  /** For PUBACK, for PUBCOMP, and for a PUBREC that refuses the message. */
  public void onDone(int packetId, boolean isPubcomp) {
    if (isPubcomp) {
      outflow.unacknowledged.complete(packetId);
    } else {
      outflow.unacknowledged.remove(packetId);
    }
    hasNews = true;
    outflow.sendMore();
  }

  /** For PUBREC. */
  public void onReceived(int packetId) {
    outflow.unacknowledged.release(packetId);
  }

  /** The socket has room again. */
  public void onRoom() {
    if (!isBehind()) {
      outflow.sendMore();
    }
  }

  /** For the topics of the retained messages that are under way. */
  public long heldBytes() {
    return outflow.heldBytes();
  }

  // The session.

  public void write(Encoder out) {
    hasNews = false;
    outflow.hasSent = false;
    out.number(nextPartitionId).number(metadataVersion);
    out.list(
        readings().stream().flatMap(each -> each.interests.values().stream()).toList(),
        each -> each.write(out));
    Unacknowledged unacknowledged = outflow.unacknowledged;
    Collection<Unacknowledged.Retained> begun = unacknowledged.retained().values();
    List<String> owed =
        Stream.concat(
                outflow.retained.creditors(),
                begun.stream().flatMap(each -> own.interestsIn(each.topic())))
            .map(Interest::text)
            .distinct()
            .toList();
    out.list(owed, out::text);
    own.writeCursors(out);
    unacknowledged.write(out, own);
    out.ignorable(1, owed.isEmpty() && begun.isEmpty(), true, _ -> writeRetained(out))
        .ignorable(2, outflow.keyOrder.isEmpty(), true, _ -> outflow.keyOrder.write(out))
        .ignorable(3, own.endedFilters.isEmpty(), true, _ -> out.list(own.endedFilters, out::text))
        .ignorable(
            4, unacknowledged.isOfFirstHistory(), true, _ -> unacknowledged.writeHistory(out))
        .ignorable(5, denial.untilMillis(), Long.MAX_VALUE, out::number)
        .ignorable(6, bookmarks.isEmpty(), true, _ -> bookmarks.write(out))
        .ignorable(7, denial.untilVersion(), Long.MAX_VALUE, out::number)
        .end();
  }

  private void writeRetained(Encoder out) {
    outflow.unacknowledged.writeRetained(out);
    outflow.retained.write(out, List.copyOf(own.interests.keySet()));
  }

  private RetainedSearch readRetained(Decoder in) {
    outflow.unacknowledged.readRetained(in);
    outflow
        .unacknowledged
        .retained()
        .forEach((sent, place) -> outflow.retained.addRepeat(sent, place.topic()));
    return outflow.retained.read(in, List.copyOf(own.interests.values()));
  }

  /** Reads only the filters of the shared subscriptions. */
  public static List<String> sharesIn(Decoder in) {
    in.number();
    in.number();
    return in.list(() -> Interest.read(in)).stream()
        .filter(Interest::isShared)
        .map(Interest::text)
        .toList();
  }

  public Subscriber read(Decoder in) {
    nextPartitionId = in.number();
    metadataVersion = in.number();
    for (Interest each : in.list(() -> Interest.read(in))) {
      (each.isShared() ? memberFor(each).reading : own).interests.put(each.text(), each);
    }
    List<String> owed = in.list(in::text);
    own.readCursors(in);
    outflow.unacknowledged.read(in, own);
    if (in.tagged(1, () -> readRetained(in)) == null) {
      owed.forEach(text -> outflow.retained.add(requireNonNull(own.interests.get(text)), true));
    }
    var _ = in.tagged(2, () -> outflow.keyOrder.read(in));
    own.endedFilters.addAll(in.tagged(3, () -> in.list(in::text), List.of()));
    var _ = in.tagged(4, () -> outflow.unacknowledged.readHistory(in));
    long deniedUntilMillis = in.tagged(5, in::number, Long.MAX_VALUE);
    var _ = in.tagged(6, () -> bookmarks.read(in));
    denial = new Denial(deniedUntilMillis, in.tagged(7, in::number, metadataVersion));
    return in.end(this);
  }

  /**
   * Takes the memory for a session that has been {@linkplain #read read}, or refuses its client.
   */
  public void resume() {
    if (hasRoomFor(weight())) {
      recount();
      review();
    } else {
      client.close(TOO_MANY);
    }
  }

  public void close() {
    isClosed = true;
    resetSearches();
    if (client.expirySeconds() > 0 && charged.savedBytes() > SMALL_SAVED_BYTES) {
      long bytes = charged.bytesWhileSaving();
      MemoryAccount.Share memory = sources.memory();
      memory.charge(bytes);
      sources.loops().current().schedule(MqttState.PATIENCE_NANOS, () -> memory.charge(-bytes));
    }
    shares.values().forEach(member -> member.leave(client.expirySeconds()));
    own.close();
    outflow.close();
    recount();
  }
}
