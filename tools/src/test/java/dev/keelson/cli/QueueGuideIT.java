package dev.keelson.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.local.LocalCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the worker and the commands of docs/queues.md. */
@Timeout(180)
class QueueGuideIT {
  @AutoClose private final LocalCluster cluster = LocalCluster.ofNodes(3).start();

  @Test
  void theWorkerDoesGoodJobsAndABadOneEndsAsADeadLetter(@TempDir Path folder) throws Exception {
    keelson("stream create jobs --partitions 2");
    inGuide("(?m)^    keelson (.*)").forEach(this::keelson);
    keelson("group set dispatch share.record.lock.duration.ms=2000");
    List<String> good = List.of("load", "", "null", "two\nlines\n", "a\0b", "%PDF\n\u00e2\u00e3\0");
    for (String job : good) {
      publish(job);
    }
    publish("bad");
    Files.writeString(
        folder.resolve("work"),
        "#!/bin/sh\njob=$(base64)\necho $job >>seen\n[ \"$job\" != YmFk ]\n");
    Files.setPosixFilePermissions(
        folder.resolve("work"), PosixFilePermissions.fromString("rwx------"));
    String script =
        inGuide("(?s)```sh\n(.*?)```")
            .getFirst()
            .replace("localhost:8080", cluster.node(2).http().toString());

    Process worker = new ProcessBuilder("bash", "-c", script).directory(folder.toFile()).start();
    try {
      while (!keelson("group list").matches("(?s).*dispatch +0 +0 +1 +0 +- +jobs.*")) {
        assertThat(worker.isAlive()).isTrue();
        Thread.sleep(500);
      }
    } finally {
      List<ProcessHandle> children = worker.descendants().toList();
      worker.destroyForcibly().waitFor();
      children.forEach(ProcessHandle::destroyForcibly);
    }

    assertThat(Files.readAllLines(folder.resolve("seen")))
        .map(line -> new String(Base64.getDecoder().decode(line), ISO_8859_1))
        .containsExactlyInAnyOrderElementsOf(
            Stream.concat(good.stream(), Stream.of("bad", "bad", "bad")).toList());
    assertThat(keelson("group describe dispatch"))
        .contains("0 waiting, 0 held, 1 dead, 0 expired", "jobs/1", "dlq.jobs");
    for (String where : List.of("", " --stream jobs")) {
      String reset = "group reset dispatch --to earliest --server " + cluster.node(1).http();
      assertThat(Ran.keelson((reset + where).split(" ")).err()).contains("is a share group");
    }
    assertThat(keelson("group delete dispatch --yes")).contains("Deleted dispatch");
    assertThat(keelson("group list")).doesNotContain("dispatch");
  }

  private void publish(String latin1) throws Exception {
    var request =
        HttpRequest.newBuilder(
                URI.create("http://" + cluster.node(1).http() + "/v1/streams/jobs/messages"))
            .POST(HttpRequest.BodyPublishers.ofString(latin1, ISO_8859_1));
    try (var client = HttpClient.newHttpClient()) {
      assertThat(client.send(request.build(), HttpResponse.BodyHandlers.discarding()).statusCode())
          .isEqualTo(200);
    }
  }

  private static List<String> inGuide(String regex) throws Exception {
    String text = Files.readString(Path.of("docs", "queues.md"));
    return Pattern.compile(regex).matcher(text).results().map(found -> found.group(1)).toList();
  }

  private String keelson(String words) {
    return Ran.keelson((words + " --server " + cluster.node(1).http()).split(" ")).output();
  }
}
