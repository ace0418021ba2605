package dev.keelson.partition.milestone;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;

/**
 * What a partition's leader knows of its stream.
 *
 * @param partitions how many the stream has, or 0 if its keys have never moved between them
 */
public record Milestone(int partitions) {
  public static final Milestone NONE = new Milestone(0);

  /** The first number is not used. Release 0.5.0 puts the version of the access rules there. */
  public Encoder write(Encoder out) {
    return out.number(0).number(partitions).end();
  }

  public static Milestone read(Decoder in) {
    in.number();
    return in.end(new Milestone(in.integer()));
  }
}
