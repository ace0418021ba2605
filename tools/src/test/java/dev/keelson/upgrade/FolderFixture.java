package dev.keelson.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keelson.cli.Ran;
import dev.keelson.local.LocalCluster;
import dev.keelson.local.LocalNode;
import dev.keelson.node.Version;
import dev.keelson.schema.Feature;
import dev.keelson.security.SecureCluster;
import dev.keelson.security.setup.Keyring;
import dev.keelson.store.checkpoint.CheckpointFiles;
import dev.keelson.store.checkpoint.FolderFingerprint;
import dev.keelson.store.disk.FileDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.ListGroupsOptions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * The data folders of a three-node cluster, packed together with a list of facts about what they
 * hold. Every later release must find those facts in them. A release may add kinds of fact, but
 * must word the old ones as before. {@code bin/make-fixture} runs this.
 */
public final class FolderFixture {
  static final Path KEPT = Path.of("tools/src/test/fixtures");
  static final String FACTS = "facts.txt";
  static final String USER = "depot";
  static final String PASSWORD_FILE = "password.txt";

  private static final String DEVICE_PUBLISH = "POST /v1/streams/devices/messages";

  /** At feature level 1, node 3 alone has messages of this stream, which had rightly expired. */
  static final String EXPIRED = "expired";

  private static final String SECRETS = "secrets";
  private static final List<String> FOLDERS = List.of("n1", "n2", "n3");
  private static final Duration POLL = Duration.ofMillis(100);

  private FolderFixture() {}

  public static void main(String[] args) throws Exception {
    Path archive = KEPT.resolve((args.length > 0 ? args[0] : Version.current()) + ".tar.xz");
    if (Files.exists(archive)) {
      throw new IOException(archive + " exists, and a release's fixture never changes");
    }
    Files.createDirectories(KEPT);
    Path work = Files.createTempDirectory("keelson-fixture-");
    try {
      make(work, archive, args.length == 0);
      if (args.length == 0) {
        TroubledFixture.make(
            Files.createDirectory(work.resolve("troubled")),
            KEPT.resolve(Version.current() + TroubledFixture.SUFFIX));
      }
    } finally {
      Ran.program("", "rm", "-rf", work.toString()).output();
    }
    System.out.println(archive);
  }

  /**
   * Starts a node on each folder that has been unpacked in {@code work}. The first fixtures have
   * one node, and are opened as a restored backup is.
   */
  static SecureCluster open(Path work, SecureCluster.Watcher watcher) throws IOException {
    List<Path> folders = FOLDERS.stream().map(work::resolve).filter(Files::exists).toList();
    // A copy with the inode of a deleted copy would otherwise pass for that folder, rolled back.
    folders.forEach(LocalNode::deleteMarkOf);
    if (folders.size() == 1) {
      return start(work, LocalCluster.ofNodes(1), node -> recover(work, node, ""));
    }
    for (Path folder : folders) {
      passForTheOriginal(folder);
    }
    return start(work, LocalCluster.ofNodes(3).withMqtt(), watcher);
  }

  static SecureCluster start(Path work, LocalCluster.Builder nodes, SecureCluster.Watcher watcher)
      throws IOException {
    return new SecureCluster(work.resolve(SECRETS), nodes.in(work), watcher);
  }

  /**
   * An archive cannot keep the birth time by which a node tells its folder from a copy. So this
   * puts a new one into the checkpoints, and changes nothing else.
   */
  private static void passForTheOriginal(Path folder) throws IOException {
    var bytes = ByteBuffer.wrap(Files.readAllBytes(folder.resolve("a.checkpoint")));
    boolean hasSections = bytes.getInt(Long.BYTES) - 3 >= CheckpointFiles.FIRST_LEVEL_WITH_SECTIONS;
    int end = bytes.limit() - Integer.BYTES;
    int body = 20 + (hasSections ? Long.BYTES : 0);
    while (hasSections && body + bytes.getLong(body - Long.BYTES) < end) {
      body += (int) bytes.getLong(body - Long.BYTES) + Integer.BYTES + Long.BYTES;
    }
    long number = bytes.getLong(body);
    Files.delete(folder.resolve(FolderFingerprint.name(number)));
    try (var disk = FileDisk.lock(folder)) {
      bytes.putLong(body + Long.BYTES, FolderFingerprint.create(disk, number).stamp());
    }
    var checksum = new CRC32C();
    checksum.update(bytes.slice(body, end - body));
    bytes.putInt(end, (int) checksum.getValue());
    Files.write(folder.resolve("a.checkpoint"), bytes.array());
    Files.write(folder.resolve("b.checkpoint"), bytes.array());
  }

