package dev.keelson.mqtt.publish;

import static dev.keelson.mqtt.topic.RuleHistory.NO_LIST;

import dev.keelson.cluster.metadata.Topic;
import dev.keelson.door.Numbering;
import dev.keelson.mqtt.publish.SpareProducers.Place;
import dev.keelson.mqtt.publish.SpareProducers.Producer;
import dev.keelson.mqtt.state.SessionName;
import dev.keelson.mqtt.topic.ApplicationMessage;
import dev.keelson.partition.BatchSender;
import dev.keelson.quota.Quotas;
import dev.keelson.record.Home;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A session's messages at QoS 2 that await their PUBREL.
 *
 * <p>Packet ids are used again, so a partition cannot recognize a repeat by them. Each message gets
 * a producer's id and a number instead, which are saved with the session before the message goes to
 * its partition. Whichever node gets the message again sends it under that same number. A
 * producer's next number is given out only once its last is known to be stored.
 */
public final class Unreleased {
  private static final int MAX_PLACES = 64;
  private static final int WEIGHT_BYTES = 100;

  /** A stream that is yet to be created has no id. */
  private static final Place NEW_STREAM = new Place(new UUID(0, 0), 1, 0);

  /**
   * {@code expirySeconds} is kept since a client may lower it in a repeat. It is -1 for none.
   * {@code rules} is the digest of the topic rules that placed the message.
   */
  private record Ticket(
      long producer, int sequence, int digest, long expirySeconds, int firstSpread, long rules) {
    Ticket since(int spread) {
      return new Ticket(producer, sequence, digest, expirySeconds, spread, rules);
    }

    Ticket by(long digestOfRules) {
      return new Ticket(producer, sequence, digest, expirySeconds, firstSpread, digestOfRules);
    }

    Ticket renumbered() {
      long successor = Home.successorOf(Home.keyOfNodesProducer(producer), sequence);
      return new Ticket(successor, 0, digest, expirySeconds, 1, rules);
    }
  }

  /** A message as it is to be stored. */
  public record Numbered(ApplicationMessage message, Numbering numbering) {}

  private final SpareProducers spares;
  private final Map<Integer, Ticket> byPacketId = new TreeMap<>();
  private final Map<Place, Producer> idleByPlace = new TreeMap<>();

  /** The producer whose next number the message under way has, if this connection gave it that. */
  private @Nullable Producer busy;

  public Unreleased(SpareProducers spares) {
    this.spares = spares;
  }

  public int size() {
    return byPacketId.size();
  }

  public long weightBytes() {
    return (long) WEIGHT_BYTES * (byPacketId.size() + idleByPlace.size());
  }

  public boolean has(int packetId) {
    return byPacketId.containsKey(packetId);
  }

  /** The digest of the topic rules that placed the message with this packet id, if known. */
  public long rulesOf(int packetId) {
    Ticket ticket = byPacketId.get(packetId);
    return ticket == null ? NO_LIST : ticket.rules();
  }

  /** A client that has lost its own state may use a packet id for a different message. */
  public boolean isRepeat(int packetId, ApplicationMessage message, SessionName session) {
    Ticket ticket = byPacketId.get(packetId);
    // In a ticket from below level 6, the digest covers No Local's mark.
    return ticket != null
        && (ticket.digest() == digestOf(message.without(ApplicationMessage.SESSION))
            || ticket.digest()
                == digestOf(
                    message.hasHeader(ApplicationMessage.SESSION::equals)
                        ? message
                        : asMarked(message, session)));
  }

