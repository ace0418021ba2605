package dev.keelson.cluster.archive;

import dev.keelson.archive.Origin;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.ValueFamily;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The backup from which a cluster was restored.
 *
 * @param origins that cluster's folder, and then those from which it had been restored itself
 * @param metadataMillis by the old cluster's clock: the backup has every change to streams, users,
 *     rules and revocations from before this time
 * @param transactionsMillis the time of the {@link ConsistentCut}, or 0 if none was needed
 * @param outsideCut the streams whose points in that cut were missing. They have the nearest that
 *     was left, so their transactions may be torn.
 */
public record RestoredFrom(
    long clusterId,
    List<Origin> origins,
    long metadataMillis,
    long transactionsMillis,
    List<String> outsideCut) {
  static final ValueFamily<RestoredFrom> VALUE =
      ValueFamily.RESTORED_FROM.as(
          (from, out) ->
              out.bits(from.clusterId)
                  .list(from.origins, origin -> origin.write(out))
                  .number(from.metadataMillis)
                  .number(from.transactionsMillis)
                  .ignorable(
                      1, from.outsideCut, List.<String>of(), names -> out.list(names, out::text))
                  .end(),
          in ->
              in.end(
                  new RestoredFrom(
                      in.bits(),
                      in.list(() -> Origin.read(in)),
                      in.number(),
                      in.number(),
                      in.tagged(1, () -> in.list(in::text), List.of()))));

  public static @Nullable RestoredFrom in(Metadata metadata) {
    return VALUE.get(metadata, ValueFamily.ONLY);
  }
}
