package dev.keelson.cluster.controller;

import dev.keelson.cluster.AccountKeys;
import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.ClusterSettings;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Graces;
import dev.keelson.cluster.History;
import dev.keelson.cluster.Migration;
import dev.keelson.cluster.audit.AuditArchiver;
import dev.keelson.cluster.balance.LoadSurvey;
import dev.keelson.cluster.balance.TrafficBalancer;
import dev.keelson.cluster.gossip.LeaderGossip;
import dev.keelson.cluster.gossip.NodeHealth;
import dev.keelson.cluster.metadata.MetadataCache;
import dev.keelson.cluster.metadata.MetadataDelta;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.cluster.placement.Placer;
import dev.keelson.cluster.transfer.SnapshotUploads;
import dev.keelson.loop.CoalescedTask;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.Slices;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.Partitions;
import dev.keelson.peer.identity.Absences;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongToIntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The active controller, for as long as this node leads the controller partition in one term. It
 * reads the log to the end, then decides all waiting requests together, commits the result as one
 * delta, answers, and starts again. Only one delta is in flight at a time, so every decision rests
 * on committed metadata.
 *
 * <p>A command is answered one delta later, which may be empty. A commit index is not kept on disk
 * at once, so only a following delta proves to a recovery that the command had committed.
 */
public final class Controller {
  /** Asks the node that last led a partition. */
  public interface Leaders {
    /** Runs {@code then}, now or later, if that node is down or knows of no leader. */
    void ifLeaderless(long partitionId, Runnable then);
  }

  /** Every node in the cluster handles every delta, so under load they are made few and large. */
  private static final long DELTA_GAP_NANOS = Nanos.millis(2);

  private static final long PAUSE_AFTER_FAILURE_NANOS = Nanos.millis(50);
  private static final int MAX_WAITING = 10_000;

  /** {@code checked} if the request has been through {@link IdClaims} or a {@link RollCall}. */
  private record Waiting(
      ControllerRequest request, Consumer<ControllerReply> reply, boolean checked) {}

  private record Answer(ControllerReply reply, Consumer<ControllerReply> to) {}

  /** A request that may need no write. A node can have its start recorded later. */
  private final class Question implements Consumer<ControllerReply> {
    private final ControllerRequest request;
    private final Consumer<ControllerReply> reply;

    Question(ControllerRequest request, Consumer<ControllerReply> reply) {
      this.request = request;
      this.reply = reply;
      questions.add(this);
    }

    /** Only the first answer counts. */
    @Override
    public void accept(ControllerReply answer) {
      if (questions.remove(this)) {
        reply.accept(answer);
      }
    }
  }

  private final Loop loop;
  private final LeaderHandle leadership;
  private final MetadataCache cache;
  private final NodeHealth health;

  /** By partition id, or -1 if no leader has announced itself. */
  private final LongToIntFunction announcedEpoch;

  private final Supplier<AccountKeys.MergeRules> mergeRules;

  private final IdClaims idClaims;
  private final RollCall rollCall;
  private final Absences absences;
  private final Consumer<MetadataDelta> loneRuns;
  private final ControllerLog log;
  private final Placer placer;
  private final ReplicaMover mover;
  private final SparePolicy spares;
  private final boolean makesSpares;
  private final HiddenStreams hidden;
  private final TrafficBalancer balancer;
  private final CreationThrottle creations;
  private final CoalescedTask step;
  private final AuditArchiver archiver;
  private final SnapshotUploads uploads;
  private final PartitionIds partitionIds = new PartitionIds();
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();

  /** The answers to the commands of the last delta. */
  private final List<Answer> awaitingNextDelta = new ArrayList<>();

  private final Set<Question> questions = new LinkedHashSet<>();

  private boolean busy;
  private boolean isSaving;

