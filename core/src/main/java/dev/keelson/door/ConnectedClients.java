package dev.keelson.door;

import dev.keelson.door.ConnectedClient.Listing;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Slices;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** This node's clients, of all protocols, and how busy each is. It belongs to the control loop. */
public final class ConnectedClients {
  /** Users who only come and go between two samples could otherwise fill the heap. */
  private static final int MAX_USERS_BETWEEN_SAMPLES = 100_000;

  /** One of the clients. */
  public static final class Entry {
    private final ConnectedClient client;
    private final long sinceMillis;
    private Listing listing;
    private Rates counted = Rates.NONE;
    private Rates rates = Rates.NONE;

    private Entry(ConnectedClient client, Listing listing, long sinceMillis) {
      this.client = client;
      this.listing = listing;
      this.sinceMillis = sinceMillis;
    }

    public ConnectedClient client() {
      return client;
    }

    public Listing listing() {
      return listing;
    }

    public long sinceMillis() {
      return sinceMillis;
    }

    /** Between the last two samples. */
    public Rates rates() {
      return rates;
    }
  }

  private final Loop control;
  private final Map<ConnectedClient, Entry> entries = new LinkedHashMap<>();
  private final SentCounts sentCounts = new SentCounts();
  private Map<String, Rates> countsByUser = new HashMap<>();

  ConnectedClients(Loop control) {
    this.control = control;
  }

  /** Any loop may call. */
  void onListed(ConnectedClient client, Listing listing, Rates counts) {
    control.execute(
        () -> {
          Entry entry =
              entries.computeIfAbsent(
                  client, _ -> new Entry(client, listing, control.wallMillis()));
          credit(entry, counts);
          entry.listing = listing;
        });
  }

  /** Any loop may call. */
  void onClosed(ConnectedClient client, Rates counts) {
    control.execute(
        () -> {
          Entry entry = entries.remove(client);
          if (entry != null) {
            credit(entry, counts);
          }
        });
  }

  /** Any loop may call. */
  public SentCounts sentCounts() {
    return sentCounts;
  }

  public Collection<Entry> all() {
    control.requireCurrent();
    return Collections.unmodifiableCollection(entries.values());
  }

  /** Ends a period of this length, and gives the rates of the users who were busy in it. */
  public void sample(long periodNanos, Consumer<Map<String, Rates>> done) {
    Slices.forEach(
        control,
        entries.values(),
        entry -> {
          Rates gain = credit(entry, entry.client.counts());
          entry.rates = gain.bytes() == 0 ? Rates.NONE : gain.over(periodNanos);
        },
        () -> {
          Map<String, Rates> users = countsByUser;
          countsByUser = new HashMap<>();
          users.replaceAll((_, counts) -> counts.over(periodNanos));
          done.accept(users);
        });
  }

  /** A sample may have seen later counts than a message that was on its way. */
  private Rates credit(Entry entry, Rates counts) {
    Rates before = entry.counted;
    if (counts.bytes() <= before.bytes()) {
      return Rates.NONE;
    }
    entry.counted = counts;
    Rates gain = counts.minus(before);
    if (countsByUser.size() < MAX_USERS_BETWEEN_SAMPLES + entries.size()) {
      countsByUser.merge(entry.listing.user(), gain, Rates::plus);
    }
    return gain;
  }
}
