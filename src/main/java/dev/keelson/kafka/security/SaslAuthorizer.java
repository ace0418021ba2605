package dev.keelson.kafka.security;

import dev.keelson.cluster.Cluster;
import dev.keelson.kafka.KafkaListener;
import dev.keelson.kafka.network.ClientContext;
import dev.keelson.kafka.network.KafkaAuthorizer;
import dev.keelson.security.Accounts;
import io.netty.channel.Channel;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.resource.ResourceType;

/** Lets a client do nothing but sign in, and after that what the access rules allow. */
public record SaslAuthorizer(Accounts accounts) implements KafkaAuthorizer {
  private static final int MAX_STRANGER_REQUEST_BYTES = 1_024;

  /**
   * Signing in takes five requests at most, but one that arrives in pieces is asked about again.
   */
  private static final int MAX_KNOCKS = 64;

  /** Guards a door, and adds the calls for signing in and for users and rules. */
  public static void install(KafkaListener listener, Cluster cluster, Accounts accounts) {
    listener.guard(new SaslAuthorizer(accounts));
    listener.register(new SaslHandshakeApi(accounts));
    listener.register(new SaslAuthenticateApi());
    listener.register(new DescribeAclsApi(accounts));
    listener.register(new CreateAclsApi(cluster));
    listener.register(new DeleteAclsApi(cluster, accounts));
    listener.register(new DescribeUsersApi(accounts));
    listener.register(new AlterUsersApi(cluster, accounts));
  }

  /** Has {@code task} run once the client on a new connection has signed in. */
  public static void onSignIn(Channel channel, Runnable task) {
    channel.attr(SaslSession.KEY).set(new SaslSession(task));
  }

  @Override
  public boolean admits(ClientContext client, ApiKeys api, int frameBytes) {
    SaslSession session = SaslSession.of(client);
    return switch (session.stage) {
      case SaslSession.Stranger() ->
          isModest(session, frameBytes)
              && accounts.areKnown()
              && (api == ApiKeys.API_VERSIONS || api == ApiKeys.SASL_HANDSHAKE);
      case SaslSession.Proving _ ->
          isModest(session, frameBytes) && api == ApiKeys.SASL_AUTHENTICATE;
      case SaslSession.SignedIn(var identity) -> accounts.isCurrent(identity);
    };
  }

  @Override
  public boolean allows(
      ClientContext client, AclOperation operation, ResourceType type, String name) {
    return accounts.allows(client.user(), operation, type, name);
  }

  private static boolean isModest(SaslSession stranger, int frameBytes) {
    return frameBytes <= MAX_STRANGER_REQUEST_BYTES && ++stranger.knocks <= MAX_KNOCKS;
  }
}
