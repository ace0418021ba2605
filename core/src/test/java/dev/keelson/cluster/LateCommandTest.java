package dev.keelson.cluster;

import static dev.keelson.cluster.Stories.DONE;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.cluster.metadata.Quota;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A command waits on a node that is cut off, while the operator goes on through another. */
class LateCommandTest {
  private static final CommandResult OVERTAKEN =
      new CommandResult.Decided(List.of(Verdict.OVERTAKEN));

  private static final BooleanSupplier YES = Boolean.TRUE::booleanValue;

  enum Kind {
    CREATION,
    DELETION,
    SETTINGS,
    PARTITIONS,
    MOVE,
    UNPINNING,
    DRAIN,
    RULE,
    PASSWORD,
    QUOTA,
    LEVEL
  }

  /** A command, and one that the operator makes after giving it up. */
  private record Pair(Command late, Command later) {}

  private Simulation cluster = Simulation.ofNodes(4).withStream("scans");
  private long clients;

  private Topic scans() {
    return requireNonNull(cluster.node(1).metadata().topic("scans"));
  }

  private Command retention(long millis) {
    return new Command.AlterSettings(scans().id(), millis, null, null);
  }

  private Command move(Integer... nodes) {
    return new Command.Reassign(
        List.of(new Command.Reassignment(scans().partitionId(0), List.of(nodes))));
  }

  private static Command put(String key) {
    return new Command.PutValue(key, ByteBuffer.allocate(1), false);
  }

  private Pair pair(Kind kind) {
    return switch (kind) {
      case CREATION ->
          new Pair(Stories.createTopic("scans"), new Command.DeleteTopics(List.of(scans().id())));
      case DELETION -> new Pair(new Command.DeleteTopics(List.of(scans().id())), retention(-1));
      case SETTINGS -> new Pair(retention(1_000), retention(-1));
      case PARTITIONS ->
          new Pair(
              new Command.AddPartitions(scans().id(), 9),
              new Command.AddPartitions(scans().id(), 2));
      case MOVE -> new Pair(move(1), move(1, 2, 3));
      case UNPINNING -> new Pair(new Command.Unpin(scans().id()), move(1, 2, 3));
      case DRAIN -> new Pair(new Command.DrainNode(2), new Command.ResumeNode(2));
      case RULE -> new Pair(put("a/eve/2/3/3/3/scans"), new Command.DeleteValue("u/eve/1"));
      case PASSWORD -> new Pair(put("u/eve/1"), put("u/eve/1"));
      case QUOTA ->
          new Pair(
              new Command.AlterQuotas("eve", Map.of(Quota.values()[0], 5_000d), List.of()),
              new Command.AlterQuotas("eve", Map.of(), List.of(Quota.values())));
      case LEVEL -> new Pair(new Command.SetFeatureLevel(3), new Command.SetFeatureLevel(3));
    };
  }

  private List<CommandResult> ask(
      int via, Command command, BooleanSupplier waits, BooleanSupplier isAllowed) {
    return ask(
        via,
        command,
        node ->
            new Requester(
                ++clients, node.metadata().version(), node.loop().nanos(), waits, isAllowed));
  }

  private List<CommandResult> ask(
      int via, Command command, Function<SimNode, Requester> requester) {
    var results = new ArrayList<CommandResult>();
    SimNode node = cluster.node(via);
    node.<CommandResult>request(
        (core, reply) ->
            core.cluster().submit(Operator.ACTOR, requester.apply(node), command, reply),
        new CommandResult.Unknown(),
        results::add);
    return results;
  }

  private CommandResult answer(List<CommandResult> results) {
    cluster.await("an answer", () -> !results.isEmpty());
    return results.getFirst();
  }

  private List<CommandResult> askWhileCutOff(
      Command command, BooleanSupplier waits, BooleanSupplier isAllowed) {
    cluster.cutOff(List.of(cluster.node(4)));
    cluster.runFor(seconds(1));
    List<CommandResult> results = ask(4, command, waits, isAllowed);
    cluster.runFor(seconds(2));
    return results;
  }

