package dev.keelson.kafka.transactions;

import dev.keelson.kafka.dialect.Dialect;
import dev.keelson.kafka.dialect.Quirk;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.network.ClientContext;
import dev.keelson.transaction.TransactionRequest.Holder;
import io.netty.util.AttributeKey;
import org.jspecify.annotations.Nullable;

/**
 * Makes a client with {@link Quirk#COMMITS_AHEAD} send each commit twice. The first can have
 * overtaken messages that no node has heard of. The client sends those before it repeats a commit
 * that was refused. Each connection has one, for the control loop.
 */
final class CommitRepeats {
  private static final AttributeKey<CommitRepeats> KEY = AttributeKey.valueOf("commitRepeats");

  /** Whose commit was refused, if no request has been passed to a coordinator since. */
  private @Nullable Holder refused;

  private boolean hasLookedUp;

  static CommitRepeats of(Call call) {
    return call.client().state(KEY, _ -> new CommitRepeats());
  }

  /** If so, the commit must be refused with a retriable error. */
  boolean wantsRepeat(Call call, Holder holder) {
    boolean isFirst = mayCommitAhead(call) && !holder.equals(refused);
    refused = isFirst ? holder : null;
    hasLookedUp = false;
    return isFirst;
  }

  /** The request may begin the next transaction, which the older protocol gives the same epoch. */
  void onOtherRequest() {
    refused = null;
    hasLookedUp = false;
  }

  void onLookUp() {
    hasLookedUp = true;
  }

  /**
   * kafkajs repeats no commit. Old Java clients and kafka-python can have its versions and no name.
   * Unlike them, it looks up its coordinator right before each commit, on that connection: see
   * {@link TransactionRelay#lookUp}.
   */
  private boolean mayCommitAhead(Call call) {
    ClientContext client = call.client();
    boolean fits =
        client.hasAskedForVersions()
            ? Dialect.fitsOldJava(client.namelessHandshakeVersion(), call.version())
            : client.hasCountedFromOneTo(call.correlationId());
    return call.clientHas(Quirk.COMMITS_AHEAD) || (fits && !hasLookedUp);
  }
}
