package dev.keelson.cli;

import dev.keelson.cli.access.FleetCommand;
import dev.keelson.cli.access.SecureCommand;
import dev.keelson.cli.access.UserCommand;
import dev.keelson.cli.bench.BenchCommand;
import dev.keelson.cli.init.InitCommand;
import dev.keelson.cli.merge.MergeCommand;
import dev.keelson.cli.train.TrainCommand;
import dev.keelson.command.RootCommand;
import dev.keelson.command.ServerCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The whole command line. A node starts from {@code ServerMain} instead, without the tools. */
@Command(
    name = "keelson",
    description = "A durable message streaming service in which a slow disk is a non-event.",
    synopsisSubcommandLabel = "COMMAND",
    footer = {
      "",
      "Any option can also be set in the environment (--peer-listen as KEELSON_PEER_LISTEN) or in"
          + " the --config file (peer-listen=...). Flags come first, then the environment."
    },
    subcommands = {
      ServerCommand.class,
      InitCommand.class,
      DevCommand.class,
      DemoCommand.class,
      BenchCommand.class,
      StatusCommand.class,
      TopCommand.class,
      ClientCommand.class,
      StreamCommand.class,
      DefaultsCommand.class,
      PublishCommand.class,
      TailCommand.class,
      GetCommand.class,
      GroupCommand.class,
      NodeCommand.class,
      FeatureCommand.class,
      RecoverCommand.class,
      MergeCommand.class,
      TransactionCommand.class,
      FaultCommand.class,
      SecureCommand.class,
      UserCommand.class,
      FleetCommand.class,
      QuotaCommand.class,
      AuditCommand.class,
      TrainCommand.class,
      VersionCommand.class,
      CommandLine.HelpCommand.class,
      AutoComplete.GenerateCompletion.class,
    })
public final class Keelson extends RootCommand {
  public static void main(String[] args) {
    int exitCode = commandLine().execute(args);
    if (exitCode == 0 && System.out.checkError() && !isOutputAPipe()) {
      System.err.println("keelson: the output could not be written.");
      exitCode = 1;
    }
    System.exit(exitCode);
  }

  /** A pipe fails only when its reader has had enough, as in 'keelson tail | head'. */
  private static boolean isOutputAPipe() {
    try {
      return Files.readSymbolicLink(Path.of("/proc/self/fd/1")).toString().startsWith("pipe:");
    } catch (IOException _) {
      return false;
    }
  }

  /** The parser, for running commands within a process. */
  public static CommandLine commandLine() {
    return new Keelson().parser();
  }
}