  public Controller(
      Loop loop,
      LeaderHandle leadership,
      Partitions partitions,
      MetadataCache cache,
      NodeHealth health,
      LeaderGossip gossip,
      IdClaims idClaims,
      RollCall rollCall,
      LoadSurvey survey,
      LongToIntFunction announcedEpoch,
      Leaders leaders,
      Consumer<MetadataDelta> loneRuns,
      Absences absences,
      Supplier<AccountKeys.MergeRules> mergeRules,
      Graces graces,
      ClusterSettings settings) {
    hidden = new HiddenStreams(loop, health, graces);
    this.mergeRules = mergeRules;
    this.loop = loop;
    this.leadership = leadership;
    this.cache = cache;
    this.health = health;
    this.idClaims = idClaims;
    this.rollCall = rollCall;
    this.loneRuns = loneRuns;
    this.absences = absences;
    log = new ControllerLog(loop, leadership, cache);
    placer = new Placer(node -> health.canTakeReplicas(node) && rollCall.isPresent(node));
    mover = new ReplicaMover(loop, health, placer, leaders, gossip::rosterOf, settings);
    makesSpares = settings.makesSpares();
    balancer =
        new TrafficBalancer(loop, cache::metadata, survey::ask, health::canBePreferred, mover);
    this.announcedEpoch = announcedEpoch;
    creations =
        new CreationThrottle(loop, partitionId -> announcedEpoch.applyAsInt(partitionId) >= 0);
    step = new CoalescedTask(loop, DELTA_GAP_NANOS, this::step);
    spares = new SparePolicy(loop, health, gossip, mover::sizes, step::ask);
    archiver = new AuditArchiver(loop, partitions, step::ask);
    uploads = new SnapshotUploads(loop);
    leadership.watch(step::ask);
    step.ask();
  }

  public boolean isOver() {
    return leadership.isOver();
  }

  public void handle(ControllerRequest request, Consumer<ControllerReply> reply) {
    if (waiting.size() >= MAX_WAITING || awaitsMigration(request) || awaitsRestore(request)) {
      reply.accept(new ControllerReply.NotNow());
    } else {
      waiting.add(new Waiting(request, noteIfQuestion(request, reply), false));
      step.ask();
    }
  }

  /**
   * Called a few times a second, so that {@link ReplicaMover} and {@link TrafficBalancer} run even
   * when there are no requests.
   */
  public void check() {
    step.ask();
    if (isSaving && !leadership.isOver() && lacksSoundMajority()) {
      answerFromCommittedMetadata();
    }
  }

  private Consumer<ControllerReply> noteIfQuestion(
      ControllerRequest request, Consumer<ControllerReply> reply) {
    if (request instanceof ControllerRequest.Register register) {
      return new Question(new ControllerRequest.Register(register.nodes(), Map.of()), reply);
    }
    return request.equals(ControllerRequest.nothing()) ? new Question(request, reply) : reply;
  }

  /**
   * No node has seen the delta that is being saved. So a request that changes nothing may be
   * answered as if it had come just before.
   */
  private void answerFromCommittedMetadata() {
    var answers = new ArrayList<Answer>();
    for (Question question : questions) {
      var trial = new MetadataDelta(cache.metadata(), log.nextVersion());
      ControllerReply answer = logicFor(trial).decide(question.request);
      if (trial.changes().isEmpty()) {
        answers.add(new Answer(answer, question));
      }
    }
    if (!answers.isEmpty()) {
      leadership.readIndex(
          leads -> {
            if (leads) {
              answers.forEach(answer -> answer.to().accept(answer.reply()));
              waiting.removeIf(
                  each -> each.reply() instanceof Question asked && !questions.contains(asked));
            }
          });
    }
  }

  private ControllerLogic logicFor(MetadataDelta delta) {

    return new ControllerLogic(
        delta,
        placer,
        hidden::makeRoom,
        hidden.hasBucket(),
        mergeRules.get(),
        health::isUp,
        announcedEpoch,
        loop.random(),
        loop.wallMillis());
  }

