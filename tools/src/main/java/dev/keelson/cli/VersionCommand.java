package dev.keelson.cli;

import dev.keelson.node.Version;
import picocli.CommandLine.Command;

@Command(name = "version", aliases = "--version", description = "Print the version.")
final class VersionCommand implements Runnable {
  @Override
  public void run() {
    System.out.println("keelson " + Version.current() + " (Java " + Runtime.version() + ")");
  }
}
