package dev.keelson.security;

import static java.util.Objects.requireNonNull;

import dev.keelson.access.Accounts;
import dev.keelson.access.Credential;
import dev.keelson.access.Identity;
import dev.keelson.cluster.Cluster;
import dev.keelson.coordinator.SharedRoom;
import dev.keelson.door.Confirmations;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.Slices;
import io.netty.channel.Channel;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How every listener signs a client in: by a password, a token or a certificate. No signature or
 * password is checked on a loop. Any loop may call, and is answered once, on itself, perhaps inside
 * the call.
 */
public final class SignIn {
  /** What an attempt comes to. */
  public sealed interface Finding {}

  public record Admitted(Identity identity) implements Finding {}

  /** A final refusal. The reason quotes nothing that the client sent, so it can be logged. */
  public record Refused(String reason) implements Finding {}

  /** Too many checks are waiting or have failed, or this node may have missed a change. */
  public record NotNow() implements Finding {}

  /** With what surrounds it, a token fits in each protocol's limit. */
  public static final int MAX_TOKEN_BYTES = 7 << 10;

  public static final Refused WRONG_PASSWORD = new Refused("The user or the password is wrong.");

  private static final long WATCH_NANOS = Nanos.millis(500);

  private record Watch(BooleanSupplier holds, Runnable onLapse) {}

  private final Accounts accounts;
  private final Loop control;
  private final Confirmations confirmations;
  private final Passwords passwords;
  private final WrongPasswords wrongPasswords;
  private final GuessPace pace;
  private final Tokens tokens;
  final PublishedKeys publishedKeys;
  private final Map<Channel, Watch> watches = new ConcurrentHashMap<>();
  private final LongAdder refusals = new LongAdder();

  /** It belongs to the control loop. */
  private DeviceTrust deviceTrust;

  /** {@code checkers} hash passwords and check signatures. */
  public SignIn(
      Accounts accounts,
      Loop control,
      Cluster cluster,
      Confirmations confirmations,
      Executor checkers,
      long cacheBytes) {
    this.accounts = accounts;
    this.control = control;
    this.confirmations = confirmations;
    passwords = new Passwords(accounts, checkers, control);
    wrongPasswords = new WrongPasswords(accounts, control, cluster);
    pace = new GuessPace(control);
    publishedKeys = new PublishedKeys(accounts);
    tokens = new Tokens(new TokenCheck(accounts, publishedKeys), checkers, control, cacheBytes);
    deviceTrust = new DeviceTrust(accounts, refusals::increment);
    control.every(WATCH_NANOS, this::endLapsed);
  }

  /** Starts the thread that fetches the keys which fleets' issuers publish. */
  public void start() {
    publishedKeys.start();
  }

  /** For the control loop of a node that is stopping, and cannot wait for the minute's end. */
  public void reportWrongPasswords() {
    wrongPasswords.report();
  }

  public Accounts accounts() {
    return accounts;
  }

  /** What a new connection's handshake is to trust. Only for the control loop. */
  public DeviceTrust deviceTrust() {
    deviceTrust = deviceTrust.updated();
    return deviceTrust;
  }

  /** Call it after the handshake. Null if the client showed no certificate of any fleet's. */
  public @Nullable Finding byCertificate(Channel channel) {
    Identity device = DeviceTrust.deviceOn(channel);
    Finding finding = device == null ? null : judge(device, "certificate");
    return finding instanceof Refused && !accounts.areConfirmed() ? new NotNow() : count(finding);
  }

  /**
   * For a client that has shown nothing: tells whether it can be refused for good. It may have a
   * good certificate, if this node did not know its fleet at the handshake. It must then connect
   * again.
   */
  public void isStranger(Channel channel, Consumer<Boolean> done) {
    knewFleets(channel, true, done);
  }

  /**
   * Tells whether such a client can be asked for a password. Many send theirs only then, so that
   * goes by what this node last heard while the controller is down.
   */
  public void mayChallenge(Channel channel, Consumer<Boolean> done) {
    knewFleets(channel, false, done);
  }

  private void knewFleets(Channel channel, boolean mustBeSure, Consumer<Boolean> done) {
    Consumer<Boolean> reply = control.loops().replyHere(done);
    control.execute(
        () ->
            confirmations.await(
                isSure ->
                    reply.accept(
                        (isSure || !mustBeSure)
                            && accounts.areConfirmed()
                            && !deviceTrust().hasOutdated(channel))));
  }

