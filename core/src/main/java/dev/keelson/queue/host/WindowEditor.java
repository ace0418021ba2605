package dev.keelson.queue.host;

import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.window.QueueWindow;
import dev.keelson.partition.window.WindowChange;
import dev.keelson.partition.window.WindowEdit;
import dev.keelson.partition.window.WindowEdit.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A leader's copy of a window, which is always as the whole log has it, committed or not. So edits
 * may be made only while the log is ready, and {@link #append} must follow in the same task.
 */
final class WindowEditor {
  private final String group;
  private final LeaderHandle leadership;
  private final List<WindowEdit> edits = new ArrayList<>();
  private final List<Long> requests = new ArrayList<>();
  private @Nullable QueueWindow window;
  private long appends;

  /** Whether the wait for the last change was given up. Only a later commit settles that. */
  private boolean isInDoubt;

  /** Those who wait for the last change, or null if that has had its answer. */
  private @Nullable List<Consumer<Boolean>> onLastCommit;

  WindowEditor(String group, LeaderHandle leadership, @Nullable QueueWindow window) {
    this.group = group;
    this.leadership = leadership;
    this.window = window;
  }

  /** Null if there is no queue. It is another object once the start has been moved. */
  @Nullable QueueWindow window() {
    return window;
  }

  void edit(WindowEdit edit) {
    WindowEdit whole = edit;
    if (edit instanceof Run next
        && !edits.isEmpty()
        && edits.getLast() instanceof Run last
        && last.isFollowedBy(next)) {
      edits.removeLast();
      whole = last.between(last.first(), next.end());
    }
    edits.add(whole);
    window = QueueWindow.after(whole, window);
  }

  /** The next change will name the request. There will be one, even without edits. */
  void noteRequest(long id) {
    requests.add(id);
  }

  boolean hasCarriedOut(long request) {
    return requests.contains(request) || leadership.queues().hasCarriedOut(request);
  }

  /**
   * Appends the edits as one entry. {@code done} gets true once all that was decided up to now is
   * certain: a commit shows that this node still led, just as a ReadIndex does.
   */
  void append(Consumer<Boolean> done) {
    var change = new WindowChange(group, List.copyOf(requests), List.copyOf(edits));
    requests.clear();
    edits.clear();
    List<Consumer<Boolean>> waiting = new ArrayList<>(List.of(done));
    onLastCommit = waiting;
    long count = ++appends;
    leadership
        .queues()
        .append(
            change,
            isSaved -> {
              if (count == appends) {
                onLastCommit = null;
                isInDoubt = !isSaved;
              }
              waiting.forEach(each -> each.accept(isSaved));
            });
  }

  boolean hasChange() {
    return !edits.isEmpty() || !requests.isEmpty() || isInDoubt();
  }

  /** Whether all that was appended has committed. */
  boolean isSettled() {
    return !isInDoubt && onLastCommit == null;
  }

  boolean isInDoubt() {
    return isInDoubt && onLastCommit == null;
  }

  /** As {@link #append}, for answers that needed no edit. */
  void confirm(Consumer<Boolean> done) {
    if (isInDoubt()) {
      done.accept(false);
    } else if (onLastCommit == null) {
      leadership.readIndex(done);
    } else {
      onLastCommit.add(
          isSaved -> {
            if (isSaved) {
              leadership.readIndex(done);
            } else {
              done.accept(false);
            }
          });
    }
  }
}
