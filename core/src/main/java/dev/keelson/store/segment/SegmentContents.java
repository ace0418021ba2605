package dev.keelson.store.segment;

import dev.keelson.store.disk.Disk;
import dev.keelson.store.packing.BlockPlaces;
import dev.keelson.store.packing.PackedFile;
import dev.keelson.store.packing.Source;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A segment's entries in their plain layout, however they are stored. It serves one job. */
final class SegmentContents implements Source, Closeable {
  private final Disk disk;
  private final LazyFile file;
  private final LazyFile patch;
  private final @Nullable PackedFile packed;

  /** {@code hint} is the index's, for the first position that will be read. */
  SegmentContents(Disk disk, Segment segment, long hint) {
    this(disk, segment, hint, UnaryOperator.identity());
  }

  /** A packed file is read through {@code view}. */
  SegmentContents(Disk disk, Segment segment, long hint, UnaryOperator<Source> view) {
    this.disk = disk;
    file = new LazyFile(segment.fileName());
    patch = new LazyFile(segment.patchName());
    packed =
        segment.isPacked()
            ? new PackedFile(view.apply(file), segment.fileBytes(), segment.stamp(), hint, patch)
            : null;
  }

  @Override
  public void read(ByteBuffer into, long position) throws IOException {
    (packed == null ? file : packed).read(into, position);
  }

  /** False if the file is certainly too short for that. */
  boolean mayReach(long position) throws IOException {
    Disk.File open = file.open();
    return packed != null || (open != null && position <= open.size());
  }

  @Nullable PackedFile packed() {
    return packed;
  }

  BlockPlaces places() {
    return packed == null ? new BlockPlaces() : packed.places();
  }

  @Override
  public void close() throws IOException {
    if (packed != null) {
      packed.release();
    }
    try (patch) {
      file.close();
    }
  }

  /** It is opened once it is needed, and reads as empty if it is missing. */
  private final class LazyFile implements Source, Closeable {
    private final String name;
    private Disk.@Nullable File open;
    private boolean isMissing;

    LazyFile(String name) {
      this.name = name;
    }

    Disk.@Nullable File open() throws IOException {
      try {
        open = open == null && !isMissing ? disk.open(name) : open;
      } catch (NoSuchFileException _) {
        isMissing = true;
      }
      return open;
    }

    @Override
    public void read(ByteBuffer into, long position) throws IOException {
      Disk.File from = open();
      if (from != null) {
        from.read(into, position);
      }
    }

    @Override
    public void close() throws IOException {
      if (open != null) {
        open.close();
      }
    }
  }
}
