package dev.keelson.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LongRequestIT {
  /** MirrorMaker does this, with no permission on the cluster, and never splits the request. */
  @Test
  void aUserWhoManagesAPrefixMayNameAThousandNewTopicsAtOnce(@TempDir Path secrets)
      throws Exception {
    var settings = Map.of("retention.ms", "3600000", "cleanup.policy", "delete");
    List<NewTopic> topics =
        IntStream.range(0, 1_000)
            .mapToObj(i -> new NewTopic("own-" + i, 1, (short) 1).configs(settings))
            .toList();

    try (var cluster = new SecureCluster(secrets, 1);
        var admin = Admin.create(cluster.kafkaSettings(cluster.addUser("bob", "--manage own-*")))) {
      var options = new CreateTopicsOptions().validateOnly(true).timeoutMs(15_000);

      assertThat(admin.createTopics(topics, options).numPartitions("own-999").get()).isOne();
    }
  }
}
