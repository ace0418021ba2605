package dev.keelson.cli;

import dev.keelson.cli.common.Quantities;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.command.SettingSources;
import dev.keelson.command.SettingSources.Source;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options that give a stream's settings, or the defaults. */
final class SettingOptions {
  private record Given(String option, String setting, @Nullable Object value) {}

  @Spec(Spec.Target.MIXEE)
  CommandSpec command = CommandSpec.create();

  @Option(
      names = "--retention",
      paramLabel = "TIME",
      converter = Quantities.Millis.class,
      description = "How long messages are kept, or 'unlimited' (at first: 7d).")
  @Nullable Long retentionMillis;

  @Option(
      names = "--retention-size",
      paramLabel = "SIZE",
      converter = Quantities.Bytes.class,
      description = "How much each partition keeps (at first: unlimited).")
  @Nullable Long retentionBytes;

  @Option(
      names = "--max-message-size",
      paramLabel = "SIZE",
      converter = Quantities.Bytes.class,
      description = "The longest message or batch (at first: 1M).")
  @Nullable Long maxMessageBytes;

  @Option(
      names = "--set",
      paramLabel = "NAME=VALUE",
      description = "Any of Kafka's topic settings, as in compression.type=zstd.")
  Map<String, String> settings = new LinkedHashMap<>();

  /** If two options name one setting, the stronger source counts. Two of one kind are refused. */
  SettingChanges changes(List<String> resets) {
    var all = new ArrayList<Given>();
    if (retentionMillis != null) {
      all.add(new Given("--retention", TopicSetting.RETENTION_MS.key(), retentionMillis));
    }
    if (retentionBytes != null) {
      all.add(new Given("--retention-size", TopicSetting.RETENTION_BYTES.key(), retentionBytes));
    }
    if (maxMessageBytes != null) {
      long bytes = Math.min(maxMessageBytes, Integer.MAX_VALUE);
      all.add(new Given("--max-message-size", TopicSetting.MAX_MESSAGE_BYTES.key(), bytes));
    }
    settings.forEach((name, value) -> all.add(new Given("--set", name, value)));
    resets.forEach(name -> all.add(new Given("--reset", name, null)));
    all.sort(Comparator.comparing(this::sourceOf));

    var strongest = new HashMap<String, Given>();
    var values = new LinkedHashMap<String, @Nullable String>();
    for (Given given : all) {
      Given rival = strongest.putIfAbsent(given.setting, given);
      if (rival == null) {
        values.put(given.setting, given.value == null ? null : given.value.toString());
      } else if (sourceOf(rival) == sourceOf(given)) {
        throw new ParameterException(
            command.commandLine(),
            "Give %s only once: %s and %s both name it"
                .formatted(given.setting, rival.option, given.option));
      }
    }
    return new SettingChanges(values);
  }

  private Source sourceOf(Given given) {
    return SettingSources.sourceOf(command, given.option);
  }
}
