package dev.keelson.http.network;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides who is asking and whether they may. Every request passes through it before its body is
 * read, and a read does so again before each page of messages leaves.
 */
public interface HttpAuthorizer {
  /** Lets everyone do everything, under one name. */
  HttpAuthorizer OPEN = (authorization, needed, done) -> done.accept(new Admitted("ANONYMOUS"));

  /** The gate's answer. */
  sealed interface Decision {}

  record Admitted(String user) implements Decision {}

  /** No credentials, or wrong ones. */
  record Unidentified() implements Decision {}

  record Forbidden(String user) implements Decision {}

  /** The gate cannot tell now, as when too many are signing in. */
  record Busy() implements Decision {}

  /**
   * Each connection may have a gate of its own, which can remember who signed in on it.
   *
   * @param authorization the request's Authorization header
   * @param done called once, on the loop, at once or later
   */
  void admit(@Nullable String authorization, Permission needed, Consumer<Decision> done);

  /** This gate, which also runs {@code onSignIn} whenever it has found out who is asking. */
  default HttpAuthorizer telling(Runnable onSignIn) {
    return (authorization, needed, done) ->
        admit(
            authorization,
            needed,
            decision -> {
              boolean known = decision instanceof Admitted || decision instanceof Forbidden;
              if (known && !(needed instanceof Permission.None)) {
                onSignIn.run();
              }
              done.accept(decision);
            });
  }
}
