package dev.keelson.peer.identity;

import dev.keelson.loop.Nanos;
import dev.keelson.peer.Address;
import dev.keelson.peer.Founder;
import dev.keelson.peer.Founding;
import dev.keelson.peer.PeerSettings;
import dev.keelson.peer.node.Links;
import dev.keelson.peer.transport.HandshakeMessage;
import dev.keelson.peer.transport.HandshakeMessage.Hello;
import dev.keelson.peer.transport.Link;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps two processes from running under one node id. An id belongs to the process that answers at
 * the address where the id is known, and passes to another only when that one no longer answers.
 *
 * <p>A peer may know an old address, so it only withholds a link. A running process is stopped by
 * the controller alone, which keeps two of them from each being told to give way to the other.
 */
public final class DuplicateIds {
  /** As long as a link may take to open. Only a silent machine uses it up. */
  public static final long PROBE_TIMEOUT_NANOS = Nanos.seconds(2);

  /** For a node of which there is already no sign of life. */
  public static final long SHORT_PROBE_TIMEOUT_NANOS = Nanos.millis(300);

  private final Links links;
  private final PeerSettings settings;
  private final Set<Integer> probing = new HashSet<>();

  public DuplicateIds(Links links, PeerSettings settings) {
    this.links = links;
    this.settings = settings;
  }

  /** What a process that must give way tells its operator. */
  static String explain(int node, Address holder) {
    return ("another process is running as node %d, at %s. If this is a new node, give it an --id"
            + " and an address of its own, and an empty folder. If one of the two replaces the"
            + " other, keep the replaced one stopped.")
        .formatted(node, holder);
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
      long patienceNanos,
      Consumer<Boolean> done) {
    probe(
        node,
        known,
        patienceNanos,
        holder ->
            done.accept(
                holder != null
                    && (holder.incarnation() != incarnation || !holder.address().equals(claimed))));
  }

  /**
   * Looks for another process with this id where one can be found with no controller. That includes
   * this node's own advertised address, since settings are copied as easily as folders.
   */
  public void checkOwnId(Founding founding) {
    Stream<Address> asFounder =
        founding.founders().stream()
            .filter(founder -> founder.node() == settings.node())
            .map(Founder::address);
    Stream.concat(Stream.of(settings.address()), asFounder).distinct().forEach(this::checkOwnIdAt);
  }

  private void checkOwnIdAt(Address address) {
    probe(
        settings.node(),
        address,
        PROBE_TIMEOUT_NANOS,
        holder -> {
          if (holder != null && !holder.boot().equals(links.rollbackDetector.boot())) {
            giveWayTo(address);
          }
        });
  }

  /**
   * Whether a caller may have its id's link. A link that is up is never given to another process:
   * if its own has died, it fails within moments. A caller from a new address is turned down until
   * the old one has been tried, and succeeds when it calls again.
   */
  public boolean admits(Hello caller) {
    int node = caller.node();
    Address known = links.addressOf(node);
    Link link = links.link(node);
    if (link != null) {
      return link.hello.boot().equals(caller.boot());
    }
    if (known == null || known.equals(caller.address())) {
      return true;
    }
    if (probing.add(node)) {
      // This node's neighbours would have a link if they were alive.
      boolean missed = !links.peer(node).keptFor.isEmpty();
      probe(
          node,
          known,
          missed ? SHORT_PROBE_TIMEOUT_NANOS : PROBE_TIMEOUT_NANOS,
          holder -> {
            probing.remove(node);
            boolean isFree = holder == null || holder.boot().equals(caller.boot());
            if (isFree && known.equals(links.addressOf(node))) {
              links.locate(node, caller.address());
            }
          });
    }
    return false;
  }

  /** {@code done} gets the greeting of this cluster's {@code node}, or null if it is not there. */
  private void probe(
      int node, Address address, long patienceNanos, Consumer<@Nullable Hello> done) {
    long startNanos = links.loop.nanos();
    links
        .bootstrapRpc()
        .<Hello>pay(
            address,
            links.hello(HandshakeMessage.NO_SESSION, node),
            patienceNanos,
            frame -> (Hello) HandshakeMessage.decode(frame),
            answer -> {
              Link link = links.link(node);
              if (answer != null) {
                boolean isIt = answer.node() == node && links.bootstrap.admits(answer);
                done.accept(isIt ? answer : null);
              } else if (link != null && links.loop.nanos() - startNanos >= PROBE_TIMEOUT_NANOS) {
                // It takes no new connection just now, but its heartbeats have gone on all along.
                done.accept(link.hello);
              } else {
                done.accept(null);
              }
            });
  }
}
