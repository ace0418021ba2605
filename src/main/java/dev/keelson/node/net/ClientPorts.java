package dev.keelson.node.net;

import dev.keelson.loop.HeapAccount;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.Address;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ports that clients connect to: how many get in, how fast, and what they may hold. Until a
 * client has signed in, all of its cost is charged to a budget apart, so it can displace nobody who
 * has. Without TLS nobody signs in, and every client is served from the start.
 */
public final class ClientPorts {
  /** What speaks a port's protocol. */
  public interface Door {
    /**
     * Takes a new connection.
     *
     * @param onSignIn is to be run when the client has shown who it is
     * @param onHeldBytes is to be told what the connection holds outside the door's own budgets
     */
    void serve(Channel channel, Runnable onSignIn, LongConsumer onHeldBytes);
  }

  private static final Logger LOG = LoggerFactory.getLogger(ClientPorts.class);
  private static final int FILES_FOR_SIGN_IN = 256;
  private static final long GIVE_BACK_NANOS = Nanos.millis(100);
  private static final int MAX_CLOSED_AT_ONCE = 256;

  private final EventLoop loop;
  private final Wire wire;
  private final ConnectionLimit served;
  private final ConnectionBudget authenticated;
  private final ConnectionBudget unauthenticated;
  private final List<UnauthenticatedConnections> lobbies = new ArrayList<>();
  private final List<Channel> listeners = new ArrayList<>();
  private final RareWarning crowded;
  private final Set<Channel> clients = new HashSet<>();

  public ClientPorts(EventLoop loop, Wire wire, Memory memory, HeapAccount heap) {
    this.loop = loop;
    this.wire = wire;
    this.crowded =
        new RareWarning(
            loop,
            LOG,
            "Refusing clients beyond {}. Raise --memory and the limit on open files, or add nodes.");
    // Some files are kept for signing in, or a full node could not tell whom to make room for.
    long filesForSignIn = Math.min(FILES_FOR_SIGN_IN, FileTable.MAX_CLIENTS / 8);
    served =
        new ConnectionLimit(
            FileTable.MAX_CLIENTS - filesForSignIn, heap.lastingShare(memory.connectionBytes()));
    authenticated = ConnectionBudget.forAuthenticated(heap, memory.connectionBufferBytes());
    unauthenticated =
        ConnectionBudget.forUnauthenticated(heap, memory.unauthenticatedClientBytes());
    long mostServed =
        memory.connectionBytes() / (Memory.KAFKA_CONNECTION_BYTES + wire.connectionBytes());
    FileTable.makeRoomFor(
        Math.min(mostServed + 2 * UnauthenticatedConnections.MAX_STRANGERS, FileTable.MAX_CLIENTS));
    loop.every(GIVE_BACK_NANOS, () -> giveBack(heap));
  }

  /** The node's state has grown into heap that was lent to connections and their fetch sessions. */
  private void giveBack(HeapAccount heap) {
    for (int i = 0; i < MAX_CLOSED_AT_ONCE && heap.isOvercommitted(); i++) {
      crowded.give(served.connections());
      served.displaceOne();
    }
  }

  public ConnectionLimit served() {
    return served;
  }

  public ConnectionBudget authenticated() {
    return authenticated;
  }

  public ConnectionBudget unauthenticated() {
    return unauthenticated;
  }

  /** {@code connectionBytes} is what the door holds for each connection, however idle. */
  public void open(Address address, String flag, long connectionBytes, Door door) {
    var lobby = new UnauthenticatedConnections(loop, UnauthenticatedConnections.MAX_STRANGERS);
    lobbies.add(lobby);
    long fixedBytes = connectionBytes + wire.connectionBytes();
    Channel listener =
        ServerSockets.bind(loop, address, flag, client -> accept(client, fixedBytes, lobby, door));
    listeners.add(listener);
    if (wire instanceof Wire.Encrypted encrypted) {
      AcceptThrottle.impose(loop, listener, encrypted.forClients());
    }
  }

  public void stopListening() {
    listeners.forEach(Channel::close);
  }

  /** Exiting would not close them, while a thread is stuck in a frozen disk. */
  public void closeClients() {
    List.copyOf(clients).forEach(Channel::close);
  }

  private void accept(
      Channel client, long fixedBytes, UnauthenticatedConnections lobby, Door door) {
    clients.add(client);
    client.closeFuture().addListener(_ -> clients.remove(client));
    if (wire instanceof Wire.Plain) {
      if (admit(client, fixedBytes)) {
        door.serve(client, () -> {}, authenticated.open(client).newMeter());
      }
      return;
    }
    if (clients.size() > FileTable.MAX_CLIENTS) {
      Collections.max(lobbies, Comparator.comparingInt(UnauthenticatedConnections::size))
          .expelOldest();
    }
    lobby.enter(client);
    ConnectionBudget.Account account = unauthenticated.open(client);
    account.charge(fixedBytes);
    wire.acceptClient(client, account);
    Runnable onSignIn =
        () -> {
          if (lobby.leave(client) && admit(client, fixedBytes)) {
            account.charge(-fixedBytes);
            account.moveTo(authenticated);
          }
        };
    door.serve(client, onSignIn, account.newMeter());
  }

  /** Closes the client if there is no room for it. */
  private boolean admit(Channel client, long fixedBytes) {
    if (client.remoteAddress() instanceof InetSocketAddress from
        && served.admit(client, from.getAddress(), fixedBytes)) {
      return true;
    }
    crowded.give(served.connections());
    Wire.abort(client);
    return false;
  }
}
