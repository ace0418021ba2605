package dev.keelson.cluster.member;

import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.metadata.Verdict;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/**
 * Sends a long list of topics to create as several commands, so that none holds up a loop. They go
 * one after another, because the controller takes them only as fast as the cluster can follow.
 */
final class CommandSplitter {
  private static final int TOPICS_EACH = 500;

  /**
   * Each node stops to apply a command, and an ordinary user must not hold up others' publishes.
   */
  private static final int TOPICS_EACH_OF_ORDINARY_USER = 20;

  private CommandSplitter() {}

  static void submit(
      Actor actor,
      Command command,
      BiConsumer<Command, Consumer<CommandResult>> submitOne,
      Consumer<CommandResult> done) {
    int topicsEach = actor.ordinary() ? TOPICS_EACH_OF_ORDINARY_USER : TOPICS_EACH;
    if (!(command instanceof Command.CreateTopics create) || command.items() <= topicsEach) {
      submitOne.accept(command, done);
      return;
    }
    var parts = create.topics().stream().gather(Gatherers.windowFixed(topicsEach)).toList();
    var commands = new ArrayDeque<Command>();
    parts.forEach(part -> commands.add(new Command.CreateTopics(part, create.validateOnly())));
    submitRest(commands, new ArrayList<>(), submitOne, done);
  }

  private static void submitRest(
      ArrayDeque<Command> rest,
      List<CommandResult> results,
      BiConsumer<Command, Consumer<CommandResult>> submitOne,
      Consumer<CommandResult> done) {
    submitOne.accept(
        rest.remove(),
        result -> {
          results.add(result);
          if (rest.isEmpty() || !(result instanceof CommandResult.Decided)) {
            done.accept(join(results));
          } else {
            submitRest(rest, results, submitOne, done);
          }
        });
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
