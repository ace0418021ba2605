package dev.keelson.chaos;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpRequest;
import java.util.Base64;

/** Polls each stream in turn over HTTP, at any node. */
final class HttpReader extends ChaosClient {
  private final long[] positions = new long[ChaosCluster.STREAMS];
  private int stream;

  HttpReader(String name, ChaosCluster cluster, ClientHistory history) {
    super(name, cluster, history);
    history.progressed(name, 0);
  }

  @Override
  protected void step() {
    stream = (stream + 1) % ChaosCluster.STREAMS;
    long askedNanos = history.nanos();
    String path =
        "/v1/streams/%s/messages?wait=1&partition=%d&from=%d"
            .formatted(ChaosCluster.TOPIC, stream, positions[stream]);
    ChaosCluster.Reply reply =
        cluster.send(
            HttpRequest.newBuilder(cluster.anyMember().httpUri(path)).timeout(TIMEOUT).build());
    if (reply.status() != 200 && reply.status() != 503 && reply.status() != 0) {
      history.breach(Promise.NO_FATAL_ERROR, name + " is told " + reply + " of " + path);
    }
    if (reply.status() == 200) {
      long endOffset = reply.body().path("endOffset").asLong();
      history.endOffsets.add(
          new ClientHistory.Query(stream, askedNanos, history.nanos(), endOffset));
    }
    for (JsonNode message : reply.body().path("messages")) {
      long offset = message.path("offset").asLong();
      // A message starts with zeros, so it is never given as text.
      long id = ChaosMessage.idOf(Base64.getDecoder().decode(message.path("valueBase64").asText()));
      history.reads.add(
          new ClientHistory.Read(name, stream, positions[stream], offset, id, history.nanos()));
      positions[stream] = offset + 1;
      history.progressed(name, askedNanos);
    }
    rest(20);
  }

  @Override
  protected void finish() {}
}
