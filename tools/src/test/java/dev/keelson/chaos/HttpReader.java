package dev.keelson.chaos;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpRequest;
import java.util.Arrays;
import java.util.Base64;

/** Polls each partition in turn over HTTP, at any node. */
final class HttpReader extends StreamClient {
  private final long[] positions;

  /** What the last page said to ask for: a bare offset in every other partition. */
  private final String[] from;

  private int partition;

  HttpReader(String name, ChaosCluster cluster, ClientHistory history, StreamRecord stream) {
    super(name, cluster, history, stream);
    positions = new long[stream.partitions.size()];
    from = new String[positions.length];
    Arrays.fill(from, "0");
    history.progressed(name, 0);
  }

  @Override
  protected void step() {
    partition = (partition + 1) % stream.partitions.size();
    long askedNanos = history.nanos();
    String path =
        "/v1/streams/%s/messages?wait=1&partition=%d&from=%s"
            .formatted(stream.topic, partition, from[partition]);
    ChaosCluster.Reply reply =
        cluster.send(
            HttpRequest.newBuilder(cluster.anyMember().httpUri(path)).timeout(TIMEOUT).build());
    if (reply.status() != 200 && reply.status() != 503 && reply.status() != 0) {
      history.breach(Promise.NO_FATAL_ERROR, name + " is told " + reply + " of " + path);
    }
    if (reply.status() == 200) {
      from[partition] = reply.body().path(partition % 2 == 0 ? "next" : "position").asText();
      long endOffset = reply.body().path("endOffset").asLong();
      stream.endOffsets.add(
          new StreamRecord.Query(partition, askedNanos, history.nanos(), endOffset));
    }
    for (JsonNode message : reply.body().path("messages")) {
      long offset = message.path("offset").asLong();
      // A message starts with zeros, so it is never given as text.
      long id = ChaosMessage.idOf(Base64.getDecoder().decode(message.path("valueBase64").asText()));
      stream.reads.add(
          new StreamRecord.Read(
              name, partition, positions[partition], offset, id, history.nanos()));
      positions[partition] = offset + 1;
      history.progressed(name, askedNanos);
    }
    rest(20);
  }

  @Override
  protected void finish() {}
}
