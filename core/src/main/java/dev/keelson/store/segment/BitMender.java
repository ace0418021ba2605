package dev.keelson.store.segment;

import dev.keelson.store.disk.Disk;
import dev.keelson.store.packing.FlippedBit;
import dev.keelson.store.segment.Segment.Point;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sets a single flipped bit of a packed segment right, with no help from a peer. That bit would
 * otherwise spoil every entry in its block, and this may be their last copy.
 */
record BitMender(Disk disk, Segment segment, SegmentIndex index, int readAheadBytes) {
  private static final Logger LOG = LoggerFactory.getLogger(BitMender.class);

  /**
   * Returns whether it has mended the damage that stopped the scanner. The write is not synced,
   * since a bit that a power cut brings back is simply mended again.
   */
  boolean mend(SegmentScanner stopped) {
    FlippedBit bit = stopped.flippedBit();
    if (bit == null) {
      return false;
    }
    // Opened before the check, so that a later file of the same name cannot get the write.
    try (Disk.File file = disk.openToMend(segment.fileName())) {
      if (!makesEntriesSound(bit)) {
        return false;
      }
      file.write(ByteBuffer.wrap(new byte[] {bit.rightByte()}), bit.filePosition());
    } catch (IOException e) {
      LOG.debug("Cannot mend {}", segment.fileName(), e);
      return false;
    }
    LOG.warn(
        "A bit of {} had flipped at byte {}, and has been set right. Check the disk.",
        segment.fileName(),
        bit.filePosition());
    return true;
  }

  /** No repair replaces a block whose checksum is right, so a wrong guess would stay for good. */
  private boolean makesEntriesSound(FlippedBit bit) throws IOException {
    long end = Math.min(bit.block().end(), segment.bytes());
    Point from = index.seek(point -> point.position() <= bit.block().position());
    var contents = new SegmentContents(disk, segment, index.hint(), bit::mended);
    try (var scanner = new SegmentScanner(disk, segment, from, contents, readAheadBytes)) {
      boolean more = true;
      while (more && scanner.at().position() < end) {
        more = scanner.next() != null;
      }
      return more;
    }
  }
}
