package dev.keelson.http.accounts;

import static dev.keelson.http.accounts.AccountChanges.require;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.keelson.access.Claim;
import dev.keelson.access.Fleet;
import dev.keelson.access.Revocation;
import dev.keelson.cluster.AccountKeys;
import dev.keelson.http.network.Problem;
import java.math.BigInteger;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Revocation} in JSON. A certificate has no time of issue, but only a start, which its
 * authority chooses. So the time is {@code startsBefore} in a fleet that has certificates.
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
record RevocationForm(
    @Nullable String fleet,
    @Nullable String device,
    @Nullable String serial,
    @Nullable String tokenId,
    @Nullable String issuedBefore,
    @Nullable String startsBefore) {

  private static final int MAX_ID_CHARS = 255;

  static RevocationForm of(Revocation revocation, Map<String, Fleet> fleets) {
    String[] holder = revocation.holder().split(":", 2);
    Long beforeMillis = revocation.issuedBeforeMillis();
    String time = beforeMillis == null ? null : Instant.ofEpochMilli(beforeMillis).toString();
    Fleet fleet = fleets.get(holder[0]);
    boolean isByStart = fleet != null && !fleet.authorities().isEmpty();
    return new RevocationForm(
        holder[0],
        holder[1].equals(AccountKeys.EVERYONE) ? null : holder[1],
        after(Claim.SERIAL, revocation.id()),
        after(Claim.TOKEN_ID, revocation.id()),
        isByStart ? null : time,
        isByStart ? time : null);
  }

  /** For a revocation that is being made. One that is taken back may name its time either way. */
  void requireTimeToSuit(Fleet revoked) {
    if (revoked.authorities().isEmpty()) {
      require(
          startsBefore == null,
          "The fleet has no certificates. For its tokens, give issuedBefore (--issued-before).");
    } else {
      require(
          issuedBefore == null,
          "The fleet has certificates, which do not say when they were issued. Give startsBefore (--starts-before), and revoke by serial number any that is dated to start later.");
    }
  }

  /** Logs and consumers show a device as FLEET:DEVICE, so such a name is taken both ways. */
  Stream<Revocation> revocations() {
    if (fleet == null || !Fleet.isName(fleet)) {
      throw Problem.badRequest(Fleet.NAME_RULE);
    }
    require(device == null || Fleet.isDeviceName(device), Fleet.DEVICE_NAME_RULE);
    long limits =
        Stream.of(serial, tokenId, issuedBefore, startsBefore).filter(Objects::nonNull).count();
    require(limits <= 1, "Give only one of a serial number, a token's id and a time.");
    require(
        limits == 1 || device != null, "Give a device, a serial number, a token's id or a time.");
    String name = requireNonNullElse(device, AccountKeys.EVERYONE);
    String prefix = AccountKeys.device(fleet, "");
    boolean isAsShown =
        name.startsWith(prefix) && Fleet.isDeviceName(name.substring(prefix.length()));
    return (isAsShown ? Stream.of(prefix + name, name) : Stream.of(prefix + name))
        .map(holder -> new Revocation(holder, id(), issuedBeforeMillis()));
  }

  /** Tools print a serial number in either case, with or without colons and leading zeros. */
  private @Nullable String id() {
    if (serial != null) {
      String digits = serial.replaceAll("(?<=^-?)0x|[: ]", "");
      require(digits.matches("-?\\p{XDigit}{1,64}"), "A serial number is in hexadecimal digits.");
      return Claim.idOf(new BigInteger(digits, 16));
    } else if (tokenId != null) {
      require(
          !tokenId.isEmpty() && tokenId.length() <= MAX_ID_CHARS,
          "A token's id has 1 to " + MAX_ID_CHARS + " characters.");
      return Claim.TOKEN_ID + tokenId;
    }
    return null;
  }

  private @Nullable Long issuedBeforeMillis() {
    String time = issuedBefore == null ? startsBefore : issuedBefore;
    try {
      return time == null ? null : Instant.parse(time).toEpochMilli();
    } catch (DateTimeParseException | ArithmeticException _) {
      throw Problem.badRequest("Give a time like 2027-01-05T09:30:00Z.");
    }
  }

  private static @Nullable String after(String kind, @Nullable String id) {
    return id != null && id.startsWith(kind) ? id.substring(kind.length()) : null;
  }
}
