package dev.keelson.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.command.CommandFailure;
import dev.keelson.http.client.ApiClient;
import dev.keelson.status.streams.StreamView;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;

/**
 * Changes to the settings of one stream.
 *
 * @param now its description, which is missing for a user who may change it, but not see it
 */
record StreamChange(String name, JsonNode now, SettingChanges asked) {
  static final String WHY_THEY_STAY =
      "A reset never makes a stream keep less. For that, give a value.";

  boolean isBlind() {
    return now.isMissingNode();
  }

  private StreamView view() throws IOException {
    return ApiClient.as(StreamView.class, now);
  }

  private TopicSettings present() throws IOException {
    return isBlind() ? TopicSettings.DEFAULT : SettingChanges.settingsOf(view().settings());
  }

  boolean mayKeepLess() throws IOException {
    return asked.governCleanup()
        && (isBlind() || view().mayBeStale() || asked.keepLessThan(present()));
  }

  boolean changesAnything() throws IOException {
    return staying().size() < asked.values().size();
  }

  /** The values that stay although they are reset. */
  Map<String, String> staying() throws IOException {
    TopicSettings present = present();
    var values = new TreeMap<String, String>();
    asked.staying(present).forEach(setting -> values.put(setting.key(), present.text(setting)));
    return values;
  }

  /** Makes a node's checks of the values. It takes for granted that the cluster has an archive. */
  void requireAcceptable() throws IOException {
    try {
      asked.values().keySet().forEach(TopicSetting::named);
    } catch (IllegalArgumentException e) {
      throw new CommandFailure(String.valueOf(e.getMessage()), e);
    }
    int replicas =
        view().partitions().stream()
            .mapToInt(each -> (int) each.replicas().stream().filter(r -> !r.spare()).count())
            .min()
            .orElseThrow();
    TopicSettings present = present();
    String objection =
        present
            .with(asked.effectiveFor(present).edits())
            .objection(replicas, _ -> ByteBuffer.allocate(0));
    if (objection != null) {
      throw new CommandFailure(name + " cannot be changed so. " + objection);
    }
  }

  void send(ApiClient client) throws IOException {
    client.change(
        "PATCH",
        ApiClient.streamPath(name),
        now.path("etag"),
        asked.effectiveFor(present()).asJson());
  }
}
