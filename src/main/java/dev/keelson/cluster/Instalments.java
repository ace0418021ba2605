package dev.keelson.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/** Sends a long list of topics to create as several commands, so that none holds up a loop. */
final class Instalments {
  private static final int TOPICS_EACH = 500;

  private Instalments() {}

  static void submit(
      Command command, BiConsumer<Command, Consumer<Result>> submitOne, Consumer<Result> done) {
    if (!(command instanceof Command.CreateTopics create) || command.items() <= TOPICS_EACH) {
      submitOne.accept(command, done);
      return;
    }
    var parts = create.topics().stream().gather(Gatherers.windowFixed(TOPICS_EACH)).toList();
    var results = new ArrayList<Result>(Collections.nCopies(parts.size(), new Result.Unknown()));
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

  private static Result join(List<Result> results) {
    if (results.stream().allMatch(Result.Unavailable.class::isInstance)) {
      return new Result.Unavailable();
    }
    var verdicts = new ArrayList<Verdict>();
    for (Result result : results) {
      if (!(result instanceof Result.Decided decided)) {
        return new Result.Unknown();
      }
      verdicts.addAll(decided.verdicts());
    }
    return new Result.Decided(verdicts);
  }
}
