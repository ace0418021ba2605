package dev.keelson.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.keelson.cli.common.ApiOptions;
import dev.keelson.cli.common.LostNodes;
import dev.keelson.cli.common.TextTable;
import dev.keelson.cluster.RecoveryPlan;
import dev.keelson.cluster.RecoveryPlan.Loss;
import dev.keelson.cluster.RecoveryPlan.Obstacle;
import dev.keelson.cluster.RecoveryPlan.Partition;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.command.CommandFailure;
import dev.keelson.http.client.ApiClient;
import dev.keelson.status.ReturnedNotices;
import dev.keelson.status.Words;
import dev.keelson.store.checkpoint.RestoredFolder;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "recover",
    description = {
      "Go on with partitions that have lost their majority, or whose folders were all moved.",
      "It shows what survives and what may be lost, and changes nothing until that is confirmed."
    },
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:nothing needs a recovery, or the plan was carried out",
      "1:it failed, or the plan is out of date",
      "3:the plan was shown but not confirmed, or no partition could be recovered"
    })
final class RecoverCommand implements Callable<Integer> {
  private static final int NOT_RECOVERED = 3;
  private static final int MAX_NAMED = 5;
  private static final String PAUSED_CLEANUP =
      """
      This recovery pauses retention and compaction, since it may bring back settings that had been
      replaced. Disks fill meanwhile, and no stream is created on first use. Start the nodes that can
      return before anything creates a missing stream again. Check the streams' settings with
      'keelson stream describe', since Kafka's tools show stand-ins for the paused ones. Then run
      'keelson recover --resume-cleanup'. After that, returning nodes bring no MQTT sessions.""";

  private static final String MQTT_GOES_BACK =
      """
      MQTT's sessions and retained messages go back to what the survivors have. A node that returns
      replaces only older retained messages. Publish again those that may have changed since.""";

  private static final String DOUBTFUL_OFFSETS =
      """
      From SAFE BELOW to END OFFSET, readers may have seen other messages than the survivor has. HTTP
      readers are told, and Kafka consumers that keep leader epochs go back by themselves. Take the
      others, such as kafkajs and librdkafka before 2.1, back to SAFE BELOW, or they miss those.""";

  @Mixin ApiOptions api = new ApiOptions();

  @Parameters(
      arity = "0..1",
      paramLabel = "STREAM",
      description = "Only this stream, and the controller if it needs it (default: all that do).")
  @Nullable String stream;

  @Option(names = "--partition", paramLabel = "N", description = "Only this partition of it.")
  @Nullable Integer partition;

  @Option(
      names = "--confirm",
      paramLabel = "PLAN",
      description = "Carry out the plan with this id, if it still holds. A terminal asks for it.")
  @Nullable String confirmed;

  @Option(
      names = "--lost",
      split = ",",
      paramLabel = "NODE",
      description =
          "Your word that these nodes are stopped and may be given up. A plan needs it for each node that it does without.")
  List<Integer> lost = new ArrayList<>();

  // This joins a cluster again after rival recoveries. It is off since one side's saved messages
  // are set aside, which only an operator may choose. Turn it on when the status reports rivals, at
  // a node of the side to keep. The gain was not measured. See
  // journal/bugs/l19-rival-recoveries.md.
  @Option(
      names = "--overrule",
      description =
          "After rival recoveries, go on with the history of the node that is asked. The other side sets its messages aside.")
  boolean overrule;

  @Option(
      names = "--restored",
      paramLabel = "DIR",
      description =
          "Instead, tell a stopped node that its data folder was rolled back, so that it does not vote with what it has forgotten.")
  @Nullable Path restored;

  // This is off because only an operator can know whether the recovered settings are the right
  // ones.
  @Option(
      names = "--resume-cleanup",
      description =
          "Instead, give your word that the streams' settings are right, so that retention and compaction go on.")
  boolean resumesCleanup;

  /** Only there to tell those who know it from earlier releases what to do instead. */
  @Option(names = "--append", arity = "0..1", hidden = true)
  @Nullable String returned;

  @Option(
      names = "--read",
      arity = "1..*",
      paramLabel = "FILE",
      description =
          "Instead, print the messages in these *.set-aside-* files, as 'keelson tail' would.")
  List<Path> setAside = new ArrayList<>();

