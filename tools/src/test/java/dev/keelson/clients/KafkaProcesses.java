package dev.keelson.clients;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Starts Kafka's broker, Connect and MirrorMaker, as the scripts in Kafka's bin folder do. */
final class KafkaProcesses {
  private KafkaProcesses() {}

  static Program start(String mainClass, Object... arguments) throws Exception {
    return new Program(command(mainClass, arguments));
  }

  /** One broker, which is its own controller. */
  static Program startBroker(Path folder, int port, int controllerPort) throws Exception {
    Path settings =
        Files.writeString(
            folder.resolve("server.properties"),
            """
            process.roles=broker,controller
            node.id=1
            listeners=PLAINTEXT://127.0.0.1:%d,CONTROLLER://127.0.0.1:%d
            controller.listener.names=CONTROLLER
            controller.quorum.voters=1@127.0.0.1:%2$d
            log.dirs=%s
            offsets.topic.replication.factor=1
            transaction.state.log.replication.factor=1
            transaction.state.log.min.isr=1
            share.coordinator.state.topic.replication.factor=1
            share.coordinator.state.topic.min.isr=1
            group.share.min.record.lock.duration.ms=1000
            group.share.min.heartbeat.interval.ms=500
            """
                .formatted(port, controllerPort, folder.resolve("kafka")));
    Program.run(
        command(
            "kafka.tools.StorageTool", "format", "-t", "5L6g3nShT-eMCtK--X86sw", "-c", settings),
        List.of());
    return start("kafka.Kafka", settings);
  }

  private static List<String> command(String mainClass, Object... arguments) throws Exception {
    String printed = Program.run(List.of("bin/kafka-classpath"), List.of());
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-Xmx768m"));
    command.add("-Dorg.slf4j.simpleLogger.defaultLogLevel=warn");
    command.addAll(List.of("-cp", printed.substring(printed.indexOf('/')), mainClass));
    List.of(arguments).forEach(argument -> command.add(argument.toString()));
    return command;
  }
}
