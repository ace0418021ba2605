package dev.keelson.mqtt.deliver;

import static java.util.Collections.nCopies;
import static java.util.Objects.requireNonNull;

import dev.keelson.access.Rights;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.door.Subscriptions;
import dev.keelson.logging.BoundedLog;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.loop.Nanos;
import dev.keelson.mqtt.position.Since;
import dev.keelson.mqtt.state.MqttState;
import dev.keelson.mqtt.state.SessionName;
import dev.keelson.mqtt.state.SettledMetadata;
import dev.keelson.mqtt.state.StartSearch;
import dev.keelson.mqtt.topic.ApplicationMessage;
import dev.keelson.mqtt.topic.ReasonCode;
import dev.keelson.mqtt.topic.RuleHistory;
import dev.keelson.mqtt.topic.RuleLists;
import dev.keelson.mqtt.topic.TopicFilter;
import dev.keelson.partition.Partitions;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A session's subscriptions. Each begins where its partitions ended when it was made, and the
 * session keeps an offset for each partition. So what a client misses while it is away waits in the
 * streams, and costs nothing.
 *
 * <p>A partition can come to a subscription later: it is new, restored or merged, or a topic rule
 * maps it, or it was granted under 0.5.0. The subscription then gets what was stored there {@link
 * Since since} it was made.
 */
