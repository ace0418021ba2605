package dev.keelson.cluster.archive;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.gossip.ClusterQuery;
import dev.keelson.cluster.metadata.Hash;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Slices;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.archive.Archive;
import dev.keelson.partition.archive.CutMember;
import dev.keelson.partition.archive.Stamp;
import dev.keelson.peer.node.Peers;
import dev.keelson.peer.transport.Service;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.agrona.collections.MutableInteger;
import org.jspecify.annotations.Nullable;

/** One node's part in each step of a {@link ConsistentCut}. It belongs to the control loop. */
public final class CutSteps {
  /** The node's transaction coordinators. */
  public interface Coordinators {
    /**
     * Has them send no new marker for a moment, and waits for those that are on their way. Each
     * that has done so gives its record.
     */
    void holdMarkers(long cut, Consumer<List<CommittedPartitions>> done);

    /** Counts those that have held theirs back until now, and still lead. */
    void releaseMarkers(long cut, LongConsumer done);
  }

  /** In their order. The ordinal is sent. */
  enum Step {
    /** Only counts the leaders, so that a cut which could not succeed costs nothing. */
    COUNT,
    HOLD,
    CAPTURE,
    RELEASE,
    COLLECT
  }

  /** What some nodes have answered. {@code sum} adds up coordinators, or hashes of partitions. */
  static final class Tally {
    long sum;
    final Set<Long> underWay = new TreeSet<>();
    final Map<Long, Stamp> points = new TreeMap<>();
    final CommittedPartitions committed = new CommittedPartitions();

    /** The partitions in the sum, if the question has asked for them. */
    final Set<Long> named = new TreeSet<>();

    void add(long partitionId) {
      sum += Hash.of(1, partitionId);
    }

    void add(ByteBuffer answer) {
      var in = new Decoder(answer);
      sum += in.bits();
      underWay.addAll(in.list(in::number));
      points.putAll(ConsistentCut.readPoints(in));
      committed.addAll(in.tagged(1, () -> CommittedPartitions.read(in), new CommittedPartitions()));
      named.addAll(in.end(in.tagged(2, () -> in.list(in::number), List.of())));
    }

    private ByteBuffer encode(boolean withNames) {
      var out = new Encoder().bits(sum);
      ConsistentCut.writePoints(out.list(underWay, out::number), points);
      out.ignorable(1, committed.keepers(), 0L, _ -> committed.write(out));
      return out.ignorable(2, withNames, false, _ -> out.list(named, out::number)).end().written();
    }
  }

  private final Loop loop;
  private final Partitions partitions;
  private final Map<Long, CutMember> led;
  private final ClusterQuery query;
  private @Nullable Coordinators coordinators;

  public CutSteps(
      Loop loop, Peers peers, Cluster cluster, Partitions partitions, @Nullable Archive archive) {
    this.loop = loop;
    this.partitions = partitions;
    led = archive == null ? Map.of() : archive.led();
    query =
        new ClusterQuery(
            loop,
            peers,
            Service.CUT,
            cluster::neighbours,
            question -> {
              var in = new Decoder(question);
              Step step = in.constant(Step.values());
              long cut = in.bits();
              long version = in.tagged(1, in::number, 0L);
              boolean withNames = in.end(in.tagged(2, in::flag, false));
              return reply -> {
                if (cluster.metadata().version() < version) {
                  reply.accept(new Tally().encode(false));
                } else {
                  take(step, cut, tally -> reply.accept(tally.encode(withNames)));
                }
              };
            });
  }

  public void setCoordinators(Coordinators own) {
    coordinators = own;
  }

  /** Has every node take the step, unless its metadata is older than the version. */
  void askAll(Step step, long cut, long version, boolean withNames, Consumer<Tally> done) {
    var out = new Encoder();
    query.ask(
        out.constant(step)
            .bits(cut)
            .ignorable(1, version, 0L, out::number)
            .ignorable(2, withNames, false, out::flag)
            .end()
            .written(),
        () -> false,
        answers -> {
          var all = new Tally();
          ClusterQuery.split(answers).forEach(all::add);
          done.accept(all);
        });
  }

  private void take(Step step, long cut, Consumer<Tally> done) {
    var tally = new Tally();
    LongConsumer counted =
        count -> {
          tally.sum = count;
          done.accept(tally);
        };
    if (step != Step.HOLD && step != Step.RELEASE) {
      var left = new MutableInteger(1);
      Runnable countDown =
          () -> {
            if (left.decrementAndGet() == 0) {
              done.accept(tally);
            }
          };
      Slices.forEach(
          loop,
          led.entrySet(),
          each -> {
            left.increment();
            ask(
                step,
                cut,
                each.getKey(),
                each.getValue(),
                part -> {
                  note(each.getKey(), part, tally);
                  countDown.run();
                });
          },
          countDown);
    } else if (coordinators == null) {
      counted.accept(0);
    } else if (step == Step.HOLD) {
      coordinators.holdMarkers(
          cut,
          records -> {
            records.forEach(tally.committed::addAll);
            counted.accept(records.size());
          });
    } else {
      coordinators.releaseMarkers(cut, counted);
    }
  }

  private void ask(
      Step step, long cut, long partitionId, CutMember member, Consumer<CutMember.Part> done) {
    LeaderHandle leadership = partitions.leadership(partitionId);
    if (leadership == null || step == Step.COUNT) {
      done.accept(leadership == null ? new CutMember.Lost() : new CutMember.NotNeeded());
      return;
    }
    // A deposed leader may lack markers, or not even know that its partition has had a transaction.
    Consumer<CutMember.Part> onceConfirmed =
        part ->
            leadership
                .reader()
                .confirm(
                    partitions.takeTicket(),
                    leads -> done.accept(leads ? part : new CutMember.Lost()));
    Consumer<CutMember.Part> reply =
        loop.loops().replyHere(step == Step.CAPTURE ? onceConfirmed : done);
    loop.loops()
        .shardOf(partitionId)
        .execute(
            () -> {
              if (step == Step.CAPTURE) {
                member.capture(cut);
              }
              reply.accept(member.partOf(cut));
            });
  }

  private static void note(long partitionId, CutMember.Part part, Tally tally) {
    if (!(part instanceof CutMember.Lost)) {
      tally.add(partitionId);
      tally.named.add(partitionId);
    }
    if (part instanceof CutMember.UnderWay) {
      tally.underWay.add(partitionId);
    } else if (part instanceof CutMember.Stored(Stamp point)) {
      tally.points.put(partitionId, point);
    }
  }
}
