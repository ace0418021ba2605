package dev.keelson.partition.window;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.List;
import java.util.Map;

/**
 * All that a leader did to one group's window in one cycle. It is one entry in the log.
 *
 * @param requests the IDs of the requests that it carries out, by which a retry is recognized
 */
public record WindowChange(String group, List<Long> requests, List<WindowEdit> edits) {
  public void applyTo(Map<String, QueueWindow> windows, long nowMillis) {
    QueueWindow before = windows.get(group);
    QueueWindow window = before;
    for (WindowEdit edit : edits) {
      window =
          QueueWindow.after(
              edit instanceof WindowEdit.Run run ? run.appliedAt(nowMillis) : edit, window);
    }
    if (window == null) {
      windows.remove(group);
    } else if (!window.equals(before)) {
      windows.put(group, window);
    }
  }

  public Encoder write(Encoder out) {
    return out.text(group).list(requests, out::bits).list(edits, edit -> edit.write(out)).end();
  }

  public static WindowChange read(Decoder in) {
    return in.end(
        new WindowChange(in.text(), in.list(in::bits), in.list(() -> WindowEdit.read(in))));
  }
}
