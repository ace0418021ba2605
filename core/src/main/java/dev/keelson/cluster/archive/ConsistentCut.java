package dev.keelson.cluster.archive;

import dev.keelson.partition.archive.Stamp;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.Map;
import java.util.TreeMap;

/**
 * A restore point of each partition that had had transactions, from one instant at which no marker
 * was on its way. So each transaction has its markers in all of them, or in none.
 *
 * @param version the metadata's at that instant, which orders it among the commits that release
 *     0.5.0 has kept for deleted streams
 * @param keepers names the coordinators, if all had begun to keep {@link CommittedPartitions}; or 0
 */
record ConsistentCut(long wallMillis, Map<Long, Stamp> points, long version, long keepers) {
  Encoder write(Encoder out) {
    return writePoints(out.number(wallMillis), points)
        .ignorable(1, version, 0L, out::number)
        .ignorable(2, keepers, 0L, out::bits)
        .end();
  }

  static ConsistentCut read(Decoder in) {
    return in.end(
        new ConsistentCut(
            in.number(), readPoints(in), in.tagged(1, in::number, 0L), in.tagged(2, in::bits, 0L)));
  }

  static Encoder writePoints(Encoder out, Map<Long, Stamp> points) {
    return out.list(
        points.entrySet(),
        each -> {
          Stamp stamp = each.getValue();
          out.number(each.getKey())
              .number(stamp.history())
              .number(stamp.term())
              .number(stamp.count());
        });
  }

  static Map<Long, Stamp> readPoints(Decoder in) {
    var points = new TreeMap<Long, Stamp>();
    in.list(() -> Map.entry(in.number(), new Stamp(in.number(), in.number(), in.number())))
        .forEach(each -> points.put(each.getKey(), each.getValue()));
    return points;
  }
}
