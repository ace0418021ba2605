package dev.keelson.cluster.member;

import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.controller.ControllerClient;
import dev.keelson.cluster.controller.ControllerReply;
import dev.keelson.cluster.controller.ControllerRequest;
import dev.keelson.cluster.controller.RecordedStart;
import dev.keelson.cluster.metadata.ChangeFormat;
import dev.keelson.cluster.metadata.MetadataCache;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Room;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.schema.Decoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Forwards to the controller the registrations that other nodes send to this one, which is a seed
 * or the controller itself. They are batched, with one request in flight at a time.
 */
final class RegistrationForwarder {
  private static final int MAX_WAITING = 2_048;
  private static final int MAX_PER_REQUEST = 256;

  /** Every node handles every delta, so the more nodes there are, the fewer deltas are made. */
  private static final long GAP_PER_NODE_NANOS = Nanos.millis(1);

  private static final long LONGEST_GAP_NANOS = Nanos.millis(500);

  /** {@code start} is given if the node wants it {@linkplain StartRecord recorded}. */
  record Claim(Node node, @Nullable RecordedStart start) {}

  private record Pending(
      Node node, @Nullable RecordedStart start, boolean isNew, Consumer<ByteBuffer> reply) {}

  private final Loop loop;
  private final MetadataCache cache;
  private final ControllerClient client;
  private final Runnable onNewMember;
  private final SequencedMap<Integer, Pending> waiting = new LinkedHashMap<>();
  private boolean busy;

  RegistrationForwarder(
      Loop loop, MetadataCache cache, ControllerClient client, Runnable onNewMember) {
    this.onNewMember = onNewMember;
    this.loop = loop;
    this.cache = cache;
    this.client = client;
  }

  static Claim decode(ByteBuffer request) {
    var in = new Decoder(request);
    return in.end(new Claim(ChangeFormat.readNode(in), in.tagged(1, () -> RecordedStart.read(in))));
  }

  void handle(Claim claim, Consumer<ByteBuffer> reply) {
    Node node = claim.node();
    if (waiting.size() == MAX_WAITING) {
      reply.accept(new ControllerReply.NotNow().encode());
      return;
    }
    waiting.put(
        node.id(),
        new Pending(node, claim.start(), cache.metadata().node(node.id()) == null, reply));
    if (!busy) {
      forward();
    }
  }

  private void forward() {
    var batch = new ArrayList<Pending>();
    while (!waiting.isEmpty() && batch.size() < MAX_PER_REQUEST) {
      batch.add(waiting.pollFirstEntry().getValue());
    }
    busy = !batch.isEmpty();
    if (busy) {
      var starts = new TreeMap<Integer, RecordedStart>();
      for (Pending pending : batch) {
        if (pending.start() != null) {
          starts.put(pending.node().id(), pending.start());
        }
      }
      var request =
          new ControllerRequest.Register(batch.stream().map(Pending::node).toList(), starts);
      client.send(request, result -> answer(batch, result));
    }
  }

  /** By now this node's metadata has reached the version in which the request was decided. */
  private void answer(List<Pending> batch, CommandResult result) {
    for (int i = 0; i < batch.size(); i++) {
      Pending pending = batch.get(i);
      ControllerReply reply =
          result instanceof CommandResult.Decided(var verdicts) && verdicts.size() == batch.size()
              ? replyTo(pending.node(), verdicts.get(i))
              : new ControllerReply.NotNow();
      if (pending.isNew() && reply instanceof ControllerReply.Decided) {
        onNewMember.run();
      }
      pending.reply().accept(reply.encode());
    }
    long gapNanos = GAP_PER_NODE_NANOS * cache.metadata().nodes().size();
    loop.schedule(Math.min(gapNanos, LONGEST_GAP_NANOS), this::forward);
  }

  private ControllerReply replyTo(Node claimant, Verdict verdict) {
    if (verdict == Verdict.DONE) {
      return new ControllerReply.Decided(cache.version(), List.of(verdict));
    }
    if (verdict == Verdict.NO_CAPACITY) {
      return new ControllerReply.TooSmall(Room.replicasDisplacedBy(cache.metadata().sizeBytes()));
    }
    if (verdict == Verdict.LEVEL_UNSUPPORTED) {
      int level = cache.metadata().featureLevel().current();
      // The level may have risen since the verdict, to one that the node supports.
      return claimant.release().featureLevels().contains(level)
          ? new ControllerReply.NotNow()
          : new ControllerReply.WrongLevel(level);
    }
    Node holder = cache.metadata().node(claimant.id());
    holder = holder != null ? holder : cache.metadata().removedNode(claimant.id());
    return holder == null
        ? new ControllerReply.NotNow()
        : new ControllerReply.IdInUse(holder.peer());
  }
}
