package dev.keelson.mqtt.state;

import dev.keelson.door.Subscriptions;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Loops;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.agrona.collections.MutableBoolean;

/** {@code reader} finds the subscriptions in a session's contents. */
public record SessionDesk(Loops loops, MqttState state, Function<ByteBuffer, Subscriptions> reader)
    implements KeptSessions {

  @Override
  public int partitions() {
    return state.partitions();
  }

  @Override
  public int survey(Supplier<Visitor> visitors) {
    return state.leaders().visit(leader -> leader.show(visitors.get(), reader));
  }

  @Override
  public void end(SessionName name, Consumer<Boolean> done) {
    Loop home = loops.current();
    var clean = new SessionTerms(true, 0, null);
    SessionHold hold = state.hold(name, home);
    var hasEnded = new MutableBoolean();
    Consumer<Boolean> leave =
        isDone -> {
          if (!hasEnded.get()) {
            hasEnded.set(true);
            hold.leave(clean, null, false);
            done.accept(isDone);
          }
        };
    home.schedule(MqttState.PATIENCE_NANOS, () -> leave.accept(false));
    hold.claim(clean, () -> false, reply -> leave.accept(reply instanceof StateReply.Granted));
  }
}
