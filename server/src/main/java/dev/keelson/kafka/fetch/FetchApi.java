package dev.keelson.kafka.fetch;

import dev.keelson.kafka.budget.ResponseBudget;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.network.ClientContext;
import dev.keelson.kafka.routing.MetadataWaiters;
import dev.keelson.kafka.routing.Routing;
import dev.keelson.loop.HeapAccount;
import dev.keelson.loop.Loop;
import dev.keelson.loop.PerLoop;
import io.netty.util.AttributeKey;
import java.security.Signature;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * Serves consumers. Each connection has one {@link FetchSession}, whether or not its client asks
 * for one, so there is no cache of sessions to search or evict from.
 */
public final class FetchApi implements Api<FetchRequest> {
  private static final AttributeKey<FetchSession> SESSION = AttributeKey.valueOf("fetchSession");

  private final PerLoop<FetchContext> contexts;

  public FetchApi(
      Loop loop,
      Routing routing,
      MetadataWaiters metadataWaiters,
      ResponseBudget responseBudget,
      HeapAccount.Share sessions) {
    var pace = new ResponsePace(loop);
    contexts =
        loop.loops()
            .each(
                each ->
                    new FetchContext(
                        each,
                        routing,
                        metadataWaiters,
                        responseBudget,
                        sessions,
                        new BorrowedBatches(),
                        pace));
  }

  @Override
  public Signature<FetchRequest> signature() {
    return new Signature<>(
        ApiKeys.FETCH, FetchVersions.OLDEST, FetchVersions.NEWEST, FetchRequest::decode);
  }

  @Override
  public void handle(Call call, FetchRequest request) {
    // The session keeps what it needs of the request, and has a budget of its own.
    call.forgetRequest();
    ClientContext client = call.client();
    client.state(SESSION, _ -> FetchSession.open(contexts.get(), client)).fetch(call, request);
  }
}
