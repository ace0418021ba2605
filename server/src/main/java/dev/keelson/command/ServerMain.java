package dev.keelson.command;

import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The command line of a node, whose class path holds no other command than {@code server}. */
@Command(name = "keelson", subcommands = ServerCommand.class)
public final class ServerMain extends RootCommand {
  public static void main(String[] args) {
    System.exit(commandLine().execute(args));
  }

  static CommandLine commandLine() {
    return new ServerMain().parser();
  }
}
