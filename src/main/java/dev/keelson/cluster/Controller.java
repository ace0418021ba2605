package dev.keelson.cluster;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.stream.Tenure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * One tenure as the controller. It reads its stream to the end, then decides all waiting requests
 * together, saves the result as one delta, answers, and starts again. With one delta under way at a
 * time, every decision rests on committed metadata.
 */
final class Controller {
  /** Every node in the cluster handles every delta, so under load they are made few and large. */
  private static final long DELTA_GAP_NANOS = Nanos.millis(2);

  private static final long PAUSE_AFTER_FAILURE_NANOS = Nanos.millis(50);
  private static final int MAX_WAITING = 10_000;

  /** {@code checked} if the request has been through {@link Takeovers}. */
  private record Waiting(Request request, Consumer<Reply> reply, boolean checked) {}

  private record Answer(Reply reply, Consumer<Reply> to) {}

  private final Loop loop;
  private final Tenure tenure;
  private final LocalCopy copy;
  private final Health health;
  private final Takeovers takeovers;
  private final ControllerLog log;
  private final Placer placer;
  private final Mover mover;
  private final Paced step;
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
  private boolean busy;

  Controller(
      Loop loop,
      Tenure tenure,
      LocalCopy copy,
      Health health,
      Takeovers takeovers,
      long rebuildAfterNanos) {
    this.loop = loop;
    this.tenure = tenure;
    this.copy = copy;
    this.health = health;
    this.takeovers = takeovers;
    log = new ControllerLog(loop, tenure, copy);
    placer = new Placer(health::canTakeReplicas);
    mover = new Mover(loop, health, placer, rebuildAfterNanos);
    step = new Paced(loop, DELTA_GAP_NANOS, this::step);
    tenure.watch(step::ask);
    step.ask();
  }

  boolean isOver() {
    return tenure.isOver();
  }

  void handle(Request request, Consumer<Reply> reply) {
    if (waiting.size() >= MAX_WAITING) {
      reply.accept(new Reply.NotNow());
    } else {
      waiting.add(new Waiting(request, reply, false));
      step.ask();
    }
  }

  /** Called a few times a second, for the work that nobody asks for. */
  void check() {
    step.ask();
  }

  private void step() {
    if (tenure.isOver()) {
      while (!waiting.isEmpty()) {
        waiting.remove().reply().accept(new Reply.NotNow());
      }
    } else if (!busy) {
      busy = true;
      if (!log.isReadToEnd()) {
        placer.forget();
        mover.reconsider();
        log.read(this::finished);
      } else if (log.wantsCompaction()) {
        log.compact(this::finished);
      } else {
        decide();
      }
    }
  }

  private void decide() {
    var draft = new Draft(copy.metadata(), log.nextVersion());
    var decider = new Decider(draft, placer, health::isUp, loop.random());
    var answers = new ArrayList<Answer>();
    while (!waiting.isEmpty() && !draft.isLarge()) {
      Waiting next = waiting.remove();
      if (!next.checked()
          && next.request() instanceof Request.Register(var nodes)
          && nodes.stream().anyMatch(node -> Takeovers.isTakeover(node, draft))) {
        takeovers.check(nodes, draft, verdicts -> registerChecked(nodes, verdicts, next.reply()));
      } else {
        answers.add(new Answer(decider.decide(next.request()), next.reply()));
      }
    }
    mover.contribute(draft);
    if (!draft.changes().isEmpty()) {
      log.append(draft.changes(), saved -> answer(answers, saved, draft));
    } else if (!answers.isEmpty()) {
      // A deposed controller must not say "no such topic" of one that its successor has created.
      tenure.confirm(leads -> answer(answers, leads, draft));
    } else {
      busy = false;
    }
  }

  private void registerChecked(List<Node> nodes, List<Verdict> verdicts, Consumer<Reply> reply) {
    List<Node> accepted =
        IntStream.range(0, nodes.size())
            .filter(index -> verdicts.get(index) == Verdict.DONE)
            .mapToObj(nodes::get)
            .toList();
    Consumer<Reply> withVerdicts =
        answer ->
            reply.accept(
                answer instanceof Reply.Decided(long version, _)
                    ? new Reply.Decided(version, verdicts)
                    : answer);
    waiting.add(new Waiting(new Request.Register(accepted), withVerdicts, true));
    step.ask();
  }

  private void answer(List<Answer> answers, boolean stands, Draft draft) {
    if (!stands || draft.upsetsLayouts()) {
      placer.forget();
    }
    if (!stands) {
      mover.reconsider();
    }
    for (Answer answer : answers) {
      answer.to().accept(stands ? answer.reply() : new Reply.Interrupted());
    }
    finished(stands);
  }

  private void finished(boolean succeeded) {
    if (succeeded) {
      resume();
    } else {
      loop.schedule(PAUSE_AFTER_FAILURE_NANOS, this::resume);
    }
  }

  private void resume() {
    busy = false;
    step.ask();
  }
}
