package dev.keelson.partition.fetch;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.LinkRounds;
import dev.keelson.peer.LinkRounds.Note;
import dev.keelson.peer.node.LoopLinks;
import dev.keelson.peer.transport.Service;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One loop's calls for an echo, for reads that cannot wait for a link's other traffic to bring it.
 * All partitions and all reads of a cycle share one call to each node.
 */
final class LinkCalls {
  private static final long TIMEOUT_NANOS = Nanos.seconds(1);

  private final Loop loop;
  private final LoopLinks links;
  private final Int2ObjectHashMap<Call> latestByNode = new Int2ObjectHashMap<>();

  LinkCalls(Loop loop, LoopLinks links) {
    this.loop = loop;
    this.links = links;
    links
        .rpc()
        .respond(
            Service.ROUNDS,
            Note::decode,
            (from, note, reply) -> {
              LinkRounds link = links.roundsWith(from);
              if (link != null) {
                link.receive(note);
                reply.accept(link.putNote(ByteBuffer.allocate(Note.BYTES)).flip());
              }
            });
  }

  LoopLinks links() {
    return links;
  }

  /** Runs {@code then} later: once the node has echoed the ticket, or has failed to. */
  void awaitEcho(int node, long ticket, Runnable then) {
    Call call = latestByNode.get(node);
    if (call == null || (call.isSent && call.ticket < ticket)) {
      call = new Call(node);
      latestByNode.put(node, call);
      loop.atCycleEnd(call);
    }
    call.ticket = Math.max(call.ticket, ticket);
    call.waiting.add(then);
  }

  private final class Call implements Runnable, Consumer<@Nullable Note> {
    private final int node;
    private final List<Runnable> waiting = new ArrayList<>();
    private long ticket;
    private boolean isSent;

    Call(int node) {
      this.node = node;
    }

    /** Sends it. */
    @Override
    public void run() {
      isSent = true;
      LinkRounds link = links.roundsWith(node);
      if (link == null) {
        accept(null);
      } else {
        link.putNote(
            links
                .rpc()
                .composeCall(node, Service.ROUNDS, Note.BYTES, TIMEOUT_NANOS, Note::decode, this));
      }
    }

    @Override
    public void accept(@Nullable Note echo) {
      if (echo != null) {
        links.receive(node, echo);
      }
      if (equals(latestByNode.get(node))) {
        latestByNode.remove(node);
      }
      waiting.forEach(Runnable::run);
    }
  }
}
