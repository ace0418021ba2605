package dev.keelson.cli.common;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.command.CommandFailure;
import java.io.IOException;
import java.time.Duration;

/** Gives an order to restore, and repeats it until the node says that it is done. */
public final class RestoreProgress {
  /** For how long one obstacle is waited out. The node goes on trying after that. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** Sends the order once. */
  public interface Order {
    JsonNode send() throws IOException, InterruptedException;
  }

  private RestoreProgress() {}

  public static JsonNode follow(Output output, Order order)
      throws IOException, InterruptedException {
    String shown = "";
    String step = "";
    long unhinderedNanos = System.nanoTime();
    while (true) {
      JsonNode answer = order.send();
      if (answer.path("done").asBoolean()) {
        return answer;
      } else if (!answer.has("step")) {
        throw new CommandFailure("That node runs a Keelson that cannot restore.");
      }
      boolean isHindered = answer.hasNonNull("obstacle");
      if (!isHindered || !step.equals(answer.path("step").asText())) {
        unhinderedNanos = System.nanoTime();
      }
      step = answer.path("step").asText();
      String progress = step + (isHindered ? ": " + answer.path("obstacle").asText() : "");
      if (System.nanoTime() - unhinderedNanos > PATIENCE.toNanos()) {
        throw new CommandFailure(
            progress.replaceFirst("\\.$", "") + ". Mend that, and run this command again.");
      } else if (!progress.equals(shown)) {
        output.err().println(progress);
        shown = progress;
      }
    }
  }

  /** Where each partition ends. */
  public static String ends(JsonNode answer) {
    var table = new TextTable("PARTITION", "ENDS AT", "GOES ON AT");
    for (JsonNode end : answer.path("partitions")) {
      table.add(
          end.path("stream").asText() + "/" + end.path("partition"),
          end.path("endOffset"),
          end.path("resumeOffset"));
    }
    return table
        + "\n\nMessages from ENDS AT on had not reached the archive, and are lost. Their offsets are not used again."
        + (answer.hasNonNull("outsideCut")
            ? "\nThe last cut's points are missing for %s. Those streams have the nearest points that are left, so their last transactions may be torn."
                .formatted(answer.path("outsideCut"))
            : "");
  }
}
