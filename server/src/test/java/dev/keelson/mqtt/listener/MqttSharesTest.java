package dev.keelson.mqtt.listener;

import static dev.keelson.loop.Nanos.seconds;
import static io.netty.handler.codec.mqtt.MqttVersion.MQTT_5;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.access.Credential;
import dev.keelson.access.StoredAccounts;
import dev.keelson.sim.Dice;
import dev.keelson.sim.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Workers come and go while streams are created and granted. The seeds are those of {@link
 * MqttFaultsTest}.
 */
@Tag("long")
class MqttSharesTest {
  private static final int STEPS = 60;
  private static final int STREAMS = 8;
  private static final int WORKERS = 6;

  @ParameterizedTest
  @MethodSource("dev.keelson.mqtt.listener.MqttFaultsTest#seeds")
  void aShareGetsEveryJobFromAfterItsGrantAndNoneThatItSawDenied(long seed) {
    var run = new Run(seed);
    List<Runnable> steps =
        List.of(
            run::publish,
            run::publish,
            run::grant,
            run::join,
            run::leave,
            run::leave,
            run::rest,
            run::restart);
    for (int i = 0; i < STEPS; i++) {
      run.dice.pick(steps).run();
    }
    run.workers.forEach(SimMqttClient::hangUp);
    run.join();
    run.cluster.runFor(seconds(15));

    var jobs = new TreeSet<>(run.workers.getLast().takeAll());
    assertThat(jobs).containsAll(run.owed).noneMatch(run.denied::contains);
  }

  private static final class Run {
    final Simulation cluster;
    final SimMqtt mqtt;
    final Dice dice;
    final List<SimMqttClient> workers = new ArrayList<>();
    final boolean[] isGranted = new boolean[STREAMS];
    final List<String> owed = new ArrayList<>();
    final List<String> denied = new ArrayList<>();

    /** From before a grant, but no worker has been there since to see that. */
    final List<String> optional = new ArrayList<>();

    int jobs;

    Run(long seed) {
      cluster = Simulation.setup(3).seed(seed).start().withStream("s0");
      dice = new Dice(cluster.scheduler.newRandom());
      mqtt = SimMqtt.secured(cluster);
      cluster.submit(
          StoredAccounts.put(
              "worker", Credential.ofPassword(ScramMechanism.SCRAM_SHA_256, "secret")));
      var everyStream =
          new AclBinding(
              new ResourcePattern(ResourceType.TOPIC, "*", PatternType.LITERAL),
              new AccessControlEntry(
                  "User:worker", "*", AclOperation.READ, AclPermissionType.ALLOW));
      cluster.submit(StoredAccounts.put(everyStream));
      cluster.runFor(seconds(1));
      for (int i = 0; i < WORKERS; i++) {
        connect("worker", "worker-" + i).subscribe(1, "$share/g/+/7").leave();
      }
      cluster.submit(StoredAccounts.delete(everyStream));
      cluster.runFor(seconds(1));
      join();
    }

    private SimMqttClient connect(String user, String clientId) {
      return mqtt.connect(
          1 + dice.below(3),
          Packets.resume(MQTT_5, clientId)
              .username(user)
              .password("secret".getBytes(UTF_8))
              .build());
    }

    void publish() {
      SimMqttClient admin = connect("admin", "office");
      for (int i = 0; i < 3; i++) {
        int stream = dice.below(STREAMS);
        String topic = "s" + stream + "/7";
        String job = "job " + jobs++;
        assertThat(admin.send(Packets.publish(topic, job, 1, 1)).next()).isEqualTo("PUBACK 1");
        (isGranted[stream] ? owed : optional).add("PUBLISH " + topic + " " + job);
      }
      admin.hangUp();
    }

    void grant() {
      int stream = dice.below(STREAMS);
      cluster.submit(
          StoredAccounts.put(
              new AclBinding(
                  new ResourcePattern(ResourceType.TOPIC, "s" + stream, PatternType.LITERAL),
                  new AccessControlEntry(
                      "User:worker", "*", AclOperation.READ, AclPermissionType.ALLOW))));
      isGranted[stream] = true;
      optional.removeIf(job -> job.startsWith("PUBLISH s" + stream));
    }

    /** No worker acknowledges a job, so the last one gets them all. */
    void join() {
      workers.add(connect("worker", "worker-" + dice.below(WORKERS)));
    }

    void leave() {
      workers.forEach(SimMqttClient::hangUp);
      workers.clear();
    }

    void rest() {
      cluster.runFor(seconds(12));
      if (workers.stream().anyMatch(SimMqttClient::isOpen)) {
        denied.addAll(optional);
        optional.clear();
        workers.forEach(SimMqttClient::leave);
      }
    }

    void restart() {
      dice.pick(cluster.nodes()).restart();
      cluster.runFor(seconds(5));
    }
  }
}
