package dev.keelson.mqtt.state;

import dev.keelson.loop.Loop;
import dev.keelson.mqtt.position.ShareProgress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Takes a session that has ended out of its shared subscriptions, which other partitions may keep.
 *
 * @param sharesIn gives their filters, from a session's contents
 */
record ShareLeaver(Loop loop, MqttState state, Function<ByteBuffer, List<String>> sharesIn) {
  /** {@code done} learns later whether every keeper has answered. */
  void leave(SessionName session, List<String> filters, Consumer<Boolean> done) {
    if (filters.isEmpty()) {
      loop.schedule(0, () -> done.accept(true));
    }
    var replies = new ArrayList<StateReply>();
    for (String filter : filters) {
      state.report(
          new SessionName(session.user(), filter),
          session.hash(),
          false,
          0,
          ShareProgress.NONE,
          loop,
          reply -> {
            replies.add(reply);
            if (replies.size() == filters.size()) {
              done.accept(!replies.contains(StateReply.Plain.NOT_HERE));
            }
          });
    }
  }
}
