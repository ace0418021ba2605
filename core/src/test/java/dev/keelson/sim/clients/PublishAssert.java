package dev.keelson.sim.clients;

import dev.keelson.partition.Outcome;
import org.assertj.core.api.AbstractAssert;
import org.assertj.core.api.Assertions;

/** Assertions on what became of a publish. */
public final class PublishAssert extends AbstractAssert<PublishAssert, Publish> {
  private PublishAssert(Publish publish) {
    super(publish, PublishAssert.class);
  }

  public static PublishAssert assertThat(Publish publish) {
    return new PublishAssert(publish);
  }

  public PublishAssert isSaved() {
    Assertions.assertThat(actual.outcome()).as("%s", actual).isInstanceOf(Outcome.Saved.class);
    return this;
  }

  public PublishAssert isSavedAt(long offset) {
    return hasOutcome(new Outcome.Saved(offset));
  }

  public PublishAssert isDuplicateOf(long offset) {
    return hasOutcome(new Outcome.Duplicate(offset));
  }

  public PublishAssert isRefused(Outcome.Reason reason) {
    return hasOutcome(new Outcome.Refused(reason));
  }

  public PublishAssert hasOutcome(Outcome outcome) {
    Assertions.assertThat(actual.outcome()).as("%s", actual).isEqualTo(outcome);
    return this;
  }
}