  @Override
  public Integer call() throws Exception {
    if (!setAside.isEmpty()) {
      return new SetAsidePrinter(api).print(setAside) ? 0 : 1;
    } else if (restored != null) {
      return markRestored(restored);
    } else if (returned != null) {
      throw api.misuse(ReturnedNotices.APPEND_IS_GONE);
    } else if (resumesCleanup) {
      return resumeCleanup();
    } else if (partition != null && stream == null) {
      throw api.misuse("--partition needs a stream");
    }
    ApiClient client = api.client();
    String path =
        "/v1/recovery?"
            + (stream == null ? "" : "stream=" + ApiClient.escape(stream) + "&")
            + (partition == null ? "" : "partition=" + partition + "&")
            + (overrule ? "overrule=true&" : "");
    String planId = confirmed;
    if (planId == null) {
      JsonNode answer = api.persist(() -> client.get(path));
      RecoveryPlan plan = ApiClient.as(RecoveryPlan.class, answer);
      api.print(answer, describe(plan));
      if (plan.partitions().isEmpty()) {
        return plan.skipped().isEmpty() && plan.rivals().isEmpty() ? 0 : NOT_RECOVERED;
      }
      String word = lost.containsAll(plan.absent()) ? "" : "--lost " + listOf(plan.absent()) + " ";
      if (!word.isEmpty() || !isTypedBack(plan.id())) {
        api.err()
            .println(
                "Nothing was changed. To carry out this plan, add "
                    + word
                    + "--confirm "
                    + plan.id());
        return NOT_RECOVERED;
      }
      planId = plan.id();
    }
    if (!lost.isEmpty() && !overrule) {
      refuseIfAnyRuns(ApiClient.as(RecoveryPlan.class, api.persist(() -> client.get(path))));
    }
    JsonNode answer =
        client.send(
            "POST",
            path
                + "plan="
                + ApiClient.escape(planId)
                + (lost.isEmpty() ? "" : "&lost=" + listOf(lost)),
            null);
    RecoveryPlan done = ApiClient.as(RecoveryPlan.class, answer);
    api.print(
        answer,
        "Recovered %s. Run 'keelson recover' again, to see that nothing is left to do.%s"
            .formatted(subjectOf(done), done.pausesCleanup() ? "\n\n" + PAUSED_CLEANUP : ""));
    return 0;
  }

  private void refuseIfAnyRuns(RecoveryPlan plan) throws IOException, InterruptedException {
    Set<Integer> running = LostNodes.stillRunning(api, plan.httpAddresses());
    if (!running.isEmpty()) {
      throw new CommandFailure(
          "Nothing changed: the plan gives up nodes that are still running (%s), and could go on acknowledging messages. Mend the network between the nodes, or stop those, and run this again."
              .formatted(listOf(running)));
    }
  }

  private int resumeCleanup() throws IOException {
    if (stream != null || confirmed != null) {
      throw api.misuse("--resume-cleanup is for all streams, and takes no stream or plan");
    }
    ApiClient client = api.client();
    client.change("POST", "/v1/recovery/resume-cleanup", client.tagOf("/v1/nodes"), null);
    api.print(
        JsonNodeFactory.instance.objectNode().put("resumed", true),
        "Retention and compaction go by the streams' settings.");
    return 0;
  }

  private int markRestored(Path folder) throws IOException {
    if (stream != null || confirmed != null) {
      throw api.misuse("--restored works on a folder, and takes no stream or plan");
    }
    if (!Files.isRegularFile(folder.resolve("lock"))) {
      throw new CommandFailure(folder + " is not a node's data folder.");
    }
    RestoredFolder.mark(folder);
    api.print(
        JsonNodeFactory.instance.objectNode().put("restored", folder.toString()),
        folder
            + " is marked as restored. Its node keeps the data, and votes again once the other replicas have brought it up to date.");
    return 0;
  }

  @SuppressWarnings("SystemConsoleNull") // Since Java 25 it is null again with no terminal.
  private boolean isTypedBack(String planId) throws IOException {
    var console = System.console();
    if (api.json || console == null || !console.isTerminal()) {
      return false;
    }
    api.err().print("To carry out this plan, type its id, " + planId + ": ");
    api.err().flush();
    String line = new BufferedReader(new InputStreamReader(System.in, UTF_8)).readLine();
    return line != null && line.strip().equals(planId);
  }

