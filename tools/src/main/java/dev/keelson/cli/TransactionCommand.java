package dev.keelson.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.cli.common.ApiOptions;
import dev.keelson.cli.common.Confirmation;
import java.io.IOException;
import java.net.URLEncoder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "transaction", description = "End a transaction that a recovery has left in doubt.")
final class TransactionCommand {
  private static final String NAME = "The transaction's name, as 'keelson status' gives it.";

  @Command(name = "commit", description = "Show its messages to readers, and store its offsets.")
  void commit(
      @Mixin ApiOptions api,
      @Mixin Confirmation confirmation,
      @Parameters(paramLabel = "NAME", description = NAME) String name)
      throws IOException {
    end(api, confirmation, "commit", name, "Committed");
  }

  @Command(name = "abort", description = "Hide its messages for good, and drop its offsets.")
  void abort(
      @Mixin ApiOptions api,
      @Mixin Confirmation confirmation,
      @Parameters(paramLabel = "NAME", description = NAME) String name)
      throws IOException {
    end(api, confirmation, "abort", name, "Aborted");
  }

  private static void end(
      ApiOptions api, Confirmation confirmation, String verb, String name, String done)
      throws IOException {
    confirmation.requireFor(verb + " transaction " + name + " for good");
    String path = "/v1/transactions/" + URLEncoder.encode(name, UTF_8) + "/" + verb;
    api.print(api.client().send("POST", path, null), done + " transaction " + name + ".");
  }
}
