package dev.keelson.coordinator;

import dev.keelson.peer.transport.Service;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.function.BiFunction;
import java.util.function.Function;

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
    R notHere) {}