public final class Subscriber {
  public static final int MAX_SUBSCRIPTIONS = 256;
  private static final BoundedLog LOG = new BoundedLog(LoggerFactory.getLogger(Subscriber.class));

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
              .formatted(MAX_SUBSCRIPTIONS, Coverage.MAX_PARTITIONS));
  private static final ReasonCode TOO_WIDE =
      ReasonCode.NOT_AUTHORIZED.because(
          "A lasting or shared subscription needs the right to read every stream that its filter can match, existing or not.");
  private static final ReasonCode STREAM_OPENED =
      ReasonCode.BUSY.because(
          "The client may now read another stream that its filter matches. Connect and subscribe again.");

  private final Sources sources;
  private final Recipient client;
  private final Coverage coverage;
  private final SessionName name;
  private final Outflow outflow;
  private final Reading own;
  private final Bookmarks bookmarks = new Bookmarks();
  private final StartSearch startSearch;
  private final OffsetSearch<PartitionEnd> keyEnds;
  private final OffsetSearch<PartitionEnd> ruleEnds;
  private final OffsetSearch<Long> formerEnds;
  private final OffsetSearch<Map<Since, Long>> starts;
  private final List<OffsetSearch<?>> searches;
  private final Map<String, ShareMember> shares = new TreeMap<>();

  /** A partition from this id on has appeared since the last review. */
  private long nextPartitionId;

  /** A node with older metadata could lack a right that the client has, and pass over messages. */
  private long metadataVersion;

  private long reviewedVersion = -1;
  private RuleHistory reviewedRules;
  private boolean isReviewDue;
  private Weight charged = Weight.NONE;
  private long savedNanos;
  private boolean hasNews;
  private boolean isWide;

  /** An earlier release has saved the session, and it has yet to be reviewed. */
  private boolean isUnjudged;

  private boolean isClosed;

  /**
   * {@code window} is how many messages the client lets be unacknowledged, or 0 if it cannot say.
   */
  public Subscriber(
      Sources sources, Recipient client, Rights rights, SessionName name, int window) {
    this.sources = sources;
    this.client = client;
    coverage = new Coverage(sources.cluster(), sources.topics(), rights);
    this.name = name;
    reviewedRules = sources.rules().history();
    outflow = new Outflow(sources, client, rights, name, window, this::isUpToDate);
    own = outflow.own;
    keyEnds =
        new OffsetSearch<>(
            sources,
            client,
            outflow.keyOrder::unknownEnds,
            () -> outflow.keyOrder::findEnd,
            (id, end) -> {
              outflow.keyOrder.onEnd(id, end);
              hasNews = true;
            },
            outflow::sendMore);
    ruleEnds =
        new OffsetSearch<>(
            sources,
            client,
            outflow.ruleChange::unknownEnds,
            () -> (id, answer) -> PartitionEnd.find(sources, id, answer),
            outflow.ruleChange::onEnd,
            outflow::sendMore);
    formerEnds =
        new OffsetSearch<>(
            sources,
            client,
            () -> outflow.formerRules.unknownEnds(readings().stream()),
            outflow.formerRules::question,
            outflow.formerRules::onEnd,
            outflow::sendMore);

    startSearch = new StartSearch(sources.partitions(), sources.settled());
    starts =
        new OffsetSearch<>(
            sources,
            client,
            () -> unplacedCursors().map(each -> each.partitionId).distinct(),
            this::questionForStarts,
            this::place,
            outflow::sendMore);
    searches = List.of(keyEnds, ruleEnds, formerEnds, starts);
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

  /** Whether the rules that this node has allow the subscription. */
  public boolean mayRead(Interest interest) {
    return refusalOf(interest, coverage.mayReadEach(interest.filter())) == null;
  }

  /** A client may repeat a subscription that its session has, though it could not make it now. */
  private @Nullable ReasonCode refusalOf(Interest interest, boolean isWhole) {
    if (!coverage.mayReadSome(interest.filter())) {
      return ReasonCode.NOT_AUTHORIZED;
    }
    boolean mustBeWhole = interest.isShared() || client.expirySeconds() > 0;
    return mustBeWhole && !has(interest.text()) && !isWhole ? TOO_WIDE : null;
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
            if (code.isFailure()) {
              logRefusal(interest, code);
            }
            codes.add(code);
            subscribeNext(asked, codes, done);
          } else {
            client.close(RIGHTS_UNKNOWN);
          }
        };
    Since now = startSearch.now();
    Coverage.Reach reach = reachOf(interest);
    Map<Long, String> partitions = beginningsOf(interest, reach);
    ReasonCode code = judge(interest, reach.isWhole(), partitions, Map.of());
    findEnds(
        code.isFailure() ? Set.of() : partitions.keySet(),
        ends -> {
          if (code.isFailure()) {
            next.accept(code);
          } else {
            add(interest, ends, now, next, () -> subscribeNext(asked, codes, done));
          }
        });
  }

  private void logRefusal(Interest interest, ReasonCode code) {
    String event =
        "Refused the subscription of %s's client '%s' to '%.200s'"
            .formatted(name.user(), name.clientId(), interest.text());
    if (code.equals(TOO_WIDE)) {
      List<String> advice = coverage.adviceFor(interest.filter());
      event +=
          advice.isEmpty()
              ? ". It should begin its filter with the name of a stream that it may read"
              : ". It could subscribe to " + String.join(" and ", advice);
    }
    LOG.info(event, code.text());
  }

  private Coverage.Reach reachOf(Interest interest) {
    return coverage.reachOf(interest, has(interest.text()), listsOf(interest));
  }

  private RuleLists listsOf(Interest interest) {
    return interest.isShared() && !has(interest.text())
        ? sources.rules().history().inForce()
        : readingOf(interest).lists;
  }

  /**
   * The partitions in which the subscription would begin now. A repeat may widen a narrowed one.
   */
  private Map<Long, String> beginningsOf(Interest interest, Coverage.Reach reach) {
    var partitions = new TreeMap<>(reach.partitions());
    if (has(interest.text())) {
      partitions
          .keySet()
          .removeAll(coverage.partitionsOf(List.of(interest), listsOf(interest)).keySet());
      partitions.keySet().removeAll(readingOf(interest).cursors.keySet());
    }
    return partitions;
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
      Since now,
      Consumer<ReasonCode> then,
      Runnable startOver) {
    // The earlier subscriptions must come first to a new partition, to begin at its start.
    review();
    Coverage.Reach reach = reachOf(interest);
    Map<Long, String> partitions = beginningsOf(interest, reach);
    if (!client.areRightsKnown()) {
      client.close(RIGHTS_UNKNOWN); // It would have been given no partitions.
    }
    if (isClosed) {
      return;
    }
    own.catchUp();
    ReasonCode code = judge(interest, reach.isWhole(), partitions, ends);
    if (code.isFailure()) {
      then.accept(code);
      return;
    } else if (partitions.keySet().stream()
        .anyMatch(id -> !now.precedes(id) && !ends.containsKey(id))) {
      startOver.run(); // An old stream has been opened or restored since the ends were asked for.
      return;
    }
    if (own.interests.isEmpty() && shares.isEmpty()) {
      bookmarks.clear();
    }
    if (own.interests.isEmpty() && !interest.isShared()) {
      outflow.ruleChange.passedVersion = reviewedRules.version();
    }
    Reading reading = readingOf(interest);
    boolean isNew = reading.put(interest, now);
    coverage.onSubscribed(interest, reach, isNew);
    // A partition that has appeared since the ends were asked for is newer than the subscription.
    partitions.forEach(
        (id, stream) -> reading.begin(interest, id, stream, ends.getOrDefault(id, 0L)));
    if (reading.equals(own) && !ends.keySet().containsAll(partitions.keySet())) {
      keyEnds.reset();
      outflow.keyOrder.onAdded(
          partitions.keySet().stream().filter(id -> !ends.containsKey(id)).toList());
    }
    reading.retune();
    recount();
    if (interest.wantsRetained(isNew)) {
      outflow.retained.add(interest, isNew);
    }
    if (interest.isShared()) {
      memberFor(interest).onSubscribed(isNew, () -> then.accept(code));
    } else {
      then.accept(code);
    }
  }

  private Reading readingOf(Interest interest) {
    return interest.isShared() ? memberFor(interest).reading : own;
  }

  private ShareMember memberFor(Interest interest) {
    return shares.computeIfAbsent(
        interest.text(), text -> new ShareMember(sources, client, outflow, name, text));
  }

  private boolean has(String text) {
    return own.interests.containsKey(text) || shares.containsKey(text);
  }

  private ReasonCode judge(
      Interest interest, boolean isWhole, Map<Long, String> partitions, Map<Long, Long> ends) {
    if (interest.text().length() > TopicFilter.MAX_CHARS
        || interest.filter().levels().size() > TopicFilter.MAX_LEVELS) {
      return FILTER_TOO_LONG;
    } else if (!has(interest.text()) && sources.topics().isUnserved(interest.filter())) {
      return FILTER_UNSERVED;
    }
    ReasonCode refusal = refusalOf(interest, isWhole);
    if (refusal != null) {
      return refusal;
    }
    return (has(interest.text()) && partitions.isEmpty()) || hasRoomFor(interest, partitions, ends)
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
    return weight.partitions() <= Coverage.MAX_PARTITIONS
        && weight.totalBytes()
            <= Math.max(charged.totalBytes(), (memory.limitBytes() - memory.usedBytes()) / 2);
  }

  public List<ReasonCode> unsubscribe(List<String> texts) {
    var codes = new ArrayList<ReasonCode>();
    for (String text : texts) {
      codes.add(has(text) ? ReasonCode.SUCCESS : NO_SUCH_SUBSCRIPTION);

      coverage.onUnsubscribed(text);
      if (own.remove(text)) {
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
    own.dropUnused();
    recount();
    return codes;
  }

  // Following the streams.

  /**
   * Gives the subscriptions the partitions that have been created or brought back since. All of
   * that is weighed before any of it is read.
   */
  private void review() {
    SettledMetadata.Mark metadata = sources.settled().mark();
    RuleHistory rules = sources.rules().history();
    boolean isDue =
        metadata.contentVersion() != reviewedVersion
            || lacks(rules)
            || shares.values().stream().anyMatch(ShareMember::lacksRules)
            || !own.underFormerNames.stream().allMatch(outflow.unacknowledged::hasAnyAtQos2)
            || outflow.ruleChange.isOver(outflow.unacknowledged);
    if (isClosed || metadata.version() < metadataVersion || !isDue || !widenCoverage()) {
      return;
    }
    hasNews |= outflow.ruleChange.follow(rules, outflow.unacknowledged, ruleEnds);
    shares.values().forEach(each -> each.followRules(rules));
    outflow.formerRules.follow(rules, formerEnds);
    reviewedRules = rules;
    var missing = new LinkedHashMap<Reading, Map<Long, String>>();
    Weight weight = Weight.NONE;
    for (Reading reading : readings()) {
      Map<Long, String> partitions =
          coverage.partitionsOf(reading.interests.values(), reading.lists);
      partitions.keySet().removeIf(reading.cursors::containsKey);
      missing.put(reading, partitions);
      Weight added = reading.weightWith(null, partitions, Map.of());
      if (!hasRoomFor(weight.plus(added)) && reading.forgetHidden()) {
        added = reading.weightWith(null, partitions, Map.of());
      }
      weight = weight.plus(added);
      if (!hasRoomFor(weight)) {
        client.close(TOO_MANY);
        return;
      }
    }
    searches.forEach(OffsetSearch::reset);
    own.catchUp();
    List.copyOf(own.cursors.values()).forEach(this::noteFateOf);

    missing.forEach(this::extend);

    reviewedVersion = metadata.contentVersion();
    metadataVersion = metadata.version();
    nextPartitionId = metadata.nextPartitionId();
    outflow.unacknowledged.enter(sources.state().historyOf(name));
    recount();
    searches.forEach(OffsetSearch::goOn);
  }

  private boolean lacks(RuleHistory rules) {
    return !rules.equals(reviewedRules);
  }

  /**
   * A message may have been placed by partitions or rules that the last review did not know. It
   * must not overtake its topic's older messages, so it waits for a review, which comes at once.
   */
  private boolean isUpToDate(Reading.Cursor cursor) {
    Metadata metadata = sources.cluster().metadata();
    Topic stream =
        metadata.contentVersion() == reviewedVersion ? null : metadata.topicOf(cursor.partitionId);
    boolean hasGrown = stream != null && stream.partitionIds().getLast() >= nextPartitionId;
    if (!hasGrown && !lacks(sources.rules().history())) {
      return true;
    }
    if (!isReviewDue) {
      isReviewDue = true;
      client.execute(this::reviewAndSend);
    }
    return false;
  }

  /** If the review cannot be made yet, a tick tries again. */
  private void reviewAndSend() {
    review();
    outflow.sendMore();
    isReviewDue = false;
  }

  /** Returns whether the review can go on. */
  private boolean widenCoverage() {
    Coverage.Growth growth = coverage.growthOf(interests(), this::hasPlace);
    if (!client.areRightsKnown()) {
      return false;
    } else if (growth.opensAnOldStream()) {
      client.close(STREAM_OPENED);
      return false;
    }
    coverage.apply(growth);
    hasNews |= isUnjudged;
    isUnjudged = false;
    return true;
  }

  private boolean hasPlace(Interest interest, long partitionId) {
    return isUnjudged
        || partitionId >= nextPartitionId
        || bookmarks.has(partitionId)
        || readingOf(interest).cursors.containsKey(partitionId);
  }

  private Stream<Reading.Cursor> unplacedCursors() {
    return readings().stream()
        .flatMap(each -> each.cursors.values().stream())
        .filter(each -> each.isLive() && !each.isDormant() && !each.isPlaced());
  }

  /** The question may be asked on another loop, so it has its own copy of what is lacking. */
  private PartitionSurvey.Question<Map<Since, Long>> questionForStarts() {
    var lacking = new HashMap<Long, List<Since>>();
    unplacedCursors()
        .forEach(
            cursor ->
                lacking
                    .computeIfAbsent(cursor.partitionId, _ -> new ArrayList<>())
                    .addAll(cursor.unplaced().values()));
    return (id, answer) -> findStarts(id, requireNonNull(lacking.get(id)), new HashMap<>(), answer);
  }

  private void findStarts(
      long partitionId,
      List<Since> moments,
      Map<Since, Long> found,
      Consumer<Optional<Map<Since, Long>>> answer) {
    Since next = moments.stream().filter(each -> !found.containsKey(each)).findFirst().orElse(null);
    if (next == null) {
      answer.accept(Optional.of(found));
      return;
    }
    startSearch.find(
        partitionId,
        next,
        start -> {
          if (start.isPresent()) {
            found.put(next, start.get());
            findStarts(partitionId, moments, found, answer);
          } else {
            answer.accept(Optional.empty());
          }
        });
  }

  private void place(long partitionId, Map<Since, Long> found) {
    for (Reading reading : readings()) {
      Reading.Cursor cursor = reading.cursors.get(partitionId);
      if (cursor != null && !isClosed) {
        cursor.place(found);
        hasNews = true;
      }
    }
  }

  /** What is under way must be repeated or skipped after a restore, and QoS 2 allows no repeat. */
  private void noteFateOf(Reading.Cursor cursor) {
    Unacknowledged unacknowledged = outflow.unacknowledged;
    cursor.owesRepeats = unacknowledged.hasAnyAtQos2(cursor);
    if (sources.settled().isGone(cursor.partitionId)) {
      long offset = unacknowledged.usesQos2 ? cursor.sentBelow : unacknowledged.doneBelow(cursor);
      bookmarks.put(
          cursor.partitionId, new Bookmarks.Bookmark(offset, own.lastVersionPlacedIn(cursor)));
    }
  }

  private void extend(Reading reading, Map<Long, String> partitions) {
    partitions.forEach(
        (id, stream) -> {
          // The keeper of a shared subscription has its places, so it takes no bookmark.
          if (reading.equals(own) && bookmarks.has(id)) {
            reading.resumeAt(id, stream, bookmarks.take(id));
          } else {
            reading.beginSince(id, stream);
          }
        });
    if (reading.equals(own)) {
      outflow.keyOrder.onAdded(List.copyOf(partitions.keySet()));
    }
    reading.retune();
  }

  private List<Interest> interests() {
    return readings().stream().flatMap(each -> each.interests.values().stream()).toList();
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
            && interests().stream()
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
    searches.forEach(OffsetSearch::goOn);
    if (own.endedFilters.removeIf(each -> !outflow.unacknowledged.mayNeed(each))) {
      own.dropUnused();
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
    outflow.onRoom();
  }

  /** For PUBREC. */
  public void onReceived(int packetId) {
    outflow.unacknowledged.release(packetId);
  }

  /** The socket has room again. */
  public void onRoom() {
    if (!isBehind()) {
      outflow.onRoom();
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
    out.list(interests(), each -> each.write(out));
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
    own.writeCursors(out, cursor -> cursor.sentBelow);
    unacknowledged.write(out, own);
    Since unsaved = own.earliestUnsaved();
    out.ignorable(1, owed.isEmpty() && begun.isEmpty(), true, _ -> writeRetained(out))
        .ignorable(2, outflow.keyOrder.isEmpty(), true, _ -> outflow.keyOrder.write(out))
        .ignorable(3, own.endedFilters.isEmpty(), true, _ -> out.list(own.endedFilters, out::text))
        .ignorable(
            4, unacknowledged.isOfFirstHistory(), true, _ -> unacknowledged.writeHistory(out))
        .ignorable(5, unsaved, null, each -> out.number(each.millis()))
        .ignorable(6, bookmarks.isEmpty(), true, _ -> bookmarks.write(out))
        .ignorable(7, unsaved, null, each -> out.number(each.version()))
        .ignorable(8, shares.isEmpty(), true, _ -> shares.values().forEach(each -> each.write(out)))
        .ignorable(9, true, false, _ -> out.list(interests(), each -> sinceOf(each).write(out)))
        .ignorable(10, outflow.ruleChange.passedVersion, 0L, out::number)
        .ignorable(11, bookmarks.isEmpty(), true, _ -> bookmarks.writeVersions(out))
        .end();
  }

  private Since sinceOf(Interest interest) {
    return requireNonNull(readingOf(interest).since.get(interest.text()));
  }

  /** Null while the session must still be read as one that an earlier release has saved. */
  public @Nullable Consumer<Encoder> coverageWriter() {
    return isUnjudged ? null : coverage::write;
  }

  /**
   * Follows {@link #read}. {@code narrowed} is null if an earlier release has saved the session.
   */
  public void setCoverage(@Nullable Map<String, List<String>> narrowed) {
    if (narrowed == null) {
      isUnjudged = true;
      coverage.narrowAll(interests());
    } else {
      coverage.resume(narrowed);
    }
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

  /** Reads only the subscriptions of what a subscriber has written. */
  public static List<Interest> interestsIn(Decoder in) {
    in.number();
    in.number();
    return in.list(() -> Interest.read(in));
  }

  /** Reads as much of what a subscriber has written as an operator is shown. */
  public static SavedProgress progressIn(Decoder in) {
    long nextPartitionId = in.number();
    long metadataVersion = in.number();
    List<Interest> interests = in.list(() -> Interest.read(in));
    var _ = in.list(in::text);
    Map<Long, Long> offsets = Reading.offsetsIn(in);
    Unacknowledged.lowerToFirst(offsets, in);
    return new SavedProgress(interests, nextPartitionId, metadataVersion, offsets);
  }

  public Subscriptions describe() {
    var out = new Encoder();
    own.writeCursors(out, outflow.unacknowledged::doneBelow);
    return Subscriptions.of(
        interests().stream().map(Interest::text).toList(),
        Reading.offsetsIn(new Decoder(out.written())));
  }

  public Subscriber read(Decoder in) {
    nextPartitionId = in.number();
    metadataVersion = in.number();
    List<Interest> saved = in.list(() -> Interest.read(in));
    saved.forEach(each -> readingOf(each).interests.put(each.text(), each));
    List<String> owed = in.list(in::text);
    own.readCursors(in);
    outflow.unacknowledged.read(in, own);
    if (in.tagged(1, () -> readRetained(in)) == null) {
      owed.forEach(text -> outflow.retained.add(requireNonNull(own.interests.get(text)), true));
    }
    var _ = in.tagged(2, () -> outflow.keyOrder.read(in));
    own.endedFilters.addAll(in.tagged(3, () -> in.list(in::text), List.of()));
    var _ = in.tagged(4, () -> outflow.unacknowledged.readHistory(in));
    long leftMillis = in.tagged(5, in::number, Since.UNKNOWN);
    var _ = in.tagged(6, () -> bookmarks.read(in));
    var left = new Since(nextPartitionId, leftMillis, in.tagged(7, in::number, metadataVersion));
    var _ = in.tagged(8, () -> shares.values().stream().map(each -> each.read(in)).toList());
    List<Since> moments =
        in.tagged(9, () -> in.list(() -> Since.read(in)), nCopies(saved.size(), left));
    for (int i = 0; i < saved.size(); i++) {
      readingOf(saved.get(i)).since.put(saved.get(i).text(), moments.get(i));
    }
    outflow.ruleChange.passedVersion = in.tagged(10, in::number, 0L);
    var _ = in.tagged(11, () -> bookmarks.readVersions(in));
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

  /**
   * Comes before {@link #close}. Any loop may run the task that is returned, once the save is over.
   */
  public Runnable chargeLastSave() {
    if (client.expirySeconds() == 0 || charged.savedBytes() <= SMALL_SAVED_BYTES) {
      return () -> {};
    }
    MemoryAccount.Share memory = sources.memory();
    var bytes = new AtomicLong(charged.bytesWhileSaving());
    memory.charge(bytes.get());
    Runnable release = () -> memory.charge(-bytes.getAndSet(0));
    sources.loops().current().schedule(MqttState.PATIENCE_NANOS, release);
    return release;
  }

  public void close() {
    isClosed = true;
    searches.forEach(OffsetSearch::reset);
    shares.values().forEach(member -> member.leave(client.expirySeconds()));
    own.close();
    outflow.close();
    recount();
  }
}
