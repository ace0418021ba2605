package dev.keelson.partition;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.List;

/**
 * Asks the best whole replica of a partition that has no leader to copy what follows its log in
 * others. Those are more up to date, but cannot survive a recovery because they lack history, as a
 * spare does.
 *
 * @param receiver the whole replica's member id
 * @param donors the others' member ids, with the most up-to-date last. One may bridge the gap to
 *     the next.
 */
public record LogJoin(long partitionId, long receiver, List<Long> donors) {
  /** The first that has it. */
  public static final int WIRE_VERSION = 8;

  public Encoder write(Encoder out) {
    return out.number(partitionId).bits(receiver).list(donors, out::bits).end();
  }

  public static LogJoin read(Decoder in) {
    return in.end(new LogJoin(in.number(), in.bits(), in.list(in::bits)));
  }
}
