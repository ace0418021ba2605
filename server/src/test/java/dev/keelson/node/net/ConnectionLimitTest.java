package dev.keelson.node.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.loop.MemoryAccount;
import dev.keelson.loop.Nanos;
import dev.keelson.node.memory.Memory;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConnectionLimitTest {
  private final Set<Channel> idle = new HashSet<>();
  private final ConnectionLimit limit =
      new ConnectionLimit(
          100,
          MemoryAccount.unlimited().lastingShare(1000),
          channel -> idle.contains(channel) ? Nanos.seconds(7) : 0);

  @Test
  void aHostThatFillsTheNodeLocksOutOnlyItself() {
    Channel earlier = connect("a device", 100);
    List<Channel> hog = Stream.generate(() -> connect("hog", 100)).limit(20).toList();

    Channel later = connect("another device", 200);

    assertThat(List.of(earlier, later)).allMatch(Channel::isOpen);
    assertThat(hog).filteredOn(Channel::isOpen).isEqualTo(hog.subList(0, 7));
    assertThat(limit.usedBytes()).isEqualTo(1000);
  }

  @Test
  void aNodeThatIsFullOfEqualsKeepsThemAndRefusesNewcomers() {
    List<Channel> fleet = Stream.generate(() -> connect(new Object(), 1)).limit(100).toList();

    assertThat(connect("newcomer", 1).isOpen()).isFalse();
    assertThat(fleet).allMatch(Channel::isOpen);

    fleet.getFirst().close();
    assertThat(connect("newcomer", 1).isOpen()).isTrue();
  }

  @Test
  void anIdleConnectionGivesWayButNotToAHostThatHasMore() {
    List<Channel> fleet = Stream.generate(() -> connect(new Object(), 1)).limit(100).toList();
    idle.addAll(fleet.subList(40, 60));

    List<Channel> hog = Stream.generate(() -> connect("hog", 1)).limit(20).toList();

    assertThat(hog).filteredOn(Channel::isOpen).isEqualTo(hog.subList(0, 2));
    assertThat(fleet).filteredOn(each -> !each.isOpen()).hasSize(2).isSubsetOf(idle);
  }

  /** A socket is closed only once its shard has let go of it. */
  @Test
  void displacedConnectionsThatCannotCloseDoNotUseUpTheFiles() {
    var closes = new ArrayList<Runnable>();
    var held = new ArrayList<Channel>();
    for (int i = 0; i < 1_000; i++) {
      Channel channel = connect(new Object(), 1);
      if (channel.isOpen()) {
        channel.pipeline().addFirst(new StuckShard(closes));
        idle.add(channel);
        held.add(channel);
      }
    }
    assertThat(held.size()).isBetween(100, 112);

    closes.forEach(Runnable::run);
    assertThat(connect("newcomer", 1).isOpen()).isTrue();
  }

  @Test
  void anotherBudgetsOverdraftCostsOneConnectionForEachNewcomerAndNoMore() {
    var heap = new MemoryAccount(1000);
    var shared = new ConnectionLimit(100, heap.lastingShare(1000), _ -> 0);
    for (int i = 0; i < 50; i++) {
      shared.admit(new EmbeddedChannel(), "fleet", 10);
    }
    heap.share(1000).charge(5000);

    assertThat(shared.admit(new EmbeddedChannel(), "fleet", 10)).isFalse();
    assertThat(shared.admit(new EmbeddedChannel(), "newcomer", 10)).isTrue();
    assertThat(shared.connections()).isEqualTo(50);
  }

  @Test
  void theDocumentedMemoryAdmitsThirtyThousandClients() {
    assertThat(new Memory(640L << 20).connectionBytes() / Memory.KAFKA_CONNECTION_BYTES)
        .isGreaterThan(30_000);
    long costliestBytes = Memory.HTTP_CONNECTION_BYTES + Memory.TLS_BYTES;
    assertThat(new Memory(2L << 30).connectionBytes() / costliestBytes).isGreaterThan(30_000);
  }

  private static final class StuckShard extends ChannelOutboundHandlerAdapter {
    private final List<Runnable> closes;

    StuckShard(List<Runnable> closes) {
      this.closes = closes;
    }

    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {
      closes.add(() -> context.close(promise));
    }
  }

  private Channel connect(Object address, long bytes) {
    var channel = new EmbeddedChannel();
    if (!limit.admit(channel, address, bytes)) {
      channel.close();
    }
    return channel;
  }
}
