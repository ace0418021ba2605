package dev.keelson.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.keelson.peer.Address;
import dev.keelson.peer.transport.Handshakes;
import dev.keelson.security.setup.Authority;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Speaks the protocol between nodes correctly, with whatever certificate it is given. */
record Impostor(Address peerPort, Path authorityFile) {
  /** The start of the node's answer, or nothing if it hung up. */
  String greet(Authority.@Nullable Issued identity) throws IOException, GeneralSecurityException {
    var keys =
        identity == null ? null : Tls.keyManagers(List.of(identity.certificate()), identity.key());
    var sockets = Tls.context(keys, Tls.trustIn(authorityFile)).getSocketFactory();
    ByteBuffer hello = Handshakes.whoIsThere();
    var frame = ByteBuffer.allocate(Integer.BYTES + hello.remaining());
    try (Socket socket = sockets.createSocket(peerPort.host(), peerPort.port())) {
      socket.getOutputStream().write(frame.putInt(hello.remaining()).put(hello).array());
      return heardOn(socket);
    } catch (SSLException | SocketException refused) {
      return "";
    }
  }

  static String heardOn(Socket socket) throws IOException {
    socket.setSoTimeout(KafkaWire.HANG_MILLIS);
    try {
      return new String(socket.getInputStream().readNBytes(8), ISO_8859_1);
    } catch (SocketException reset) {
      return "";
    }
  }
}