  private void step() {
    if (leadership.isOver()) {
      awaitingNextDelta.forEach(answer -> answer.to().accept(new ControllerReply.Interrupted()));
      awaitingNextDelta.clear();
      while (!waiting.isEmpty()) {
        waiting.remove().reply().accept(new ControllerReply.NotNow());
      }
    } else if (!busy) {
      busy = true;
      if (!log.isReadToEnd()) {
        placer.invalidateLayouts();
        mover.replanSoon();
        log.read(this::finished);
      } else if (log.wantsCompaction()) {
        log.compact(this::finished);
      } else if (!waiting.isEmpty()
          && waiting.element().request() instanceof ControllerRequest.Merge merge) {
        takeFragment(merge, waiting.remove().reply());
      } else if (!placer.beginDrawing(
          loop, cache.metadata(), replicaCountsToPlace(), this::resume)) {
        decide();
      }
    }
  }

  /** The numbers of replicas whose copysets the next delta may need. */
  private Set<Integer> replicaCountsToPlace() {
    var counts = new TreeSet<Integer>();
    boolean placesExistingTopics = mover.isPlanDue();
    for (Waiting next : waiting) {
      if (next.request() instanceof ControllerRequest.Submit submit) {
        placesExistingTopics |= submit.command() instanceof Command.AddPartitions;
        if (submit.command() instanceof Command.CreateTopics create) {
          create.topics().forEach(topic -> counts.add(ControllerLogic.likelyReplicas(topic)));
        }
      }
    }
    if (placesExistingTopics) {
      cache.metadata().copysets().forEach(design -> counts.add(design.replicas()));
    }
    return counts;
  }

  private void takeFragment(ControllerRequest.Merge merge, Consumer<ControllerReply> reply) {
    var delta = new MetadataDelta(cache.metadata(), log.nextVersion());
    long version = cache.version();
    uploads.add(
        merge.upload(),
        merge.fragment(),
        theirs ->
            History.findIfUnmerged(
                loop,
                theirs,
                delta.committed(),
                isUnmerged -> {
                  var logic = logicFor(delta);
                  merge(
                      isUnmerged && cache.version() == version
                          ? logic.merge(theirs)
                          : Collections.emptyIterator(),
                      delta,
                      version,
                      reply);
                }),
        isTaken -> {
          reply.accept(
              new ControllerReply.Decided(0, List.of(isTaken ? Verdict.DONE : Verdict.NOT_FOUND)));
          resume();
        });
  }

  /** The metadata leaves {@code version} only if there is a newer controller. */
  private void merge(
      Iterator<Runnable> steps,
      MetadataDelta delta,
      long version,
      Consumer<ControllerReply> reply) {
    Consumer<Runnable> take =
        step -> {
          if (cache.version() == version) {
            step.run();
          }
        };
    Slices.drain(
        loop,
        steps,
        take,
        () -> {
          mover.replanSoon();
          loneRuns.accept(delta);
          var answers =
              List.of(
                  new Answer(
                      new ControllerReply.Decided(delta.versionSoFar(), List.of(Verdict.DONE)),
                      reply));
          if (cache.version() != version) {
            answer(answers, false, delta);
          } else if (delta.changes().isEmpty()) {
            leadership.readIndex(leads -> answer(answers, leads, delta));
          } else {
            log.append(delta.changes(), saved -> answer(answers, saved, delta));
          }
        });
  }

