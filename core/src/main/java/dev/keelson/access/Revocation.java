package dev.keelson.access;

import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.AccountKeys;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.ValueFamily;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Shuts out certificates and tokens: all of a holder's, or the one with an id, or those that are
 * dated before some time. A token's date is its time of issue, and a certificate's is its start.
 *
 * @param holder {@code FLEET:DEVICE}, or {@code FLEET:*} for any of its devices
 * @param id as in {@link Claim#id}
 */
public record Revocation(String holder, @Nullable String id, @Nullable Long issuedBeforeMillis) {
  static final ValueFamily<Boolean> STORED = ValueFamily.REVOCATIONS;

  private static final String ALL = "/all";
  private static final String ID = "/id/";
  private static final String BEFORE = "/before/";

  public Command put() {
    return new Command.PutValue(key(), STORED.encode(true), false);
  }

  public Command delete() {
    return new Command.DeleteValue(key());
  }

  /** Which of the holder's credentials, for a person. */
  String extent() {
    if (id != null) {
      return id.replaceFirst("/", " ");
    }
    return issuedBeforeMillis == null
        ? "all"
        : "dated before " + Instant.ofEpochMilli(issuedBeforeMillis);
  }

  static boolean anyCovers(Claim claim, String fleet, Metadata metadata) {
    return anyOf(claim.user(), claim, metadata)
        || anyOf(AccountKeys.anyDevice(fleet), claim, metadata);
  }

  static boolean coversAllOf(String holder, Metadata metadata) {
    return STORED.has(metadata, holder + ALL);
  }

  private static boolean anyOf(String holder, Claim claim, Metadata metadata) {
    return coversAllOf(holder, metadata)
        || claim.spellingsOfId().anyMatch(id -> STORED.has(metadata, holder + ID + id))
        || metadata.values(STORED.key(holder + BEFORE)).keySet().stream()
            .anyMatch(key -> claim.mayPrecede(requireNonNull(at(key).issuedBeforeMillis)));
  }

  public static Revocation at(String key) {
    String holder = requireNonNull(AccountKeys.userOf(key));
    String extent = STORED.nameIn(key).substring(holder.length());
    return new Revocation(
        holder,
        extent.startsWith(ID) ? extent.substring(ID.length()) : null,
        extent.startsWith(BEFORE) ? Long.valueOf(extent.substring(BEFORE.length())) : null);
  }

  private String key() {
    if (id != null) {
      return STORED.key(holder + ID + id);
    }
    return STORED.key(holder + (issuedBeforeMillis == null ? ALL : BEFORE + issuedBeforeMillis));
  }
}
