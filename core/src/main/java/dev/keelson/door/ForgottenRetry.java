package dev.keelson.door;

import dev.keelson.partition.ProducerQuestion;
import dev.keelson.record.Home;
import dev.keelson.record.Refusal;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a producer's last request from being stored twice, where one partition may have stored and
 * forgotten it while another remembers the producer's earlier numbers. Such a retry looks like a
 * new message.
 *
 * <p>Only an idle producer is forgotten, so one that has written lately goes on. An idle one must
 * skip every number that its last request can have had. The partition saves the skip, so that all
 * nodes refuse those numbers and take the next.
 */
final class ForgottenRetry {
  private final Survey survey;
  private final Home forgetful;
  private final int next;
  private boolean mayResendLost;
  private boolean isIdle;
  private boolean hasSkipped;

  /** No request has more than {@code maxMessages}. */
  ForgottenRetry(Survey survey, Home forgetful, int maxMessages) {
    this.survey = survey;
    this.forgetful = forgetful;
    long beyondLastRequest = (long) survey.highestKnown() + maxMessages;
    next = Math.clamp(beyondLastRequest, 0, Integer.MAX_VALUE - 1);
  }

  /**
   * {@code done} gets null, or the refusal if a home does not answer. A producer that has not
   * written since a loss skips nothing: it may be sending lost messages again, and those must be
   * stored.
   */
  void run(Consumer<@Nullable Refusal> done) {
    var skip = new ProducerQuestion(ProducerQuestion.Kind.SKIP_TO, next);
    Runnable skipIfDue =
        () -> {
          if (isIdle && !mayResendLost) {
            survey.askOne(forgetful, skip, actual -> hasSkipped = actual == next, done);
          } else {
            done.accept(null);
          }
        };
    Runnable askIfIdle =
        () ->
            survey.askOne(
                survey.highest(),
                ProducerQuestion.IS_IDLE,
                idle -> isIdle = idle == 1,
                Survey.ifAnswered(skipIfDue, done));
    mayResendLost = survey.isAfterLoss();
    survey.askIfWrittenSinceTheLoss(
        survey.allHomes(), () -> mayResendLost = false, Survey.ifAnswered(askIfIdle, done));
  }

  boolean hasSkipped() {
    return hasSkipped;
  }

  /** Where the producer goes on, if it {@link #hasSkipped}. */
  int next() {
    return next;
  }
}
