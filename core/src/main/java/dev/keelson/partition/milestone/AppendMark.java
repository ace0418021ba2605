package dev.keelson.partition.milestone;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;

/**
 * How far a returned partition has been appended to this one. It is in the partition's own state,
 * so every backup and every survivor that has the mark has those messages too.
 *
 * @param originOffset where this partition ended then
 */
public record AppendMark(long returnedPartitionId, long appendedOffset, long originOffset) {
  public static final AppendMark NONE = new AppendMark(0, 0, 0);

  public Encoder write(Encoder out) {
    return out.number(returnedPartitionId).number(appendedOffset).number(originOffset).end();
  }

  public static AppendMark read(Decoder in) {
    return in.end(new AppendMark(in.number(), in.number(), in.number()));
  }
}
