package dev.keelson.kafka;

import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.archive.ArchiveSettings;
import dev.keelson.cluster.archive.RestoreResult;
import dev.keelson.http.SimHttp;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.List;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData.ScramCredentialUpsertion;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.CreateAclsRequest;
import org.apache.kafka.common.requests.DeleteAclsRequest;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.junit.jupiter.api.Test;

class GrantInBackupTest {
  @Test
  void aRestoreHasARightThatWasJustGranted() {
    Simulation lost =
        Simulation.setup(3)
            .archive(bucket -> bucket.intervalNanos = ArchiveSettings.INTERVAL_NANOS)
            .start()
            .withStream("scans");
    lost.runFor(seconds(70));
    var grant = grantTo("ann");
    assertThat(SimKafka.askAboutAccounts(lost, lost.node(1), Runnable::run, grant).errorCounts())
        .containsOnlyKeys(Errors.NONE);

    Simulation restored = Simulation.setup(3).startInPlaceOf(lost);
    assertThat(restored.restore()).isInstanceOf(RestoreResult.Done.class);

    assertThat(new SimHttp(restored).connect(restored.node(1)).get("/v1/rules").body())
        .as("the restored rules")
        .contains("scans");
  }

  @Test
  void aNewUserIsPendingWhileTheBucketFails() {
    Simulation cluster = Simulation.setup(3).archive(true).start().withStream("scans");
    cluster.runFor(seconds(70));
    var user =
        new ScramCredentialUpsertion()
            .setName("ann")
            .setMechanism(ScramMechanism.SCRAM_SHA_256.type())
            .setIterations(4_096)
            .setSalt(new byte[16])
            .setSaltedPassword(new byte[32]);
    var request = new AlterUserScramCredentialsRequestData().setUpsertions(List.of(user));

    cluster.bucket().failures = 1;
    assertThat(
            SimKafka.askAboutAccounts(cluster, cluster.node(1), Runnable::run, request)
                .errorCounts())
        .containsOnlyKeys(Errors.REQUEST_TIMED_OUT);

    cluster.bucket().failures = 0;
    cluster.runFor(seconds(30));
    assertThat(
            SimKafka.askAboutAccounts(cluster, cluster.node(1), Runnable::run, request)
                .errorCounts())
        .containsOnlyKeys(Errors.NONE);
  }

  @Test
  @KnownBug(id = "ZS1", failsWith = "the rules 5 s after the revocation")
  void aRevocationHoldsAtOnceThoughAGrantBeforeItWaitsForTheBucket() {
    Simulation cluster = Simulation.setup(3).archive(true).start().withStream("scans");
    cluster.runFor(seconds(70));
    SimNode node = cluster.node(1);
    assertThat(
            SimKafka.askAboutAccounts(cluster, node, Runnable::run, grantTo("eve")).errorCounts())
        .containsOnlyKeys(Errors.NONE);
    var revocation =
        new DeleteAclsRequestData()
            .setFilters(List.of(DeleteAclsRequest.deleteAclsFilter(ruleOf("eve").toFilter())));
    var operator = new SimHttp(cluster).connect(node);
    var channel = SimKafka.connectForAccounts(node, Runnable::run);
    cluster.bucket().failures = 1;

    for (ApiMessage request : List.of(grantTo("ann"), revocation)) {
      SimKafka.send(node, channel, request.highestSupportedVersion(), request);
    }
    cluster.runFor(seconds(5));
    String rulesSoonAfter = operator.get("/v1/rules").body();
    cluster.runFor(seconds(15));
    channel.releaseOutbound();

    assertThat(operator.get("/v1/rules").body()).contains("ann").doesNotContain("eve");
    assertThat(rulesSoonAfter).as("the rules 5 s after the revocation").doesNotContain("eve");
  }

  private static CreateAclsRequestData grantTo(String user) {
    return new CreateAclsRequestData()
        .setCreations(List.of(CreateAclsRequest.aclCreation(ruleOf(user))));
  }

  private static AclBinding ruleOf(String user) {
    return new AclBinding(
        new ResourcePattern(ResourceType.TOPIC, "scans", PatternType.LITERAL),
        new AccessControlEntry("User:" + user, "*", AclOperation.READ, AclPermissionType.ALLOW));
  }
}
