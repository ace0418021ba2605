package dev.keelson.peer.health;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;

/**
 * What a node that has been sick asks of the peers that lead its partitions. See {@link Probation}.
 *
 * @param step changes whenever the node is ready for more
 * @param handBacks how many partitions each peer may hand back in this step; 0 while the node waits
 *     for a trial to begin
 */
public record Trial(int step, int handBacks) {
  void write(Encoder out) {
    out.number(step).number(handBacks).end();
  }

  static Trial read(Decoder in) {
    return in.end(new Trial(in.integer(), in.integer()));
  }
}
