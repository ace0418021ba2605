package dev.keelson.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.kafka.security.SaslAuthorizer;
import dev.keelson.security.Accounts;
import dev.keelson.security.Administrator;
import dev.keelson.security.StoredAccounts;
import java.util.List;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteAclsResponseData;
import org.apache.kafka.common.requests.DeleteAclsRequest;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LateGrantTest {
  /** The controller then refuses the grant if it comes later, and undoes it if it came first. */
  @ParameterizedTest
  @EnumSource(names = {"DONE", "NOT_FOUND"})
  void revocationOfARuleThatHasYetToArriveGoesToTheController(Verdict verdict) {
    var node = new TestKafkaListener();
    var accounts = new Accounts(node.cluster, new Administrator("", List.of()));
    SaslAuthorizer.install(node.listener, node.cluster, accounts);
    node.allowOnly(AclOperation.ALTER);
    node.cluster.verdict = verdict;
    var rule =
        new AclBinding(
            new ResourcePattern(ResourceType.TOPIC, "scans", PatternType.LITERAL),
            new AccessControlEntry("User:eve", "*", AclOperation.READ, AclPermissionType.ALLOW));
    var filters = List.of(DeleteAclsRequest.deleteAclsFilter(rule.toFilter()));
    var client = node.connect();

    client.send(3, new DeleteAclsRequestData().setFilters(filters));
    node.runMillis(1_000);

    var result = client.answer(DeleteAclsResponseData.class).filterResults().getFirst();
    assertThat(node.cluster.commands).containsExactly(StoredAccounts.delete(rule));
    assertThat(result.errorCode()).isZero();
    assertThat(result.matchingAcls()).hasSize(verdict == Verdict.DONE ? 1 : 0);
  }
}
