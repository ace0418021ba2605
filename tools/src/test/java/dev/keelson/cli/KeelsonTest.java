package dev.keelson.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;

@Tag("long")
class KeelsonTest {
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
}
