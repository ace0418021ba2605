package dev.keelson.http.network;

import dev.keelson.access.Rights;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Authenticates and authorizes requests. Every request is checked before its body is read, and
 * again before it is carried out. A read is checked again before each page of messages is sent.
 */
public interface HttpAuthorizer {
  /** Lets everyone do everything, under one name. */
  HttpAuthorizer OPEN = (_, _, done) -> done.accept(new Admitted("ANONYMOUS", _ -> true));

  /** The authorizer's answer. */
  sealed interface Decision {}

  /**
   * The request may go on.
   *
   * @param may decides on whatever else the request turns out to need
   * @param isStillAllowed whether the same decision would be made now. Any loop may ask.
   * @param rights what the front door asks
   */
  record Admitted(
      String user, Predicate<Permission> may, BooleanSupplier isStillAllowed, Rights rights)
      implements Decision {

    public Admitted(String user, Predicate<Permission> may, BooleanSupplier isStillAllowed) {
      this(user, may, isStillAllowed, (_, _, _) -> isStillAllowed.getAsBoolean());
    }

    public Admitted(String user, Predicate<Permission> may) {
      this(user, may, () -> true);
    }

    public Admitted(String user) {
      this(user, _ -> false);
    }
  }

  /** No credentials, or wrong ones. */
  record Unidentified(String reason) implements Decision {
    public Unidentified() {
      this("Give a user and a password, a token, or a certificate from a fleet's authority.");
    }
  }

  record Forbidden(String user) implements Decision {}

  /**
   * The authorizer cannot decide now, as when too many clients are signing in.
   *
   * @param closes whether only a new connection can succeed
   */
  record Busy(boolean closes) implements Decision {
    public Busy() {
      this(false);
    }
  }

  /**
   * Decides on one request. Each connection may have an authorizer of its own, which can remember
   * who signed in on it. The loop that owns the connection calls.
   *
   * @param authorization the request's Authorization header
   * @param done called once, on any loop, at once or later
   */
  void admit(@Nullable String authorization, Permission needed, Consumer<Decision> done);

  /**
   * Returns an authorizer that decides as this one does, and runs {@code onSignIn} when the client
   * first proves who it is. Until then a connection stays on the control loop.
   */
  default HttpAuthorizer withSignInListener(Runnable onSignIn) {
    var hasSignedIn = new AtomicBoolean();
    return (authorization, needed, done) ->
        admit(
            authorization,
            needed,
            decision -> {
              boolean known = decision instanceof Admitted || decision instanceof Forbidden;
              if (known && !(needed instanceof Permission.None) && !hasSignedIn.getAndSet(true)) {
                onSignIn.run();
              }
              done.accept(decision);
            });
  }
}
