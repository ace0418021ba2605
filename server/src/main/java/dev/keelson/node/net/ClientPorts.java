package dev.keelson.node.net;

import dev.keelson.kafka.network.KafkaConnection;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.loop.Nanos;
import dev.keelson.node.memory.Memory;
import dev.keelson.peer.Address;
import dev.keelson.socket.ClientBuffers;
import dev.keelson.socket.CloseLog;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ports that clients connect to: how many get in, how fast, and what they may hold. Until a
 * client has signed in, all of its cost is charged to a separate budget, so it cannot displace a
 * client that has signed in. Without TLS nobody signs in, and every client is served from the
 * start.
 */
public final class ClientPorts {
  /** What speaks a port's protocol. */
  public interface Protocol {
    /**
     * Takes a new connection.
     *
     * @param onSignIn is to be run when the client has shown who it is
     * @param onHeldBytes is to be told what the connection holds outside the protocol's own
     *     budgets, by the loop that owns the connection
     */
    void serve(Channel channel, Runnable onSignIn, LongConsumer onHeldBytes);
  }

  private static final Logger LOG = LoggerFactory.getLogger(ClientPorts.class);
  private static final int FILES_FOR_SIGN_IN = 256;
  private static final long GIVE_BACK_NANOS = Nanos.millis(100);
  private static final int MAX_CLOSED_AT_ONCE = 256;

  /**
   * Those that wait for a handshake are not charged, so they add a twentieth to the budget at most.
   */
  private static final int BUDGET_BYTES_PER_WAITER = 16 << 10;

  private final EventLoop loop;
  private final Wire wire;
  private final ConnectionLimit served;
  private final ConnectionBudget authenticated;
  private final ConnectionBudget unauthenticated;
  private final List<UnauthenticatedConnections> pendingByPort = new ArrayList<>();
  private final ListeningSockets listeners;
  private final List<AcceptThrottle> throttles = new ArrayList<>();
  private final RareWarning crowded;
  private final Set<Channel> clients = new HashSet<>();
  private Runnable onNoRoom = () -> {};

  public ClientPorts(EventLoop loop, Wire wire, Memory memory, MemoryAccount heap) {
    this.loop = loop;
    this.wire = wire;
    this.listeners = ListeningSockets.watching(loop);
    this.crowded =
        new RareWarning(
            loop,
            LOG,
            "Refusing clients beyond {}. Raise --memory and the limit on open files, or add nodes.");
    // Some file descriptors are kept for clients that are signing in. Otherwise a full node could
    // not find out which newcomers deserve the place of an existing connection.
    long filesForSignIn = Math.min(FILES_FOR_SIGN_IN, FileTable.MAX_CLIENTS / 8);
    served =
        new ConnectionLimit(
            FileTable.MAX_CLIENTS - filesForSignIn,
            heap.lastingShare(memory.connectionBytes()),
            KafkaConnection::idleNanos);
    authenticated = ConnectionBudget.forAuthenticated(heap, memory.connectionBufferBytes());
    unauthenticated =
        ConnectionBudget.forUnauthenticated(heap, memory.unauthenticatedClientBytes());
    long mostServed =
        memory.connectionBytes() / (Memory.KAFKA_CONNECTION_BYTES + wire.connectionBytes());
    FileTable.makeRoomFor(
        Math.min(
            mostServed + 2 * UnauthenticatedConnections.MAX_CONNECTIONS, FileTable.MAX_CLIENTS));
    loop.every(GIVE_BACK_NANOS, () -> giveBack(heap));
  }

  /**
   * Closes connections if the node's state has grown into heap that was lent to them and their
   * fetch sessions.
   */
  private void giveBack(MemoryAccount heap) {
    for (int i = 0; i < MAX_CLOSED_AT_ONCE && heap.isOvercommitted(); i++) {
      crowded.give(served.connections());
      onNoRoom.run();
      served.displaceOne();
    }
  }

