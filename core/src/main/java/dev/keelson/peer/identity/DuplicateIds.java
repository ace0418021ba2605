package dev.keelson.peer.identity;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.Address;
import dev.keelson.peer.Boot;
import dev.keelson.peer.Founder;
import dev.keelson.peer.Founding;
import dev.keelson.peer.PeerSettings;
import dev.keelson.peer.transport.BootstrapRpc;
import dev.keelson.peer.transport.HandshakeMessage;
import dev.keelson.peer.transport.HandshakeMessage.Hello;
import dev.keelson.peer.transport.PeerTable;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps two processes from running under one node id. An id belongs to the process that answers at
 * the address where the id is known, and passes to another only when that one no longer answers.
 *
 * <p>A peer's address for the id may be out of date, so a peer only refuses the link. Only the
 * controller tells a running process to stop, so two processes are never each told to give way to
 * the other.
 */
public final class DuplicateIds {
  /**
   * As long as a link may take to open. Only a machine that does not answer at all takes this long.
   */
  public static final long PROBE_TIMEOUT_NANOS = Nanos.seconds(2);

  /** For a node of which there is already no sign of life. */
  public static final long SHORT_PROBE_TIMEOUT_NANOS = Nanos.millis(300);

  private final Loop loop;
  private final PeerSettings settings;
  private final Boot boot;
  private final PeerTable table;
  private final BootstrapRpc bootstrapRpc;
  private final IntFunction<Hello> helloTo;
  private final Predicate<Hello> isInSameCluster;
  private final Set<Integer> probing = new HashSet<>();
  private final Map<Integer, Address> calledFrom = new HashMap<>();
  private BooleanSupplier isRegistered = () -> false;
  private long checkingUntilNanos = Long.MIN_VALUE;

  DuplicateIds(
      Loop loop,
      PeerSettings settings,
      Boot boot,
      PeerTable table,
      BootstrapRpc bootstrapRpc,
      IntFunction<Hello> helloTo,
      Predicate<Hello> isInSameCluster) {
    this.loop = loop;
    this.settings = settings;
    this.boot = boot;
    this.table = table;
    this.bootstrapRpc = bootstrapRpc;
    this.helloTo = helloTo;
    this.isInSameCluster = isInSameCluster;
  }

  /** What a process that must give way tells its operator. */
  static String explain(int node, Address holder) {
    return ("another process is running as node %d, at %s. If this is a new node, give it an --id"
            + " and an address of its own, and an empty folder. If one of the two replaces the"
            + " other, keep the replaced one stopped.")
        .formatted(node, holder);
  }

  /** Sets who knows whether the metadata has this process's incarnation and address. */
  public void setRegistration(BooleanSupplier isRegistered) {
    this.isRegistered = isRegistered;
  }

  /** Whether this process may be about to find another at its own address. */
  public boolean isCheckingOwnAddress() {
    return loop.nanos() < checkingUntilNanos;
  }

  /** Stops this process, because the one at {@code holder} has its id. */
  public void giveWayTo(Address holder) {
    settings.refusal().accept(explain(settings.node(), holder));
  }

  /**
   * Finds out whether {@code node} is running at its {@code known} address, as another process than
   * the one that has this incarnation and advertises {@code claimed}. Calls back once, later.
   */
  public void isHeldByAnother(
      int node,
      Address known,
      int incarnation,
      Address claimed,
      long timeoutNanos,
      Consumer<Boolean> done) {
    probe(
        node,
        known,
        timeoutNanos,
        holder ->
            done.accept(
                holder != null
                    && (holder.incarnation() != incarnation || !holder.address().equals(claimed))));
  }

  /**
   * Looks for another process with this id, at the addresses that are known without a controller:
   * the founder's, and this node's own advertised address, since settings may have been copied with
   * a folder.
   */
  void checkOwnId(Founding founding) {
    checkingUntilNanos = loop.nanos() + SHORT_PROBE_TIMEOUT_NANOS;
    Stream<Address> asFounder =
        founding.founders().stream()
            .filter(founder -> founder.node() == settings.node())
            .map(Founder::address);
    Stream.concat(Stream.of(settings.address()), asFounder).distinct().forEach(this::checkOwnIdAt);
  }

