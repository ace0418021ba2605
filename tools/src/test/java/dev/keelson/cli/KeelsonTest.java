package dev.keelson.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.command.SettingSources;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;

@Tag("long")
class KeelsonTest {
  @Test
  void aNodeKnowsTheNamesOfTheOtherCommandsSettings() {
    CommandLine root = Keelson.commandLine();
    Set<String> names = settings(root);
    names.removeAll(settings(requireNonNull(root.getSubcommands().get("server"))));

    assertThat(names).containsExactlyInAnyOrderElementsOf(SettingSources.TOOL_SETTINGS);
  }

  @Test
  void everyFlagTurnsItsOptionOnWhateverTheSettingsSay() {
    assertFlagsTurnOn(List.of());
  }

  private static void assertFlagsTurnOn(List<String> words) {
    CommandLine command = commandAt(Keelson.commandLine(), words);
    for (OptionSpec option : command.getCommandSpec().options()) {
      if (option.type() == boolean.class && option.arity().max() == 0) {
        for (String setting : List.of("true", "false")) {
          CommandLine root = Keelson.commandLine();
          CommandLine fresh = commandAt(root, words);
          fresh.setDefaultValueProvider(
              any ->
                  any instanceof OptionSpec other
                          && !other.usageHelp()
                          && other.longestName().equals(option.longestName())
                      ? setting
                      : null);
          // With --help, the arguments that a command requires may be missing.
          Stream<String> flags = Stream.of("--help", option.longestName()).distinct();
          root.parseArgs(Stream.concat(words.stream(), flags).toArray(String[]::new));

          Boolean value = fresh.getCommandSpec().findOption(option.longestName()).getValue();
          assertThat(value).as("%s %s", words, option.longestName()).isTrue();
        }
      }
    }
    for (String word : command.getSubcommands().keySet()) {
      assertFlagsTurnOn(Stream.concat(words.stream(), Stream.of(word)).toList());
    }
  }

  private static CommandLine commandAt(CommandLine root, List<String> words) {
    CommandLine command = root;
    for (String word : words) {
      command = requireNonNull(command.getSubcommands().get(word));
    }
    return command;
  }

  private static Set<String> settings(CommandLine command) {
    var names = new TreeSet<String>();
    for (String name : command.getCommandSpec().optionsMap().keySet()) {
      if (name.startsWith("--")) {
        names.add(name.substring(2));
      }
    }
    command.getSubcommands().values().forEach(child -> names.addAll(settings(child)));
    return names;
  }
}
