package dev.keelson.command;

import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/** Supplies the options that have no flag: from the environment, or else from the settings file. */
public final class SettingSources implements IDefaultValueProvider {
  private static final String CONFIG = "--config";

  /** A file with only these is no node's. A shell may name it to every command. */
  private static final Set<String> FOR_SIGNING_IN = Set.of("server", "user", "password-file", "ca");

  /** Where an option's value comes from, the strongest first. */
  public enum Source {
    FLAG,
    VARIABLE,
    FILE
  }

  private final Map<String, String> environment;
  private @Nullable Map<String, String> file;

  public SettingSources(Map<String, String> environment) {
    this.environment = environment;
  }

  @Override
  public @Nullable String defaultValue(ArgSpec argument) {
    if (!(argument instanceof OptionSpec option) || !takesSettings(option)) {
      return null;
    }
    String name = option.longestName().replaceFirst("^-+", "");
    String value = environment.get(variableOf(option.longestName()));
    if (value == null) {
      value = file(option.command()).get(name);
    }
    if (value == null) {
      return null;
    }
    boolean isList = !option.splitRegex().isEmpty();
    return SettingsFile.trim(isList ? value.replaceAll("\\h*,\\h*", ",") : value);
  }

  private static boolean takesSettings(OptionSpec option) {
    return !option.usageHelp() && !option.longestName().equals(CONFIG);
  }

  private static String variableOf(String option) {
    return "KEELSON_" + option.replaceFirst("^-+", "").toUpperCase(Locale.ROOT).replace('-', '_');
  }

  /** For an option of a parsed command that has a value. */
  public static Source sourceOf(CommandSpec command, String option) {
    if (command.commandLine().getParseResult().hasMatchedOption(option)) {
      return Source.FLAG;
    }
    return command.defaultValueProvider() instanceof SettingSources sources
            && sources.environment.containsKey(variableOf(option))
        ? Source.VARIABLE
        : Source.FILE;
  }

  private Map<String, String> file(CommandSpec command) {
    if (file == null) {
      Path path = command.root().findOption(CONFIG).getValue();
      if (path == null && environment.containsKey("KEELSON_CONFIG")) {
        path = Path.of(environment.get("KEELSON_CONFIG"));
      }
      if (path == null) {
        return Map.of();
      }
      file = read(path, command);
    }
    return file;
  }

  private static Map<String, String> read(Path path, CommandSpec command) {
    Map<String, String> settings;
    try {
      settings = SettingsFile.read(path);
    } catch (CommandFailure e) {
      throw new ParameterException(command.commandLine(), e.getMessage(), e);
    }
    boolean isNode = command.userObject() instanceof ServerCommand;
    for (String name : settings.keySet()) {
      OptionSpec option = command.findOption("--" + name);
      if (isNode
          && !(option != null && takesSettings(option))
          && !FOR_SIGNING_IN.containsAll(settings.keySet())) {
        throw new ParameterException(
            command.commandLine(),
            "%s sets '%s', which is no setting of a node. Give other commands a file of their own, and choose what new streams get with 'keelson defaults set'"
                .formatted(path, name));
      } else if (!isNode && !hasOption(command.root().commandLine(), "--" + name)) {
        throw new ParameterException(
            command.commandLine(), path + " sets '" + name + "', which no command has");
      }
    }
    return settings;
  }

  private static boolean hasOption(CommandLine command, String name) {
    return command.getCommandSpec().findOption(name) != null
        || command.getSubcommands().values().stream().anyMatch(child -> hasOption(child, name));
  }
}