  /**
   * The founder may be a process that this one has replaced. If it was slow to answer, the
   * controller may have just decided so, and this process gets time to hear of that.
   */
  private void checkOwnIdAt(Address address) {
    long startNanos = loop.nanos();
    Runnable giveWay =
        () -> {
          if (address.equals(settings.address()) || !isRegistered.getAsBoolean()) {
            giveWayTo(address);
          }
        };
    probe(
        settings.node(),
        address,
        PROBE_TIMEOUT_NANOS,
        holder -> {
          if (holder != null && !holder.boot().equals(boot)) {
            boolean wasSlow = loop.nanos() - startNanos >= SHORT_PROBE_TIMEOUT_NANOS;
            loop.schedule(wasSlow ? PROBE_TIMEOUT_NANOS : 0, giveWay);
          } else if (address.equals(settings.address())) {
            checkingUntilNanos = Long.MIN_VALUE;
          }
        });
  }

  /**
   * Whether a caller may have its id's link. A link that is up is never given to another process:
   * if the process that holds the link has died, the link soon fails by itself. A caller from a new
   * address is turned down until the old one has been tried, and succeeds when it calls again.
   */
  boolean admits(Hello caller) {
    int node = caller.node();
    Address known = table.addressOf(node);
    Hello linked = table.helloOf(node);
    if (linked != null) {
      return linked.boot().equals(caller.boot());
    }
    if (known == null || known.equals(caller.address())) {
      return true;
    }
    follow(caller);
    return false;
  }

  /**
   * Asks who is at an address. If that is another node of this cluster, it is from now on looked
   * for at the address that it advertises, and {@code onMember} gets its id.
   */
  public void lookAt(Address address, IntConsumer onMember) {
    bootstrapRpc.exchangeHellos(
        address,
        helloTo.apply(HandshakeMessage.ANY_SEED),
        PROBE_TIMEOUT_NANOS,
        answer -> {
          if (answer != null && isInSameCluster.test(answer) && answer.node() != settings.node()) {
            calledBy(answer);
            follow(answer);
            onMember.accept(answer.node());
          }
        });
  }

  void calledBy(Hello caller) {
    if (table.addressOf(caller.node()) != null && isInSameCluster.test(caller)) {
      calledFrom.put(caller.node(), caller.address());
    }
  }

  /** The address that a node gave when it last called or answered. It is only a hint. */
  public @Nullable Address lastCalledFrom(int node) {
    return calledFrom.get(node);
  }

  /** Takes a node's new address from its hello, unless another process holds the old one. */
  private void follow(Hello caller) {
    int node = caller.node();
    Address known = table.addressOf(node);
    if (known != null
        && !known.equals(caller.address())
        && !table.isUp(node)
        && probing.add(node)) {
      // A node to which a link is kept would have that link by now if it were alive.
      boolean missed = table.isKept(node);
      probe(
          node,
          known,
          missed ? SHORT_PROBE_TIMEOUT_NANOS : PROBE_TIMEOUT_NANOS,
          holder -> {
            probing.remove(node);
            boolean isFree = holder == null || holder.boot().equals(caller.boot());
            if (isFree && known.equals(table.addressOf(node))) {
              table.locate(node, caller.address());
            }
          });
    }
  }

  /** {@code done} gets the hello of this cluster's {@code node}, or null if it is not there. */
  public void probe(int node, Address address, long timeoutNanos, Consumer<@Nullable Hello> done) {
    long startNanos = loop.nanos();
    bootstrapRpc.exchangeHellos(
        address,
        helloTo.apply(node),
        timeoutNanos,
        answer -> {
          Hello linked = table.helloOf(node);
          if (answer != null) {
            boolean isExpectedNode = answer.node() == node && isInSameCluster.test(answer);
            done.accept(isExpectedNode ? answer : null);
          } else if (linked != null && loop.nanos() - startNanos >= PROBE_TIMEOUT_NANOS) {
            // The node accepts no new connection just now, but its heartbeats show that it runs.
            done.accept(linked);
          } else {
            done.accept(null);
          }
        });
  }
}
