package dev.keelson.http.queues;

import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.http.ReceivedResponse;
import dev.keelson.http.SimHttp;
import dev.keelson.http.SimHttpClient;
import dev.keelson.http.network.HttpAuthorizer;
import dev.keelson.http.network.Permission;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a queue tells its workers and its operator while something is away or used up. */
class QueueTroubleTest {
  private static final String TAKE = "POST /v1/streams/jobs/take?wait=5&group=";
  private static final String QUEUE = "/v1/queues/dispatch";

  @Test
  void aBacklogInABucketThatIsAwayDoesNotLookNew() {
    ReceivedResponse queue = withBacklogOutOfReach().get(QUEUE);

    assertThat(queue.text("/jobs/waiting")).isEqualTo("1");
    assertThat(queue.text("/jobs/oldestAgeMillis")).as("the oldest job's age").isNotEqualTo("0");
  }

  @Test
  void aTakeWhoseJobsAreInABucketThatIsAwayIsToldSo() {
    ReceivedResponse answer = withBacklogOutOfReach().call(TAKE + "dispatch", "");

    assertThat(answer.status()).isEqualTo(503);
    assertThat(answer.body()).contains("cannot be read now");
  }

  @Test
  void aDeletionThatFailsBringsNoAcceptedJobBack() {
    deleteThoughAPartitionStalls(0);
  }

  @Test
  @KnownBug(id = "K12", failsWith = "the jobs after a deletion that failed")
  void aDeletionThatFailsAfterItsTrialBringsNoAcceptedJobBack() {
    deleteThoughAPartitionStalls(1);
  }

  private static void deleteThoughAPartitionStalls(int afterCommits) {
    var placed = List.of(List.of(1, 2, 3), List.of(1, 4, 5));
    Simulation cluster =
        Simulation.setup(5)
            .smallController()
            .start()
            .withTopics(List.of(new Command.NewTopic("jobs", 2, 3, TopicSettings.DEFAULT, placed)));
    SimHttpClient client = new SimHttp(cluster).connect(cluster.node(1));
    client.call("POST /v1/streams/jobs/messages?partition=0", "done");
    String token = client.call(TAKE + "dispatch", "").text("/jobs/0/token");
    assertThat(client.call("POST " + QUEUE + "/accept?token=" + token, "").status()).isEqualTo(204);
    long stalled = requireNonNull(cluster.metadata().topic("jobs")).partitionId(1);
    var log = requireNonNull(cluster.leaderOf(stalled).log(stalled));
    long stallIndex = log.commitIndex() + afterCommits;
    cluster.when(
        () -> log.commitIndex() >= stallIndex,
        () -> List.of(4, 5).forEach(node -> cluster.node(node).disk().freeze()));

    assertThat(client.call("DELETE " + QUEUE, "", "If-Match: *").status()).isGreaterThan(500);
    List.of(4, 5).forEach(node -> cluster.node(node).disk().thaw());
    cluster.runFor(seconds(5));

    assertThat(client.call(TAKE + "dispatch", "").body())
        .as("the jobs after a deletion that failed")
        .doesNotContain("done");
  }

  @Test
  void oneUserLeavesRoomForAnothersQueue() {
    Simulation cluster = Simulation.ofNodes(3).withStream("jobs");
    var http = new SimHttp(cluster);
    SimHttpClient eve = ordinary(http, cluster, "eve");
    for (int group = 0; group < 100; group++) {
      eve.call("POST /v1/streams/jobs/take?wait=0&group=eve" + group, "");
    }

    assertThat(ordinary(http, cluster, "ann").call(TAKE + "ann", "").status())
        .as("another user's first queue")
        .isEqualTo(200);
  }

  private static SimHttpClient ordinary(SimHttp http, Simulation cluster, String user) {
    var admitted = new HttpAuthorizer.Admitted(user, it -> !(it instanceof Permission.OnCluster));
    return http.connect(cluster.node(1), (_, _, done) -> done.accept(admitted));
  }

  /** Only the bucket has the one job, and no running node has read it. */
  private static SimHttpClient withBacklogOutOfReach() {
    var brief = List.of(SettingEdit.set(TopicSetting.LOCAL_RETENTION_MS, 100));
    Simulation cluster =
        Simulation.setup(3)
            .archive(true)
            .start()
            .withTopics(
                List.of(new Command.NewTopic("jobs", 2, 3, TopicSettings.DEFAULT.with(brief))));
    var http = new SimHttp(cluster);
    http.connect(cluster.node(1)).call(TAKE + "dispatch", "");
    new Operator(cluster).save("jobs", "old");
    cluster.runFor(seconds(20));
    cluster.bucket().failures = 1;
    cluster.nodes().forEach(SimNode::restart);
    cluster.awaitReady().runFor(seconds(10));
    return http.connect(cluster.node(1));
  }
}
