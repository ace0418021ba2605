package dev.keelson.cluster;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Takes to the controller the registrations of nodes that visit this one, which is a seed or the
 * controller's own. One request is under way at a time, however many are waiting.
 */
final class Introductions {
  private static final int MAX_WAITING = 2_048;
  private static final int MAX_PER_REQUEST = 256;

  /** Every node handles every delta, so the more nodes there are, the fewer deltas are made. */
  private static final long GAP_PER_NODE_NANOS = Nanos.millis(1);

  private static final long LONGEST_GAP_NANOS = Nanos.millis(500);

  private record Visitor(Node node, Consumer<ByteBuffer> reply) {}

  private final Loop loop;
  private final LocalCopy copy;
  private final ControllerClient client;
  private final SequencedMap<Integer, Visitor> waiting = new LinkedHashMap<>();
  private boolean busy;

  Introductions(Loop loop, LocalCopy copy, ControllerClient client) {
    this.loop = loop;
    this.copy = copy;
    this.client = client;
  }

  static Node decode(ByteBuffer request) {
    return ChangeFormat.readNode(new Decoder(request).format(Request.FORMAT));
  }

  void visited(Node node, Consumer<ByteBuffer> reply) {
    if (waiting.size() == MAX_WAITING) {
      reply.accept(new Reply.NotNow().encode());
      return;
    }
    waiting.put(node.id(), new Visitor(node, reply));
    if (!busy) {
      introduce();
    }
  }

  private void introduce() {
    var party = new ArrayList<Visitor>();
    while (!waiting.isEmpty() && party.size() < MAX_PER_REQUEST) {
      party.add(waiting.pollFirstEntry().getValue());
    }
    busy = !party.isEmpty();
    if (busy) {
      var request = new Request.Register(party.stream().map(Visitor::node).toList());
      client.send(request, result -> answer(party, result));
    }
  }

  /** By now this node's copy has reached the version in which the request was decided. */
  private void answer(List<Visitor> party, Result result) {
    for (int i = 0; i < party.size(); i++) {
      Visitor visitor = party.get(i);
      Reply reply =
          result instanceof Result.Decided(var verdicts) && verdicts.size() == party.size()
              ? replyTo(visitor.node(), verdicts.get(i))
              : new Reply.NotNow();
      visitor.reply().accept(reply.encode());
    }
    long gapNanos = GAP_PER_NODE_NANOS * copy.metadata().nodes().size();
    loop.schedule(Math.min(gapNanos, LONGEST_GAP_NANOS), this::introduce);
  }

  private Reply replyTo(Node visitor, Verdict verdict) {
    if (verdict == Verdict.DONE) {
      return new Reply.Decided(copy.version(), List.of(verdict));
    }
    Node holder = copy.metadata().node(visitor.id());
    holder = holder != null ? holder : copy.metadata().removedNode(visitor.id());
    return holder == null ? new Reply.NotNow() : new Reply.IdInUse(holder.peer());
  }
}
