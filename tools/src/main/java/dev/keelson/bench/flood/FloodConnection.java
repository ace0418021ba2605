package dev.keelson.bench.flood;

import dev.keelson.peer.Address;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;

/** Sends one request again and again, as fast as the socket takes it, and counts the answers. */
final class FloodConnection implements AutoCloseable {
  /** What all connections of a flood have achieved. The bytes are those of both directions. */
  record Counts(LongAdder served, LongAdder servedBytes, LongAdder refused, LongAdder dropped) {
    Counts() {
      this(new LongAdder(), new LongAdder(), new LongAdder(), new LongAdder());
    }
  }

  private static final int WRITE_BYTES = 64 << 10;
  private static final String LENGTH_HEADER = "content-length:";

  private final Flood.Kind kind;
  private final byte[] request;
  private final Counts counts;
  private final Socket socket;
  private byte[] answer = new byte[0];

  FloodConnection(Address node, Flood.Kind kind, byte[] request, Counts counts) throws IOException {
    this.kind = kind;
    this.request = request;
    this.counts = counts;
    socket = new Socket(node.host(), node.port());
    socket.setTcpNoDelay(true);
    Thread.ofPlatform().daemon().name("flood-write").start(this::write);
    Thread.ofPlatform().daemon().name("flood-read").start(this::read);
  }

  private void write() {
    byte[] requests = request;
    if (request.length < WRITE_BYTES) {
      var many = ByteBuffer.allocate(WRITE_BYTES - WRITE_BYTES % request.length);
      while (many.hasRemaining()) {
        many.put(request);
      }
      requests = many.array();
    }
    try {
      while (true) {
        socket.getOutputStream().write(requests);
      }
    } catch (IOException _) {
      // The reader finds the socket closed too, and counts that.
    }
  }

  private void read() {
    try {
      var in = new DataInputStream(new BufferedInputStream(socket.getInputStream(), WRITE_BYTES));
      while (true) {
        int answerBytes = kind.isHttp() ? readHttp(in) : readKafka(in);
        if (answerBytes < 0) {
          counts.refused.increment();
        } else {
          counts.served.increment();
          counts.servedBytes.add((long) request.length + answerBytes);
        }
      }
    } catch (IOException _) {
      if (!socket.isClosed()) {
        counts.dropped.increment();
      }
    }
  }

  /** Returns the answer's length, or -1 if it is a refusal. */
  private int readKafka(DataInputStream in) throws IOException {
    int length = in.readInt();
    if (answer.length < length) {
      answer = new byte[length];
    }
    in.readFully(answer, 0, length);
    var body = ByteBuffer.wrap(answer, Integer.BYTES, length - Integer.BYTES);
    return FloodRequests.wasServed(kind, body) ? length : -1;
  }

  /** As {@link #readKafka}. */
  private static int readHttp(DataInputStream in) throws IOException {
    boolean served = readLine(in).contains(" 200 ");
    int length = 0;
    for (String header = readLine(in); !header.isEmpty(); header = readLine(in)) {
      if (header.toLowerCase(Locale.ROOT).startsWith(LENGTH_HEADER)) {
        length = Integer.parseInt(header.substring(LENGTH_HEADER.length()).strip());
      }
    }
    in.skipNBytes(length);
    return served ? length : -1;
  }

  private static String readLine(DataInputStream in) throws IOException {
    var line = new StringBuilder();
    for (int next; (next = in.readUnsignedByte()) != '\n'; ) {
      line.append((char) next);
    }
    return line.toString().strip();
  }

  /** Resets the connection, so that the node is left none of the requests that wait in it. */
  @Override
  public void close() throws IOException {
    socket.setSoLinger(true, 0);
    socket.close();
  }
}
