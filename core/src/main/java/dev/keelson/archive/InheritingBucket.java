package dev.keelson.archive;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;

/**
 * A restored cluster's bucket. A partition's object that has yet to be copied into it is read from
 * the cluster's origins, under the same name. Nothing else reaches those.
 */
record InheritingBucket(Bucket own, BucketClient client, List<Origin> origins) implements Bucket {
  @Override
  public InputStream get(String key, long position, int bytes) throws IOException {
    try {
      return own.get(key, position, bytes);
    } catch (BadObjectException missing) {
      if (!key.startsWith(client.partitionsFolder())) {
        throw missing;
      }
      return getInherited(key, position, bytes);
    }
  }

  /** An origin that fails says nothing against the cluster's own bucket, so uploads go on. */
  private InputStream getInherited(String key, long position, int bytes) throws IOException {
    var reasons = new StringBuilder("missing");
    for (Origin origin : origins) {
      try {
        String theirs = origin.folder() + key.substring(client.clusterFolder().length());
        return client.bucketAt(origin.url()).get(theirs, position, bytes);
      } catch (IOException e) {
        reasons.append(", and at %s %s".formatted(origin.url(), e.getMessage()));
      }
    }
    throw new BadObjectException(key, reasons.toString());
  }

  @Override
  public void put(String key, List<byte[]> parts) throws IOException {
    own.put(key, parts);
  }

  @Override
  public List<String> list(String folder, String after) throws IOException {
    return own.list(folder, after);
  }

  @Override
  public void delete(List<String> keys) throws IOException {
    own.delete(keys);
  }

  /**
   * The first offset from this one on that an origin may still have. One that fails may have
   * anything, and so may one whose whole URL is empty, since it may only be unmounted.
   */
  long storedFrom(long partitionId, long offset) {
    long from = Long.MAX_VALUE;
    for (Origin origin : origins) {
      try {
        Bucket theirs = client.bucketAt(origin.url());
        boolean wasMounted = !theirs.list("", "").isEmpty();
        Optional<ObjectName> first =
            ObjectName.firstEndingAfter(
                offset, theirs, BucketClient.folderOf(origin.folder(), partitionId));
        if (!wasMounted || theirs.list("", "").isEmpty()) {
          return offset;
        }
        from = Math.min(from, first.map(ObjectName::firstOffset).orElse(from));
      } catch (IOException _) {
        return offset;
      }
    }
    return Math.max(offset, from);
  }
}
