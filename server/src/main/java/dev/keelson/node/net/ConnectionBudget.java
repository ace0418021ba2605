package dev.keelson.node.net;

import dev.keelson.loop.MemoryAccount;
import dev.keelson.socket.CloseLog;
import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what one class of connections holds outside the protocols' budgets: handshakes, parts of
 * records and requests, short answers that are not read. Waiting would free none of that, so when
 * the budget is exceeded, connections are closed. Those that hold more than is ordinary go first,
 * and among equals the one that has held memory the longest. So a crowd cannot lock out a newcomer.
 * It belongs to the control loop.
 */
public final class ConnectionBudget {

  private final MemoryAccount.Share share;
  private final long ordinaryBytes;
  private final SequencedSet<Account> holders = new LinkedHashSet<>();
  private final SequencedSet<Account> largeHolders = new LinkedHashSet<>();
  private final DecodeTurns turns = new DecodeTurns();
  private long evictions;

  ConnectionBudget(MemoryAccount.Share share, long ordinaryBytes) {
    this.share = share;
    this.ordinaryBytes = ordinaryBytes;
  }

  /** The ordinary size is enough for a handshake with post-quantum keys. */
  public static ConnectionBudget forUnauthenticated(MemoryAccount account, long capacityBytes) {
    return new ConnectionBudget(account.share(capacityBytes), 40 << 10);
  }

  /** The ordinary size is enough for the headers that a browser sends. */
  static ConnectionBudget forAuthenticated(MemoryAccount account, long capacityBytes) {
    return new ConnectionBudget(account.share(capacityBytes), 4 << 10);
  }

  Account open(Channel channel) {
    var account = new Account(channel);
    account.moveTo(this);
    channel.closeFuture().addListener(_ -> account.moveTo(null));
    return account;
  }

  public long usedBytes() {
    return share.usedBytes();
  }

  public long capacityBytes() {
    return share.ceilingBytes();
  }

  boolean keepsNewcomersWaiting() {
    return turns.keepsNewcomersWaiting();
  }

  public long evictions() {
    return evictions;
  }

  private void record(Account account, long oldBytes, long newBytes) {
    share.charge(newBytes - oldBytes);
    setMember(holders, account, newBytes > 0);
    setMember(largeHolders, account, newBytes > ordinaryBytes);
  }

  private void evictWhileOver() {
    while (share.usedBytes() > share.limitBytes()) {
      Account offender = (largeHolders.isEmpty() ? holders : largeHolders).getFirst();
      evictions++;
      offender.moveTo(null);
      CloseLog.abort(
          offender.channel,
          "the memory for handshakes, unfinished requests and unread answers is full");
    }
  }

  private static void setMember(SequencedSet<Account> set, Account account, boolean member) {
    if (member) {
      set.add(account);
    } else {
      set.remove(account);
    }
  }

  /** What one connection holds. Any change to it may close this connection, or others. */
  static final class Account {
    private final Channel channel;
    private volatile @Nullable ConnectionBudget budget;
    private long bytes;

    private Account(Channel channel) {
      this.channel = channel;
    }

    /** For one layer of the connection, to report how many bytes that layer holds now. */
    LongConsumer newMeter() {
      return new LongConsumer() {
        private long reportedBytes;

        @Override
        public void accept(long heldBytes) {
          long moreBytes = heldBytes - reportedBytes;
          reportedBytes = heldBytes;
          charge(moreBytes);
        }
      };
    }

    /** As {@link #newMeter}, for the shard that reads the connection. It reports by message. */
    LongConsumer newShardMeter() {
      return newMovingMeter(() -> false);
    }

    /** For a layer that begins on the control loop, and may move to a shard. */
    LongConsumer newMovingMeter(BooleanSupplier isOnControl) {
      LongConsumer meter = newMeter();
      var heldBytes = new AtomicLong();
      var reportDue = new AtomicBoolean();
      Runnable report =
          () -> {
            reportDue.set(false);
            meter.accept(heldBytes.get());
          };
      return bytes -> {
        if (budget != null && heldBytes.get() != bytes) {
          heldBytes.set(bytes);
          if (isOnControl.getAsBoolean()) {
            meter.accept(bytes);
          } else if (!reportDue.getAndSet(true)) {
            channel.eventLoop().execute(report);
          }
        }
      };
    }

    Channel channel() {
      return channel;
    }

    void charge(long moreBytes) {
      bytes += moreBytes;
      if (moreBytes != 0 && budget != null) {
        budget.record(this, bytes - moreBytes, bytes);
        budget.evictWhileOver();
      }
    }

    /** The turns that this class of connections shares. Null if nothing is charged. */
    @Nullable DecodeTurns turns() {
      return budget == null ? null : budget.turns;
    }

    boolean isCharged() {
      return budget != null;
    }

    /** With null, nothing is charged any more: the connection is closed, or is a peer's link. */
    void moveTo(@Nullable ConnectionBudget next) {
      if (budget != null) {
        budget.record(this, bytes, 0);
      }
      budget = channel.isOpen() ? next : null;
      if (budget != null) {
        budget.record(this, 0, bytes);
        budget.evictWhileOver();
      }
    }
  }
}
