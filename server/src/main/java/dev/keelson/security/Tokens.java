package dev.keelson.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.access.Identity;
import dev.keelson.coordinator.RoomPart;
import dev.keelson.coordinator.SharedRoom;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.schema.Digests;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks each token once, off the loops, and remembers a digest of it. HTTP sends the token with
 * every publish, and through a proxy on any connection. A token that is not used for a minute or
 * two is forgotten.
 */
final class Tokens {
  /** A digest, an {@link Identity} and what that keeps. */
  private static final int ENTRY_BYTES = 512;

  private static final long GENERATION_NANOS = Nanos.seconds(60);

  private record Generations(Map<ByteBuffer, Identity> young, Map<ByteBuffer, Identity> old) {}

  private final TokenCheck check;
  private final Executor checkers;
  private final Loop control;
  private final long cacheBytes;
  private final RoomPart part = new RoomPart(this::heapBytes);
  private final AtomicInteger waiting = new AtomicInteger();

  /** Threads that race to change it can only make the node forget some tokens early. */
  private volatile Generations known = new Generations(new ConcurrentHashMap<>(), Map.of());

  Tokens(TokenCheck check, Executor checkers, Loop control, long cacheBytes) {
    this.check = check;
    this.checkers = checkers;
    this.control = control;
    this.cacheBytes = cacheBytes;
    control.every(GENERATION_NANOS, this::age);
  }

  /** Any loop may call, and is answered on itself. */
  void check(String token, Consumer<SignIn.Finding> done) {
    if (token.length() > SignIn.MAX_TOKEN_BYTES) {
      done.accept(new SignIn.Refused("A token has " + SignIn.MAX_TOKEN_BYTES + " bytes at most."));
      return;
    }
    var digest = ByteBuffer.wrap(Digests.sha256().digest(token.getBytes(UTF_8)));
    Identity identity = recall(digest);
    if (identity != null && identity.isCurrent()) {
      done.accept(new SignIn.Admitted(identity));
    } else if (waiting.get() >= Passwords.MAX_WAITING) {
      done.accept(new SignIn.NotNow());
    } else {
      checkLater(token, digest, control.loops().replyHere(done));
    }
  }

  SharedRoom room() {
    return SharedRoom.ofNode(cacheBytes, 1, part);
  }

  long heapBytes() {
    Generations now = known;
    return (long) ENTRY_BYTES * (now.young().size() + now.old().size());
  }

  private void checkLater(String token, ByteBuffer digest, Consumer<SignIn.Finding> done) {
    waiting.incrementAndGet();
    checkers.execute(
        () -> {
          SignIn.Finding finding = check.of(token);
          if (finding instanceof SignIn.Admitted(Identity identity)) {
            remember(digest, identity);
          }
          waiting.decrementAndGet();
          done.accept(finding);
        });
  }

  private @Nullable Identity recall(ByteBuffer digest) {
    Generations now = known;
    Identity identity = now.young().get(digest);
    if (identity == null && (identity = now.old().get(digest)) != null) {
      remember(digest, identity);
    }
    return identity;
  }

  private void remember(ByteBuffer digest, Identity identity) {
    if (known.young().size() >= part.limitBytes(cacheBytes) / 2 / ENTRY_BYTES) {
      age();
    }
    known.young().put(digest, identity);
  }

  private void age() {
    known = new Generations(new ConcurrentHashMap<>(), known.young());
  }
}
