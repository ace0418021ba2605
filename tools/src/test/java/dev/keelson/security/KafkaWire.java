package dev.keelson.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.peer.Address;
import dev.keelson.security.client.ClientAccess;
import dev.keelson.security.client.ScramClient;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.RequestUtils;

/** A TLS connection on which a test can send any Kafka request at any stage of signing in. */
final class KafkaWire implements AutoCloseable {
  static final int HANG_MILLIS = 60_000;

  final SSLSocket socket;
  private final ClientAccess access;

  KafkaWire(Address node, ClientAccess access) throws IOException {
    this(node, access, access.sslContext());
  }

  KafkaWire(Address node, ClientAccess access, SSLContext tls) throws IOException {
    this.access = access;
    socket = (SSLSocket) tls.getSocketFactory().createSocket(node.host(), node.port());
    socket.setSoTimeout(HANG_MILLIS);
    socket.setTcpNoDelay(true);
  }

  static KafkaWire signedIn(Address node, ClientAccess access) throws IOException {
    var wire = new KafkaWire(node, access);
    assertThat(wire.signIn().errorCode()).as("%s signs in", access).isZero();
    return wire;
  }

  /** Goes as far as the server's challenge. */
  byte[] challenge(byte[] firstMessage) throws IOException {
    call(new SaslHandshakeRequestData().setMechanism(ClientAccess.MECHANISM), 1);
    return prove(firstMessage).authBytes();
  }

  SaslAuthenticateResponseData signIn() throws IOException {
    var scram = new ScramClient(access);
    byte[] first = scram.firstMessage();
    return prove(scram.finalMessage(first, challenge(first)));
  }

  SaslAuthenticateResponseData prove(byte[] message) throws IOException {
    return (SaslAuthenticateResponseData)
        call(new SaslAuthenticateRequestData().setAuthBytes(message), 2);
  }

  ApiMessage call(ApiMessage request) throws IOException {
    return call(request, request.lowestSupportedVersion());
  }

  void send(ApiMessage request, int version) throws IOException {
    socket.getOutputStream().write(frame(request, version));
  }

  static byte[] frame(ApiMessage request, int version) {
    ApiKeys api = ApiKeys.forId(request.apiKey());
    var header =
        new RequestHeaderData().setRequestApiKey(api.id).setRequestApiVersion((short) version);
    ByteBuffer body =
        RequestUtils.serialize(
            header, api.requestHeaderVersion((short) version), request, (short) version);
    var frame = ByteBuffer.allocate(Integer.BYTES + body.remaining());
    return frame.putInt(body.remaining()).put(body).array();
  }

  /** Throws if the node closes the connection instead of answering. */
  ApiMessage call(ApiMessage request, int version) throws IOException {
    send(request, version);
    ApiKeys api = ApiKeys.forId(request.apiKey());
    var in = new DataInputStream(socket.getInputStream());
    var answer = new ByteBufferAccessor(ByteBuffer.wrap(in.readNBytes(in.readInt())));
    new ResponseHeaderData().read(answer, api.responseHeaderVersion((short) version));
    ApiMessage response = api.messageType.newResponse();
    response.read(answer, (short) version);
    return response;
  }

  /** Closes the connection, and waits for nothing from the node. */
  void hangUp() throws IOException {
    socket.setSoTimeout(1);
    socket.close();
  }

  /** Changes the keys in both directions, as TLS 1.3 does after many gigabytes. */
  void updateKeys() throws IOException {
    socket.startHandshake();
  }

  /** Waits for the node to close the connection. */
  void awaitEnd() throws IOException {
    assertThat(socket.getInputStream().read()).isEqualTo(-1);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
