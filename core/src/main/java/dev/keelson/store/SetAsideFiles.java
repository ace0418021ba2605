package dev.keelson.store;

import dev.keelson.raft.Entry;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** The files into which a node's logs have set messages aside. Only for the control loop. */
public interface SetAsideFiles {
  long NEVER_COMPARED = -1;

  /** What a file's name says of it. */
  interface Name {
    long log();

    /** 0 if no recovery has given its messages up. */
    long recoveryVersion();

    /** The first offset that was given up. */
    long fromOffset();

    /** See {@link #markCompared}; or {@link #NEVER_COMPARED}. */
    long comparedVersion();

    String name();
  }

  /** Some entries with messages, and where the file goes on. There may be none before the end. */
  record Part(List<Entry> entries, long nextPosition, long damagedBytes, boolean isLast) {}

  /** Runs the listener soon if there are files, and again whenever some have been added. */
  void onAdded(Runnable listener);

  /** Each recovery's files are in the order of their offsets. */
  void list(Consumer<List<? extends Name>> done);

  /** The answer is empty if the file cannot be read just now, or an operator has taken it away. */
  void read(Name file, long position, int maxBytes, Consumer<Optional<Part>> done);

  /**
   * Records that the partition, as its recovery of that version left it, or its returned stream has
   * had each of the file's messages. A power cut may undo this.
   */
  void markCompared(Name file, long recoveryVersion, Runnable done);
}
