package dev.keelson.kafka.security;

import dev.keelson.access.Accounts;
import dev.keelson.cluster.Cluster;
import dev.keelson.kafka.network.ApiRegistry;
import dev.keelson.kafka.network.ClientContext;
import dev.keelson.kafka.network.KafkaAuthorizer;
import io.netty.channel.Channel;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.resource.ResourceType;

/** Lets a client do nothing but sign in, and after that what the access rules allow. */
public record SaslAuthorizer(Accounts accounts) implements KafkaAuthorizer {
  private static final int MAX_UNAUTHENTICATED_REQUEST_BYTES = 1_024;

  /**
   * Signing in takes five requests at most, but a request that arrives in pieces is checked again
   * for each piece.
   */
  private static final int MAX_ADMISSION_CHECKS = 64;

  /** Makes a listener require sign-in, and registers the APIs for SASL, users and ACLs. */
  public static void install(ApiRegistry registry, Cluster cluster, Accounts accounts) {
    registry.authorizeWith(new SaslAuthorizer(accounts));
    registry.register(new SaslHandshakeApi(accounts));
    registry.register(new SaslAuthenticateApi(accounts));
    registry.register(new DescribeAclsApi(accounts));
    registry.register(new CreateAclsApi(cluster));
    registry.register(new DeleteAclsApi(cluster, accounts));
    registry.register(new DescribeUsersApi(accounts));
    registry.register(new AlterUsersApi(cluster, accounts));
  }

  /** Has {@code task} run once the client on a new connection has signed in. */
  public static void onSignIn(Channel channel, Runnable task) {
    channel.attr(SaslSession.KEY).set(new SaslSession(task));
  }

  @Override
  public boolean admits(ClientContext client, ApiKeys api, int frameBytes) {
    SaslSession session = SaslSession.of(client);
    return switch (session.stage()) {
      case SaslSession.AwaitingHandshake() ->
          isWithinSignInLimits(session, frameBytes)
              && accounts.areConfirmed()
              && (api == ApiKeys.API_VERSIONS || api == ApiKeys.SASL_HANDSHAKE);
      case SaslSession.Authenticating _ ->
          isWithinSignInLimits(session, frameBytes) && api == ApiKeys.SASL_AUTHENTICATE;
      case SaslSession.SignedIn(var identity) -> identity.isCurrent() && accounts.areConfirmed();
    };
  }

  @Override
  public boolean allows(
      ClientContext client, AclOperation operation, ResourceType type, String name) {
    return SaslSession.of(client).stage() instanceof SaslSession.SignedIn(var identity)
        && accounts.allows(identity, operation, type, name);
  }

  @Override
  public boolean managesSomeTopic(ClientContext client) {
    return client.isSignedIn() && accounts.managesSomeTopic(client.user());
  }

  private static boolean isWithinSignInLimits(SaslSession session, int frameBytes) {
    return frameBytes <= MAX_UNAUTHENTICATED_REQUEST_BYTES
        && session.countAdmissionCheck() <= MAX_ADMISSION_CHECKS;
  }
}
