package dev.keelson.kafka.network;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.List;
import java.util.function.IntFunction;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the commonest of all responses, that to a publish which was saved. The encoder of
 * kafka-clients fills an identity hash table for each response, which was a twentieth of a busy
 * node's work. {@code ProduceResponseFramesTest} holds the bytes of the two equal.
 */
final class ProduceResponseFrames {
  private static final int START_OFFSETS = 5;
  private static final int RECORD_ERRORS = 8;
  private static final int FLEXIBLE = 9;
  private static final int TOPIC_IDS = 13;

  /** Up to here a compact length takes one byte. */
  private static final int MAX_LENGTH = 126;

  // The most that any version takes, without the topics' names.
  private static final int MAX_FRAME_BYTES = 16;
  private static final int MAX_TOPIC_BYTES = 18;
  private static final int MAX_PARTITION_BYTES = 36;

  private ProduceResponseFrames() {}

  /** Null for a response with an error or a long list, which is left to kafka-clients. */
  static @Nullable ByteBuf tryEncode(
      IntFunction<ByteBuf> allocator,
      int correlationId,
      ProduceResponseData response,
      short version) {
    int maxBytes = maxBytes(response);
    if (maxBytes < 0) {
      return null;
    }
    boolean flexible = version >= FLEXIBLE;
    ByteBuf out = allocator.apply(maxBytes).writeInt(0).writeInt(correlationId);
    writeNoTags(out, flexible);
    writeLength(out, response.responses().size(), flexible);
    for (TopicProduceResponse topic : response.responses()) {
      writeName(out, topic, version);
      List<PartitionProduceResponse> partitions = topic.partitionResponses();
      writeLength(out, partitions.size(), flexible);
      for (int i = 0; i < partitions.size(); i++) {
        writePartition(out, partitions.get(i), version);
      }
      writeNoTags(out, flexible);
    }
    out.writeInt(response.throttleTimeMs());
    writeNoTags(out, flexible);
    return out.setInt(0, out.writerIndex() - Frames.LENGTH_BYTES);
  }

  /** A bound on the frame's size, or -1 if this class cannot encode it. */
  private static int maxBytes(ProduceResponseData response) {
    if (response.responses().size() > MAX_LENGTH) {
      return -1;
    }
    int bytes = MAX_FRAME_BYTES;
    for (TopicProduceResponse topic : response.responses()) {
      int nameBytes = ByteBufUtil.utf8Bytes(topic.name());
      List<PartitionProduceResponse> partitions = topic.partitionResponses();
      if (nameBytes > MAX_LENGTH || partitions.size() > MAX_LENGTH) {
        return -1;
      }
      for (int i = 0; i < partitions.size(); i++) {
        if (partitions.get(i).errorCode() != 0) {
          return -1;
        }
      }
      bytes += MAX_TOPIC_BYTES + nameBytes + MAX_PARTITION_BYTES * partitions.size();
    }
    return bytes;
  }

  private static void writeName(ByteBuf out, TopicProduceResponse topic, short version) {
    if (version >= TOPIC_IDS) {
      out.writeLong(topic.topicId().getMostSignificantBits());
      out.writeLong(topic.topicId().getLeastSignificantBits());
      return;
    }
    int bytes = ByteBufUtil.utf8Bytes(topic.name());
    if (version >= FLEXIBLE) {
      out.writeByte(bytes + 1);
    } else {
      out.writeShort(bytes);
    }
    ByteBufUtil.reserveAndWriteUtf8(out, topic.name(), bytes);
  }

  private static void writePartition(
      ByteBuf out, PartitionProduceResponse partition, short version) {
    out.writeInt(partition.index()).writeShort(partition.errorCode());
    out.writeLong(partition.baseOffset()).writeLong(partition.logAppendTimeMs());
    if (version >= START_OFFSETS) {
      out.writeLong(partition.logStartOffset());
    }
    // No record errors, no message, and in a flexible version no tagged fields.
    if (version >= FLEXIBLE) {
      out.writeByte(1).writeByte(0).writeByte(0);
    } else if (version >= RECORD_ERRORS) {
      out.writeInt(0).writeShort(-1);
    }
  }

  private static void writeLength(ByteBuf out, int length, boolean flexible) {
    if (flexible) {
      out.writeByte(length + 1);
    } else {
      out.writeInt(length);
    }
  }

  private static void writeNoTags(ByteBuf out, boolean flexible) {
    if (flexible) {
      out.writeByte(0);
    }
  }
}
