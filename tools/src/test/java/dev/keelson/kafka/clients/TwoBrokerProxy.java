package dev.keelson.kafka.clients;

import dev.keelson.peer.Address;
import dev.keelson.record.RecordBatches;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;

/**
 * Shows a client one node as two brokers, of which either can be named the leader. To the client
 * that is a hand-off, after which the old leader forwards. Produce requests and their answers can
 * be held back, so that a test decides in which order they arrive.
 */
final class TwoBrokerProxy implements AutoCloseable {
  private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");

  private final Queue<Closeable> sockets = new ConcurrentLinkedQueue<>();
  private final Address node;
  private volatile int leader = 1;

  /** The producer epochs of all the batches that have been sent. */
  final Set<Short> epochs = ConcurrentHashMap.newKeySet();

  final Broker first;
  final Broker second;

  TwoBrokerProxy(Address node) throws IOException {
    this.node = node;
    first = new Broker(1);
    second = new Broker(2);
  }

  void nameAsLeader(Broker broker) {
    leader = broker.id;
  }

  @Override
  public void close() throws IOException {
    for (Closeable socket : sockets) {
      socket.close();
    }
  }

  /** One direction of one broker's traffic. */
  static final class Gate {
    private record Frame(OutputStream to, byte[] bytes, boolean isProduce) {}

    private final List<Frame> held = new ArrayList<>();
    private boolean holding;

    /** Keeps the next Produce frame, and all that follow it. */
    synchronized void hold() {
      holding = true;
    }

    synchronized void awaitHeld(int produceFrames) throws InterruptedException {
      while (held.stream().filter(Frame::isProduce).count() < produceFrames) {
        wait();
      }
    }

    synchronized void release() throws IOException {
      holding = false;
      for (Frame frame : held) {
        write(frame);
      }
      held.clear();
    }

    private synchronized void pass(Socket to, byte[] bytes, RequestHeader request)
        throws IOException {
      var frame = new Frame(to.getOutputStream(), bytes, request.apiKey() == ApiKeys.PRODUCE);
      if (holding && (frame.isProduce || !held.isEmpty())) {
        held.add(frame);
        notifyAll();
      } else {
        write(frame);
      }
    }

    private static void write(Frame frame) throws IOException {
      int length = frame.bytes.length;
      frame.to.write(ByteBuffer.allocate(4 + length).putInt(length).put(frame.bytes).array());
    }
  }

  private interface Step {
    void run() throws IOException;
  }

  /** One port. */
  final class Broker {
    final int id;
    final Gate requests = new Gate();
    final Gate answers = new Gate();
    private final ServerSocket listener = new ServerSocket(0, 50, LOOPBACK);

    private Broker(int id) throws IOException {
      this.id = id;
      sockets.add(listener);
      repeatUntilClosed(() -> connect(listener.accept()));
    }

    String address() {
      return LOOPBACK.getHostAddress() + ":" + listener.getLocalPort();
    }

    private void connect(Socket client) throws IOException {
      var server = new Socket(node.host(), node.port());
      sockets.addAll(List.of(client, server));
      var unanswered = new ConcurrentLinkedQueue<RequestHeader>();
      repeatUntilClosed(
          () -> {
            byte[] request = read(client);
            RequestHeader header = inspect(ByteBuffer.wrap(request));
            unanswered.add(header);
            requests.pass(server, request, header);
          });
      repeatUntilClosed(
          () -> {
            byte[] answer = read(server);
            RequestHeader header = unanswered.remove();
            boolean isMetadata = header.apiKey() == ApiKeys.METADATA;
            answers.pass(client, isMetadata ? rewrite(answer, header) : answer, header);
          });
    }
  }

  private RequestHeader inspect(ByteBuffer request) {
    RequestHeader header = RequestHeader.parse(request);
    if (header.apiKey() == ApiKeys.PRODUCE) {
      new ProduceRequestData(new ByteBufferAccessor(request), header.apiVersion())
          .topicData().stream()
              .flatMap(topic -> topic.partitionData().stream())
              .map(partition -> ((MemoryRecords) partition.records()).buffer())
              .forEach(batch -> epochs.add(RecordBatches.view(batch).producerEpoch()));
    }
    return header;
  }

  private byte[] rewrite(byte[] answer, RequestHeader request) {
    short version = request.apiVersion();
    short headerVersion = ApiKeys.METADATA.responseHeaderVersion(version);
    var in = new ByteBufferAccessor(ByteBuffer.wrap(answer));
    var header = new ResponseHeaderData(in, headerVersion);
    var metadata = new MetadataResponseData(in, version);
    // With no cluster ID the client does not ask the node to confirm that it is either broker.
    metadata.setClusterId(null);
    metadata.brokers().clear();
    for (Broker broker : List.of(first, second)) {
      metadata
          .brokers()
          .add(
              new MetadataResponseBroker()
                  .setNodeId(broker.id)
                  .setHost(LOOPBACK.getHostAddress())
                  .setPort(broker.listener.getLocalPort()));
    }
    metadata.topics().forEach(topic -> topic.partitions().forEach(p -> p.setLeaderId(leader)));
    ByteBuffer out = RequestUtils.serialize(header, headerVersion, metadata, version);
    byte[] bytes = new byte[out.remaining()];
    out.get(bytes);
    return bytes;
  }

  private static byte[] read(Socket socket) throws IOException {
    var in = new DataInputStream(socket.getInputStream());
    byte[] frame = new byte[in.readInt()];
    in.readFully(frame);
    return frame;
  }

  private static void repeatUntilClosed(Step step) {
    Thread.startVirtualThread(
        () -> {
          try {
            while (true) {
              step.run();
            }
          } catch (IOException _) {
            // One end has closed, which is how every connection ends.
          }
        });
  }
}