  private void decide() {
    var delta = new MetadataDelta(cache.metadata(), log.nextVersion());
    var logic = logicFor(delta);
    logic.begin(health::isKnownToBeUp);
    boolean mayCreate = partitionIds.begin(delta);
    long firstNewId = delta.nextPartitionId();
    archiver.contribute(
        delta,
        topic -> {
          if (mayCreate && !isRestoring()) {
            logic.create(topic, false);
          } else {
            partitionIds.claim(delta, loop.random());
          }
        });
    var answers = new ArrayList<Answer>();
    var toCommands = new ArrayList<Answer>();
    boolean throttled = creations.isClosed();
    // A write that cannot be saved holds up every later answer, and the record of a start or an
    // absence can wait.
    boolean defersStarts = lacksSoundMajority();
    while (!waiting.isEmpty()
        && !delta.isLarge()
        && !(waiting.element().request() instanceof ControllerRequest.Merge)
        && (mayCreate || !addsPartitions(waiting.element().request()))) {
      Waiting next = waiting.remove();
      if (!next.checked()
          && next.request() instanceof ControllerRequest.Register(var nodes, var starts)
          && nodes.stream().anyMatch(node -> IdClaims.isTakeover(node, delta))) {
        idClaims.check(
            nodes, delta, verdicts -> registerChecked(nodes, starts, verdicts, next.reply()));
      } else if (lacksAuditRoom(next.request(), delta)
          || (throttled && addsPartitions(next.request()))
          || (defersStarts && onlyRecordsStart(next.request()))) {
        next.reply().accept(new ControllerReply.NotNow());
      } else if (defersStarts && next.request() instanceof ControllerRequest.Register register) {
        var unrecorded = new ControllerRequest.Register(register.nodes(), Map.of());
        answers.add(new Answer(logic.decide(unrecorded), next.reply()));
      } else if (next.request() instanceof ControllerRequest.Submit submit
          && rollCall.isNeededFor(submit.command())
          && !(next.checked() && rollCall.allows(submit.command()))) {
        awaitNodes(next, submit.command());
      } else {
        (next.request() instanceof ControllerRequest.Submit ? toCommands : answers)
            .add(new Answer(logic.decide(next.request()), next.reply()));
      }
    }
    if (!Migration.isGathering(cache.metadata())) {
      if (!isRestoring()) {
        hidden.contribute(delta);
      }
      if (makesSpares && spares.contribute(delta)) {
        mover.replanSoon();
      }
      mover.contribute(delta);
      balancer.contribute(delta);
    }
    // A return holds partitions up. Replicas that are only down may not be voters, so it is tried.
    if (!defersStarts || !hasStalledReplica()) {
      OutRecords.contribute(delta, absences, defersStarts ? List.of() : health.suspected());
    }
    creations.creating(firstNewId, delta.nextPartitionId());
    if (!delta.changes().isEmpty() || !waiting.isEmpty()) {
      partitionIds.claim(delta, loop.random());
    }
    loneRuns.accept(delta);
    // A retry may find its receipt in the last delta of an earlier controller.
    boolean isAwaited = !awaitingNextDelta.isEmpty() || (!toCommands.isEmpty() && endsInCommand());
    answers.addAll(awaitingNextDelta);
    awaitingNextDelta.clear();
    if (!delta.changes().isEmpty() || isAwaited) {
      isSaving = true;
      log.append(
          delta.changes(),
          saved -> {
            isSaving = false;
            (saved && endsInCommand() ? awaitingNextDelta : answers).addAll(toCommands);
            answer(answers, saved, delta);
          });
    } else if (!answers.isEmpty() || !toCommands.isEmpty()) {
      answers.addAll(toCommands);
      // Even an answer that changes nothing needs confirmed leadership. A deposed controller must
      // not say "no such topic" of a topic that its successor has created.
      leadership.readIndex(leads -> answer(answers, leads, delta));
    } else if (waiting.isEmpty()) {
      busy = false;
    } else {
      resume();
    }
  }

  /** See {@link Migration}. */
  private boolean awaitsMigration(ControllerRequest request) {
    Command command = request instanceof ControllerRequest.Submit submit ? submit.command() : null;
    if (request instanceof ControllerRequest.GrantCleanup
        || command instanceof Command.SetFeatureLevel) {
      return cache.metadata().isMigrating();
    }
    return Migration.isGathering(cache.metadata())
        && !(request instanceof ControllerRequest.Register
            || request.equals(ControllerRequest.nothing())
            || command instanceof Command.DeclareDead);
  }