  /** Numbers one message at a time. {@code rules} is the digest of those that have placed it. */
  public Numbered number(
      int packetId,
      ApplicationMessage message,
      long rules,
      @Nullable Topic stream,
      int partition,
      SessionName session,
      RandomGenerator random) {

    Ticket ticket = byPacketId.get(packetId);
    busy = null;
    if (ticket == null || !isRepeat(packetId, message, session)) {
      Place place =
          stream == null ? NEW_STREAM : new Place(stream.id(), stream.partitions(), partition);
      Producer idle = idleByPlace.remove(place);
      busy = idle != null ? idle : spares.take(place, random);
      ticket =
          new Ticket(
              busy.id(),
              busy.next(),
              digestOf(message.without(ApplicationMessage.SESSION)),
              ApplicationMessage.number(message.text(ApplicationMessage.EXPIRY_SECONDS)),
              place.partitions(),
              rules);
      byPacketId.put(packetId, ticket);
    }
    String user = session.user();
    // The key is nobody's, since the producer serves one user after another.
    long key = Home.keyOfNodesProducer(ticket.producer());
    return new Numbered(
        ticket.expirySeconds() < 0
            ? message
            : message.with(
                ApplicationMessage.EXPIRY_SECONDS, Long.toString(ticket.expirySeconds())),
        new Numbering(
            key,
            user.equals(Quotas.ANONYMOUS) ? 0 : BatchSender.userOf(user),
            ticket.sequence(),
            ticket.firstSpread()));
  }

  /** The mark comes before the topic's header. */
  private static ApplicationMessage asMarked(ApplicationMessage message, SessionName session) {
    String topic = message.text(ApplicationMessage.TOPIC);
    ApplicationMessage marked = message.with(ApplicationMessage.SESSION, session.mark());
    return topic == null ? marked : marked.with(ApplicationMessage.TOPIC, topic);
  }

  /** For a message that its client has numbered. */
  public void add(int packetId) {
    busy = null;
    byPacketId.put(packetId, new Ticket(0, 0, 0, -1, 1, NO_LIST));
  }

  /** It is never 0. */
  private static int digestOf(ApplicationMessage message) {
    var checksum = new CRC32C();
    checksum.update(
        message.with(ApplicationMessage.EXPIRY_SECONDS, "").write(new Encoder()).written());
    return checksum.getValue() == 0 ? 1 : (int) checksum.getValue();
  }

  public void onStored() {
    if (idleByPlace.size() == MAX_PLACES) {
      giveProducersBack();
    }
    if (busy != null && !busy.place().equals(NEW_STREAM) && busy.next() < Integer.MAX_VALUE - 1) {
      idleByPlace.put(busy.place(), busy.afterOne());
    }
    busy = null;
  }

  /** For a message whose number was refused. Its new producer never serves another message. */
  public void renumber(int packetId) {
    byPacketId.computeIfPresent(packetId, (_, ticket) -> ticket.renumbered());
  }

  /** For a PUBREL, or a message that was not stored. False if no message had the packet id. */
  public boolean release(int packetId) {
    return byPacketId.remove(packetId) != null;
  }

  public void giveProducersBack() {
    idleByPlace.values().forEach(spares::give);
    idleByPlace.clear();
  }

  public void write(Encoder out) {
    out.list(
        byPacketId.entrySet(),
        each -> {
          Ticket ticket = each.getValue();
          out.number(each.getKey())
              .bits(ticket.producer())
              .number(ticket.sequence())
              .number(ticket.digest())
              .number(ticket.expirySeconds());
        });
  }

  public void read(Decoder in) {
    in.list(
            () ->
                Map.entry(
                    in.integer(),
                    new Ticket(in.bits(), in.integer(), in.integer(), in.number(), 1, NO_LIST)))
        .forEach(each -> byPacketId.put(each.getKey(), each.getValue()));
  }

  /** Each ticket's {@link Numbering#firstSpread}, in their order. Null if all are 1. */
  public @Nullable List<Integer> spreads() {
    List<Integer> all = byPacketId.values().stream().map(Ticket::firstSpread).toList();
    return all.stream().allMatch(spread -> spread == 1) ? null : all;
  }

  /** Follows {@link #read}. */
  public void setSpreads(List<Integer> spreads) {
    Iterator<Integer> next = spreads.iterator();
    byPacketId.replaceAll((_, ticket) -> next.hasNext() ? ticket.since(next.next()) : ticket);
  }

  /** Each ticket's rules, in their order. Null if there is no ticket. */
  public @Nullable List<Long> rules() {
    return byPacketId.isEmpty() ? null : byPacketId.values().stream().map(Ticket::rules).toList();
  }

  /** Follows {@link #read}. */
  public void setRules(List<Long> digests) {
    Iterator<Long> next = digests.iterator();
    byPacketId.replaceAll((_, ticket) -> next.hasNext() ? ticket.by(next.next()) : ticket);
  }
}