  /** What the status must say of fleets' issuers. */
  public List<String> faults() {
    return publishedKeys.failingAddresses().stream()
        .map(
            address ->
                "the keys at " + address + " cannot be fetched, so a withdrawn one may still work")
        .toList();
  }

  /** {@code secret} is a password, or a token, which says for itself whose it is. */
  public void bySecret(String name, String secret, String address, Consumer<Finding> done) {
    if (TokenCheck.looksLikeToken(secret)) {
      byToken(secret, done);
    } else if (!mayJudgePassword(name, address)) {
      done.accept(new NotNow());
    } else {
      List<Credential> known = accounts.credentials(name);
      passwords.check(
          name,
          secret,
          finding -> {
            if (finding instanceof Refused) {
              refusePassword(name, address, () -> accounts.credentials(name).equals(known), done);
            } else {
              if (finding instanceof Admitted) {
                noteRightPassword(name, address);
              }
              done.accept(finding);
            }
          });
    }
  }

  /** False after a run of wrong ones: see {@link GuessPace}. The attempt must then get NotNow. */
  public boolean mayJudgePassword(String name, String address) {
    return pace.allows(name, address);
  }

  public void noteRightPassword(String name, String address) {
    pace.onRight(name, address);
  }

  public void byToken(String token, Consumer<Finding> done) {
    long version = accounts.version();
    tokens.check(token, confirming(() -> accounts.version() == version, done));
  }

  /** For a node with no cluster, and so with no metadata that could be stale. */
  public void asFounder(String name, String password, Consumer<Finding> done) {
    passwords.checkFounder(name, password, control.loops().replyHere(done));
  }

  /**
   * As {@link #refuse}, and counts the attempt for the audit log. It counts even if the answer is
   * NotNow, which also tells a guesser that the password was not the right one.
   */
  public void refusePassword(
      String name, String address, BooleanSupplier stands, Consumer<Finding> done) {
    wrongPasswords.count(name, address);
    pace.onWrong(name, address);
    refuse(WRONG_PASSWORD, stands, done);
  }

  /**
   * Gives the refusal if it {@code stands} once the metadata is confirmed, and otherwise NotNow.
   */
  private void refuse(Refused refusal, BooleanSupplier stands, Consumer<Finding> done) {
    confirmations.ofRefusal(
        stands, isFinal -> done.accept(isFinal ? requireNonNull(count(refusal)) : new NotNow()));
  }

  /**
   * Runs {@code onLapse} on the control loop, within a second of when {@code holds} ceases to be
   * true. A later call for the same channel replaces this one.
   */
  public void watch(Channel channel, BooleanSupplier holds, Runnable onLapse) {
    if (watches.put(channel, new Watch(holds, onLapse)) == null) {
      channel.closeFuture().addListener(_ -> watches.remove(channel));
    }
  }

  public long refusals() {
    return refusals.sum();
  }

  public long heapBytes() {
    return tokens.heapBytes();
  }

  public SharedRoom room() {
    return tokens.room();
  }

  private Consumer<Finding> confirming(BooleanSupplier stands, Consumer<Finding> done) {
    return finding -> {
      if (finding instanceof Refused refusal) {
        refuse(refusal, stands, done);
      } else {
        done.accept(finding);
      }
    };
  }

  private @Nullable Finding count(@Nullable Finding finding) {
    if (finding instanceof Refused) {
      refusals.increment();
    }
    return finding;
  }

  private void endLapsed() {
    pace.forgetPaid();
    Slices.forEach(
        control,
        watches.entrySet(),
        each -> {
          Watch watch = each.getValue();
          if (!watch.holds().getAsBoolean() && watches.remove(each.getKey(), watch)) {
            watch.onLapse().run();
          }
        },
        () -> {});
  }

  /** For a device whose {@code kind} of credential is known to be genuine. */
  static Finding judge(Identity device, String kind) {
    if (device.hasExpired()) {
      return new Refused(
          "The %s expired at %s.".formatted(kind, Instant.ofEpochMilli(device.expiresMillis())));
    }
    return device.isRevoked()
        ? new Refused("The " + kind + " has been revoked.")
        : new Admitted(device);
  }
}
