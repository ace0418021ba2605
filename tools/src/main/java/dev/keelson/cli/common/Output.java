package dev.keelson.cli.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** How a command that calls a cluster reports: to a person, or under --json to a program. */
public abstract class Output {
  @Spec(Spec.Target.MIXEE)
  @SuppressWarnings("NullAway.Init") // Set by picocli.
  CommandSpec command;

  // Programs can read JSON. It is off since tables are easier for people. Turn it on in scripts.
  // The gain was not measured, and there is no journal entry.
  @Option(names = "--json", description = "Print JSON, for programs.")
  public boolean json;

  /** Prints {@code result} under --json, and otherwise {@code text}. */
  public void print(JsonNode result, String text) {
    command.commandLine().getOut().println(json ? result.toString() : text);
  }

  /** A message's value just as it is stored, or under --json the whole message. */
  public byte[] bytesOf(JsonNode message) throws IOException {
    if (!json && message.has("valueBase64")) {
      return message.path("valueBase64").binaryValue();
    }
    return (json ? message.toString() : message.path("value").asText("")).getBytes(UTF_8);
  }

  /** Whether something that was printed is lost, as to a full disk or a closed pipe. */
  public boolean hasFailed() {
    return command.commandLine().getOut().checkError() || System.out.checkError();
  }

  /** For progress, which is no part of the result. */
  public PrintWriter err() {
    return command.commandLine().getErr();
  }

  public ParameterException misuse(String message) {
    return new ParameterException(command.commandLine(), message);
  }
}
