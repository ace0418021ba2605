package dev.keelson.mqtt.listener;

import static dev.keelson.mqtt.listener.SimUsers.PASSWORD;
import static dev.keelson.mqtt.listener.SimUsers.as;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.access.StoredAccounts;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.loop.Nanos;
import dev.keelson.sim.Dice;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttProperties;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Changes rules, streams and nodes at random, and checks each delivery against a model: a
 * subscription brings all that was published since it was made and that its user may read at
 * delivery, and nothing else. {@code -Dsim.seed} and {@code -Dmqtt.seeds} choose other runs.
 */
@Tag("long")
class RandomRightsTest {
  private static final int STEPS = 40;
  private static final List<String> STREAMS = List.of("a", "b", "c");
  private static final List<String> KEYS = List.of("7", "8");
  private static final List<String> FILTERS = List.of("#", "+/7", "a/#", "b/7", "c/+");
  private static final List<String> GRANTS = List.of("*", "*/7", "a", "b/7", "c/8");

  static LongStream seeds() {
    long first = Long.getLong("sim.seed", 1);
    return LongStream.range(first, first + Long.getLong("mqtt.seeds", 20));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aSubscriptionBringsWhatItsUserMayReadAtDelivery(long seed) {
    new Run(seed).run();
  }

  private record Message(String stream, String key, int number) {
    String asReceived() {
      return "PUBLISH " + stream + "/" + key + " " + number;
    }

    boolean matches(String pattern, String any) {
      String[] levels = pattern.split("/", -1);
      return (levels[0].equals(stream) || any.contains(levels[0]))
          && (levels.length == 1 || levels[1].equals(key) || any.contains(levels[1]));
    }
  }

  private enum Kind {
    LASTING,
    SHARED,
    CLEAN
  }

  private static final class Run {
    private final Simulation cluster;
    private final SimMqtt mqtt;
    private final Dice dice;
    private final Set<String> grants = new TreeSet<>();
    private final Set<String> denials = new TreeSet<>();
    private final List<Session> sessions = new ArrayList<>();
    private int published;

    Run(long seed) {
      cluster = Simulation.setup(3).seed(seed).shards(1 + (int) (seed % 3)).start().withStream("a");
      mqtt = SimMqtt.secured(cluster);
      dice = new Dice(cluster.scheduler.newRandom());
    }

    void run() {
      change(StoredAccounts.put("seven", PASSWORD));
      toggle(grants, SimUsers::reading, dice.pick(GRANTS));
      for (Kind kind : Kind.values()) {
        for (int i = 0; i < 2; i++) {
          sessions.add(new Session(kind + "-" + i, kind, dice.pick(FILTERS)));
        }
      }
      List<Runnable> steps =
          List.of(
              this::publish,
              this::publish,
              this::publish,
              () -> toggle(grants, SimUsers::reading, dice.pick(GRANTS)),
              () -> toggle(grants, SimUsers::reading, dice.pick(GRANTS)),
              () ->
                  toggle(
                      denials,
                      SimUsers::denying,
                      denials.stream().findFirst().orElse(dice.pick(STREAMS))),
              () -> dice.pick(sessions).comeOrGo(),
              () -> sessions.forEach(Session::comeOrGo),
              this::grow,
              this::crash);
      for (int i = 0; i < STEPS; i++) {
        dice.pick(steps).run();
        check();
      }
      List.copyOf(denials).forEach(each -> toggle(denials, SimUsers::denying, each));
      if (!grants.contains("*")) {
        toggle(grants, SimUsers::reading, "*");
      }
      sessions.stream().filter(each -> each.client == null).forEach(Session::comeOrGo);
      check();
    }

    private void change(Command command) {
      cluster.submit(command);
      cluster.runFor(Nanos.seconds(1));
    }

    private void toggle(Set<String> rules, Function<String, AclBinding> ruleOn, String name) {
      AclBinding rule = ruleOn.apply(name);
      boolean isNew = rules.add(name) || !rules.remove(name);
      change(isNew ? StoredAccounts.put(rule) : StoredAccounts.delete(rule));
    }

    private boolean mayRead(Message message) {
      return !denials.contains(message.stream)
          && grants.stream().anyMatch(each -> message.matches(each, "*"));
    }

    private boolean mayReadSomeOf(String stream) {
      return KEYS.stream().anyMatch(key -> mayRead(new Message(stream, key, 0)));
    }

    /** Producers' clocks are wrong by up to a day. */
    private void publish() {
      var message = new Message(dice.pick(STREAMS), dice.pick(KEYS), published++);
      if (cluster.metadata().topic(message.stream) == null) {
        cluster.withStream(message.stream);
      }
      long partitionId =
          dice.pick(requireNonNull(cluster.metadata().topic(message.stream)).partitionIds());
      long millis = cluster.wallMillis() + dice.pick(List.of(0L, -60_000L, 30_000L, -86_400_000L));
      mqtt.produce(
          cluster.node(1),
          partitionId,
          new SimpleRecord(
              millis, message.key.getBytes(UTF_8), String.valueOf(message.number).getBytes(UTF_8)));
      sessions.forEach(each -> each.onPublished(message));
    }

    private void grow() {
      Topic stream = cluster.metadata().topic(dice.pick(STREAMS));
      if (stream != null) {
        change(new Command.AddPartitions(stream.id(), stream.partitions() + 1));
      }
    }

    private void crash() {
      SimNode node = dice.pick(cluster.nodes());
      node.crash();
      cluster.runFor(dice.scaled(Nanos.millis(100), Nanos.seconds(12)));
      node.start();
      cluster.runFor(Nanos.seconds(5));
      sessions.forEach(each -> each.mayRepeat = true);
    }

    private void check() {
      cluster.runFor(Nanos.seconds(1));
      sessions.forEach(Session::check);
    }

    private final class Session {
      private final String id;
      private final Kind kind;
      private final String filter;

      /** What has matched since the subscription was made, and has not been received. */
      private final List<Message> unreceived = new ArrayList<>();

      /** The same, less what the node has had the chance to pass over. */
      private final List<Message> owed = new ArrayList<>();

      private final Set<String> received = new HashSet<>();
      private @Nullable SimMqttClient client;
      private boolean isSubscribed;
      private boolean mayRepeat;

      Session(String id, Kind kind, String filter) {
        this.id = id;
        this.kind = kind;
        this.filter = filter;
      }

      void onPublished(Message message) {
        if (isSubscribed && message.matches(filter, "+#")) {
          unreceived.add(message);
          owed.add(message);
        }
      }

      void comeOrGo() {
        if (client != null) {
          client.leave();
          onGone();
          return;
        }
        MqttMessageBuilders.ConnectBuilder connect = as("seven").clientId(id);
        if (kind == Kind.CLEAN) {
          connect.cleanSession(true).properties(MqttProperties.NO_PROPERTIES);
        }
        client = mqtt.connect(dice.pick(cluster.nodes()).id(), connect.build());
        if (!isSubscribed) {
          isSubscribed = isAllowed();
          String text = kind == Kind.SHARED ? "$share/" + id + "/" + filter : filter;
          assertThat(client.send(Packets.subscribe(1, text)).next())
              .as("%s with %s but not %s", this, grants, denials)
              .isEqualTo(isSubscribed ? "SUBACK 1" : "SUBACK 87");
        }
      }

      private boolean isAllowed() {
        String[] levels = filter.split("/", -1);
        if (!STREAMS.contains(levels[0])) {
          return kind == Kind.CLEAN || (denials.isEmpty() && mayReadSomeOf("any other"));
        }
        return KEYS.contains(levels[1])
            ? mayRead(new Message(levels[0], levels[1], 0))
            : mayReadSomeOf(levels[0]);
      }

      private void onGone() {
        client = null;
        if (kind == Kind.CLEAN) {
          isSubscribed = false;
          unreceived.clear();
          owed.clear();
        }
      }

      void check() {
        if (client == null) {
          return;
        }
        for (String each : client.acknowledgeAll()) {
          boolean isDue =
              unreceived.removeIf(message -> message.asReceived().equals(each) && mayRead(message));
          assertThat(isDue || (mayRepeat && received.contains(each)))
              .as("%s may get %s", this, each)
              .isTrue();
          received.add(each);
        }
        if (client.isOpen()) {
          assertThat(owed.stream().filter(Run.this::mayRead).map(Message::asReceived))
              .as("what %s is owed", this)
              .allMatch(received::contains);
          owed.clear();
        } else {
          onGone();
        }
      }

      @Override
      public String toString() {
        return id + " on " + filter;
      }
    }
  }
}
