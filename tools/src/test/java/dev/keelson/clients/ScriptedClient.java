package dev.keelson.clients;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** The clients that run as programs of their own. */
enum ScriptedClient implements StockClient {
  KCAT {
    @Override
    public void publish(String servers, String topic, List<String> values) throws Exception {
      Program.run(
          List.of("kcat", "-b", servers, "-P", "-t", topic, "-K:", "-Xenable.idempotence=true"),
          values.stream().map(value -> value + ":" + value).toList());
    }

    @Override
    public Member join(String servers, String topic, String group) {
      var command = new ArrayList<>(List.of("kcat", "-b", servers, "-u", "-f", "read %s\\n"));
      command.addAll(List.of("-Xauto.offset.reset=earliest", "-Xheartbeat.interval.ms=200"));
      command.addAll(List.of("-Xauto.commit.interval.ms=200", "-G", group, topic));
      return new Printing(new Program(command));
    }
  },

  KAFKAJS {
    private static final String SCRIPT = "tools/src/test/kafkajs/client.js";

    @Override
    public void publish(String servers, String topic, List<String> values) throws Exception {
      Program.run(List.of("node", SCRIPT, servers, topic), values);
    }

    @Override
    public Member join(String servers, String topic, String group) {
      return new Printing(new Program(List.of("node", SCRIPT, servers, topic, group)));
    }
  };

  private record Printing(Program program) implements Member {
    private static final Pattern PARTITION = Pattern.compile(" \\[(\\d+)]");

    @Override
    public Set<Integer> partitions() {
      String latest =
          program.lines().stream()
              .filter(line -> line.contains("assigned:"))
              .reduce("", (_, b) -> b);
      return PARTITION
          .matcher(latest)
          .results()
          .map(m -> Integer.valueOf(m.group(1)))
          .collect(toSet());
    }

    @Override
    public List<String> read() {
      return program.lines().stream()
          .filter(line -> line.startsWith("read "))
          .map(line -> line.substring("read ".length()))
          .toList();
    }

    @Override
    public void leave() throws InterruptedException {
      program.stop();
    }

    @Override
    public void close() {
      program.close();
    }
  }
}
