package dev.keelson.peer;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A leader's request before it gives a replica a vote. The receiver saves {@code runs}, and then
 * answers with the runs of {@code nodes} that it knows.
 */
public record Introduction(List<DurableMark> runs, List<Integer> nodes) {

  public ByteBuffer encode() {
    var out = new Encoder().bytes(ByteBuffer.wrap(DurableMark.encodeAll(runs)));
    return out.list(nodes, node -> out.number(node)).end().written();
  }

  public static Introduction decode(ByteBuffer bytes) {
    var in = new Decoder(bytes);
    return in.end(new Introduction(DurableMark.decodeAll(in.bytes()), in.list(in::integer)));
  }
}
