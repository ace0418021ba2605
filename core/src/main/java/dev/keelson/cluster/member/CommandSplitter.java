package dev.keelson.cluster.member;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.metadata.Verdict;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/** Sends a long list of topics to create as several commands, so that none holds up a loop. */
final class CommandSplitter {
  private static final int TOPICS_EACH = 500;

  private CommandSplitter() {}

  static void submit(
      Command command,
      BiConsumer<Command, Consumer<CommandResult>> submitOne,
      Consumer<CommandResult> done) {
    if (!(command instanceof Command.CreateTopics create) || command.items() <= TOPICS_EACH) {
      submitOne.accept(command, done);
      return;
    }
    var parts = create.topics().stream().gather(Gatherers.windowFixed(TOPICS_EACH)).toList();
    var results =
        new ArrayList<CommandResult>(
            Collections.nCopies(parts.size(), new CommandResult.Unknown()));
    int[] outstanding = {parts.size()};
    for (int i = 0; i < parts.size(); i++) {
      int part = i;
      submitOne.accept(
          new Command.CreateTopics(parts.get(part), create.validateOnly()),
          result -> {
            results.set(part, result);
            if (--outstanding[0] == 0) {
              done.accept(join(results));
            }
          });
    }
  }

  private static CommandResult join(List<CommandResult> results) {
    if (results.stream().allMatch(CommandResult.Unavailable.class::isInstance)) {
      return new CommandResult.Unavailable();
    }
    var verdicts = new ArrayList<Verdict>();
    for (CommandResult result : results) {
      if (!(result instanceof CommandResult.Decided decided)) {
        return new CommandResult.Unknown();
      }
      verdicts.addAll(decided.verdicts());
    }
    return new CommandResult.Decided(verdicts);
  }
}
