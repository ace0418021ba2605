package dev.keelson.kafka.budget;

import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;

/**
 * Reads a socket once each time it is ready, which is fair and never ends in an empty read. When
 * memory is short the reads shrink, since any of 30,000 connections may have to keep what it read.
 */
public final class ReadSizes extends DefaultMaxMessagesRecvByteBufAllocator {
  public static final int SCARCE_BYTES = 2 << 10;
  private static final int USUAL_BYTES = 16 << 10;
  private static final int BULK_BYTES = 128 << 10;

  private final BudgetedConnection connection;
  private final RequestBudget requestBudget;

  public ReadSizes(BudgetedConnection connection, RequestBudget requestBudget) {
    super(1);
    this.connection = connection;
    this.requestBudget = requestBudget;
  }

  @Override
  @SuppressWarnings("deprecation") // Netty still requires this return type.
  public Handle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public int guess() {
        if (requestBudget.isFull()) {
          return requestBudget.hasRoomFor(connection) ? BULK_BYTES : SCARCE_BYTES;
        }
        return lastBytesRead() >= USUAL_BYTES ? BULK_BYTES : USUAL_BYTES;
      }
    };
  }
}