  /** Asks for a plan until there is one, and confirms it. */
  static void recover(Path work, LocalNode node, String options) {
    while (true) {
      assertThat(node.isRunning()).as(node.log()).isTrue();
      String advice = keelson(work, node, "recover " + options).err().strip();
      int at = advice.indexOf("--confirm ");
      if (at >= 0
          && keelson(work, node, "recover " + options + " " + advice.substring(at)).exitCode()
              == 0) {
        return;
      }
    }
  }

  /** Runs a command as the administrator, on a node that need not be ready. */
  static Ran keelson(Path work, LocalNode node, String words) {
    Path settings = new Keyring(work.resolve(SECRETS)).commandSettings();
    return Ran.keelson((words + " --config " + settings + " --server " + node.http()).split(" +"));
  }

  /** An earlier build gets only the contents that feature level 4 can hold. */
  static void make(Path work, Path archive, boolean isThisBuild) throws Exception {
    LocalCluster.Builder nodes = LocalCluster.ofNodes(3);
    var packed = new ArrayList<>(List.of(FACTS, PASSWORD_FILE));
    try (SecureCluster cluster = start(work, isThisBuild ? nodes.withMqtt() : nodes, _ -> {})) {
      boolean isFirstLevel = levelOf(cluster) == Feature.FIRST_LEVEL;
      cluster.keelson("stream create scans --partitions 2 --retention-size 1G");
      cluster.keelson("stream create devices --max-message-size 16K");
      cluster.keelson("stream create gone");
      if (isFirstLevel) {
        leaveAHole(cluster);
      } else {
        fillCompacted(cluster);
      }
      Files.writeString(
          work.resolve(PASSWORD_FILE),
          cluster.addUser(USER, "--read scans --group night-*").password());
      fill(cluster, "scans", "lz4", 0, 1_000);
      commit(cluster, "night-shift", 100);
      publishAsDevice(cluster, 0);
      try (var admin = Admin.create(cluster.kafkaSettings(cluster.admin()))) {
        var trim = Map.of(new TopicPartition("scans", 1), RecordsToDelete.beforeOffset(50));
        admin.deleteRecords(trim).all().get();
        admin.deleteTopics(List.of("gone")).all().get();
      }
      if (isThisBuild) {
        LevelFiveContents.prepare(cluster, work);
        LevelSixContents.prepare(cluster);
        LevelFiveContents.write(cluster, 0);
        LevelSixContents.write(cluster, 0);
        PackedContents.write(cluster);
        QueueContents.prepare(cluster);
        QueueContents.write(cluster, 0);
        packed.add(LevelFiveContents.TOKENS);
      }

      // All that goes to segments and the checkpoint. What follows stays in the write-ahead log.
      for (LocalNode node : cluster.nodes().nodes()) {
        node.restart();
        node.awaitReady();
        awaitHealth(cluster);
      }
      if (isThisBuild) {
        cluster.keelson("defaults set --max-message-size 2M");
      }
      cluster.keelson("stream create late");
      fill(cluster, "scans", "none", 1_000, 1_040);
      commit(cluster, "day-shift", 510);
      publishAsDevice(cluster, 1);
      if (isFirstLevel) {
        strandExpiredMessages(cluster);
      } else if (isThisBuild) {
        LevelFiveContents.write(cluster, 1);
        LevelSixContents.write(cluster, 1);
        QueueContents.write(cluster, 1);
        PackedContents.writeAFrame(cluster);
      }
      Files.write(work.resolve(FACTS), factsOf(cluster));
      cluster.nodes().nodes().forEach(LocalNode::kill);
      try (Stream<Path> files = Files.list(cluster.nodes().node(1).dataDirectory())) {
        assertThat(files).anyMatch(file -> file.toString().endsWith(".segment"));
      }
      if (isThisBuild) {
        PackedContents.requireCompressedBlocksIn(cluster.nodes().node(1).dataDirectory());
      }
    }
    pack(work, archive, packed);
  }

