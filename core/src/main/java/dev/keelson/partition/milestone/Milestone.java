package dev.keelson.partition.milestone;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;

/**
 * What a partition's leader knows of its stream.
 *
 * @param version of the metadata at which the stream may last have been opened to saved
 *     subscriptions, as by a restore or by new rules, or 0
 * @param partitions how many the stream has, or 0 if its keys have never moved between them
 */
public record Milestone(long version, int partitions) {
  public static final Milestone NONE = new Milestone(0, 0);

  public Encoder write(Encoder out) {
    return out.number(version).number(partitions).end();
  }

  public static Milestone read(Decoder in) {
    return in.end(new Milestone(in.number(), in.integer()));
  }
}
