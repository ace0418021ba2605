package dev.keelson.partition.archive;

import dev.keelson.archive.ArchiveSettings;
import dev.keelson.loop.Loop;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Gives a node's uploads their turns, in order. One at a time reads the disk, and it begins only
 * while there is room for a whole object. It belongs to the control loop, but any loop may call.
 */
final class UploadQueue {
  private static final int MAX_UPLOADS = 32;

  /** One upload's turn. It calls {@link #hasRead} and then {@link #hasEnded}. */
  final class Turn {
    private long bytes;
    private long heapBytes;

    void hasRead(long readBytes) {
      hasRead(readBytes, readBytes);
    }

    /** For an upload that makes copies of what it has read, and so holds more. */
    void hasRead(long readBytes, long mostHeapBytes) {
      bytes = readBytes;
      heapBytes = mostHeapBytes;
      loop.execute(
          () -> {
            isReading = false;
            hold(heapBytes);
          });
    }

    /** In place of both, if there is nothing to send after all. */
    void pass() {
      hasRead(0);
      hasEnded(false);
    }

    void hasEnded(boolean isStored) {
      loop.execute(
          () -> {
            uploads--;
            storedObjects += isStored ? 1 : 0;
            storedBytes += isStored ? bytes : 0;
            hold(-heapBytes);
          });
    }
  }

  private final Loop loop;
  private final ArchiveSettings settings;
  private final ArrayDeque<Consumer<Turn>> waiting = new ArrayDeque<>();
  private final ArrayDeque<Consumer<Turn>> patient = new ArrayDeque<>();
  private boolean isReading;
  private int uploads;
  private long heldBytes;
  private long storedObjects;
  private long storedBytes;

  UploadQueue(Loop loop, ArchiveSettings settings) {
    this.loop = loop;
    this.settings = settings;
  }

  /** {@code begin} runs on the caller's loop. */
  void await(Consumer<Turn> begin) {
    await(waiting::addLast, begin);
  }

  void awaitNextTurn(Consumer<Turn> begin) {
    await(waiting::addFirst, begin);
  }

  /** For work that can wait. It leaves room, so that the bucket does not fall behind meanwhile. */
  void awaitSpareTurn(Consumer<Turn> begin) {
    await(patient::addLast, begin);
  }

  private void await(Consumer<Consumer<Turn>> queue, Consumer<Turn> begin) {
    Consumer<Turn> onCallersLoop = loop.loops().replyHere(begin);
    loop.execute(
        () -> {
          queue.accept(onCallersLoop);
          beginNext();
        });
  }

  private void hold(long bytes) {
    heldBytes += bytes;
    settings.memory().charge(bytes);
    beginNext();
  }

  private void beginNext() {
    ArrayDeque<Consumer<Turn>> queue = waiting.isEmpty() ? patient : waiting;
    int needed = waiting.isEmpty() ? 2 : 1;
    boolean hasRoom =
        uploads == 0 || heldBytes + (long) needed * settings.objectBytes() <= settings.roomBytes();
    if (!queue.isEmpty() && !isReading && uploads * needed < MAX_UPLOADS && hasRoom) {
      isReading = true;
      uploads++;
      queue.removeFirst().accept(new Turn());
    }
  }

  long storedObjects() {
    return storedObjects;
  }

  long storedBytes() {
    return storedBytes;
  }
}
