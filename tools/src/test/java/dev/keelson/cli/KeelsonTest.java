package dev.keelson.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.command.SettingSources;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class KeelsonTest {
  @Test
  void aNodeKnowsTheNamesOfTheOtherCommandsSettings() {
    CommandLine root = Keelson.commandLine();
    Set<String> names = settings(root);
    names.removeAll(settings(requireNonNull(root.getSubcommands().get("server"))));

    assertThat(names).containsExactlyInAnyOrderElementsOf(SettingSources.TOOL_SETTINGS);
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
