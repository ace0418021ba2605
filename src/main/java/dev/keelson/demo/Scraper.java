package dev.keelson.demo;

import dev.keelson.local.LocalNode;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;

/** Reads one node's metrics once a second, as Prometheus would. */
final class Scraper {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final double STUCK_SECONDS = 0.5;

  private final HttpClient http;
  private final HttpRequest request;
  private String metrics = "";
  private double fsyncs;
  private double fsyncSeconds;
  private double fsyncMillis;
  private int secondsWithNoFsync;

  Scraper(HttpClient http, LocalNode node) {
    this.http = http;
    this.request = HttpRequest.newBuilder(node.httpUri("/metrics")).timeout(TIMEOUT).build();
  }

  void scrape() throws IOException, InterruptedException {
    metrics = http.send(request, BodyHandlers.ofString()).body();
    double finished = value("keelson_fsync_duration_seconds_count") - fsyncs;
    double spentSeconds = value("keelson_fsync_duration_seconds_sum") - fsyncSeconds;
    fsyncs += finished;
    fsyncSeconds += spentSeconds;
    secondsWithNoFsync = finished > 0 ? 0 : secondsWithNoFsync + 1;
    if (finished > 0) {
      fsyncMillis = 1000 * spentSeconds / finished;
    }
    double pendingSeconds = value("keelson_disk_pending_seconds");
    if (pendingSeconds > STUCK_SECONDS) {
      // The oldest write may also have waited for the fsync before this one.
      fsyncMillis = Math.max(fsyncMillis, 1000 * Math.min(pendingSeconds, secondsWithNoFsync + 1));
    }
  }

  /** The mean of the latest fsyncs, or about how long one has been stuck if that is longer. */
  double fsyncMillis() {
    return fsyncMillis;
  }

  int leads() throws IOException {
    return (int) value("keelson_streams_led");
  }

  private double value(String name) throws IOException {
    return metrics
        .lines()
        .filter(line -> line.startsWith(name + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
        .findFirst()
        .orElseThrow(() -> new IOException(request.uri() + " has no metric " + name));
  }
}
