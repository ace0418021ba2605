package dev.keelson.store.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.keelson.schema.Feature;
import dev.keelson.store.StoredLog;
import dev.keelson.store.log.LogChanges;
import dev.keelson.store.log.LogState;
import dev.keelson.store.wal.WalFrame;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CheckpointCodecTest {
  @Test
  void largeSnapshotIsWrittenWithoutBeingCopied() throws IOException {
    var snapshot = new StoredLog.Snapshot(0, new byte[8 << 20]);
    LogState.Image image =
        LogState.reset(LogState.created(1, 1), new StoredLog.Base(0, 0, 0), 0, snapshot)
            .image(null);
    var checkpoint =
        new Checkpoint(
            1,
            0,
            0,
            0,
            new WalFrame.Place(0, 0, 0),
            0,
            0,
            Map.of(),
            List.of(),
            List.of(new LogChanges.Change(image, image)));
    var out = new DataOutputStream(OutputStream.nullOutputStream());
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();

    CheckpointCodec.writeSection(
        checkpoint, new FolderFingerprint(1, 1), Feature.LEVELS.max(), out);

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(2 << 20);
  }
}
