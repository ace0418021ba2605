package dev.keelson.node;

import dev.keelson.peer.Address;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The ports that clients connect to: how many get in, how fast, and for how long as strangers. */
final class ClientPorts {
  /** What speaks a port's protocol. */
  interface Door {
    /** {@code onSignIn} is to be run when the client has shown who it is. */
    void serve(Channel channel, Runnable onSignIn);
  }

  private static final Logger LOG = LoggerFactory.getLogger(ClientPorts.class);

  private final EventLoop loop;
  private final Wire wire;
  private final long maxClients;
  private final List<Channel> listeners = new ArrayList<>();
  private final RareWarning crowded;
  private final Set<Channel> clients = new HashSet<>();

  ClientPorts(EventLoop loop, Wire wire, Memory memory) {
    this.loop = loop;
    this.wire = wire;
    this.crowded =
        new RareWarning(
            loop,
            LOG,
            "Refusing clients beyond {}. Raise --memory and the limit on open files, or add nodes.");
    this.maxClients =
        Math.min(memory.maxClients(wire instanceof Wire.Encrypted), FileTable.MAX_CLIENTS);
    FileTable.makeRoomFor(maxClients);
  }

  void open(Address address, String flag, Door door) {
    var lobby = new Lobby(loop, Lobby.MAX_STRANGERS);
    Channel listener = Listener.bind(loop, address, flag, client -> accept(client, lobby, door));
    listeners.add(listener);
    if (wire instanceof Wire.Encrypted encrypted) {
      AcceptPace.impose(loop, listener, encrypted.forClients());
    }
  }

  void stopListening() {
    listeners.forEach(Channel::close);
  }

  /** Exiting would not close them, while a thread is stuck in a frozen disk. */
  void closeClients() {
    List.copyOf(clients).forEach(Channel::close);
  }

  private void accept(Channel client, Lobby lobby, Door door) {
    if (clients.size() >= maxClients) {
      crowded.give(maxClients);
      client.close();
      return;
    }
    clients.add(client);
    client.closeFuture().addListener(_ -> clients.remove(client));
    if (wire instanceof Wire.Encrypted) {
      lobby.enter(client);
    }
    wire.acceptClient(client);
    door.serve(client, () -> lobby.leave(client));
  }
}
