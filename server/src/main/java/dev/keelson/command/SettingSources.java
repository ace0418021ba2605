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

  /**
   * The options that only commands other than {@code server} have. One file may serve every
   * command, so a node must tell these from a misspelt setting, although it does not carry those
   * commands. {@code KeelsonTest} keeps the list exact.
   */
  public static final Set<String> TOOL_SETTINGS =
      Set.of(
          """
          admin bootstrap brief burst by-rate ca confirm connect-timeout connections consumers create
          delay deleted dir dry-run erase floods follow from fsync group http json keys last local logs lost
          transactional-id any-node mqtt append manage max-message-size monitor overrule
          new-password-file no-wait nodes out partition partitions password-file patience percent
          batch identities mqtt-topics key key-separator from-json
          plot prefix producer-id producers publish-rate racks rate read read-rate replay-at
          replace-admin replicas request-percent request-timeout reread reset restored resume-cleanup
          retention retention-size seconds seed serve server set sha-512 shard since size size-max
          size-sigma skew source stall-at start-at stream streams threads title to topic-setting
          fill-rate gigabytes launcher rounds steps json-events events
          address limit sort state
          audience authority by days device devices fleet issued-before issuer name-claim name-from
          renew serial starts-before token-id token-keys restore as
          pids slow-disk allow-few-replicas total under user version wait warmup watch window write yes
          """
              .strip()
              .split("\\s+"));

  private final Map<String, String> environment;
  private @Nullable Map<String, String> file;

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
    if (value == null) {
      value = file(option.command()).get(name);
    }
    if (value == null) {
      return null;
    }
    boolean isList = !option.splitRegex().isEmpty();
    return SettingsFile.trim(isList ? value.replaceAll("\\h*,\\h*", ",") : value);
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
    for (String name : settings.keySet()) {
      if (!TOOL_SETTINGS.contains(name) && !hasOption(command.root().commandLine(), "--" + name)) {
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
