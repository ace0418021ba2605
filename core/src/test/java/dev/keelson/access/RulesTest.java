package dev.keelson.access;

import static dev.keelson.access.Rules.Ruling.ALLOW;
import static dev.keelson.access.Rules.Ruling.DENY;
import static dev.keelson.access.Rules.Ruling.SILENT;
import static org.apache.kafka.common.acl.AclOperation.ALL;
import static org.apache.kafka.common.acl.AclOperation.DESCRIBE;
import static org.apache.kafka.common.acl.AclOperation.READ;
import static org.apache.kafka.common.acl.AclOperation.WRITE;
import static org.apache.kafka.common.resource.PatternType.LITERAL;
import static org.apache.kafka.common.resource.PatternType.PREFIXED;
import static org.apache.kafka.common.resource.ResourceType.GROUP;
import static org.apache.kafka.common.resource.ResourceType.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.junit.jupiter.api.Test;

class RulesTest {
  @Test
  void writingAPrefixImpliesSeeingItAndNothingElse() {
    var rules = Rules.of(List.of(rule(AclPermissionType.ALLOW, WRITE, PREFIXED, "scans-")));

    assertThat(rules.on(WRITE, TOPIC, "scans-north", Rules.Keys.ALL, null)).isEqualTo(ALLOW);
    assertThat(rules.on(DESCRIBE, TOPIC, "scans-north", Rules.Keys.ALL, null)).isEqualTo(ALLOW);
    assertThat(rules.on(READ, TOPIC, "scans-north", Rules.Keys.ALL, null)).isEqualTo(SILENT);
    assertThat(rules.on(WRITE, TOPIC, "scans", Rules.Keys.ALL, null)).isEqualTo(SILENT);
    assertThat(rules.on(WRITE, GROUP, "scans-north", Rules.Keys.ALL, null)).isEqualTo(SILENT);
  }

  @Test
  void aDenialOutweighsAGrantButImpliesNothing() {
    var rules =
        Rules.of(
            List.of(
                rule(AclPermissionType.DENY, READ, LITERAL, "payroll"),
                rule(AclPermissionType.ALLOW, ALL, LITERAL, "*")));

    assertThat(rules.on(READ, TOPIC, "payroll", Rules.Keys.ALL, null)).isEqualTo(DENY);
    assertThat(rules.on(DESCRIBE, TOPIC, "payroll", Rules.Keys.ALL, null)).isEqualTo(ALLOW);
    assertThat(rules.on(READ, TOPIC, "payroll-2", Rules.Keys.ALL, null)).isEqualTo(ALLOW);
  }

  @Test
  void aRuleThatWouldNotBeEnforcedAsWrittenIsRefused() {
    var topic = new ResourcePattern(TOPIC, "a", LITERAL);
    for (var entry :
        List.of(
            new AccessControlEntry("User:bob", "10.0.0.1", READ, AclPermissionType.DENY),
            new AccessControlEntry("Group:staff", "*", READ, AclPermissionType.DENY),
            new AccessControlEntry("User:bob/2/3", "*", READ, AclPermissionType.ALLOW))) {
      assertThat(StoredAccounts.fault(new AclBinding(topic, entry))).isNotNull();
    }
  }

  private static AclBinding rule(
      AclPermissionType permission, AclOperation operation, PatternType pattern, String topic) {
    return new AclBinding(
        new ResourcePattern(TOPIC, topic, pattern),
        new AccessControlEntry("User:bob", "*", operation, permission));
  }
}
