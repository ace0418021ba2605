package dev.keelson.status;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.ArrayList;
import java.util.List;

/** Something that only one node can see, in words for the cluster's status. */
public record Notice(boolean degrades, String text) {
  private static final int GROUP_ROOM_PERCENT = 60;

  /** What a node has to say of its compaction, and of the room for its consumer groups. */
  public static List<Notice> of(int node, int uncompactableLogs, double groupFullness) {
    var notices = new ArrayList<Notice>();
    if (uncompactableLogs > 0) {
      String partitions = Words.count(uncompactableLogs, "partition");
      notices.add(
          new Notice(true, "node %d cannot compact %s (see its log)".formatted(node, partitions)));
    }
    long percent = Math.round(100 * groupFullness);
    if (percent >= GROUP_ROOM_PERCENT) {
      String text = "%d%% of the room for some consumer groups on node %d is in use";
      notices.add(new Notice(false, text.formatted(percent, node)));
    }
    return notices;
  }

  void write(Encoder out) {
    out.flag(degrades).text(text).end();
  }

  static Notice read(Decoder in) {
    return in.end(new Notice(in.flag(), in.text()));
  }
}
