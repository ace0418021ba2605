package dev.keelson.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.partition.Transaction;
import dev.keelson.partition.state.Payload;
import dev.keelson.partition.state.TransactionalBatches;
import dev.keelson.raft.Entry;
import dev.keelson.sim.clients.SimBatches;
import dev.keelson.store.StoreSettings;
import dev.keelson.store.disk.FileDisk;
import dev.keelson.store.segment.Bodies;
import dev.keelson.store.segment.EntryBody;
import dev.keelson.store.segment.Segment;
import dev.keelson.store.segment.SegmentFiles;
import dev.keelson.store.segment.SetAsideFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SetAsidePrinterTest {
  private final List<ByteBuffer> bodies = new ArrayList<>();
  private final ByteArrayOutputStream printed = new ByteArrayOutputStream();
  private long term = 1;

  @Test
  void leavesOutMarkersAndAbortedMessagesAndNamesTheUndecided(@TempDir Path folder)
      throws IOException {
    addMessage(0, "committed");
    addMessage(1, "aborted");
    addMessage(2, "undecided");
    add(1, TransactionalBatches.marker(new Transaction(16, 1), false, 0));
    add(0, TransactionalBatches.marker(new Transaction(16, 0), true, 0));
    addMessage(0, "late");
    add(0, TransactionalBatches.marker(new Transaction(16, 0), false, 0));

    Ran ran = read(write(folder, 1, 0, 0, bodies.size()));

    assertThat(printed.toString(UTF_8)).isEqualTo("committed\nundecided\n");
    assertThat(ran.err()).contains("1 of these messages, the first at offset 2,");
  }

  @Test
  void printsEachMessageOnceAndInOrderThoughFilesOverlap(@TempDir Path folder) throws IOException {
    List.of("a", "b", "c", "d", "e").forEach(text -> addMessage(0, text));

    read(write(folder, 1, 8, 3, 5), write(folder, 2, 9, 1, 4), write(folder, 3, 9, 0, 2));

    assertThat(printed.toString(UTF_8)).isEqualTo("a\nb\nc\nd\ne\n");
  }

  @Test
  void printsWhatRivalLeadersWroteAtOneOffset(@TempDir Path folder) throws IOException {
    addMessage(0, "ours");
    Path ours = write(folder, 1, 9, 0, 1);
    bodies.clear();
    term++;
    addMessage(0, "theirs");

    read(ours, write(folder, 2, 9, 0, 1));

    assertThat(printed.toString(UTF_8)).isEqualTo("ours\ntheirs\n");
  }

  private Ran read(Path... files) {
    PrintStream console = System.out;
    System.setOut(new PrintStream(printed, true, UTF_8));
    try {
      return Ran.keelson(
          Stream.concat(Stream.of("recover", "--read"), Stream.of(files).map(Path::toString))
              .toArray(String[]::new));
    } finally {
      System.setOut(console);
    }
  }

  private void addMessage(long serial, String text) {
    add(serial, SimBatches.transactional(16, (short) 0, bodies.size(), 0, text));
  }

  private void add(long serial, ByteBuffer batch) {
    long offset = bodies.size();
    ByteBuffer payload = Payload.of(serial, batch);
    Payload.stamp(payload, offset, 1);
    bodies.add(
        EntryBody.encode(new Entry(offset + 1, term, Entry.Kind.DATA, 1, 0, payload), offset));
  }

  private Path write(Path folder, long serial, long recoveryVersion, int from, int end)
      throws IOException {
    var start = new Segment.Point(0, from + 1, from, 0);
    var segment = new Segment(7, serial, start, start, 0, 0, null);
    try (FileDisk disk = FileDisk.lock(folder)) {
      new SegmentFiles(disk, StoreSettings.of(1, 256 << 20))
          .append(
              segment,
              Bodies.of(bodies.subList(from, end).stream().map(ByteBuffer::duplicate).toList()),
              ByteBuffer.allocate(4_096),
              0);
    }
    return Files.move(
        folder.resolve(segment.fileName()),
        folder.resolve(new SetAsideFile(7, serial, recoveryVersion, from, 0).name()));
  }
}
