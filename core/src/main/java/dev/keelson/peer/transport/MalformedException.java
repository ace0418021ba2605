package dev.keelson.peer.transport;

import java.nio.ByteBuffer;
import java.util.function.Function;

/**
 * Bytes from another node could not be decoded. This is the only failure that a node survives while
 * it handles what a peer has sent. Only {@link #decode} throws it, before the message has reached
 * its handler, so the message has changed nothing.
 */
final class MalformedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private MalformedException(RuntimeException cause) {
    super(cause.toString(), cause, false, false);
  }

  /** Runs a decoder, which must change no state, and may reject its input with any exception. */
  static <T> T decode(Function<ByteBuffer, T> decoder, ByteBuffer bytes) {
    try {
      return decoder.apply(bytes);
    } catch (RuntimeException e) {
      throw new MalformedException(e);
    }
  }
}
