package dev.keelson.kafka.fetch;

import dev.keelson.kafka.budget.ResponseBudget;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.network.ClientContext;
import dev.keelson.kafka.routing.MetadataWaiters;
import dev.keelson.kafka.routing.Routing;
import dev.keelson.loop.Loop;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.loop.PerLoop;
import dev.keelson.loop.WaitingLine;
import dev.keelson.partition.Partitions;
import io.netty.util.AttributeKey;
import java.security.Signature;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * Serves consumers. Each connection has one {@link FetchSession}, whether or not its client asks
 * for one, so there is no cache of sessions to search or evict from.
 */
public final class FetchApi implements Api<FetchRequest> {
  private static final AttributeKey<FetchSession> SESSION = AttributeKey.valueOf("fetchSession");

  private final Partitions partitions;
  private final PerLoop<FetchContext> contexts;
  private final Function<ClientContext, FetchSession> openSession = this::openSession;

  /** What each user's sessions weigh, on all loops. A user with none has no entry. */
  private final Map<String, Long> weightsByUser = new ConcurrentHashMap<>();

  public FetchApi(
      Loop loop,
      Partitions partitions,
      Routing routing,
      MetadataWaiters metadataWaiters,
      ResponseBudget responseBudget,
      MemoryAccount.Share sessions) {
    this.partitions = partitions;
    var pace = new ResponsePace(loop);
    contexts =
        loop.loops()
            .each(
                each ->
                    new FetchContext(
                        each,
                        partitions,
                        routing,
                        metadataWaiters,
                        responseBudget,
                        sessions,
                        new BorrowedBatches(),
                        WaitingLine.ofReaders(each),
                        pace));
  }

  @Override
  public Signature<FetchRequest> signature() {
    return new Signature<>(
        ApiKeys.FETCH, FetchVersions.OLDEST, FetchVersions.NEWEST, FetchRequest::decode);
  }

  @Override
  public void handle(Call call, FetchRequest request) {
    call.client().noteFetcher(call.clientId());
    // The session keeps what it needs of the request, and has a budget of its own.
    call.forgetRequest();
    if (partitions.isCutOff()) {
      // This node would not hear of its successors, and would say "nothing new" for ever. The
      // control loop hangs up on all clients then, unless it is the thread that is stuck.
      call.disconnect("this node is cut off");
      return;
    }
    call.client().state(SESSION, openSession).fetch(call, request);
  }

  private FetchSession openSession(ClientContext client) {
    return FetchSession.open(contexts.get(), client, client.isSignedIn() ? weightsByUser : null);
  }
}
