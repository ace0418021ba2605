package dev.keelson.peer;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.Greeting.Hello;
import dev.keelson.peer.Peers.Founder;
import dev.keelson.peer.Peers.Founding;
import dev.keelson.store.Store;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds out which cluster this node belongs to. An empty node joins the first cluster that it hears
 * of. Only the first seed founds one, and only when every seed has just said that it is empty too,
 * so a seed that has lost its disk never founds a second.
 */
final class Formation {
  private static final String NOTE = "founding";
  private static final long FIRST_ROUND_NANOS = Nanos.millis(100);
  private static final long LONGEST_ROUND_NANOS = Nanos.seconds(1);

  private final Loop loop;
  private final Network network;
  private final Store store;
  private final Links.Settings settings;
  private final Supplier<Hello> ownHello;
  private final List<Consumer<Founding>> waiting = new ArrayList<>();
  private final Map<Address, Channel> asked = new HashMap<>();
  private final Map<Address, Hello> answers = new HashMap<>();
  private long roundNanos = FIRST_ROUND_NANOS;
  private @Nullable Founding founding;
  private boolean durable;
  private boolean proposing;

  Formation(
      Loop loop, Network network, Store store, Links.Settings settings, Supplier<Hello> ownHello) {
    this.loop = loop;
    this.network = network;
    this.store = store;
    this.settings = settings;
    this.ownHello = ownHello;
    byte[] note = store.note(NOTE);
    founding = note == null ? null : Greeting.founding(ByteBuffer.wrap(note));
  }

  /** A node that has a cluster still greets the seeds once, to see that it is the right one. */
  void start() {
    if (founding != null) {
      announce(founding);
    }
    greetSeeds();
  }

  /** The cluster that this node has joined or is joining. */
  @Nullable Founding founding() {
    return founding;
  }

  boolean isFounded() {
    return durable;
  }

  /** Where each seed that has answered from this node's own cluster listens. */
  SortedMap<Integer, Address> seeds() {
    var seeds = new TreeMap<Integer, Address>();
    for (Hello hello : answers.values()) {
      if (founding != null && founding.equals(hello.founding())) {
        seeds.put(hello.node(), hello.address());
      }
    }
    return seeds;
  }

  int seedsHash() {
    return settings.seeds().toString().hashCode();
  }

  void whenFounded(Consumer<Founding> callback) {
    if (durable && founding != null) {
      callback.accept(founding);
    } else {
      waiting.add(callback);
    }
  }

  /** Whether the sender and this node durably belong to one cluster. An empty node joins it. */
  boolean admits(Hello hello) {
    Founding theirs = hello.founding();
    if (theirs != null && founding == null && !proposing) {
      founding = theirs;
      save(theirs);
    }
    return durable && theirs != null && theirs.equals(founding);
  }

  private void greetSeeds() {
    answers.clear();
    for (Address seed : settings.seeds()) {
      Channel channel = Channel.dial(network, seed);
      Channel earlier = asked.put(seed, channel);
      if (earlier != null) {
        earlier.close();
      }
      channel.readWith(
          frame -> {
            channel.close();
            answered(seed, (Hello) Greeting.decode(frame));
          },
          () -> {});
      channel.send(ownHello.get().encode());
    }
    roundNanos = Math.min(roundNanos * 5 / 4, LONGEST_ROUND_NANOS);
    loop.schedule(
        roundNanos + loop.random().nextLong(roundNanos),
        () -> {
          if (founding == null) {
            greetSeeds();
          }
        });
  }

  private void answered(Address seed, Hello hello) {
    answers.put(seed, hello);
    if (!admits(hello) && founding != null) {
      refuseIfForeign(founding);
    } else if (founding == null && !proposing && isFirstOfEmptySeeds()) {
      var founders = new ArrayList<Founder>();
      for (Address address : settings.seeds()) {
        Hello answer = answers.getOrDefault(address, hello);
        founders.add(new Founder(answer.node(), answer.incarnation(), address));
      }
      proposing = true; // Nobody may hear of it before it is durable.
      save(new Founding(loop.random().nextLong(), List.copyOf(founders)));
    }
  }

  private boolean isFirstOfEmptySeeds() {
    Hello first = answers.get(settings.seeds().getFirst());
    return first != null
        && first.boot().equals(ownHello.get().boot())
        && answers.values().stream().map(Hello::node).distinct().count() == settings.seeds().size()
        && answers.values().stream().allMatch(hello -> hello.seedsHash() == seedsHash());
  }

  private void refuseIfForeign(Founding own) {
    long strangers =
        answers.values().stream()
            .filter(hello -> hello.founding() != null && !own.equals(hello.founding()))
            .count();
    if (strangers > settings.seeds().size() / 2) {
      settings
          .refusal()
          .accept(
              "the data folder belongs to another cluster than the seeds do."
                  + " Use that cluster's --seeds, or give this node an empty folder.");
    }
  }

  private void save(Founding joined) {
    ByteBuffer out = Greeting.put(ByteBuffer.allocate(8192), joined);
    store.putNote(NOTE, Arrays.copyOf(out.array(), out.position()), () -> announce(joined));
  }

  private void announce(Founding joined) {
    founding = joined;
    durable = true;
    List.copyOf(waiting).forEach(callback -> callback.accept(joined));
    waiting.clear();
  }
}
