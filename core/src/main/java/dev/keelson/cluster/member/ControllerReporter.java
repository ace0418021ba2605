package dev.keelson.cluster.member;

import dev.keelson.cluster.controller.ControllerClient;
import dev.keelson.cluster.controller.ControllerRequest;
import dev.keelson.loop.CoalescedTask;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Sends one kind of report to the controller, with at most one request in flight. When a request
 * ends, whether or not it succeeded, the owner is asked for the next report. The owner thus decides
 * whether a failed report is repeated.
 */
final class ControllerReporter {
  private static final long GAP_NANOS = Nanos.millis(20);

  private final ControllerClient client;
  private final Supplier<Optional<ControllerRequest>> nextReport;
  private final CoalescedTask sender;
  private boolean inFlight;

  /** Whatever {@code nextReport} returns is sent at once, and must be safe to carry out twice. */
  ControllerReporter(
      Loop loop, ControllerClient client, Supplier<Optional<ControllerRequest>> nextReport) {
    this.client = client;
    this.nextReport = nextReport;
    sender = new CoalescedTask(loop, GAP_NANOS, this::sendNext);
  }

  /** Called when there may be something new to report. */
  void reportSoon() {
    sender.ask();
  }

  private void sendNext() {
    if (!inFlight) {
      nextReport.get().ifPresent(this::send);
    }
  }

  private void send(ControllerRequest report) {
    inFlight = true;
    client.send(
        report,
        _ -> {
          inFlight = false;
          reportSoon();
        });
  }
}
