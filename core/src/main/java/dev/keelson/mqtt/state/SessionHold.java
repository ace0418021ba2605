package dev.keelson.mqtt.state;

import dev.keelson.loop.Nanos;
import java.nio.ByteBuffer;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One connection's hold on its session. Only the connection's loop calls, and that loop gets the
 * answers. {@code NOT_HERE} means that no leader answered in time.
 */
public final class SessionHold {
  /** How long a displaced connection goes on storing the messages that it has taken. */
  public static final long LAST_MESSAGES_NANOS = Nanos.seconds(2);

  private static final long CLAIM_PATIENCE_NANOS = Nanos.seconds(2);

  private final StateCalls calls;
  private final Executor home;
  private final SessionName name;
  private final long connection;
  private final long beganNanos;
  private long revision;
  private volatile boolean hasLeft;

  SessionHold(StateCalls calls, Executor home, SessionName name, long connection, long beganNanos) {
    this.calls = calls;
    this.home = home;
    this.name = name;
    this.connection = connection;
    this.beganNanos = beganNanos;
    calls.loop.execute(() -> calls.onClaiming(connection));
  }

  /**
   * Claims the session until that is granted or refused, or the connection leaves. After a grant,
   * {@code done} is called again, with {@code LOST}, if the session is taken away. A claim that
   * {@code isLate} takes no session from another connection, which may be the newer one.
   */
  public void claim(SessionTerms terms, BooleanSupplier isLate, Consumer<StateReply> done) {
    claim(terms, 0, isLate, done);
  }

  /** As {@link #claim}, but the answer is {@code LOST} if the last holder was any other. */
  void claimFrom(long predecessor, SessionTerms terms, Consumer<StateReply> done) {
    claim(terms, predecessor, () -> true, done);
  }

  public long connection() {
    return connection;
  }

  private void claim(
      SessionTerms terms, long predecessor, BooleanSupplier isLate, Consumer<StateReply> done) {
    if (hasLeft) {
      return;
    }
    Consumer<StateReply> atHome = reply -> home.execute(() -> done.accept(reply));
    Consumer<StateReply> take =
        reply -> {
          if (reply instanceof StateReply.ClaimAgain(long last, long waitNanos)) {
            Runnable again =
                () -> {
                  if (last != predecessor && isLate.getAsBoolean()) {
                    done.accept(StateReply.Plain.LOST);
                  } else {
                    claim(terms, last, isLate, done);
                  }
                };
            calls.loop.schedule(waitNanos, () -> home.execute(again));
          } else if (reply == StateReply.Plain.NOT_HERE) {
            home.execute(() -> claim(terms, predecessor, isLate, done));
          } else {
            atHome.accept(reply);
            if (reply instanceof StateReply.Granted) {
              calls.onGranted(connection, () -> atHome.accept(StateReply.Plain.LOST));
            }
          }
        };
    // A claim that was granted after its connection had ended would leave a false will.
    Supplier<StateRequest.@Nullable Claim> claim =
        () ->
            hasLeft
                ? null
                : new StateRequest.Claim(
                    name,
                    calls.run,
                    connection,
                    predecessor,
                    terms,
                    calls.loop.nanos() - beganNanos);
    calls.loop.execute(() -> calls.claim(claim, CLAIM_PATIENCE_NANOS, take));
  }

  /** Whether {@code LOST} may only mean that this node was out of touch for too long. */
  public boolean mayHaveLapsed() {
    return calls.mayHaveLapsed();
  }

  public void save(ByteBuffer contents, Consumer<StateReply> done) {
    call(
        new StateRequest.Save(name, connection, ++revision, contents),
        MqttState.PATIENCE_NANOS,
        reply -> home.execute(() -> done.accept(reply)));
  }

  /** Gives a {@link StateReply.Standing} if the connection still holds the session. */
  public void check(long refusedFence, Consumer<StateReply> done) {
    call(
        new StateRequest.Check(name, connection, refusedFence),
        MqttState.PATIENCE_NANOS,
        reply -> home.execute(() -> done.accept(reply)));
  }

  /** Null {@code contents} leave those that are saved. */
  public void leave(
      SessionTerms terms, @Nullable ByteBuffer contents, boolean isInDoubt, Runnable onOver) {
    hasLeft = true;
    call(
        new StateRequest.Leave(name, connection, terms, contents, isInDoubt),
        MqttState.PATIENCE_NANOS,
        _ -> {
          calls.onLeft(connection);
          onOver.run();
        });
  }

  private void call(StateRequest request, long patienceNanos, Consumer<StateReply> done) {
    calls.loop.execute(() -> calls.call(request, patienceNanos, done));
  }
}
