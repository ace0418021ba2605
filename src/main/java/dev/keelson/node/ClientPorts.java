package dev.keelson.node;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.keelson.peer.Address;
import io.netty.channel.Channel;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The ports that clients connect to: how many get in, how fast, and for how long as strangers. */
final class ClientPorts {
  /** What speaks a port's protocol. */
  interface Door {
    /** {@code onSignIn} is to be run when the client has shown who it is. */
    void serve(Channel channel, Runnable onSignIn);
  }

  private static final Logger log = LoggerFactory.getLogger(ClientPorts.class);

  /** Kept from clients, who could otherwise leave the store unable to open a file. */
  private static final long RESERVED_FILES = 2_048;

  private final EventLoop loop;
  private final Wire wire;
  private final long maxClients;
  private final List<Channel> listeners = new ArrayList<>();
  private final RareWarning crowded;
  private int clients;

  ClientPorts(EventLoop loop, Wire wire, Memory memory) {
    this.loop = loop;
    this.wire = wire;
    this.crowded =
        new RareWarning(
            loop,
            log,
            "Refusing clients beyond {}. Raise --memory and the limit on open files, or add nodes.");
    long files = maxOpenFiles();
    this.maxClients =
        Math.min(
            memory.maxClients(wire instanceof Wire.Encrypted),
            Math.max(files / 2, files - RESERVED_FILES));
  }

  void open(Address address, String flag, Door door) {
    var lobby = new Lobby(loop);
    Channel listener = Listener.bind(loop, address, flag, client -> accept(client, lobby, door));
    listeners.add(listener);
    if (wire instanceof Wire.Encrypted encrypted) {
      AcceptPace.impose(loop, listener, encrypted.forClients());
    }
  }

  void close() {
    listeners.forEach(Channel::close);
  }

  private void accept(Channel client, Lobby lobby, Door door) {
    if (clients >= maxClients) {
      crowded.give(maxClients);
      client.close();
      return;
    }
    clients++;
    client.closeFuture().addListener(_ -> clients--);
    if (wire instanceof Wire.Encrypted) {
      lobby.enter(client);
    }
    wire.acceptClient(client);
    door.serve(client, () -> lobby.leave(client));
  }

  private static long maxOpenFiles() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
        ? unix.getMaxFileDescriptorCount()
        : Long.MAX_VALUE;
  }
}
