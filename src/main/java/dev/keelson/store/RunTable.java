package dev.keelson.store;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Where each segment's bytes lie in the files of a {@link SortedLog}. The caller locks it. */
final class RunTable {
  /** Bytes of a segment from {@code position} on, which lie together in a shared file. */
  record Run(String segment, long position, int length, int file, long offset) {
    long end() {
      return position + length;
    }

    Run between(long from, long to) {
      return new Run(segment, from, (int) (to - from), file, offset + from - position);
    }
  }

  private static final int RUN_BYTES = 24;

  private final Map<String, NavigableMap<Long, Run>> segments = new TreeMap<>();
  private final Map<Integer, Long> liveBytes = new TreeMap<>();

  Set<String> names() {
    return segments.keySet();
  }

  long liveBytes(int file) {
    return liveBytes.getOrDefault(file, 0L);
  }

  long size(String segment) {
    NavigableMap<Long, Run> runs = segments.get(segment);
    return runs == null ? 0 : runs.lastEntry().getValue().end();
  }

  /** The runs that overlap a range, uncut. */
  List<Run> find(String segment, long from, long to) {
    NavigableMap<Long, Run> runs = segments.get(segment);
    if (runs == null) {
      return List.of();
    }
    Long first = runs.floorKey(from);
    List<Run> found = new ArrayList<>(runs.subMap(first == null ? from : first, to).values());
    found.removeIf(run -> run.end() <= from);
    return found;
  }

  /** Sorted by segment and position. */
  List<Run> inFile(int file) {
    return segments.values().stream()
        .flatMap(runs -> runs.values().stream())
        .filter(run -> run.file() == file)
        .toList();
  }

  boolean contains(Run run) {
    return find(run.segment(), run.position(), run.end()).contains(run);
  }

  /** Takes the place of whatever it overlaps. */
  void put(Run run) {
    NavigableMap<Long, Run> runs = segments.computeIfAbsent(run.segment(), _ -> new TreeMap<>());
    for (Run old : find(run.segment(), run.position(), run.end())) {
      runs.remove(old.position());
      liveBytes.merge(old.file(), (long) -old.length(), Long::sum);
      if (old.position() < run.position()) {
        add(runs, old.between(old.position(), run.position()));
      }
      if (old.end() > run.end()) {
        add(runs, old.between(run.end(), old.end()));
      }
    }
    add(runs, run);
  }

  private void add(Map<Long, Run> runs, Run run) {
    runs.put(run.position(), run);
    liveBytes.merge(run.file(), (long) run.length(), Long::sum);
  }

  void remove(String segment) {
    for (Run run : find(segment, 0, Long.MAX_VALUE)) {
      liveBytes.merge(run.file(), (long) -run.length(), Long::sum);
    }
    segments.remove(segment);
  }

  ByteBuffer encode() {
    int size = Integer.BYTES;
    for (var segment : segments.entrySet()) {
      size += 2 * Integer.BYTES + segment.getKey().length() + RUN_BYTES * segment.getValue().size();
    }
    ByteBuffer out = ByteBuffer.allocate(size);
    segments.forEach(
        (name, runs) -> {
          out.putInt(name.length()).put(name.getBytes(StandardCharsets.US_ASCII));
          out.putInt(runs.size());
          for (Run run : runs.values()) {
            out.putLong(run.position()).putInt(run.length());
            out.putInt(run.file()).putLong(run.offset());
          }
        });
    return out.putInt(Checksum.of(out, 0, out.position())).flip();
  }

  /** A damaged table adds nothing, so every segment is then found missing, and is repaired. */
  void load(ByteBuffer in) {
    int end = in.limit() - Integer.BYTES;
    if (end < 0 || in.getInt(end) != Checksum.of(in, 0, end)) {
      return;
    }
    while (in.position() < end) {
      byte[] bytes = new byte[in.getInt()];
      in.get(bytes);
      String name = new String(bytes, StandardCharsets.US_ASCII);
      for (int left = in.getInt(); left > 0; left--) {
        put(new Run(name, in.getLong(), in.getInt(), in.getInt(), in.getLong()));
      }
    }
  }
}
