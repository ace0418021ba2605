package dev.keelson.cli.common;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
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

  private final Map<String, String> environment;
  private @Nullable Properties file;

  public SettingSources(Map<String, String> environment) {
    this.environment = environment;
  }

  @Override
  public @Nullable String defaultValue(ArgSpec argument) {
    if (!(argument instanceof OptionSpec option)
        || option.usageHelp()
        || option.longestName().equals(CONFIG)) {
      return null;
    }
    String name = option.longestName().replaceFirst("^-+", "");
    String value = environment.get("KEELSON_" + name.toUpperCase(Locale.ROOT).replace('-', '_'));
    if (value != null) {
      return value;
    }
    value = file(option.command()).getProperty(name);
    return value == null ? null : value.strip();
  }

  private Properties file(CommandSpec command) {
    if (file == null) {
      Path path = command.root().findOption(CONFIG).getValue();
      if (path == null && environment.containsKey("KEELSON_CONFIG")) {
        path = Path.of(environment.get("KEELSON_CONFIG"));
      }
      if (path == null) {
        return new Properties();
      }
      file = read(path, command);
    }
    return file;
  }

  private static Properties read(Path path, CommandSpec command) {
    var settings = new Properties();
    try (var reader = Files.newBufferedReader(path)) {
      settings.load(reader);
    } catch (IOException e) {
      throw new ParameterException(command.commandLine(), "cannot read the settings in " + path, e);
    }
    for (String name : settings.stringPropertyNames()) {
      if (!hasOption(command.root().commandLine(), "--" + name)) {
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
