package dev.keelson.command;

import dev.keelson.peer.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/**
 * The root of a command line: what every command inherits. A subclass lists the commands. The exit
 * status is 0 for success, 1 for failure and 2 for misuse.
 */
public abstract class RootCommand {
  private static final String NO_COMMAND = "Missing required subcommand";

  /** What no shell has expanded or unquoted. A node would make such a folder, and start empty. */
  private static final Pattern MISTYPED_PATH =
      Pattern.compile("^$|^[~$=<>\\[{\"'\\h]|^\\w+:/|[,\\h]$|\\p{Cc}");

  @Option(
      names = "--config",
      paramLabel = "FILE",
      scope = ScopeType.INHERIT,
      description = "A file of settings, one name=value a line.")
  @Nullable Path config;

  /** The parser for this root and its commands. */
  protected final CommandLine parser() {
    return withHelp(new CommandLine(this))
        .registerConverter(Address.class, RootCommand::address)
        .registerConverter(Path.class, RootCommand::path)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setUsageHelpWidth(100)
        .setDefaultValueProvider(new SettingSources(System.getenv()))
        // Otherwise a flag means the opposite of its setting, and so turns off what that turns on.
        .setToggleBooleanFlags(true)
        .setExecutionStrategy(RootCommand::checkAndRun)
        .setParameterExceptionHandler((misuse, _) -> explainMisuse(misuse))
        .setExecutionExceptionHandler((failure, command, _) -> explainFailure(failure, command));
  }

  private static int checkAndRun(ParseResult parsed) {
    for (CommandLine command : parsed.asCommandLineList()) {
      for (ArgSpec argument : command.getCommandSpec().args()) {
        requireText(command, argument);
        requireDistinctNames(command, argument);
      }
    }
    return new CommandLine.RunLast().execute(parsed);
  }

  /** The JVM has already put U+FFFD in place of the bytes that the locale cannot decode. */
  private static void requireText(CommandLine command, ArgSpec argument) {
    if (argument.originalStringValues().stream().anyMatch(text -> text.indexOf('\ufffd') >= 0)) {
      throw new ParameterException(
          command,
          "%s is not text in this locale, and would be changed. Nothing was done. Give it in UTF-8, with LC_ALL=C.UTF-8. To publish other bytes, use standard input"
              .formatted(nameOf(argument)));
    }
  }

  /** Of two values for one name, the parser would silently keep the last. */
  private static void requireDistinctNames(CommandLine command, ArgSpec argument) {
    if (argument.typeInfo().isMap()) {
      var names = new HashSet<String>();
      for (String pair : argument.originalStringValues()) {
        String name = pair.split("=", 2)[0];
        if (!names.add(name)) {
          throw new ParameterException(command, "Give " + name + " only once");
        }
      }
    }
  }

  private static String nameOf(ArgSpec argument) {
    return argument instanceof OptionSpec option ? option.longestName() : argument.paramLabel();
  }

  private static CommandLine withHelp(CommandLine command) {
    if (command.getCommandSpec().findOption("--help") == null) {
      var help =
          OptionSpec.builder("-h", "--help")
              .usageHelp(true)
              .initialValue(false)
              .description("Show this help.");
      command.getCommandSpec().addOption(help.build());
    }
    command.getSubcommands().values().forEach(RootCommand::withHelp);
    return command;
  }

  private static Address address(String text) {
    try {
      return Address.parse(text);
    } catch (IllegalArgumentException e) {
      throw new CommandLine.TypeConversionException(e.getMessage());
    }
  }

  private static Path path(String text) {
    if (MISTYPED_PATH.matcher(text).find()) {
      throw new CommandLine.TypeConversionException(
          "'%s' is probably not the path that you mean. Write it in full, not as a URL, and with nothing around it"
              .formatted(text.replaceAll("\\p{Cc}", "?")));
    }
    return Path.of(text);
  }

  private static int explainMisuse(ParameterException misuse) {
    CommandLine command = misuse.getCommandLine();
    if (NO_COMMAND.equals(misuse.getMessage())) {
      command.usage(command.getErr());
    } else {
      String name = command.getCommandSpec().qualifiedName();
      String advice =
          misuse instanceof UnmatchedArgumentException unknown
                  && !unknown.getSuggestions().isEmpty()
              ? "Did you mean '" + unknown.getSuggestions().getFirst() + "'?"
              : "See '" + name + " --help'.";
      command.getErr().printf("keelson: %s. %s%n", misuse.getMessage(), advice);
    }
    return ExitCode.USAGE;
  }

  /**
   * A failure that the user can act on is one line. Anything else is a bug, and keeps its trace.
   */
  private static int explainFailure(Exception failure, CommandLine command) throws Exception {
    Exception cause = failure instanceof UncheckedIOException e ? e.getCause() : failure;
    if (!(cause instanceof CommandFailure || cause instanceof IOException)) {
      throw failure;
    }
    // The message of a FileSystemException may be no more than a path.
    Object message = cause instanceof FileSystemException ? cause : cause.getMessage();
    command.getErr().println("keelson: " + message);
    return ExitCode.SOFTWARE;
  }
}