  /** The end of the connection is lost too, so the node takes the client to be waiting. */
  @ParameterizedTest
  @EnumSource
  void commandIsRefusedIfItsTargetHasChanged(Kind kind) {
    Pair commands = pair(kind);
    List<CommandResult> late = askWhileCutOff(commands.late(), YES, YES);
    answer(ask(1, commands.later(), YES, YES));

    cluster.network().heal();

    assertThat(answer(late)).isEqualTo(OVERTAKEN);
  }

  @Test
  void nextControllerKnowsWhatHasChanged() {
    cluster = Simulation.setup(4).start().withStream("scans");
    List<CommandResult> late = askWhileCutOff(retention(1_000), YES, YES);
    List<CommandResult> unrelated = ask(4, Stories.createTopic("other"), YES, YES);
    answer(ask(1, retention(-1), YES, YES));
    Stories.controllerOf(cluster).restart();
    cluster.runFor(seconds(5));

    cluster.network().heal();

    assertThat(answer(late)).isEqualTo(OVERTAKEN);
    assertThat(answer(unrelated)).isEqualTo(DONE);
    assertThat(scans().settings().retentionMillis()).isEqualTo(-1);
  }

  @ParameterizedTest
  @EnumSource(names = {"DELETION", "SETTINGS", "PARTITIONS", "MOVE", "UNPINNING"})
  void streamThatWasMadeAgainIsNotSaidToBeMissing(Kind kind) {
    Command forTheOldStream = pair(kind).late();
    cluster.cutOff(List.of(cluster.node(4)));
    cluster.runFor(seconds(3));
    cluster.submit(cluster.node(1), new Command.DeclareDead(4));
    cluster.submit(cluster.node(1), new Command.DeleteTopics(List.of(scans().id())));
    assertThat(cluster.submit(cluster.node(1), Stories.createTopic("scans"))).isEqualTo(DONE);
    List<CommandResult> late = ask(4, forTheOldStream, YES, YES);

    cluster.network().heal();

    assertThat(answer(late)).isEqualTo(OVERTAKEN);
  }

  @Test
  void retriesEndWhenTheClientGoes() {
    long leavesAtNanos = cluster.nanos() + seconds(2);
    List<CommandResult> late =
        askWhileCutOff(retention(1_000), () -> cluster.nanos() < leavesAtNanos, YES);
    cluster.runFor(seconds(6));

    cluster.network().heal();
    cluster.runFor(seconds(5));

    assertThat(late).hasSize(1).doesNotContain(DONE);
    assertThat(scans().settings().retentionMillis()).isNotEqualTo(1_000);
  }

  @Test
  void requestThatLayUnreadIsJudgedByWhenItArrived() {
    long arrivedNanos = cluster.node(4).loop().nanos();
    cluster.runFor(seconds(2));
    answer(ask(1, retention(-1), YES, YES));
    cluster.runFor(millis(100));

    var late =
        ask(
            4,
            retention(1_000),
            node -> new Requester(99, node.metadata().version(), arrivedNanos, YES, YES));

    assertThat(answer(late)).isEqualTo(OVERTAKEN);
  }

  /** Its connection was last answered at {@code earliestNanos}, and seems to be open. */
  private CommandResult deliver(Command command, long earliestNanos) {
    return answer(
        ask(
            4,
            command,
            node ->
                new Requester(99, node.metadata().version(), node.loop().nanos(), YES, YES)
                    .sentSince(earliestNanos)));
  }

  private CommandResult deliverAfter(Command later, Command givenUp) {
    long sentNanos = cluster.node(4).loop().nanos();
    answer(ask(1, later, YES, YES));
    cluster.runFor(seconds(2));
    return deliver(givenUp, sentNanos);
  }

