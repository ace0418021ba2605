package dev.keelson.peer.identity;

import static dev.keelson.peer.transport.HandshakeMessage.ANY_MEMBER;
import static dev.keelson.peer.transport.HandshakeMessage.ANY_SEED;
import static java.util.Objects.requireNonNull;

import dev.keelson.loop.Backoff;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.Address;
import dev.keelson.peer.Founder;
import dev.keelson.peer.Founding;
import dev.keelson.peer.PeerSettings;
import dev.keelson.peer.transport.BootstrapRpc;
import dev.keelson.peer.transport.HandshakeMessage.Hello;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import dev.keelson.store.Store;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds out which cluster this node belongs to, or founds a new cluster.
 *
 * <p>A node with an empty disk waits on one seed at a time, which answers once it has a cluster. A
 * node learns that it is a seed by being asked, and then polls all the seeds. Only the first seed
 * in the list founds a cluster, and only when every seed has just answered that it is empty too. So
 * a seed that has lost its disk does not found a second cluster, unless it is the only seed.
 */
final class Bootstrap {
  private static final String NOTE = "founding";

  /**
   * A sole seed has no other seed to tell it that it once had a cluster. So before it founds a
   * cluster it waits this long, in which the members of an existing cluster would call it.
   */
  private static final long SOLE_SEED_WAIT_NANOS = Nanos.seconds(3);

  /** The first seed that is tried may be on a dead machine, and would take seconds to time out. */
  private static final long SECOND_SEED_AFTER_NANOS = Nanos.millis(200);

  private final Loop loop;
  private final BootstrapRpc bootstrapRpc;
  private final Store store;
  private final PeerSettings settings;
  private final Compatibility compatibility;
  private final IntFunction<Hello> helloTo;
  private final List<Consumer<Founding>> waiting = new ArrayList<>();
  private final List<Address> seedOrder;
  private final Backoff betweenSeeds;
  private final Backoff betweenPolls;
  private @Nullable Founding founding;
  private boolean durable;
  private boolean proposing;
  private boolean isSeed;

  Bootstrap(
      Loop loop,
      BootstrapRpc bootstrapRpc,
      Store store,
      PeerSettings settings,
      Compatibility compatibility,
      IntFunction<Hello> helloTo) {
    this.loop = loop;
    this.bootstrapRpc = bootstrapRpc;
    this.store = store;
    this.settings = settings;
    this.compatibility = compatibility;
    this.helloTo = helloTo;
    seedOrder = new ArrayList<>(settings.seeds());
    Collections.shuffle(seedOrder, loop.random());
    betweenSeeds = new Backoff(loop, Nanos.millis(100), Nanos.seconds(4));
    betweenPolls = new Backoff(loop, Nanos.millis(25), Nanos.millis(400));
    byte[] note = store.note(NOTE);
    founding = note == null ? null : Founding.read(new Decoder(ByteBuffer.wrap(note)));
  }

  /**
   * A node that has a cluster still polls the seeds once, to check that they are of the same
   * cluster.
   */
  void start() {
    if (founding == null) {
      waitOnASeed();
      loop.schedule(SECOND_SEED_AFTER_NANOS, this::askSecondSeed);
    } else {
      announce(founding);
      new SeedPoll().begin();
    }
  }

  /** The cluster that this node has joined or is joining. */
  @Nullable Founding founding() {
    return founding;
  }

  boolean isFounded() {
    return durable;
  }

