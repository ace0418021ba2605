package dev.keelson.kafka.fetch;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.routing.Routing;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.FetchResponseData.NodeEndpoint;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the response to one fetch straight from its cursors, in two passes: one to size the frame
 * and one to fill it. It makes no object for a partition. {@code FetchEncodingTest} holds its bytes
 * equal to those of kafka-clients.
 */
final class FetchResponseWriter {
  /** A kept piece this large becomes a part of the frame as it is, so the loop never copies it. */
  private static final int MIN_SPLICE_BYTES = 16 << 10;

  private static final int LEADER_HINT_TAG = 1;
  private static final int LEADER_HINT_BYTES = 9;
  private static final int ADDRESSES_TAG = 0;

  /** A piece that belongs at {@code position} of the bytes that are written. */
  private record Splice(int position, ByteBuffer piece) {}

  private final FetchContext context;
  private final Call call;
  private final short version;
  private final boolean flexible;
  private final List<FetchCursor> cursors;
  private final List<NodeEndpoint> addresses = new ArrayList<>();
  private final List<Splice> splices = new ArrayList<>();

  private int topics;
  private int batchBytes;
  private int splicedBytes;

  /** Each of {@code cursors} has been told whether its batches go in this response. */
  FetchResponseWriter(FetchContext context, Call call, List<FetchCursor> cursors) {
    this.context = context;
    this.call = call;
    this.version = call.version();
    this.flexible = version >= FetchVersions.FLEXIBLE;
    this.cursors = cursors;
  }

  ByteBuf write(int sessionId) {
    int topicsBytes = measureTopics();
    ByteBuffer ending = ending();
    int frameBytes =
        3 * Integer.BYTES
            + (flexible ? 1 : 0)
            + (version >= FetchVersions.SESSIONS ? Short.BYTES + Integer.BYTES : 0)
            + lengthBytes(topics)
            + topicsBytes
            + batchBytes
            + ending.remaining();
    int writtenBytes = frameBytes - splicedBytes;
    ByteBuf written = call.allocator().ioBuffer(writtenBytes);
    try {
      ByteBuffer out = written.nioBuffer(0, writtenBytes).slice();
      out.putInt(frameBytes - Integer.BYTES).putInt(call.correlationId());
      putNoTags(out);
      out.putInt(call.chargeFetched(frameBytes));
      if (version >= FetchVersions.SESSIONS) {
        out.putShort(Errors.NONE.code()).putInt(sessionId);
      }
      putTopics(out);
      out.put(ending);
      if (out.hasRemaining()) {
        throw new IllegalStateException("a fetch response is shorter than it was measured to be");
      }
    } catch (RuntimeException e) {
      written.release();
      throw e;
    }
    written.writerIndex(writtenBytes);
    return splices.isEmpty() ? written : splice(written);
  }

  /** The bytes of all topics and partitions, without their batches. */
  private int measureTopics() {
    int tagsBytes = flexible ? 1 : 0;
    int fixedBytes =
        Integer.BYTES
            + Short.BYTES
            + (version >= FetchVersions.START_OFFSETS ? 3 : 2) * Long.BYTES
            + lengthBytes(0)
            + (version >= FetchVersions.RACKS ? Integer.BYTES : 0)
            + tagsBytes;
    int bytes = 0;
    for (int first = 0, end; first < cursors.size(); first = end) {
      end = endOfTopic(first);
      topics++;
      bytes += topicNameBytes(cursors.get(first).key) + lengthBytes(end - first) + tagsBytes;
      for (int i = first; i < end; i++) {
        FetchCursor cursor = cursors.get(i);
        bytes += fixedBytes + lengthBytes(cursor.sendingBytes()) + measureHint(cursor);
        measureBatches(cursor);
      }
    }
    return bytes;
  }

  private int topicNameBytes(FetchCursor.Key key) {
    if (version >= FetchVersions.TOPIC_IDS) {
      return 2 * Long.BYTES;
    }
    int length = ByteBufUtil.utf8Bytes(key.topic());
    return length + (flexible ? lengthBytes(length) : Short.BYTES);
  }

  private void measureBatches(FetchCursor cursor) {
    batchBytes += cursor.sendingBytes();
    call.session()
        .client()
        .fetched(cursor.topicName(), cursor.sendingMessages(), cursor.sendingBytes());
    KeptBatches kept = cursor.kept();
    if (kept != null && cursor.sendingBytes() > 0) {
      for (ByteBuffer piece : kept.pieces()) {
        splicedBytes += piece.remaining() >= MIN_SPLICE_BYTES ? piece.remaining() : 0;
      }
    }
  }

  private int measureHint(FetchCursor cursor) {
    LeaderAndEpoch hint = hintOf(cursor);
    if (hint == null) {
      return 0;
    }
    addAddress(context.routing().node(hint.node()));
    return 2 + LEADER_HINT_BYTES;
  }

  private void addAddress(@Nullable Node node) {
    if (version >= FetchVersions.LEADER_ADDRESSES
        && node != null
        && addresses.stream().noneMatch(address -> address.nodeId() == node.id())) {
      addresses.add(
          new NodeEndpoint()
              .setNodeId(node.id())
              .setHost(node.kafka().bareHost())
              .setPort(node.kafka().port())
              .setRack(Routing.rackOf(node)));
    }
  }

