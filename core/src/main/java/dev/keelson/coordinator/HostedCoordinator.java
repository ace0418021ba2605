package dev.keelson.coordinator;

import java.nio.ByteBuffer;

/** What is particular to one kind of coordinator. Its {@link CoordinatorRuntime} calls it. */
public interface HostedCoordinator {
  /** Applies a stored batch. Only nodes write these, so one that cannot be read is a bug. */
  void replay(ByteBuffer batch);

  /** Loading waits while this is false. */
  default boolean mayLoadMore() {
    return true;
  }

  /** Every stored batch has been replayed. */
  void onLoaded();

  /** The leadership has ended, and every asker has been told so. */
  default void onOver() {}

  /** The heap that its state takes. Any loop may ask. */
  long usedBytes();

  /** The share of its room that is in use. Any loop may ask. */
  double fullness();
}
