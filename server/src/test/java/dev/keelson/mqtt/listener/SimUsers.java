package dev.keelson.mqtt.listener;

import static io.netty.handler.codec.mqtt.MqttVersion.MQTT_5;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.access.Credential;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;

/** Users and rules for the tests of rights. */
final class SimUsers {
  static final Credential PASSWORD = Credential.ofPassword(ScramMechanism.SCRAM_SHA_256, "secret");

  private SimUsers() {}

  /** For a lasting session. */
  static MqttMessageBuilders.ConnectBuilder as(String user) {
    return Packets.resume(MQTT_5, "truck").username(user).password("secret".getBytes(UTF_8));
  }

  /** A rule for the user seven. {@code name} is a stream, or {@code STREAM/KEY}. */
  static AclBinding rule(AclPermissionType permission, AclOperation operation, String name) {
    return new AclBinding(
        new ResourcePattern(ResourceType.TOPIC, name, PatternType.LITERAL),
        new AccessControlEntry("User:seven", "*", operation, permission));
  }

  static AclBinding reading(String name) {
    return rule(AclPermissionType.ALLOW, AclOperation.READ, name);
  }

  static AclBinding denying(String name) {
    return rule(AclPermissionType.DENY, AclOperation.READ, name);
  }
}
