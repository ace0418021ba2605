package dev.keelson.http;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import dev.keelson.cli.Ran;
import dev.keelson.http.client.ApiClient;
import dev.keelson.local.LocalCluster;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.serialization.StringSerializer;
import org.eclipse.paho.mqttv5.client.MqttAsyncClient;
import org.eclipse.paho.mqttv5.client.MqttConnectionOptions;
import org.eclipse.paho.mqttv5.client.persist.MemoryPersistence;
import org.eclipse.paho.mqttv5.common.MqttException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The on-call finds what is busy and who is connected, in the console and with the commands. */
@Timeout(120)
class ConsoleClientsIT {
  private static final ConsoleBrowser BROWSER = new ConsoleBrowser();
  private static final LocalCluster CLUSTER = LocalCluster.ofNodes(3).withMqtt().start();
  private static final String HOME = CLUSTER.node(1).httpUri("/").toString();
  private static final ApiClient API = new ApiClient(CLUSTER.node(1).httpUri("/"));

  private final ConsoleBrowser.Tab tab = BROWSER.newTab();
  private final Page page = tab.page;

  @AfterAll
  static void stop() {
    BROWSER.close();
    CLUSTER.close();
  }

  @AfterEach
  void nothingWentWrongOrOutside() {
    tab.close();
  }

  @Test
  void aTruckIsDisconnectedItsBacklogGrowsAndItsSessionIsEnded() throws Exception {
    API.send("PUT", "/v1/streams/commands", Map.of("partitions", 2));
    MqttAsyncClient truck = subscribe("<truck>/7", "commands/truck-7");
    tab.open(HOME, "clients?search=truck");
    Locator row = tab.rows("client");
    assertThat(row).containsText(Pattern.compile("<truck>/7.*MQTT.*node 2.*commands/truck-7"));
    tab.photograph("clients");

    tab.press("Disconnect");
    tab.press("Close the connection");
    assertThat(row).containsText("away");
    assertThat(truck.isConnected()).isFalse();
    publish("commands", 12);
    assertThat(keelson("client", "list", "truck")).containsPattern("away .* 12 +commands/truck-7");

    assertThat(keelson("client", "end-session", "ANONYMOUS/<truck>/7", "--yes")).contains("Ended");
    assertThat(page.locator(".empty")).hasText("There are none.");
    var again = truck.connect(lasting());
    again.waitForCompletion();
    assertThat(again.getSessionPresent()).isFalse();
    keelson("client", "end-session", "ANONYMOUS/<truck>/7", "--yes");
    while (truck.isConnected()) {
      Thread.sleep(50);
    }
    truck.close();
    assertThat(keelson("audit")).contains("/v1/sessions/", "/v1/clients/", "<truck>/7");
  }

  @Test
  void aSharedSubscriptionShowsItsLag() throws Exception {
    API.send("PUT", "/v1/streams/jobs", Map.of("partitions", 2));
    MqttAsyncClient worker = subscribe("worker", "$share/crew/jobs/#");
    worker.disconnect().waitForCompletion();
    worker.close();
    publish("jobs", 30);

    tab.open(HOME, "clients?show=shared");

    assertThat(tab.rows("client")).containsText(Pattern.compile("crew/jobs/#.*shared by 0.*30"));
  }

  @Test
  void aBusyStreamLeadsToItsSender() throws Exception {
    API.send("PUT", "/v1/streams/scans", Map.of("partitions", 3));
    var text = new StringSerializer();
    Map<String, Object> settings =
        Map.of("bootstrap.servers", CLUSTER.bootstrapServers(), "client.id", "depot-gate");
    try (var producer = new KafkaProducer<>(settings, text, text)) {
      Thread sender = Thread.ofPlatform().daemon().start(() -> sendSteadily(producer));
      tab.open(HOME, "");
      assertThat(tab.rows("busy-stream").first()).containsText("scans");
      page.locator("#busiest").scrollIntoViewIfNeeded();
      tab.photograph("busiest");
      tab.follow("ANONYMOUS");
      assertThat(tab.rows("client").first()).containsText(Pattern.compile("depot-gate.*Kafka"));
      tab.open(HOME, "streams");
      page.getByLabel("Order").selectOption("rate");
      assertThat(tab.rows("ranked").first()).containsText("scans");
      tab.open(HOME, "groups");
      page.getByLabel("Order").selectOption("lag");
      assertThat(page.locator(".empty")).containsText("no groups");

      assertThat(keelson("top")).containsPattern("SIZE\nscans +\\d+.* \\(");
      assertThat(keelson("client", "disconnect", "ANONYMOUS/depot-gate")).contains("Closed");
      sender.interrupt();
      sender.join();
    }
  }

  private static void sendSteadily(KafkaProducer<String, String> producer) {
    try {
      for (int i = 0; ; i++) {
        var _ = producer.send(new ProducerRecord<>("scans", "p" + i, "x".repeat(500)));
        Thread.sleep(10);
      }
    } catch (InterruptedException | InterruptException _) {
      // The test has seen enough.
    }
  }

  private static MqttConnectionOptions lasting() {
    var options = new MqttConnectionOptions();
    options.setCleanStart(false);
    options.setSessionExpiryInterval(3_600L);
    return options;
  }

  private static MqttAsyncClient subscribe(String id, String filter) throws MqttException {
    var client =
        new MqttAsyncClient("tcp://" + CLUSTER.node(2).mqtt(), id, new MemoryPersistence());
    client.connect(lasting()).waitForCompletion();
    client.subscribe(filter, 1).waitForCompletion();
    return client;
  }

  private static void publish(String stream, int count) throws IOException {
    var messages = Collections.nCopies(count, Map.of("key", "truck-7", "value", "go"));
    API.send("POST", ApiClient.streamPath(stream) + "/batches", Map.of("messages", messages));
  }

  private static String keelson(String... words) {
    String[] all = Arrays.copyOf(words, words.length + 1);
    all[words.length] = "--server=" + CLUSTER.node(3).http();
    return Ran.keelson(all).output();
  }
}
