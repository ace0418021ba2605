package dev.keelson.mqtt.deliver;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps searching for offsets of one kind that a session lacks. A partition that is down is asked
 * again at each call, and holds up no other.
 */
final class OffsetSearch<T> {
  private final Sources sources;
  private final Recipient client;
  private final Supplier<Stream<Long>> partitionIds;
  private final Supplier<PartitionSurvey.Question<T>> question;
  private final BiConsumer<Long, T> onFound;
  private final Runnable onOver;
  private @Nullable PartitionSurvey<T> search;
  private boolean mayLackSome;

  OffsetSearch(
      Sources sources,
      Recipient client,
      Supplier<Stream<Long>> partitionIds,
      Supplier<PartitionSurvey.Question<T>> question,
      BiConsumer<Long, T> onFound,
      Runnable onOver) {
    this.sources = sources;
    this.client = client;
    this.partitionIds = partitionIds;
    this.question = question;
    this.onFound = onFound;
    this.onOver = onOver;
  }

  void goOn() {
    takeFound();
    if (mayLackSome && search == null) {
      List<Long> ids = partitionIds.get().toList();
      mayLackSome = !ids.isEmpty();
      if (mayLackSome) {
        search = PartitionSurvey.run(sources, ids, question.get(), 0, client, this::onSearched);
      }
    }
  }

  /** Ends the search that is under way. To be called before more offsets come to be lacking. */
  void reset() {
    takeFound();
    if (search != null) {
      search.cancel();
      search = null;
    }
    mayLackSome = true;
  }

  private void onSearched(PartitionSurvey<T> over) {
    if (over.equals(search)) {
      reset();
      onOver.run();
    }
  }

  private void takeFound() {
    if (search != null) {
      search.takeFound().forEach(onFound);
    }
  }
}
