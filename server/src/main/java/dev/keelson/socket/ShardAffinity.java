package dev.keelson.socket;

import dev.keelson.loop.Loop;
import dev.keelson.loop.ShardLoop;
import org.jspecify.annotations.Nullable;

/**
 * Which shard a connection's batches go to. A producer that keeps to one shard is best served
 * there, since its publishes then never leave one core.
 */
public final class ShardAffinity {
  /** How many batches in a row must go to one other shard before the connection follows them. */
  private static final int BATCHES_BEFORE_MOVE = 16;

  private @Nullable ShardLoop batchesWentTo;

  /** The first batch is enough: a device may send only one a second. */
  private int batchesUntilMove = 1;

  public void onBatch(ShardLoop destination, Loop here) {
    if (batchesWentTo != null && !destination.equals(batchesWentTo)) {
      batchesUntilMove = BATCHES_BEFORE_MOVE;
    }
    batchesWentTo = destination;
    if (batchesUntilMove > 0 && !destination.equals(here)) {
      batchesUntilMove--;
    }
  }

  /** The shard to follow the batches to, if it is time. The count then starts again. */
  public @Nullable ShardLoop takeMove() {
    if (batchesUntilMove > 0) {
      return null;
    }
    batchesUntilMove = BATCHES_BEFORE_MOVE;
    return batchesWentTo;
  }
}