  @ParameterizedTest
  @EnumSource(names = "CREATION", mode = EnumSource.Mode.EXCLUDE)
  void requestThatAProxyDeliversLateOnAnOpenConnectionIsNotCarriedOut(Kind kind) {
    cluster.submit(put("u/eve/1"));
    cluster.runFor(seconds(1));
    Pair commands = pair(kind);

    assertThat(deliverAfter(commands.later(), commands.late())).isEqualTo(OVERTAKEN);
  }

  @ParameterizedTest
  @CsvSource({
    "altered, false, true",
    "altered, true, false",
    "made, true, false",
    "replaced, true, true"
  })
  void clientThatAsksOnceIsRefusedOnlyWhatWouldUndoALaterChange(
      String meanwhile, boolean deletes, boolean isRefused) {
    if (meanwhile.equals("made")) {
      answer(ask(1, new Command.DeleteTopics(List.of(scans().id())), YES, YES));
      cluster.runFor(seconds(2));
    }
    long sentNanos = cluster.node(4).loop().nanos();
    if (meanwhile.equals("replaced")) {
      answer(ask(1, new Command.DeleteTopics(List.of(scans().id())), YES, YES));
    }
    if (!meanwhile.equals("altered")) {
      answer(ask(1, Stories.createTopic("scans"), YES, YES));
    }
    answer(ask(1, retention(-1), YES, YES));
    cluster.runFor(seconds(2));

    Command late = deletes ? new Command.DeleteTopics(List.of(scans().id())) : retention(1_000);
    Function<SimNode, Requester> client =
        node ->
            new Requester(99, node.metadata().version(), node.loop().nanos(), YES, YES)
                .sentSince(sentNanos)
                .askingOnce();

    assertThat(answer(ask(4, late, client))).isEqualTo(isRefused ? OVERTAKEN : DONE);
  }

  /** To the node this is the same as a new request from a client that is waiting. */
  @Test
  @KnownBug(id = "L16", failsWith = "the request that was given up")
  void requestThatAProxyDeliversLateOnANewConnectionIsNotCarriedOut() {
    Command givenUp = retention(1_000);
    answer(ask(1, retention(-1), YES, YES));
    cluster.runFor(seconds(2));

    assertThat(answer(ask(4, givenUp, YES, YES)))
        .as("the request that was given up")
        .isNotEqualTo(DONE);
  }

  @Test
  void requestInDoubtIsCarriedOutWhenItsClientAsksAgain() {
    assertThat(deliverAfter(retention(-1), retention(1_000))).isEqualTo(OVERTAKEN);
    long refusedNanos = cluster.node(4).loop().nanos();
    cluster.runFor(seconds(5));

    assertThat(deliver(retention(1_000), refusedNanos)).isEqualTo(DONE);
  }

  @Test
  void requestDeliveredLateToANodeThatHasYetToHearOfTheLaterOneIsNotCarriedOut() {
    long sentNanos = cluster.node(4).loop().nanos();
    cluster.runFor(seconds(2));
    List<CommandResult> later = ask(Stories.controllerOf(cluster).id(), retention(-1), YES, YES);

    assertThat(deliver(retention(1_000), sentNanos)).isEqualTo(OVERTAKEN);
    assertThat(answer(later)).isEqualTo(DONE);
  }

  @Test
  void longerRetentionIsNotInDoubtOnAnIdleConnection() {
    assertThat(deliverAfter(retention(1_000), retention(-1))).isEqualTo(DONE);
  }

  @Test
  void creationOnAnotherConnectionPutsOnlyADeletionInDoubt() {
    long sentNanos = cluster.node(4).loop().nanos();
    answer(ask(1, Stories.createTopic("new"), YES, YES));
    cluster.runFor(seconds(2));
    var id = requireNonNull(cluster.metadata().topic("new")).id();

    assertThat(deliver(new Command.AlterSettings(id, 1_000L, null, null), sentNanos))
        .isEqualTo(DONE);
    assertThat(deliver(new Command.DeleteTopics(List.of(id)), sentNanos)).isEqualTo(OVERTAKEN);
  }

