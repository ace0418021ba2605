package dev.keelson.activity;

import dev.keelson.door.ConnectedClient.Listing;
import dev.keelson.door.ConnectedClient.Protocol;
import dev.keelson.door.ConnectedClients;
import dev.keelson.door.Rates;
import dev.keelson.door.Subscriptions;
import dev.keelson.mqtt.state.KeptSessions.Kept;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.Comparator;

/**
 * A connection, a session whose client is away, or a shared subscription, as its node tells of it.
 *
 * @param sinceMillis when it connected, or went away
 * @param members of a shared subscription, those that are connected
 * @param tag the last connection of an MQTT session, or 0
 */
public record ClientRow(
    Key key,
    State state,
    Protocol protocol,
    int node,
    long sinceMillis,
    int members,
    Rates rates,
    Subscriptions subscriptions,
    long tag) {

  /** The ordinal is sent between nodes. */
  public enum State {
    CONNECTED,
    AWAY,
    SHARED
  }

  /** Rows are listed in this order. {@code address} is empty unless it is connected. */
  public record Key(String user, String clientId, String address) implements Comparable<Key> {
    public static final Key FIRST = new Key("", "", "");

    private static final Comparator<Key> ORDER =
        Comparator.comparing(Key::user).thenComparing(Key::clientId).thenComparing(Key::address);

    /** As commands and addresses have it. */
    public String name() {
      return user + "/" + clientId;
    }

    public Encoder write(Encoder out) {
      return out.text(user).text(clientId).text(address);
    }

    public static Key read(Decoder in) {
      return new Key(in.text(), in.text(), in.text());
    }

    @Override
    public int compareTo(Key other) {
      return ORDER.compare(this, other);
    }
  }

  static ClientRow of(ConnectedClients.Entry client, int node) {
    Listing listed = client.listing();
    return new ClientRow(
        new Key(listed.user(), listed.clientId(), listed.address()),
        State.CONNECTED,
        listed.protocol(),
        node,
        client.sinceMillis(),
        0,
        client.rates(),
        Subscriptions.NONE,
        listed.connection().sessionTag());
  }

  static ClientRow of(Kept kept, int node, long nowMillis) {
    return new ClientRow(
        new Key(kept.name().user(), kept.name().clientId(), ""),
        kept.members() < 0 ? State.AWAY : State.SHARED,
        Protocol.MQTT,
        node,
        nowMillis - kept.awayMillis(),
        Math.max(0, kept.members()),
        Rates.NONE,
        Subscriptions.NONE,
        kept.tag());
  }

  ClientRow with(Subscriptions found) {
    return new ClientRow(key, state, protocol, node, sinceMillis, members, rates, found, tag);
  }

  void write(Encoder out) {
    key.write(out).constant(state).constant(protocol).number(node).number(sinceMillis);
    subscriptions.write(rates.write(out.number(members))).ignorable(1, tag, 0L, out::bits).end();
  }

  static ClientRow read(Decoder in) {
    return in.end(
        new ClientRow(
            Key.read(in),
            in.constant(State.values()),
            in.constant(Protocol.values()),
            in.integer(),
            in.number(),
            in.integer(),
            Rates.read(in),
            Subscriptions.read(in),
            in.tagged(1, in::bits, 0L)));
  }
}
