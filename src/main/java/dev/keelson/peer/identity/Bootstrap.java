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
import dev.keelson.peer.transport.HandshakeMessage;
import dev.keelson.peer.transport.HandshakeMessage.Hello;
import dev.keelson.store.Store;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds out which cluster this node belongs to. An empty node waits on one seed at a time, which
 * answers once it has a cluster. A node learns that it is a seed by being asked, and then calls the
 * roll of all the seeds. Only the first founds a cluster, and only when every seed has just said
 * that it is empty too, so a seed that has lost its disk founds no second, unless it is the only
 * one.
 */
public final class Bootstrap {
  private static final String NOTE = "founding";

  /** An only seed has no other to say that it once had a cluster. Its members will be calling. */
  private static final long ONLY_SEED_LISTENS_NANOS = Nanos.seconds(3);

  private final Loop loop;
  private final BootstrapRpc bootstrapRpc;
  private final Store store;
  private final PeerSettings settings;
  private final IntFunction<Hello> helloTo;
  private final List<Consumer<Founding>> waiting = new ArrayList<>();
  private final List<Address> seedsInTurn;
  private final Backoff betweenSeeds;
  private final Backoff betweenRollCalls;
  private @Nullable Founding founding;
  private boolean durable;
  private boolean proposing;
  private boolean isSeed;

  public Bootstrap(
      Loop loop,
      BootstrapRpc bootstrapRpc,
      Store store,
      PeerSettings settings,
      IntFunction<Hello> helloTo) {
    this.loop = loop;
    this.bootstrapRpc = bootstrapRpc;
    this.store = store;
    this.settings = settings;
    this.helloTo = helloTo;
    seedsInTurn = new ArrayList<>(settings.seeds());
    Collections.shuffle(seedsInTurn, loop.random());
    betweenSeeds = new Backoff(loop, Nanos.millis(100), Nanos.seconds(4));
    betweenRollCalls = new Backoff(loop, Nanos.millis(25), Nanos.millis(400));
    byte[] note = store.note(NOTE);
    founding = note == null ? null : HandshakeMessage.founding(ByteBuffer.wrap(note));
  }

  /** A node that has a cluster still calls the roll once, to see that it is the right one. */
  public void start() {
    if (founding == null) {
      waitOnASeed();
    } else {
      announce(founding);
      new RollCall().begin();
    }
  }

  /** The cluster that this node has joined or is joining. */
  public @Nullable Founding founding() {
    return founding;
  }

  public boolean isFounded() {
    return durable;
  }

  public List<Address> seeds() {
    return List.copyOf(seedsInTurn);
  }

  public int seedsHash() {
    return settings.seeds().toString().hashCode();
  }

  public void whenFounded(Consumer<Founding> callback) {
    if (durable && founding != null) {
      callback.accept(founding);
    } else {
      waiting.add(callback);
    }
  }

  /** Whether the sender and this node durably belong to one cluster. */
  public boolean admits(Hello hello) {
    return durable && founding != null && founding.equals(hello.founding());
  }

  /**
   * An empty node believes a caller only if it is the node that the caller wants, and they go by
   * the same seeds. Another cluster may still have this address for a node that once lived here.
   */
  public void calledBy(Hello hello) {
    Founding theirs = hello.founding();
    boolean wantsSeed = hello.to() == ANY_SEED || hello.to() == ANY_MEMBER;
    boolean sameSeeds = hello.seedsHash() == seedsHash();
    if (theirs != null
        && (wantsSeed || hello.to() == settings.node())
        && (sameSeeds || wasFoundedByASeed(theirs))) {
      join(theirs);
    } else if (wantsSeed && sameSeeds && !isSeed) {
      isSeed = true;
      if (settings.seeds().size() == 1) {
        loop.schedule(ONLY_SEED_LISTENS_NANOS, this::callRollIfEmpty);
      } else {
        callRollIfEmpty();
      }
    }
  }

  private boolean wasFoundedByASeed(Founding theirs) {
    return theirs.founders().stream().map(Founder::address).anyMatch(seedsInTurn::contains);
  }

  private void waitOnASeed() {
    if (founding != null) {
      return;
    }
    greet(
        seedsInTurn.getFirst(),
        ANY_MEMBER,
        answer -> {
          if (answer == null || answer.founding() == null) {
            Collections.rotate(seedsInTurn, -1);
            loop.schedule(betweenSeeds.nextNanos(), this::waitOnASeed);
          }
        });
  }

  private void callRollIfEmpty() {
    if (founding == null && !proposing) {
      new RollCall().begin();
    }
  }

  /** Whatever answers at a seed's address is believed: the operator has said so. */
  private void greet(Address seed, int to, Consumer<@Nullable Hello> done) {
    bootstrapRpc.<Hello>pay(
        seed,
        helloTo.apply(to),
        BootstrapRpc.PATIENCE_NANOS,
        frame -> (Hello) HandshakeMessage.decode(frame),
        answer -> {
          if (founding == null && answer != null && hasSameId(answer)) {
            settings.refusal().accept(DuplicateIds.explain(settings.node(), seed));
          } else if (answer != null && answer.founding() != null) {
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
    ByteBuffer out = HandshakeMessage.put(ByteBuffer.allocate(8192), joined);
    store.putNote(NOTE, Arrays.copyOf(out.array(), out.position()), () -> announce(joined));
  }

  private void announce(Founding joined) {
    founding = joined;
    durable = true;
    bootstrapRpc.founded(joined.clusterId(), helloTo.apply(ANY_SEED));
    List.copyOf(waiting).forEach(callback -> callback.accept(joined));
    waiting.clear();
  }

  /** One question to every seed. Answers from different calls are never put together. */
  private final class RollCall {
    private final Map<Address, Hello> answers = new HashMap<>();
    private int unfinished = settings.seeds().size();

    void begin() {
      settings.seeds().forEach(seed -> greet(seed, ANY_SEED, answer -> heard(seed, answer)));
    }

    private void heard(Address seed, @Nullable Hello answer) {
      if (answer != null) {
        answers.put(seed, answer);
      }
      if (founding != null) {
        refuseIfForeign(founding);
      } else if (!proposing && isFirstOfEmptySeeds()) {
        propose();
      } else if (--unfinished == 0) {
        loop.schedule(betweenRollCalls.nextNanos(), Bootstrap.this::callRollIfEmpty);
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
      var founders = new ArrayList<Founder>();
      for (Address address : settings.seeds()) {
        Hello answer = requireNonNull(answers.get(address));
        founders.add(new Founder(answer.node(), answer.incarnation(), address));
      }
      proposing = true; // Nobody may hear of it before it is durable.
      save(new Founding(loop.random().nextLong(), List.copyOf(founders)));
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
  }
}
