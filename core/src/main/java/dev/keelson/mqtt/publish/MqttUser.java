package dev.keelson.mqtt.publish;

import dev.keelson.access.Claim;
import dev.keelson.access.Identity;
import dev.keelson.access.Rights;
import dev.keelson.quota.Quotas;
import org.jspecify.annotations.Nullable;

/**
 * Who is behind a connection.
 *
 * @param identity null on a cluster where nobody signs in
 * @param address the client's IP address, for the audit log
 */
public record MqttUser(@Nullable Identity identity, String address) {
  public String name() {
    return identity == null ? Quotas.ANONYMOUS : identity.user();
  }

  /** Whether its credential has neither expired nor been revoked. */
  public boolean isCurrent() {
    return identity == null || identity.isCurrent();
  }

  public long expiresMillis() {
    return identity == null ? Claim.NEVER : identity.expiresMillis();
  }

  public Rights rights() {
    return identity == null ? Rights.ALL : identity;
  }
}
