package dev.keelson.socket;

import dev.keelson.loop.ShardLoop;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * One shard's sockets. Those of publishers are in a set of their own, which is left unread while
 * the thread has enough to do. So back-pressure costs no system call for each socket, new work
 * waits in the kernel and in the clients, and peers and consumers never queue behind it.
 */
public final class Poller {
  /** Some of the shard's sockets. */
  final class Group {
    final EpollSet set = new EpollSet();

    /** Whether its {@link ThreadPoller} has it in line to be read. */
    boolean isInLine;

    Poller poller() {
      return Poller.this;
    }
  }

  final ShardLoop shard;
  final Group prompt = new Group();
  final Group publishers = new Group();
  final Int2ObjectHashMap<LoopSocket> sockets = new Int2ObjectHashMap<>();
  BooleanSupplier congestion = () -> false;

  /** The whole node's sockets that any shard may read: see {@link LoopSocket#shareReading}. */
  final List<LoopSocket> shared;

  private Poller(ShardLoop shard, List<LoopSocket> shared) {
    this.shard = shard;
    this.shared = shared;
  }

  /** One for each of a node's shards. */
  public static List<Poller> of(List<ShardLoop> shards) {
    var shared = new CopyOnWriteArrayList<LoopSocket>();
    return shards.stream().map(shard -> new Poller(shard, shared)).toList();
  }

  /** Only for start-up. {@code test} is asked on one of a thread's shards, for them all. */
  public void holdPublishersWhile(BooleanSupplier test) {
    congestion = test;
  }
}
