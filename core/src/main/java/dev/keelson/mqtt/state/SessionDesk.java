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
  public long run() {
    return state.run();
  }

  @Override
  public void end(SessionName name, long tag, Consumer<Ending> done) {
    Loop home = loops.current();
    var clean = new SessionTerms(true, 0, null);
    SessionHold hold = state.hold(name, home);
    var hasEnded = new MutableBoolean();
    Consumer<Ending> leave =
        ending -> {
          if (!hasEnded.get()) {
            hasEnded.set(true);
            hold.leave(clean, null, false, () -> {});
            done.accept(ending);
          }
        };
    home.schedule(MqttState.PATIENCE_NANOS, () -> leave.accept(Ending.UNKNOWN));
    Consumer<StateReply> take =
        reply ->
            leave.accept(
                reply instanceof StateReply.Granted
                    ? Ending.ENDED
                    : reply == StateReply.Plain.LOST && tag != 0 ? Ending.CHANGED : Ending.UNKNOWN);
    if (tag == 0) {
      hold.claim(clean, () -> false, take);
    } else {
      hold.claimFrom(tag, clean, take);
    }
  }
}
