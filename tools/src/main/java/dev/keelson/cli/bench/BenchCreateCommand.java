package dev.keelson.cli.bench;

import dev.keelson.bench.Topics;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "create", description = "Create the streams, and time how soon all are led.")
final class BenchCreateCommand implements Callable<Integer> {
  @Mixin BenchStreams streams = new BenchStreams();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Topics topics = streams.open()) {
      System.out.println(streams.create(topics));
    }
    return 0;
  }
}
