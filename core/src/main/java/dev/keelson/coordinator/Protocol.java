package dev.keelson.coordinator;

import dev.keelson.peer.transport.PeerRpc;
import dev.keelson.peer.transport.Service;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * How one kind of coordinator's requests and replies travel. A request follows its partition's ID.
 * The writers leave out the record's end, and the readers take it.
 *
 * @param notHere the reply of a node that does not lead the partition, or cannot answer yet
 */
public record Protocol<Q, R>(
    Service service,
    BiFunction<Q, Encoder, Encoder> writeRequest,
    Function<Decoder, Q> readRequest,
    BiFunction<R, Encoder, Encoder> writeReply,
    Function<Decoder, R> readReply,
    R notHere) {
  /** Answers a request for a partition, on its shard. */
  public interface Server<Q, R> {
    void serve(int from, long partitionId, Q request, Consumer<R> asker);
  }

  private record Addressed<Q>(long partitionId, Q request) {}

  /** Asks one node, once. See {@link PeerRpc#call}. */
  public void call(
      PeerRpc rpc,
      int node,
      long partitionId,
      Q request,
      long timeoutNanos,
      Consumer<@Nullable R> done) {
    rpc.call(
        node,
        service,
        writeRequest.apply(request, new Encoder().bits(partitionId)).end().written(),
        timeoutNanos,
        in -> readReply.apply(new Decoder(in)),
        done);
  }

  /** Answers the {@link LeaderCalls} that reach one shard. Only for start-up. */
  public void serve(PeerRpc rpc, Server<Q, R> server) {
    rpc.respond(
        service,
        bytes -> {
          var in = new Decoder(bytes);
          return new Addressed<>(in.bits(), readRequest.apply(in));
        },
        (from, asked, reply) ->
            server.serve(
                from,
                asked.partitionId,
                asked.request,
                answer -> reply.accept(writeReply.apply(answer, new Encoder()).end().written())));
  }
}