  /** Sets what runs each time that there is no room for a client. */
  public void onNoRoom(Runnable task) {
    onNoRoom = task;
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

  /** {@code connectionBytes} is what the protocol holds for each connection, however idle. */
  public void open(Address address, String flag, long connectionBytes, Protocol protocol) {
    var pending = new UnauthenticatedConnections(loop, UnauthenticatedConnections.MAX_CONNECTIONS);
    pendingByPort.add(pending);
    long fixedBytes = connectionBytes + wire.connectionBytes();
    Channel listener =
        ServerSockets.bind(
            loop, address, flag, client -> accept(client, fixedBytes, pending, protocol));
    listeners.add(listener);
    if (wire instanceof Wire.Encrypted encrypted) {
      BooleanSupplier isBehind =
          () ->
              encrypted.forClients().getQueue().size() >= Wire.SIGN_IN_THREADS
                  || unauthenticated.keepsNewcomersWaiting();
      throttles.add(AcceptThrottle.impose(loop, listener, isBehind, new RoomOfPort(pending)));
    }
  }

  private final class RoomOfPort implements AcceptThrottle.Room {
    private final UnauthenticatedConnections pending;

    RoomOfPort(UnauthenticatedConnections pending) {
      this.pending = pending;
    }

    @Override
    public boolean toWait(int waiting) {
      return waiting < unauthenticated.capacityBytes() / BUDGET_BYTES_PER_WAITER
          && openFiles() < FileTable.MAX_CLIENTS - FILES_FOR_SIGN_IN;
    }

    @Override
    public boolean toHurry() {
      return pending.size() < UnauthenticatedConnections.MAX_CONNECTIONS / 4
          && unauthenticated.usedBytes() < unauthenticated.capacityBytes() / 4;
    }
  }

  private int openFiles() {
    return clients.size() + throttles.stream().mapToInt(AcceptThrottle::waiting).sum();
  }

  public void stopListening() {
    listeners.close();
  }

  /**
   * Closes every client's connection. Exiting would not do so while a thread is stuck in a frozen
   * disk.
   */
  public void closeClients() {
    List.copyOf(clients).forEach(Channel::close);
  }

  private void accept(
      Channel client, long fixedBytes, UnauthenticatedConnections pending, Protocol protocol) {
    client.config().setAllocator(ClientBuffers.INSTANCE);
    clients.add(client);
    client.closeFuture().addListener(_ -> clients.remove(client));
    if (wire instanceof Wire.Plain) {
      if (admit(client, fixedBytes)) {
        protocol.serve(
            client, () -> {}, authenticated.open(client).newMovingMeter(this::isOnControl));
      }
      return;
    }
    if (openFiles() > FileTable.MAX_CLIENTS) {
      Collections.max(pendingByPort, Comparator.comparingInt(UnauthenticatedConnections::size))
          .closeOldest("it has not signed in, and this node is out of open files");
    }
    pending.enter(client);
    ConnectionBudget.Account account = unauthenticated.open(client);
    account.charge(fixedBytes);
    wire.acceptClient(client, account);
    Runnable onSignIn =
        () -> {
          if (pending.leave(client) && admit(client, fixedBytes)) {
            account.charge(-fixedBytes);
            account.moveTo(authenticated);
          }
        };
    protocol.serve(client, onSignIn, account.newMovingMeter(this::isOnControl));
  }

  private boolean isOnControl() {
    return loop.equals(loop.loops().current());
  }

  /** Closes the client if there is no room for it. */
  private boolean admit(Channel client, long fixedBytes) {
    if (client.remoteAddress() instanceof InetSocketAddress from
        && served.admit(client, from.getAddress(), fixedBytes)) {
      return true;
    }
    crowded.give(served.connections());
    onNoRoom.run();
    CloseLog.abort(client, "this node has no room for more clients");
    return false;
  }
}
