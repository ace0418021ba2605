package dev.keelson.cluster;

import dev.keelson.stream.Assignment.Seat;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** A controller with no log or network: each delta is encoded, decoded and applied at once. */
final class Desk {
  final LocalCopy copy = new LocalCopy();
  private final SplittableRandom random = new SplittableRandom(1);
  private final Placer placer = new Placer(_ -> true);

  /** Nodes 1 to 3 are the founders, and nodes 1 to {@code registered} have registered. */
  Desk(int registered) {
    List<Seat> seats = List.of(new Seat(1, 0), new Seat(2, 0), new Seat(3, 0));
    var first = new Metadata(7, 0, 0);
    first.apply(0, List.of(new Change.Placed(new Placement(0, 0, seats, List.of(), List.of()))));
    copy.replace(first);
    for (int id = 1; id <= registered; id++) {
      decide(new Request.Register(List.of(Fleet.node(id, ""))));
    }
  }

  Metadata metadata() {
    return copy.metadata();
  }

  Request.Submit firstSending(Command command) {
    return new Request.Submit(random.nextLong(), copy.version(), false, command);
  }

  List<Verdict> submit(Command command) {
    return ((Reply.Decided) decide(firstSending(command)).getFirst()).verdicts();
  }

  /** Decides the requests in one delta. */
  List<Reply> decide(Request... requests) {
    var draft = new Draft(metadata(), copy.version() + 1);
    var decider = new Decider(draft, placer, _ -> true, random);
    List<Reply> replies =
        Stream.of(requests)
            .map(request -> Reply.decode(decider.decide(Request.decode(request.encode())).encode()))
            .toList();
    if (!draft.changes().isEmpty()) {
      ByteBuffer bytes =
          new Update.Delta(draft.version(), copy.version(), draft.changes()).encode();
      copy.accept(Update.decode(bytes), bytes);
    }
    if (draft.upsetsLayouts()) {
      placer.forget();
    }
    return replies;
  }
}