  private static String describe(RecoveryPlan plan) {
    var paragraphs = new ArrayList<String>();
    List<Partition> partitions = plan.partitions();
    if (!partitions.isEmpty()) {
      paragraphs.add("Plan " + plan.id() + " would recover " + subjectOf(plan) + ".");
      paragraphs.add(tableOf(partitions));
      partitions.stream()
          .map(Partition::loss)
          .distinct()
          .sorted()
          .forEach(loss -> paragraphs.add(nameOf(loss) + ": " + explain(loss)));
    }
    if (hasDoubtfulOffsets(plan)) {
      paragraphs.add(DOUBTFUL_OFFSETS);
    }
    if (partitions.stream().anyMatch(each -> Topic.MQTT.equals(each.stream()))) {
      paragraphs.add(MQTT_GOES_BACK);
    }
    if (partitions.stream().anyMatch(each -> each.stream() != null && lacksNodes(each, plan))) {
      paragraphs.add(
          """
          Some partitions have fewer nodes left than they need (MIN COPIES). Those partitions can be
          read, but take no messages until nodes return or are replaced, or you give them fewer replicas.""");
    }
    if (!plan.absent().isEmpty()) {
      paragraphs.add(
          """
          The plan does without the unreachable nodes, and needs your word for each: --lost %s
          Start them instead if you can. If not, make sure that they are stopped. If they are only cut
          off, they can go on acknowledging messages, which the stream will lack. When such a node
          returns, the messages that it has and the stream lacks appear in STREAM.returned."""
              .formatted(listOf(plan.absent())));
    }
    if (plan.pausesCleanup()) {
      paragraphs.add(PAUSED_CLEANUP);
    }
    if (!plan.rivals().isEmpty()) {
      paragraphs.add(
          """
          A rival recovery has left other nodes (%s) with another history. With --overrule the history
          of the node that you ask goes on, and the other side sets aside the messages that only it has."""
              .formatted(listOf(plan.rivals())));
    }
    for (Obstacle why : Obstacle.values()) {
      List<String> names =
          plan.skipped().stream()
              .filter(each -> each.why() == why)
              .map(each -> nameOf(each.stream(), each.partition()))
              .toList();
      if (!names.isEmpty()) {
        paragraphs.add(
            "Not recovered: %s%s.%n%s"
                .formatted(
                    names.stream().limit(MAX_NAMED).collect(Collectors.joining(", ")),
                    names.size() > MAX_NAMED ? " and " + (names.size() - MAX_NAMED) + " more" : "",
                    explain(why)));
      }
    }
    return paragraphs.isEmpty() ? "Nothing needs a recovery." : String.join("\n\n", paragraphs);
  }

  private static boolean hasDoubtfulOffsets(RecoveryPlan plan) {
    return plan.partitions().stream()
        .anyMatch(each -> each.stream() != null && each.savedOffset() < each.endOffset());
  }

  private static boolean lacksNodes(Partition partition, RecoveryPlan plan) {
    return partition.replicas().stream().filter(node -> !plan.unreachable().contains(node)).count()
        < partition.minCopies();
  }

  private static String tableOf(List<Partition> partitions) {
    var table =
        new TextTable(
            "PARTITION",
            "SURVIVOR",
            "SAFE BELOW",
            "END OFFSET",
            "LOSS",
            "UNREACHABLE",
            "EMPTY",
            "REPLICAS",
            "MIN COPIES");
    for (Partition each : partitions) {
      table.add(
          nameOf(each.stream(), each.partition()),
          "node " + each.survivor(),
          each.stream() == null ? "-" : each.savedOffset(),
          each.stream() == null ? "-" : each.endOffset(),
          nameOf(each.loss()),
          listOf(each.unreachable()),
          listOf(each.empty()),
          listOf(each.replicas()),
          each.minCopies());
    }
    return table.toString();
  }

  private static String subjectOf(RecoveryPlan plan) {
    long count = plan.partitions().stream().filter(each -> each.stream() != null).count();
    String partitions = Words.count(count, "partition");
    if (count == plan.partitions().size()) {
      return partitions;
    }
    return count == 0 ? "the controller" : "the controller and " + partitions;
  }

  private static String nameOf(@Nullable String stream, int partition) {
    return stream == null ? "(controller)" : stream + "/" + partition;
  }

  private static String nameOf(Loss loss) {
    return switch (loss) {
      case NONE_KNOWN -> "none known";
      case UNKNOWN -> "unknown";
      case CERTAIN -> "certain";
    };
  }

  private static String explain(Loss loss) {
    return switch (loss) {
      case NONE_KNOWN ->
          """
          every saved message that these folders hold is kept. If the folders were moved
          while their nodes were stopped, that is all of them. If they are older copies,
          whatever they lack is lost.""";
      case UNKNOWN ->
          """
          the missing replicas may have saved messages at the offset under SAFE BELOW and
          later, or for the controller, changes to streams and users. Nobody can tell how many.
          Those that the survivor lacks will be lost. New messages get much higher offsets.""";
      case CERTAIN ->
          """
          messages beyond the end offset were saved, and no replica that answered can
          supply them. Any from the offset under SAFE BELOW on may be lost. New messages get much
          higher offsets.""";
    };
  }

  private static String explain(Obstacle why) {
    return switch (why) {
      case HAS_MAJORITY ->
          "A majority of the voters is there. They elect a leader by themselves, once they can reach one another.";
      case CHANGING ->
          "A node has yet to act on the newest metadata. Try again; if this stays, look at its disk.";
      case DOWNLOADING ->
          "It was restored, and gets a leader once it has been downloaded from the bucket. Only if the bucket has lost it, give its messages up with 'keelson recover STREAM --partition N'.";
      case DISK_FULL ->
          "Its best replica's disk is too full to copy what only a spare has. Free that disk, or run 'keelson recover STREAM --partition N', and those messages come back in a stream of their own.";
      case NO_REPLICA ->
          "No node with a replica answers. Start one of them, with an empty folder if need be, or erase the stream.";
    };
  }

  private static String listOf(Collection<Integer> nodes) {
    return nodes.isEmpty()
        ? "-"
        : nodes.stream().map(String::valueOf).collect(Collectors.joining(","));
  }
}
