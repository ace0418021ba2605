package dev.keelson.security;

import dev.keelson.access.Accounts;
import dev.keelson.access.Administrator;
import dev.keelson.http.ClientAuthorizer;
import dev.keelson.http.network.HttpAuthorizer;
import dev.keelson.sim.SimNode;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.Executor;

/** Signs clients in on a simulated node, whose administrator is admin, with the password secret. */
public final class SimSignIn {
  private static final Administrator ADMINISTRATOR = Administrator.of("admin", "secret");

  private SimSignIn() {}

  public static Accounts accountsOn(SimNode node) {
    return new Accounts(node.core().cluster(), ADMINISTRATOR, node.loop()::wallMillis);
  }

  public static SignIn on(SimNode node) {
    return on(node, Runnable::run);
  }

  public static SignIn on(SimNode node, Executor checkers) {
    return new SignIn(
        accountsOn(node),
        node.loop(),
        node.core().cluster(),
        node.door().confirmations(),
        checkers,
        1 << 20);
  }

  public static HttpAuthorizer overHttpOn(SimNode node) {
    return new ClientAuthorizer(on(node), node.door().confirmations(), new EmbeddedChannel());
  }

  /** Fetches the issuers' keys that are due, as a real node's thread would. */
  public static void pollIssuers(SignIn signIn) {
    signIn.publishedKeys.poll(Runnable::run);
  }
}
