package dev.keelson.store;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * A copy of retained data that is being made from pieces of peers' logs. It takes the place of what
 * a log lacks, or of what is damaged there, all at once and only when it is whole.
 */
public interface Rebuild {
  /**
   * What one replica holds from some offset on: the payloads of its next data entries. There are
   * none if it cannot give any, or if its log starts later than that.
   */
  record Piece(long startOffset, CleanerMarks marks, List<ByteBuffer> payloads) {}

  /** The offset from which the next piece is to be read. It can go back. */
  long nextOffset();

  /** Whether the copy is in use and durable, or has been given up. */
  boolean isOver();

  /** Whether the copy is in use and durable. */
  boolean succeeded();

  /** Whether the log has changed, so that the copy could no longer be used. */
  boolean isStale();

  /** Takes a piece that was read at {@link #nextOffset}. One is added at a time. */
  default void add(Piece piece, Runnable whenWritten) {
    add(piece, () -> {}, whenWritten);
  }

  /**
   * After the last piece, {@code whenWritten} waits for a checkpoint too. {@code beforeCheckpoint}
   * says that this wait has begun, and that the piece is no longer needed.
   */
  void add(Piece piece, Runnable beforeCheckpoint, Runnable whenWritten);

  /** Gives the copy up. Not while a piece is being added. */
  void abandon();
}
