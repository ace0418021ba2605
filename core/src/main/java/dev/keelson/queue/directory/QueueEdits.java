package dev.keelson.queue.directory;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.QueueSetting;
import dev.keelson.cluster.metadata.QueueSettings;
import dev.keelson.queue.Queues;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Checks a client's changes to a share group's settings. Any loop may call. */
public final class QueueEdits {
  private static final String LETTERS_STREAM = QueueSetting.ERRORS_DEADLETTERQUEUE_TOPIC_NAME.key();
  private static final String COPIES = QueueSetting.ERRORS_DEADLETTERQUEUE_COPY_RECORD_ENABLE.key();

  private QueueEdits() {}

  /**
   * The command that makes the changes. A null value removes its setting.
   *
   * @throws IllegalArgumentException with a message for the user
   */
  public static Command.AlterQueueSettings commandFor(
      String user, String group, Map<String, @Nullable String> edits) {
    if (group.isEmpty() || group.length() > Queues.MAX_GROUP_CHARS) {
      throw new IllegalArgumentException("A group's name has 1 to 255 characters.");
    }
    Map<String, String> settings = new TreeMap<>();
    List<String> removed = new ArrayList<>();
    edits.forEach(
        (key, value) -> {
          QueueSetting setting = QueueSetting.named(key);
          if (value == null) {
            removed.add(key);
          } else {
            settings.put(key, setting.checked(value));
          }
        });
    if (settings.containsKey(LETTERS_STREAM) || settings.containsKey(COPIES)) {
      settings.put(QueueSettings.LETTERS_USER, user);
    } else if (removed.contains(LETTERS_STREAM)) {
      removed.add(QueueSettings.LETTERS_USER);
    }
    return new Command.AlterQueueSettings(group, settings, removed);
  }

  /**
   * The dead-letter stream that the command names, if any. Its user needs the right to write it.
   */
  public static Optional<String> streamWrittenBy(Command.AlterQueueSettings command) {
    return Optional.ofNullable(command.settings().get(LETTERS_STREAM))
        .filter(name -> !name.isEmpty());
  }

  /** Whether the group's dead jobs would have no letters from now on. */
  public static boolean endsLetters(Command.AlterQueueSettings command) {
    return command.removed().contains(LETTERS_STREAM)
        || "".equals(command.settings().get(LETTERS_STREAM));
  }
}
