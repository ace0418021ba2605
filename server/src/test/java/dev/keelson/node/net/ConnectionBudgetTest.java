package dev.keelson.node.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.loop.MemoryAccount;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConnectionBudgetTest {
  private final ConnectionBudget budget =
      new ConnectionBudget(MemoryAccount.unlimited().share(1000), 100);

  @Test
  void theOldestOfACrowdMakesRoomForANewcomer() {
    Channel idle = holding(0);
    List<Channel> crowd = Stream.generate(() -> holding(50)).limit(20).toList();

    Channel newcomer = holding(100);

    assertThat(List.of(idle, newcomer)).allMatch(Channel::isOpen);
    assertThat(crowd).filteredOn(each -> !each.isOpen()).isEqualTo(crowd.subList(0, 2));
    assertThat(budget.usedBytes()).isEqualTo(1000);
  }

  @Test
  void whatAShardHoldsIsChargedByMessage() {
    var client = new EmbeddedChannel();
    LongConsumer meter = budget.open(client).newShardMeter();

    client
        .eventLoop()
        .execute(
            () -> {
              meter.accept(2_000);
              meter.accept(300);
              assertThat(budget.usedBytes()).isZero();
            });
    client.runPendingTasks();
    assertThat(budget.usedBytes()).isEqualTo(300);

    meter.accept(2_000);
    client.runPendingTasks();
    assertThat(client.isOpen()).isFalse();
    assertThat(budget.usedBytes()).isZero();
  }

  @Test
  void connectionsThatHoldMoreThanIsOrdinaryGoBeforeOlderOnes() {
    Channel ordinary = holding(100);

    List<Channel> greedy = Stream.generate(() -> holding(400)).limit(50).toList();

    assertThat(ordinary.isOpen()).isTrue();
    assertThat(greedy).filteredOn(Channel::isOpen).hasSize(2);
  }

  @Test
  void unauthenticatedConnectionsCannotEvictOneThatHasSignedIn() {
    var signedIn = new ConnectionBudget(MemoryAccount.unlimited().share(1000), 100);
    var client = new EmbeddedChannel();
    ConnectionBudget.Account account = budget.open(client);
    account.newMeter().accept(500);

    account.moveTo(signedIn);
    holding(5000);

    assertThat(client.isOpen()).isTrue();
    assertThat(budget.usedBytes()).isZero();
    assertThat(signedIn.usedBytes()).isEqualTo(500);
    client.close();
    account.charge(100);
    assertThat(signedIn.usedBytes()).isZero();
  }

  private Channel holding(long bytes) {
    var channel = new EmbeddedChannel();
    budget.open(channel).charge(bytes);
    return channel;
  }
}
