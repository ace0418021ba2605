package dev.keelson.status.streams;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;

/**
 * Those of one node's replicas that are not as usual, as their partitions' leaders see them.
 *
 * @param behind up, and not caught up for two seconds
 * @param replaced without a vote, which a spare has
 * @param spares the spares that the node holds, whether they vote or not
 */
public record ReplicaTally(int behind, int replaced, int spares) {
  public static final ReplicaTally NONE = new ReplicaTally(0, 0, 0);

  public ReplicaTally plus(ReplicaTally other) {
    return new ReplicaTally(
        behind + other.behind, replaced + other.replaced, spares + other.spares);
  }

  public void write(Encoder out) {
    out.number(behind).number(replaced).number(spares).end();
  }

  public static ReplicaTally read(Decoder in) {
    return in.end(new ReplicaTally(in.integer(), in.integer(), in.integer()));
  }
}
