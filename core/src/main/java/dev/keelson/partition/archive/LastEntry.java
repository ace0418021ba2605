package dev.keelson.partition.archive;

import dev.keelson.archive.Bucket;
import java.io.IOException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Where a replica's log ended when its stream was deleted. An empty object's name records it. */
record LastEntry(long term, long index) {
  private static final String PREFIX = "last";
  private static final Pattern NAME = Pattern.compile(PREFIX + "-([0-9a-f]{16})".repeat(3));

  /** Blocks. */
  void put(long member, Bucket bucket, String folder) throws IOException {
    bucket.put(folder + RestorePoint.NONE_YET, List.of());
    bucket.put(folder + PREFIX + "-%016x-%016x-%016x".formatted(member, term, index), List.of());
  }

  /** Blocks. */
  static Map<Long, LastEntry> byMemberIn(Bucket bucket, String folder) throws IOException {
    var all = new HashMap<Long, LastEntry>();
    for (String name : bucket.listAll(folder, PREFIX)) {
      Matcher parts = NAME.matcher(name);
      if (parts.matches()) {
        all.put(number(parts, 1), new LastEntry(number(parts, 2), number(parts, 3)));
      }
    }
    return all;
  }

  private static long number(Matcher parts, int group) {
    return HexFormat.fromHexDigitsToLong(parts.group(group));
  }

  /** Compares as Raft compares logs in an election. */
  boolean hasReached(LastEntry other) {
    return term > other.term || (term == other.term && index >= other.index);
  }
}