  private @Nullable LeaderAndEpoch hintOf(FetchCursor cursor) {
    return flexible && cursor.error() != Errors.NONE ? cursor.hint() : null;
  }

  /** The response's own tagged fields: the addresses of the leaders that it hints at. */
  private ByteBuffer ending() {
    return addresses.isEmpty() ? ByteBuffer.allocate(flexible ? 1 : 0) : taggedAddresses();
  }

  private ByteBuffer taggedAddresses() {
    var sizes = new ObjectSerializationCache();
    int bytes = lengthBytes(addresses.size());
    for (NodeEndpoint address : addresses) {
      bytes += address.size(sizes, version);
    }
    var out = ByteBuffer.allocate(2 + ByteUtils.sizeOfUnsignedVarint(bytes) + bytes);
    out.put((byte) 1).put((byte) ADDRESSES_TAG);
    ByteUtils.writeUnsignedVarint(bytes, out);
    putLength(out, addresses.size());
    addresses.forEach(address -> address.write(new ByteBufferAccessor(out), sizes, version));
    return out.flip();
  }

  /** Consecutive partitions of one topic are listed under it together. */
  private int endOfTopic(int first) {
    FetchCursor.Key key = cursors.get(first).key;
    int end = first + 1;
    while (end < cursors.size() && cursors.get(end).key.hasTopicOf(key)) {
      end++;
    }
    return end;
  }

  private void putTopics(ByteBuffer out) {
    putLength(out, topics);
    for (int first = 0, end; first < cursors.size(); first = end) {
      end = endOfTopic(first);
      putTopicName(out, cursors.get(first).key);
      putLength(out, end - first);
      for (int i = first; i < end; i++) {
        putPartition(out, cursors.get(i));
      }
      putNoTags(out);
    }
  }

  private void putTopicName(ByteBuffer out, FetchCursor.Key key) {
    if (version >= FetchVersions.TOPIC_IDS) {
      out.putLong(key.idHigh()).putLong(key.idLow());
      return;
    }
    byte[] name = key.topic().getBytes(UTF_8);
    if (flexible) {
      putLength(out, name.length);
    } else {
      out.putShort((short) name.length);
    }
    out.put(name);
  }

  private void putPartition(ByteBuffer out, FetchCursor cursor) {
    Errors error = cursor.error();
    boolean hasOffsets = error == Errors.NONE || error == Errors.OFFSET_OUT_OF_RANGE;
    long endOffset = hasOffsets ? cursor.endOffset() : -1;
    out.putInt(cursor.key.partition()).putShort(error.code());
    out.putLong(endOffset).putLong(cursor.stableOffset(endOffset));
    if (version >= FetchVersions.START_OFFSETS) {
      out.putLong(hasOffsets ? cursor.startOffset() : -1);
    }
    putLength(out, 0); // Aborted transactions.
    if (version >= FetchVersions.RACKS) {
      out.putInt(cursor.preferredReplica());
    }
    putLength(out, cursor.sendingBytes());
    if (cursor.sendingBytes() > 0) {
      putKept(out, cursor.kept());
      cursor.copyBorrowed(out);
      ByteBuffer ending = cursor.emptyEnding();
      if (ending != null) {
        out.put(ending.duplicate());
      }
    }
    LeaderAndEpoch hint = hintOf(cursor);
    if (hint == null) {
      putNoTags(out);
    } else {
      out.put((byte) 1).put((byte) LEADER_HINT_TAG).put((byte) LEADER_HINT_BYTES);
      out.putInt(hint.node()).putInt(hint.epoch());
      putNoTags(out);
    }
  }

  private void putKept(ByteBuffer out, @Nullable KeptBatches kept) {
    if (kept == null) {
      return;
    }
    for (ByteBuffer piece : kept.pieces()) {
      if (piece.remaining() >= MIN_SPLICE_BYTES) {
        splices.add(new Splice(out.position(), piece));
      } else {
        out.put(out.position(), piece, piece.position(), piece.remaining());
        out.position(out.position() + piece.remaining());
      }
    }
  }

  private ByteBuf splice(ByteBuf written) {
    CompositeByteBuf frame = call.allocator().compositeDirectBuffer(2 * splices.size() + 1);
    for (Splice splice : splices) {
      int before = splice.position() - written.readerIndex();
      if (before > 0) {
        frame.addComponent(true, written.readRetainedSlice(before));
      }
      frame.addComponent(true, Unpooled.wrappedBuffer(splice.piece()));
    }
    return frame.addComponent(true, written);
  }

  /** The size of the length of an array, or of bytes. */
  private int lengthBytes(int length) {
    return flexible ? ByteUtils.sizeOfUnsignedVarint(length + 1) : Integer.BYTES;
  }

  private void putLength(ByteBuffer out, int length) {
    if (flexible) {
      ByteUtils.writeUnsignedVarint(length + 1, out);
    } else {
      out.putInt(length);
    }
  }

  private void putNoTags(ByteBuffer out) {
    if (flexible) {
      out.put((byte) 0);
    }
  }
}