  @Test
  void slowCreationThatTakesSeveralCommandsIsNotOvertakenByItsFirst() {
    var topics = IntStream.range(0, 501).mapToObj(i -> Command.NewTopic.named("t" + i)).toList();
    SimNode node = cluster.node(4);
    var requester = new Requester(99, node.metadata().version(), node.loop().nanos(), YES, YES);
    cluster.runFor(seconds(2));

    CommandResult result = answer(ask(4, new Command.CreateTopics(topics), _ -> requester));

    assertThat(((CommandResult.Decided) result).verdicts()).containsOnly(Verdict.DONE);
  }

  @Test
  void longRequestIsNotOvertakenByItself() {
    SimNode node = cluster.node(4);
    var requester = new Requester(99, node.metadata().version(), node.loop().nanos(), YES, YES);

    while (node.metadata().receiptsForgottenUpTo() <= requester.version()) {
      var some =
          IntStream.range(0, 100)
              .mapToObj(user -> ask(4, put("u/user" + user + "/1"), _ -> requester))
              .toList();
      assertThat(some.stream().map(this::answer)).containsOnly(DONE);
    }
    cluster.runFor(seconds(2));

    assertThat(answer(ask(4, put("u/last/1"), _ -> requester))).isEqualTo(DONE);
  }

  @Test
  void longRequestIsNotOvertakenByWhatCameBeforeIt() {
    answer(ask(4, put("a/eve/earlier"), YES, YES));
    cluster.runFor(seconds(1));
    SimNode node = cluster.node(4);
    var requester = new Requester(99, node.metadata().version(), node.loop().nanos(), YES, YES);

    while (node.metadata().version() < requester.version() + 5_000) {
      assertThat(answer(ask(4, new Command.DeleteValue("a/eve/rule"), _ -> requester)))
          .isNotEqualTo(OVERTAKEN);
    }
  }

  @Test
  void requestThatLayUnreadForMoreVersionsThanItsNodeRemembersIsRefused() {
    long arrivedNanos = cluster.node(4).loop().nanos();
    cluster.runFor(seconds(2));
    answer(ask(1, retention(-1), YES, YES));
    // These have the smallest receipts, so that the controller forgets none.
    var item = new AuditRecord.Item("scans", "", AuditRecord.Result.DENIED);
    for (long id = 1; id <= 4_100; id++) {
      var record = new AuditRecord(id, 0, Operator.ACTOR, "Read", List.of(item));
      answer(ask(4, new Command.Report(List.of(record)), _ -> Requester.NONE));
    }

    var late =
        ask(
            4,
            retention(1_000),
            node -> new Requester(99, node.metadata().version(), arrivedNanos, YES, YES));

    assertThat(answer(late)).isEqualTo(OVERTAKEN);
  }

  @Test
  void clientsThatChangeOneThingAtOnceAreAllServed() {
    var all =
        Stream.of(1, 2, 3, 4, 1, 2, 3, 4)
            .map(via -> ask(via, retention(via * 60_000L), YES, YES))
            .toList();

    assertThat(all.stream().map(this::answer)).containsOnly(DONE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"u/operator/1", "a/operator/2/3/2/2/scans", "a/*/2/3/2/2/scans"})
  void commandIsAuthorizedAgainIfItsUsersRightsHaveChanged(String key) {
    BooleanSupplier isAllowed = () -> cluster.node(4).metadata().value(key) == null;
    List<CommandResult> revoked =
        askWhileCutOff(new Command.DeleteTopics(List.of(scans().id())), YES, isAllowed);
    List<CommandResult> stillAllowed = ask(4, Stories.createTopic("other"), YES, YES);
    cluster.submit(cluster.node(1), put(key));

    cluster.network().heal();

    assertThat(answer(revoked))
        .isEqualTo(new CommandResult.Decided(List.of(Verdict.NO_LONGER_ALLOWED)));
    assertThat(answer(stillAllowed)).isEqualTo(DONE);
    assertThat(cluster.node(1).metadata().topic("scans")).isNotNull();
  }
}
