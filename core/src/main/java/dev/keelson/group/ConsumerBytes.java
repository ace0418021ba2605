package dev.keelson.group;

import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.message.ConsumerProtocolAssignment;
import org.apache.kafka.common.protocol.ByteBufferAccessor;

/**
 * Reads the subscriptions and assignments that consumers exchange in the classic protocol. A client
 * may put any bytes there, and what cannot be read counts as empty.
 */
public final class ConsumerBytes {
  /** The protocol type of a group whose members are consumers, and not, say, Connect's workers. */
  public static final String PROTOCOL_TYPE = "consumer";

  private ConsumerBytes() {}

  /** Every version of an assignment starts as version 0 does. */
  public static List<ConsumerProtocolAssignment.TopicPartition> assignment(byte[] bytes) {
    try {
      var in = new ByteBufferAccessor(ByteBuffer.wrap(bytes).position(Short.BYTES));
      return List.copyOf(new ConsumerProtocolAssignment(in, (short) 0).assignedPartitions());
    } catch (RuntimeException notAnAssignment) {
      return List.of();
    }
  }
}