  List<Address> seeds() {
    return List.copyOf(seedOrder);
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

  /** Whether the sender and this node durably belong to one cluster. */
  boolean isInSameCluster(Hello hello) {
    return durable && founding != null && founding.equals(hello.founding());
  }

  /**
   * An empty node joins a caller's cluster only if it is the node that the caller wants, and the
   * two have the same seeds. Another cluster may still be calling this address for a node that once
   * ran here.
   */
  void calledBy(Hello hello) {
    Founding theirs = hello.founding();
    boolean wantsSeed = hello.to() == ANY_SEED || hello.to() == ANY_MEMBER;
    boolean sameSeeds = hello.seedsHash() == seedsHash();
    if (theirs != null
        && (wantsSeed || hello.to() == settings.node())
        && (sameSeeds || wasFoundedByASeed(theirs))) {
      // Anyone can call, so a caller that is out of reach of this release must not stop the node.
      if (compatibility.couldJoin(hello)) {
        join(theirs);
      }
    } else if (wantsSeed && sameSeeds && !isSeed) {
      isSeed = true;
      if (settings.seeds().size() == 1) {
        loop.schedule(SOLE_SEED_WAIT_NANOS, this::pollSeedsIfEmpty);
      } else {
        pollSeedsIfEmpty();
      }
    }
  }

  private boolean wasFoundedByASeed(Founding theirs) {
    return theirs.founders().stream().map(Founder::address).anyMatch(seedOrder::contains);
  }

  private void waitOnASeed() {
    if (founding != null) {
      return;
    }
    sendHello(
        seedOrder.getFirst(),
        ANY_MEMBER,
        answer -> {
          if (answer == null || answer.founding() == null) {
            Collections.rotate(seedOrder, -1);
            loop.schedule(betweenSeeds.nextNanos(), this::waitOnASeed);
          }
        });
  }

  /**
   * If that seed is the one to answer, it goes first, so that the node registers through it too.
   */
  private void askSecondSeed() {
    if (founding == null && seedOrder.size() > 1) {
      Address second = seedOrder.get(1);
      sendHello(
          second,
          ANY_MEMBER,
          answer -> {
            if (!durable && answer != null && answer.founding() != null) {
              Collections.rotate(seedOrder, -seedOrder.indexOf(second));
            }
          });
    }
  }

  private void pollSeedsIfEmpty() {
    if (founding == null && !proposing) {
      new SeedPoll().begin();
    }
  }

  /** Whatever answers at a seed's address is trusted, because the operator named it as a seed. */
  private void sendHello(Address seed, int to, Consumer<@Nullable Hello> done) {
    bootstrapRpc.exchangeHellos(
        seed,
        helloTo.apply(to),
        BootstrapRpc.TIMEOUT_NANOS,
        answer -> {
          if (founding == null && answer != null && hasSameId(answer)) {
            settings.refusal().accept(DuplicateIds.explain(settings.node(), seed));
          } else if (founding == null
              && answer != null
              && answer.founding() != null
              && compatibility.requireJoinable(answer)) {
            join(answer.founding());
          }
          done.accept(answer);
        });
  }

  private boolean hasSameId(Hello seed) {
    return seed.node() == settings.node() && !seed.boot().equals(helloTo.apply(ANY_SEED).boot());
  }

  private void join(Founding theirs) {
    if (founding == null && !proposing) {
      founding = theirs;
      save(theirs);
    }
  }

  private void save(Founding joined) {
    store.putNote(NOTE, joined.write(new Encoder()).toArray(), () -> announce(joined));
  }

  private void announce(Founding joined) {
    founding = joined;
    durable = true;
    compatibility.onFeatureLevel(joined.featureLevel());
    bootstrapRpc.onBootstrapped(joined.clusterId(), helloTo.apply(ANY_SEED));
    List.copyOf(waiting).forEach(callback -> callback.accept(joined));
    waiting.clear();
  }

  /**
   * One hello to every seed. Answers from different polls are never combined, as they may be stale.
   */
  private final class SeedPoll {
    private final Map<Address, Hello> answers = new HashMap<>();
    private int unfinished = settings.seeds().size();

    void begin() {
      settings.seeds().forEach(seed -> sendHello(seed, ANY_SEED, answer -> heard(seed, answer)));
    }

    private void heard(Address seed, @Nullable Hello answer) {
      if (answer != null) {
        answers.put(seed, answer);
      }
      if (founding != null) {
        refuseIfForeign(founding);
        refuseIfMostCannotSpeak();
      } else if (!proposing && isFirstOfEmptySeeds()) {
        propose();
      } else if (--unfinished == 0) {
        loop.schedule(betweenPolls.nextNanos(), Bootstrap.this::pollSeedsIfEmpty);
      }
    }

    private boolean isFirstOfEmptySeeds() {
      Hello first = answers.get(settings.seeds().getFirst());
      return first != null
          && first.boot().equals(helloTo.apply(ANY_SEED).boot())
          && answers.values().stream().map(Hello::node).distinct().count()
              == settings.seeds().size()
          && answers.values().stream().allMatch(hello -> hello.seedsHash() == seedsHash());
    }

    private void propose() {
      OptionalInt level =
          compatibility.requireCommonLevel(settings.seeds().stream().map(answers::get).toList());
      if (level.isEmpty()) {
        return;
      }
      var founders = new ArrayList<Founder>();
      for (Address address : settings.seeds()) {
        Hello answer = requireNonNull(answers.get(address));
        founders.add(new Founder(answer.node(), answer.incarnation(), address));
      }
      proposing = true; // No other node may hear of the cluster before it is durable.
      save(new Founding(loop.random().nextLong(), level.getAsInt(), List.copyOf(founders)));
    }

    /** Most seeds stand for the cluster, as far as a node that has just started can tell. */
    private void refuseIfMostCannotSpeak() {
      List<Hello> others =
          settings.seeds().stream()
              .map(answers::get)
              .filter(hello -> hello != null && !compatibility.sharesWireVersion(hello))
              .toList();
      if (others.size() > settings.seeds().size() / 2) {
        compatibility.refuseWireVersions(others.getFirst());
      }
    }

    private void refuseIfForeign(Founding own) {
      long foreignSeeds =
          answers.values().stream()
              .filter(hello -> hello.founding() != null && !own.equals(hello.founding()))
              .count();
      if (foreignSeeds > settings.seeds().size() / 2) {
        settings
            .refusal()
            .accept(
                "the data folder belongs to another cluster than the seeds do."
                    + " Use that cluster's --seeds, or give this node an empty folder.");
      }
    }
  }
}