  /** A new topic could take the name or the ids of one in the backup. */
  private boolean awaitsRestore(ControllerRequest request) {
    return isRestoring()
        && addsPartitions(request)
        && request instanceof ControllerRequest.Submit submit
        && (submit.command() instanceof Command.CreateTopics
            || !submit.actor().equals(Actor.KEELSON));
  }

  private boolean isRestoring() {
    return ValueFamily.RESTORING.has(cache.metadata(), ValueFamily.ONLY);
  }

  private boolean lacksSoundMajority() {
    Placement own = cache.metadata().placement(Cluster.CONTROLLER_PARTITION);
    if (own == null) {
      return false;
    }
    return own.replicas().stream().filter(health::canSaveSoon).count() <= own.replicas().size() / 2;
  }

  private boolean hasStalledReplica() {
    Placement own = cache.metadata().placement(Cluster.CONTROLLER_PARTITION);
    return own != null && own.replicas().stream().anyMatch(health::hasStalledWrite);
  }

  private static boolean onlyRecordsStart(ControllerRequest request) {
    return request instanceof ControllerRequest.Submit submit
        && submit.command() instanceof Command.PutValue put
        && ValueFamily.STARTS.owns(put.key());
  }

  private boolean endsInCommand() {
    return cache.metadata().newestReceipts().stream()
        .limit(1)
        .anyMatch(receipt -> receipt.version() == cache.version());
  }

  private void awaitNodes(Waiting request, Command command) {
    if (request.checked()) {
      request.reply().accept(new ControllerReply.NotNow());
      return;
    }
    rollCall.call(
        command,
        () -> {
          waiting.add(new Waiting(request.request(), request.reply(), true));
          step.ask();
        });
  }

  private static boolean addsPartitions(ControllerRequest request) {
    return request instanceof ControllerRequest.Submit submit
        && (submit.command() instanceof Command.CreateTopics
            || submit.command() instanceof Command.AddPartitions
            || submit.command() instanceof Command.RestoreTopic
            || (submit.command() instanceof Command.RestoreBackup part
                && !part.topics().isEmpty()));
  }

  private boolean lacksAuditRoom(ControllerRequest request, MetadataDelta delta) {
    return request instanceof ControllerRequest.Submit submit
        && !archiver.hasRoomFor(submit.actor(), submit.command(), delta);
  }

  private void registerChecked(
      List<Node> nodes,
      Map<Integer, RecordedStart> starts,
      List<Verdict> verdicts,
      Consumer<ControllerReply> reply) {
    List<Node> accepted =
        IntStream.range(0, nodes.size())
            .filter(index -> verdicts.get(index) == Verdict.DONE)
            .mapToObj(nodes::get)
            .toList();
    Consumer<ControllerReply> withVerdicts =
        answer ->
            reply.accept(
                answer instanceof ControllerReply.Decided(long version, var ofAccepted)
                    ? new ControllerReply.Decided(version, merge(verdicts, ofAccepted))
                    : answer);
    waiting.add(new Waiting(new ControllerRequest.Register(accepted, starts), withVerdicts, true));
    step.ask();
  }

  /** The verdicts on all the nodes, given those on the nodes whose ids were accepted. */
  private static List<Verdict> merge(List<Verdict> onIds, List<Verdict> ofAccepted) {
    Iterator<Verdict> next = ofAccepted.iterator();
    return onIds.stream().map(verdict -> verdict == Verdict.DONE ? next.next() : verdict).toList();
  }

  private void answer(List<Answer> answers, boolean succeeded, MetadataDelta delta) {
    if (!succeeded || delta.invalidatesLayouts()) {
      placer.invalidateLayouts();
    }
    if (!succeeded) {
      mover.replanSoon();
    }
    for (Answer answer : answers) {
      answer.to().accept(succeeded ? answer.reply() : new ControllerReply.Interrupted());
    }
    finished(succeeded);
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
