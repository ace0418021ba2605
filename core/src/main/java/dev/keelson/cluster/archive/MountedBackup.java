package dev.keelson.cluster.archive;

import dev.keelson.archive.Bucket;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/**
 * A cluster's backup, for reading. A folder that is not mounted lists as empty, so an empty listing
 * counts only if it is repeated just after the cluster's metadata has been seen there.
 */
record MountedBackup(Bucket bucket, String clusterFolder) implements Bucket {
  @Override
  public List<String> list(String folder, String after) throws IOException {
    for (int attempt = 0; attempt < 2; attempt++) {
      List<String> names = bucket.list(folder, after);
      if (!names.isEmpty()) {
        return names;
      }
      requireMounted();
    }
    return List.of();
  }

  @Override
  public InputStream get(String key, long position, int bytes) throws IOException {
    try {
      return bucket.get(key, position, bytes);
    } catch (BadObjectException e) {
      requireMounted();
      throw e;
    }
  }

  private void requireMounted() throws IOException {
    if (new MetadataFolder(bucket, clusterFolder).newest().isEmpty()) {
      throw new IOException("the backup is no longer there. Mount its folder again");
    }
  }

  @Override
  public void put(String key, List<byte[]> parts) {
    throw new UnsupportedOperationException("a restore only reads its backup");
  }

  @Override
  public void delete(List<String> keys) {
    throw new UnsupportedOperationException("a restore only reads its backup");
  }
}
