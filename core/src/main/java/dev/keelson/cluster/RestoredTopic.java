package dev.keelson.cluster;

import dev.keelson.cluster.metadata.Change;
import dev.keelson.cluster.metadata.ChangeFormat;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.partition.RecoveryPoint;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.util.Collections;
import java.util.List;

/**
 * A topic from a backup, with its old ids, and each partition's number of replicas and starting
 * point.
 */
public record RestoredTopic(Topic topic, List<Integer> replicas, List<RecoveryPoint> points) {
  public Encoder write(Encoder out) {
    ChangeFormat.write(out, new Change.TopicPut(topic));
    int fewest = Collections.min(replicas);
    out.number(fewest).list(points, point -> ChangeFormat.write(out, point));
    return out.ignorable(
            1,
            replicas,
            Collections.nCopies(points.size(), fewest),
            each -> out.list(each, count -> out.number(count)))
        .end();
  }

  public static RestoredTopic read(Decoder in) {
    if (!(ChangeFormat.readChange(in) instanceof Change.TopicPut(Topic topic))) {
      throw new IllegalArgumentException("not a topic");
    }
    int fewest = in.integer();
    List<RecoveryPoint> points = in.list(() -> ChangeFormat.readRecoveryPoint(in));
    List<Integer> replicas =
        in.tagged(1, () -> in.list(in::integer), Collections.nCopies(points.size(), fewest));
    var read = new RestoredTopic(topic, replicas, points);
    Decoder.require(replicas.size() == points.size(), "each partition has a number of replicas");
    Decoder.require(read.points.size() == topic.partitions(), "each partition has one point");
    return in.end(read);
  }
}
