package dev.keelson.partition.window;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;

/**
 * Whose a lock is. Only the same holder can acknowledge the job.
 *
 * @param id drawn at random by the door: for each of Kafka's share sessions, and for each take over
 *     HTTP, which must not share it with another take. So a late request of an earlier session or
 *     take matches no lock.
 * @param node the only node through which it can acknowledge, or {@link #ANY_NODE}. If that node
 *     dies or starts again, the locks end.
 */
public record Holder(long id, int node) {
  public static final int ANY_NODE = -1;

  public Encoder write(Encoder out) {
    return out.bits(id).number(node);
  }

  public static Holder read(Decoder in) {
    return new Holder(in.bits(), in.integer());
  }
}