  /** Packs the three nodes' folders, and those files. */
  static void pack(Path work, Path archive, List<String> packed) {
    var tar = new ArrayList<>(List.of("tar", "--owner=0", "--group=0", "--sparse", "-cJf"));
    tar.addAll(List.of(archive.toString(), "-C", work.toString()));
    tar.addAll(packed);
    tar.addAll(FOLDERS);
    Ran.program(new byte[0], tar).output();
  }

  /** Node 3 misses that a retention is lifted, and then runs alone and expires its copy. */
  private static void leaveAHole(SecureCluster cluster) throws Exception {
    LocalCluster nodes = cluster.nodes();
    cluster.keelson("stream create kept --partitions 2 --retention 15s");
    fill(cluster, "kept", "none", 0, 100);
    nodes.node(3).stop();
    setRetention(cluster, "kept", -1);
    nodes.node(1).stop();
    nodes.node(2).stop();
    nodes.node(3).start();
    Thread.sleep(Duration.ofSeconds(30));
    nodes.startAll();
    awaitHealth(cluster);
  }

  /** Node 3 stays away while the others expire what it has, and more. */
  private static void strandExpiredMessages(SecureCluster cluster) throws Exception {
    cluster.keelson("stream create " + EXPIRED + " --partitions 2");
    fill(cluster, EXPIRED, "none", 5_000, 5_100);
    cluster.nodes().node(3).stop();
    fill(cluster, EXPIRED, "none", 5_100, 5_101); // Only one partition leaves it behind.
    setRetention(cluster, EXPIRED, 1_000);
    Thread.sleep(Duration.ofSeconds(15));
    setRetention(cluster, EXPIRED, -1);
  }

  private static void setRetention(SecureCluster cluster, String stream, long millis)
      throws Exception {
    var edit =
        new AlterConfigOp(new ConfigEntry("retention.ms", "" + millis), AlterConfigOp.OpType.SET);
    try (var admin = Admin.create(cluster.kafkaSettings(cluster.admin()))) {
      var resource = new ConfigResource(ConfigResource.Type.TOPIC, stream);
      admin.incrementalAlterConfigs(Map.of(resource, List.of(edit))).all().get();
    }
  }

  static void awaitHealth(SecureCluster cluster) throws InterruptedException {
    while (!cluster.attempt("status").out().startsWith("healthy")) {
      Thread.sleep(POLL);
    }
  }

  static int levelOf(SecureCluster cluster) throws Exception {
    String status = cluster.http(cluster.admin(), "GET /v1/features").body();
    return new ObjectMapper().readTree(status).path("level").asInt();
  }

  /** Returns the node's answer. */
  static String publishAsDevice(SecureCluster cluster, int sequence) throws Exception {
    String[] headers = {"Producer-Id", "scanner-7", "Sequence", String.valueOf(sequence)};
    var response = cluster.http(cluster.admin(), DEVICE_PUBLISH, headers);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return response.body();
  }

