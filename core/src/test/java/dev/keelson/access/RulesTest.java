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
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource({
    "bob, TOPIC, LITERAL, 'payroll ', false",
    "bob, TOPIC, PREFIXED, ' pay', false",
    "bob, TOPIC, LITERAL, 'payroll,hr', false",
    "bob, TOPIC, LITERAL, pay*, false",
    "bob, TOPIC, PREFIXED, *, false",
    "bob, TOPIC, LITERAL, .., false",
    "bob, TOPIC, LITERAL, /key, false",
    "bob, TOPIC, LITERAL, 'scans /key', false",
    "bob, TOPIC, LITERAL, {device}, false",
    "bob, TOPIC, LITERAL, scans/{device}, false",
    "trucks:*, TOPIC, LITERAL, {devise}, false",
    "trucks:*, TOPIC, PREFIXED, {device}:, false",
    "bob, GROUP, LITERAL, 'night ', false",
    "bob, GROUP, LITERAL, night*, false",
    "bob, GROUP, LITERAL, ni\u200bght, false",
    "bob, TRANSACTIONAL_ID, LITERAL, ' pay', false",
    "bob, TOPIC, LITERAL, *, true",
    "bob, TOPIC, PREFIXED, ., true",
    "bob, TOPIC, LITERAL, '*/any key', true",
    "bob, TOPIC, LITERAL, scans-*/key, true",
    "trucks:*, TOPIC, PREFIXED, {device}., true",
    "trucks:*, TOPIC, LITERAL, scans/{device}, true",
    "bob, GROUP, LITERAL, *, true",
    "bob, GROUP, LITERAL, 'night shift/é', true"
  })
  void aRuleIsRefusedIfItsNameCannotMatchWhatItSeemsTo(
      String user, ResourceType type, PatternType pattern, String name, boolean isValid) {
    var entry = new AccessControlEntry("User:" + user, "*", READ, AclPermissionType.ALLOW);

    String fault =
        StoredAccounts.fault(new AclBinding(new ResourcePattern(type, name, pattern), entry));

    assertThat(fault == null).as(fault).isEqualTo(isValid);
  }

  private static AclBinding rule(
      AclPermissionType permission, AclOperation operation, PatternType pattern, String topic) {
    return new AclBinding(
        new ResourcePattern(TOPIC, topic, pattern),
        new AccessControlEntry("User:bob", "*", operation, permission));
  }
}
