package dev.keelson.mqtt.deliver;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.keelson.access.Rights;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.loop.Nanos;
import dev.keelson.mqtt.state.SessionName;
import dev.keelson.mqtt.state.SettledMetadata;
import dev.keelson.mqtt.topic.ApplicationMessage;
import dev.keelson.mqtt.topic.Destination;
import dev.keelson.mqtt.topic.ReasonCode;
import dev.keelson.mqtt.topic.TopicFilter;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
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
  private final Map<String, ShareMember> shares = new TreeMap<>();

  /** The subscriptions whose retained messages are not all acknowledged. */
  private final Set<String> owedRetained = new TreeSet<>();

  /**
   * A partition from this id on is newer than every subscription, and so is read from its start.
   */
  private long nextPartitionId;

  /** A node with older metadata could lack a right that the client has, and pass over messages. */
  private long metadataVersion;

  private long reviewedVersion = -1;
  private long chargedBytes;
  private long savedNanos;
  private boolean hasNews;
  private boolean isWide;

  private boolean isClosed;

  /** {@code window} is how many messages the client lets be unacknowledged. */
  public Subscriber(
      Sources sources, Recipient client, Rights rights, SessionName name, int window) {
    this.sources = sources;
    this.client = client;
    this.rights = rights;
    this.name = name;
    outflow = new Outflow(sources, client, rights, mark(), window);
    own = outflow.own;
    savedNanos = sources.loops().nanos();
  }

  private String mark() {
    return Long.toHexString(name.hash());
  }

  /** Marks a message of this client's, if one of its subscriptions must pass over those. */
  public ApplicationMessage marked(ApplicationMessage message) {
    for (Interest each : own.interests.values()) {
      if (each.skipsOwn() && each.filter().matches(TopicFilter.levelsOf(message.topic()))) {
        return message.with(ApplicationMessage.SESSION, mark());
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
    subscribeNext(asked, new ArrayList<>(), new ArrayList<>(), done);
  }

  /** One at a time, so that a long list costs no more at once than a short one. */
  private void subscribeNext(
      List<Interest> asked,
      List<ReasonCode> codes,
      List<Interest> wantRetained,
      Consumer<List<ReasonCode>> done) {
    if (codes.size() == asked.size()) {
      wantRetained.forEach(each -> owedRetained.add(each.text()));
      wantRetained.forEach(outflow.retained::add);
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
    Set<Long> partitionIds = partitionsOf(interest).keySet();
    ReasonCode code = judge(interest, partitionIds.size());
    if (!client.areRightsKnown()) {
      client.close(RIGHTS_UNKNOWN);
      return;
    }
    codes.add(code);
    Runnable next = () -> subscribeNext(asked, codes, wantRetained, done);
    boolean isNew = !has(interest.text());
    findEnds(
        isNew && !code.isFailure() ? partitionIds : Set.of(),
        ends -> {
          if (code.isFailure()) {
            next.run();
            return;
          }
          if (!interest.isShared()
              && (interest.retained() == Interest.RetainedWish.ALWAYS
                  || (isNew && interest.retained() == Interest.RetainedWish.IF_NEW))) {
            wantRetained.add(interest);
          }
          add(interest, ends, next);
        });
  }

  /** One that replaces a subscription with the same filter goes on unbroken [MQTT-3.8.4-4]. */
  private void add(Interest interest, Map<Long, Long> ends, Runnable then) {
    review(); // The earlier subscriptions must come first to a new partition, to begin at its
    // start.
    NavigableMap<Long, String> partitions = partitionsOf(interest);
    if (!client.areRightsKnown()) {
      client.close(RIGHTS_UNKNOWN); // It would have been given no partitions.
    }
    if (isClosed) {
      return;
    }
    ShareMember member = interest.isShared() ? memberFor(interest) : null;
    Reading reading = member == null ? own : member.reading;
    if (reading.interests.put(interest.text(), interest) == null) {
      // A partition that has appeared since the ends were asked for is newer than the subscription.
      partitions.forEach(
          (id, stream) -> reading.begin(interest, id, stream, ends.getOrDefault(id, 0L)));
    }
    reading.retune();
    recount();
    if (member == null) {
      then.run();
    } else {
      member.report(then);
    }
  }

  private ShareMember memberFor(Interest interest) {
    return shares.computeIfAbsent(
        interest.text(), text -> new ShareMember(sources, client, outflow, name, text));
  }

  private boolean has(String text) {
    return own.interests.containsKey(text) || shares.containsKey(text);
  }

  private ReasonCode judge(Interest interest, int partitions) {
    if (interest.text().length() > TopicFilter.MAX_CHARS
        || interest.filter().levels().size() > TopicFilter.MAX_LEVELS) {
      return FILTER_TOO_LONG;
    } else if (!mayRead(interest)) {
      return ReasonCode.NOT_AUTHORIZED;
    }
    boolean fits =
        own.interests.size() + shares.size() < MAX_SUBSCRIPTIONS
            && hasRoomFor(interest, partitions);
    return (fits || has(interest.text())) && outflow.retained.size() <= MAX_SUBSCRIPTIONS
        ? new ReasonCode(interest.grantedQos(), "")
        : TOO_MANY;
  }

  private boolean hasRoomFor(Interest interest, int partitions) {
    MemoryAccount.Share memory = sources.memory();
    return readings().stream().mapToInt(each -> each.cursors.size()).sum() + partitions
            <= MAX_PARTITIONS
        && chargedBytes + Reading.weightBytes(interest.filter(), partitions)
            <= (memory.limitBytes() - memory.usedBytes()) / 2;
  }

  public List<ReasonCode> unsubscribe(List<String> texts) {
    var codes = new ArrayList<ReasonCode>();
    for (String text : texts) {
      codes.add(has(text) ? ReasonCode.SUCCESS : NO_SUCH_SUBSCRIPTION);
      own.interests.remove(text);
      owedRetained.remove(text);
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

  /** The partitions that the client may read for a subscription, with their streams' names. */
  private NavigableMap<Long, String> partitionsOf(Interest interest) {
    Metadata metadata = sources.cluster().metadata();
    Set<String> names = sources.topics().streamsFor(interest.filter());
    Stream<Topic> streams =
        names == null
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
   * Gives the subscriptions the partitions that have been created, or opened to the client, since.
   */
  private void review() {
    SettledMetadata.Mark metadata = sources.settled().mark();
    if (metadata.version() < metadataVersion || metadata.contentVersion() == reviewedVersion) {
      return;
    }
    reviewedVersion = metadata.contentVersion();
    metadataVersion = metadata.version();
    for (Reading reading : readings()) {
      var opened = new TreeMap<Long, String>();
      for (Interest interest : reading.interests.values()) {
        NavigableMap<Long, String> missing = partitionsOf(interest);
        missing.keySet().removeIf(reading.cursors::containsKey);
        if (!missing.isEmpty() && !hasRoomFor(interest, missing.size())) {
          client.close(TOO_MANY);
          return;
        }
        missing.tailMap(nextPartitionId).forEach((id, stream) -> reading.cursorAt(id, stream, 0));
        opened.putAll(missing.headMap(nextPartitionId));
      }
      reading.retune();
      beginAtEnds(reading, opened);
    }
    if (client.areRightsKnown()) {
      nextPartitionId = metadata.nextPartitionId();
    }
    recount();
  }

  private void beginAtEnds(Reading reading, Map<Long, String> partitions) {
    if (!partitions.isEmpty()) {
      findEnds(
          partitions.keySet(),
          ends -> {
            partitions.forEach(
                (id, stream) -> reading.cursorAt(id, stream, ends.getOrDefault(id, 0L)));
            reading.retune();
            recount();
            hasNews = true;
          });
    }
  }

  private void findEnds(Set<Long> partitionIds, Consumer<Map<Long, Long>> then) {
    EndSearch.run(
        sources,
        partitionIds,
        client,
        ends -> {
          if (ends == null) {
            client.close(ReasonCode.BUSY);
          } else if (!isClosed) {
            then.accept(ends);
          }
        });
  }

  private List<Reading> readings() {
    return Stream.concat(Stream.of(own), shares.values().stream().map(each -> each.reading))
        .toList();
  }

  private void recount() {
    long bytes = isClosed ? 0 : readings().stream().mapToLong(Reading::weightBytes).sum();
    sources.memory().charge(bytes - chargedBytes);
    chargedBytes = bytes;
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
    if (outflow.unacknowledged.hasLeftovers()) {
      own.catchUp();
      outflow.unacknowledged.endThoseNotToRepeat();
    }
    outflow.tick();
    shares.values().forEach(member -> member.report(() -> {}));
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
  public void onDone(int packetId) {
    outflow.unacknowledged.remove(packetId);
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

  /** The messages that have left the inbox, and are not yet in the socket. */
  public long heldBytes() {
    return outflow.heldBytes();
  }

  // The session.

  public void write(Encoder out) {
    if (outflow.retained.isDone() && !outflow.unacknowledged.hasRetained()) {
      owedRetained.clear();
    }
    hasNews = false;
    outflow.hasSent = false;
    out.number(nextPartitionId).number(metadataVersion);
    out.list(
        readings().stream().flatMap(each -> each.interests.values().stream()).toList(),
        each -> each.write(out));
    out.list(owedRetained, out::text);
    own.writeCursors(out);
    outflow.unacknowledged.write(out, own);
    out.end();
  }

  public Subscriber read(Decoder in) {
    nextPartitionId = in.number();
    metadataVersion = in.number();
    for (Interest each : in.list(() -> Interest.read(in))) {
      (each.isShared() ? memberFor(each).reading : own).interests.put(each.text(), each);
    }
    owedRetained.addAll(in.list(in::text));
    owedRetained.forEach(text -> outflow.retained.add(requireNonNull(own.interests.get(text))));
    own.readCursors(in);
    outflow.unacknowledged.read(in, own);
    return in.end(this);
  }

  public void close() {
    isClosed = true;
    shares.values().forEach(member -> member.leave(client.expirySeconds()));
    own.close();
    outflow.close();
    recount();
  }
}