  private static void fill(
      SecureCluster cluster, String stream, String compression, int from, int to) throws Exception {
    Map<String, Object> settings = cluster.kafkaSettings(cluster.admin());
    settings.putAll(Map.of("compression.type", compression, "batch.size", 2_000));
    var sent = new ArrayList<Future<RecordMetadata>>();
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      for (int n = from; n < to; n++) {
        var message = new ProducerRecord<>(stream, n % 2, "parcel " + n % 97, "scan " + n);
        message.headers().add("depot", ("gate " + n % 5).getBytes(UTF_8));
        sent.add(producer.send(message));
      }
    }
    for (Future<RecordMetadata> each : sent) {
      each.get();
    }
  }

  /** Returns once it has been compacted, so that the folder holds retained data. */
  private static void fillCompacted(SecureCluster cluster) throws Exception {
    cluster.keelson(
        "stream create parcels --set cleanup.policy=compact --set segment.ms=100"
            + " --set min.cleanable.dirty.ratio=0.01");
    Map<String, Object> settings = cluster.kafkaSettings(cluster.admin());
    var parcels = List.of(new TopicPartition("parcels", 0));
    try (var producer =
            new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        var reader = consumer(settings)) {
      for (int n = 0; n < 50; n++) {
        producer.send(
            new ProducerRecord<>("parcels", "parcel " + n % 7, n % 5 == 0 ? null : "" + n));
      }
      producer.flush();
      reader.assign(parcels);
      // Only the last message of each of the seven keys stays.
      for (long first = 0; first < 50 - 7; Thread.sleep(POLL)) {
        reader.seekToBeginning(parcels);
        var read = reader.poll(POLL.multipliedBy(10)).iterator();
        first = read.hasNext() ? read.next().offset() : 0;
      }
    }
  }

  /** As a member, so that the group's own records are stored too. */
  private static void commit(SecureCluster cluster, String group, long offset) {
    Map<String, Object> settings = cluster.kafkaSettings(cluster.admin());
    settings.putAll(Map.of("group.id", group, "enable.auto.commit", false));
    try (var consumer = consumer(settings)) {
      consumer.subscribe(List.of("scans"));
      while (consumer.assignment().isEmpty()) {
        consumer.poll(POLL);
      }
      consumer.commitSync(
          Map.of(new TopicPartition("scans", 0), new OffsetAndMetadata(offset, "by " + group)));
    }
  }

  /** What a client can see of the cluster's contents, one fact to a line. */
  static SortedSet<String> factsOf(SecureCluster cluster) throws Exception {
    var facts = new TreeSet<String>();
    new ObjectMapper()
        .readTree(cluster.http(cluster.admin(), "GET /v1/defaults").body())
        .path("settings")
        .forEachEntry((name, value) -> facts.add("new streams get " + name + "=" + value.asText()));
    Map<String, Object> settings = cluster.kafkaSettings(cluster.admin());
    try (var admin = Admin.create(settings);
        var reader = consumer(settings)) {
      facts.add("cluster " + admin.describeCluster().clusterId().get());
      var streams = new TreeSet<>(admin.listTopics().names().get());
      facts.add("streams " + streams);
      for (var stream : admin.describeTopics(streams).allTopicNames().get().values()) {
        facts.add("stream %s has the id %s".formatted(stream.name(), stream.topicId()));
        var resource = new ConfigResource(ConfigResource.Type.TOPIC, stream.name());
        Config config =
            requireNonNull(admin.describeConfigs(List.of(resource)).all().get().get(resource));
        for (String name :
            List.of("cleanup.policy", "retention.ms", "retention.bytes", "max.message.bytes")) {
          ConfigEntry entry = config.get(name);
          facts.add("stream %s has %s=%s".formatted(stream.name(), name, entry.value()));
        }
        for (int partition = 0; partition < stream.partitions().size(); partition++) {
          facts.add(describe(reader, new TopicPartition(stream.name(), partition)));
        }
      }
      for (GroupListing group :
          admin.listGroups(ListGroupsOptions.forConsumerGroups()).all().get()) {
        admin
            .listConsumerGroupOffsets(group.groupId())
            .partitionsToOffsetAndMetadata()
            .get()
            .forEach(
                (partition, at) ->
                    facts.add(
                        "group %s is at %d in %s, noted '%s'"
                            .formatted(group.groupId(), at.offset(), partition, at.metadata())));
      }
      for (var rule : admin.describeAcls(AclBindingFilter.ANY).values().get()) {
        var entry = rule.entry();
        var pattern = rule.pattern();
        facts.add(
            "rule %s %s %s %s %s %s"
                .formatted(
                    entry.principal(),
                    entry.permissionType(),
                    entry.operation(),
                    pattern.resourceType(),
                    pattern.patternType(),
                    pattern.name()));
      }
    }
    return facts;
  }

  private static String describe(KafkaConsumer<String, String> reader, TopicPartition partition) {
    reader.assign(List.of(partition));
    reader.seekToBeginning(List.of(partition));
    long start = reader.position(partition);
    long end = requireNonNull(reader.endOffsets(List.of(partition)).get(partition));
    var checksum = new CRC32C();
    while (reader.position(partition) < end) {
      for (ConsumerRecord<String, String> each : reader.poll(POLL)) {
        String text =
            "%d %d %s %s".formatted(each.offset(), each.timestamp(), each.key(), each.value());
        checksum.update(text.getBytes(UTF_8));
        for (Header header : each.headers()) {
          checksum.update(header.key().getBytes(UTF_8));
          checksum.update(header.value());
        }
      }
    }
    return "partition %s holds %d to %d, with the checksum %x"
        .formatted(partition, start, end, checksum.getValue());
  }

  static KafkaConsumer<String, String> consumer(Map<String, Object> settings) {
    return new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
  }
}
