package dev.keelson.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.access.Accounts;
import dev.keelson.access.Claim;
import dev.keelson.access.Credential;
import dev.keelson.access.Identity;
import dev.keelson.access.StoredAccounts;
import dev.keelson.loop.Loop;
import dev.keelson.schema.Digests;
import dev.keelson.security.SignIn.Admitted;
import dev.keelson.security.SignIn.Finding;
import dev.keelson.security.SignIn.NotNow;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.jspecify.annotations.Nullable;

/**
 * Checks passwords that arrive whole, as all but SCRAM's do. The first check is slow by design, and
 * runs off the loop. A keyed digest of each user's right password then makes the later ones take a
 * microsecond.
 */
public final class Passwords {
  static final int MAX_WAITING = 512;

  private record Verified(byte[] digest, Admitted finding) {}

  private record Check(
      String user, byte[] digest, List<Credential> stored, List<Consumer<Finding>> waiting) {}

  private final Accounts accounts;
  private final Executor hashers;
  private final Loop control;
  private final byte[] secret = new byte[16];
  private final Map<String, Verified> verified = new ConcurrentHashMap<>();

  // These belong to the control loop.
  private final Map<String, Check> newestChecks = new HashMap<>();
  private int waiting;

  public Passwords(Accounts accounts, Executor hashers, Loop control) {
    this.accounts = accounts;
    this.hashers = hashers;
    this.control = control;
    new SecureRandom().nextBytes(secret);
  }

  /** Any loop may call, and is answered on itself. */
  public void check(String user, String password, Consumer<Finding> done) {
    MessageDigest sha256 = Digests.sha256();
    sha256.update(secret);
    byte[] digest = sha256.digest(password.getBytes(UTF_8));
    Verified known = verified.get(user);
    boolean isCurrent = known != null && known.finding().identity().isCurrent();
    if (known != null && isCurrent && MessageDigest.isEqual(known.digest(), digest)) {
      done.accept(known.finding());
      return;
    }
    if (!control.equals(control.loops().current())) {
      Consumer<Finding> back = control.loops().replyHere(done);
      control.execute(() -> check(user, password, back));
      return;
    }
    if (!isCurrent) {
      verified.remove(user);
    }
    if (password.isEmpty() || !StoredAccounts.isUserName(user)) {
      done.accept(SignIn.WRONG_PASSWORD);
    } else if (waiting == MAX_WAITING || !accounts.areKnown()) {
      done.accept(new NotNow());
    } else {
      waiting++;
      // Many clients that sign in together with one user and password share one hash.
      Check check = newestChecks.get(user);
      List<Credential> stored = accounts.credentials(user);
      if (check == null
          || !MessageDigest.isEqual(check.digest(), digest)
          || !check.stored().equals(stored)) {
        begin(new Check(user, digest, stored, new ArrayList<>(List.of(done))), password);
      } else {
        check.waiting().add(done);
      }
    }
  }

  /**
   * As {@link #check}, for a node with no cluster, whose only user is the administrator in its
   * files. The finding is not remembered: the cluster may turn out to hold a newer password.
   */
  public void checkFounder(String user, String password, Consumer<Finding> done) {
    if (!control.equals(control.loops().current())) {
      control.execute(() -> checkFounder(user, password, done));
    } else if (password.isEmpty() || !StoredAccounts.isUserName(user)) {
      done.accept(SignIn.WRONG_PASSWORD);
    } else if (waiting == MAX_WAITING) {
      done.accept(new NotNow());
    } else {
      waiting++;
      Credential credential = accounts.challenge(user, ScramMechanism.SCRAM_SHA_256);
      hashers.execute(
          () -> {
            boolean right = credential.accepts(password) && accounts.isAdministrator(user);
            control.execute(
                () -> {
                  waiting--;
                  done.accept(
                      right
                          ? new Admitted(accounts.identify(Claim.ofPassword(user, credential)))
                          : SignIn.WRONG_PASSWORD);
                });
          });
    }
  }

  private void begin(Check check, String password) {
    newestChecks.put(check.user(), check);
    List<Credential> stored = check.stored();
    List<Credential> credentials =
        stored.isEmpty()
            ? List.of(accounts.challenge(check.user(), ScramMechanism.SCRAM_SHA_256))
            : stored;
    hashers.execute(
        () -> {
          Optional<Claim> proven =
              credentials.stream()
                  .filter(each -> each.accepts(password))
                  .findFirst()
                  .map(each -> Claim.ofPassword(check.user(), each));
          control.execute(() -> finish(check, proven.map(accounts::identify).orElse(null)));
        });
  }

  private void finish(Check check, @Nullable Identity identity) {
    newestChecks.remove(check.user(), check);
    waiting -= check.waiting().size();
    Finding finding =
        identity != null && identity.isCurrent() ? new Admitted(identity) : SignIn.WRONG_PASSWORD;
    if (finding instanceof Admitted proven) {
      verified.put(check.user(), new Verified(check.digest(), proven));
    }
    check.waiting().forEach(done -> done.accept(finding));
  }
}
