package dev.keelson.cluster.member;

import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.Verdict;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/**
 * Sends a long list of topics to create or delete, or of moves, as several commands, so that none
 * holds up a loop. They go one after another, because the controller takes them only as fast as the
 * cluster can follow.
 */
final class CommandSplitter {
  private static final int TOPICS_EACH = 500;

  /**
   * Each node stops to apply a command, and an ordinary user must not hold up others' publishes.
   */
  private static final int TOPICS_EACH_OF_ORDINARY_USER = 20;

  /** A topic with more is a command by itself. */
  private static final int PARTITIONS_EACH = 2_000;

  private CommandSplitter() {}

  static void submit(
      Actor actor,
      Command command,
      Metadata metadata,
      BiConsumer<Command, Consumer<CommandResult>> submitOne,
      Consumer<CommandResult> done) {
    int itemsEach =
        actor.ordinary() && command instanceof Command.CreateTopics
            ? TOPICS_EACH_OF_ORDINARY_USER
            : TOPICS_EACH;
    List<Command> parts =
        switch (command) {
          case Command.CreateTopics(var topics, boolean validateOnly) ->
              split(
                  topics,
                  itemsEach,
                  Command.NewTopic::partitions,
                  some -> new Command.CreateTopics(some, validateOnly));
          case Command.DeleteTopics(var ids, boolean erases) ->
              split(
                  ids,
                  itemsEach,
                  id -> Optional.ofNullable(metadata.topic(id)).map(Topic::partitions).orElse(1),
                  some -> new Command.DeleteTopics(some, erases));
          case Command.Reassign(var moves) ->
              split(moves, itemsEach, _ -> 1, Command.Reassign::new);
          default -> List.of(command);
        };
    if (parts.size() <= 1) {
      submitOne.accept(command, done);
    } else {
      submitRest(new ArrayDeque<>(parts), new ArrayList<>(), submitOne, done);
    }
  }

  private static <T> List<Command> split(
      List<T> items,
      int itemsEach,
      ToIntFunction<T> partitionsOf,
      Function<List<T>, Command> make) {
    var parts = new ArrayList<Command>();
    for (int first = 0, end = 0; first < items.size(); first = end) {
      long partitions = partitionsOf.applyAsInt(items.get(end++));
      for (; end < items.size() && end - first < itemsEach; end++) {
        partitions = Math.max(0, partitions) + Math.max(0, partitionsOf.applyAsInt(items.get(end)));
        if (partitions > PARTITIONS_EACH) {
          break;
        }
      }
      parts.add(make.apply(items.subList(first, end)));
    }
    return parts;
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
