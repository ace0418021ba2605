package dev.keelson.node.net;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.Address;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the IP addresses of peers' names. While DNS fails or is slow, a name keeps its last
 * addresses. That is safe, since the handshake shows which node has answered. It belongs to the
 * control loop.
 */
final class PeerNames {
  /** It blocks, and returns at least one address. */
  interface Dns {
    InetAddress[] lookUp(String host) throws UnknownHostException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(PeerNames.class);

  /** For a look-up of a name that has addresses already. A handshake is given up after a second. */
  private static final long PATIENCE_NANOS = Nanos.millis(100);

  private static final long TOO_SLOW_NANOS = Nanos.seconds(2);

  /** A name that is no longer dialled is not looked up, so DNS may have mended unnoticed. */
  private static final long REPORT_FOR_NANOS = Nanos.seconds(30);

  private static final int MAX_NAMES = 4_096;
  private static final int MAX_WAITING_DIALS = 16;
  private static final int MAX_THREADS = 32;

  private final Loop loop;
  private final Dns dns;
  private final Executor threads;
  private final RareWarning warning;
  private final SequencedMap<Address, Name> names = new LinkedHashMap<>(16, 0.75f, true);

  PeerNames(Loop loop) {
    this(loop, InetAddress::getAllByName, newThreads());
  }

  PeerNames(Loop loop, Dns dns, Executor threads) {
    this.loop = loop;
    this.dns = dns;
    this.threads = threads;
    warning = new RareWarning(loop, LOG, "DNS gives no address for the peer {} ({}). {}");
  }

  /** {@code done} gets null if the name has never had an address. It may be called at once. */
  void find(Address peer, Consumer<@Nullable InetAddress> done) {
    names.computeIfAbsent(peer, _ -> new Name(peer.host())).find(done);
    if (names.size() > MAX_NAMES) {
      names.pollFirstEntry();
    }
  }

  /** Later dials use the name's next address. Until then all use one, as a link's two must. */
  void passOver(Address peer, InetAddress useless) {
    Name name = names.get(peer);
    if (name != null && useless.equals(name.chosen)) {
      name.chosen =
          name.addresses.get((name.addresses.indexOf(useless) + 1) % name.addresses.size());
    }
  }

  /** The same for the address that is in use. */
  void passOver(Address peer) {
    Name name = names.get(peer);
    if (name != null && name.chosen != null) {
      passOver(peer, name.chosen);
    }
  }

  /** The names that were dialled lately, and that DNS did not resolve in time. */
  List<String> unresolved() {
    return names.values().stream()
        .filter(name -> name.hasFailed && loop.nanos() - name.wantedAtNanos < REPORT_FOR_NANOS)
        .map(name -> name.host)
        .distinct()
        .sorted()
        .toList();
  }

  private static Executor newThreads() {
    var pool =
        new ThreadPoolExecutor(
            MAX_THREADS,
            MAX_THREADS,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("keelson-dns-", 0).daemon().factory());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  /** It has one look-up under way at most, so that a slow name holds up no other. */
  private final class Name {
    final String host;
    final List<Consumer<@Nullable InetAddress>> waiting = new ArrayList<>();
    List<InetAddress> addresses = List.of();
    @Nullable InetAddress chosen;
    boolean isLookingUp;
    boolean isLate;
    boolean hasFailed;
    long wantedAtNanos;

    Name(String host) {
      this.host = host;
    }

    void find(Consumer<@Nullable InetAddress> done) {
      wantedAtNanos = loop.nanos();
      waiting.add(done);
      if (!isLookingUp) {
        lookUp();
      } else if (isLate && chosen != null) {
        answer();
      } else if (waiting.size() > MAX_WAITING_DIALS) {
        waiting.removeFirst().accept(chosen);
      }
    }

    private void lookUp() {
      isLookingUp = true;
      isLate = false;
      Loop.Timer late = loop.schedule(PATIENCE_NANOS, this::onLate);
      Loop.Timer tooSlow = loop.schedule(TOO_SLOW_NANOS, () -> onFailure("no answer in time"));
      threads.execute(
          () -> {
            Runnable outcome = ask();
            loop.execute(
                () -> {
                  late.cancel();
                  tooSlow.cancel();
                  isLookingUp = false;
                  outcome.run();
                  answer();
                });
          });
    }

    /** Blocks, and returns what the loop is to do. */
    private Runnable ask() {
      try {
        List<InetAddress> found = Arrays.stream(dns.lookUp(host)).distinct().toList();
        return () -> onFound(found);
      } catch (UnknownHostException e) {
        return () -> onFailure(String.valueOf(e.getMessage()));
      }
    }

    private void onLate() {
      isLate = true;
      if (chosen != null) {
        answer();
      }
    }

    /** DNS may change the order with each answer, which must not keep an address from its turn. */
    private void onFound(List<InetAddress> found) {
      hasFailed = false;
      if (found.size() != addresses.size() || !addresses.containsAll(found)) {
        addresses = found;
      }
      if (chosen == null || !addresses.contains(chosen)) {
        chosen = addresses.getFirst();
      }
    }

    private void onFailure(String reason) {
      hasFailed = true;
      warning.give(
          host,
          reason,
          chosen == null
              ? "Check the name, and the name server."
              : "This node goes on with the last one, " + chosen.getHostAddress() + ".");
    }

    private void answer() {
      var answered = List.copyOf(waiting);
      waiting.clear();
      answered.forEach(each -> each.accept(chosen));
    }
  }
}
