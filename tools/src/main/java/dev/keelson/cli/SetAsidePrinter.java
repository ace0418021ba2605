package dev.keelson.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.cli.common.ApiOptions;
import dev.keelson.cluster.Cluster;
import dev.keelson.command.CommandFailure;
import dev.keelson.partition.Transaction;
import dev.keelson.partition.state.Payload;
import dev.keelson.partition.state.TransactionalBatches;
import dev.keelson.raft.Entry;
import dev.keelson.record.RecordBatches;
import dev.keelson.record.decode.DecodeLimits;
import dev.keelson.record.decode.RecordReader;
import dev.keelson.store.segment.SetAsideFile;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Prints the messages that a recovery has set aside. It reads files, and needs no running node. */
final class SetAsidePrinter {
  private final ApiOptions api;
  private final PrintStream out =
      new PrintStream(new BufferedOutputStream(System.out), false, UTF_8);
  private boolean sound = true;

  /** A transaction in one partition. */
  private record Part(long log, Transaction transaction) {
    Part(SetAsideFile file, ByteBuffer payload) {
      this(file.log(), TransactionalBatches.transactionOf(payload));
    }
  }

  /** Files overlap: they may be from several nodes, and a node may set a log aside twice. */
  private static final Comparator<SetAsideFile> BY_OFFSET =
      Comparator.comparingLong(SetAsideFile::log)
          .thenComparingLong(SetAsideFile::fromOffset)
          .thenComparing(SetAsideFile.ORDER);

  private final SeenEntries seen = new SeenEntries();

  /** Whether each marker commits, by its offset. */
  private final Map<Part, NavigableMap<Long, Boolean>> markers = new HashMap<>();

  private final LongSummaryStatistics undecidedOffsets = new LongSummaryStatistics();

  SetAsidePrinter(ApiOptions api) {
    this.api = api;
  }

  /**
   * Returns false if a file is damaged or a batch is unreadable. The rest is printed all the same.
   */
  boolean print(List<Path> paths) throws IOException {
    List<Path> files = withMessages(paths);
    for (Path path : files) {
      visit(path, this::noteMarker);
    }
    for (Path path : files) {
      long damagedBytes = visit(path, this::printUnlessAborted);
      out.flush();
      if (damagedBytes > 0) {
        complain(damagedBytes + " bytes of " + path + " are damaged");
      }
    }
    if (undecidedOffsets.getCount() > 0) {
      api.err()
          .printf(
              "keelson: %d of these messages, the first at offset %d, may have been aborted: their transactions do not end in these files.%n",
              undecidedOffsets.getCount(), undecidedOffsets.getMin());
    }
    return sound;
  }

  private List<Path> withMessages(List<Path> paths) throws IOException {
    var files = new ArrayList<Path>();
    for (Path path :
        paths.stream().sorted(Comparator.comparing(this::fileAt, BY_OFFSET)).toList()) {
      if (fileAt(path).log() == Cluster.CONTROLLER_PARTITION) {
        api.err()
            .println("keelson: " + path + " is the controller's old log, and has no messages.");
      } else {
        files.add(path);
      }
    }
    return files;
  }

  /** Gives each entry, and returns how many bytes were damaged. */
  private long visit(Path path, BiConsumer<SetAsideFile, Entry> visitor) throws IOException {
    SetAsideFile file = fileAt(path);
    try (var channel = FileChannel.open(path)) {
      ByteBuffer contents = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size());
      return file.read(contents, entry -> visitor.accept(file, entry));
    }
  }

  /** Past damage, a message of any length may pose as an entry. */
  private static boolean isBatch(ByteBuffer payload) {
    return Payload.batch(payload).remaining() >= DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
  }

  private static boolean isTransactional(ByteBuffer payload) {
    return isBatch(payload) && Payload.isTransactional(payload);
  }

  private void noteMarker(SetAsideFile file, Entry entry) {
    ByteBuffer payload = entry.payload();
    if (isTransactional(payload) && Payload.isMarker(payload)) {
      markers
          .computeIfAbsent(new Part(file, payload), _ -> new TreeMap<>())
          .put(Payload.baseOffset(payload), TransactionalBatches.commits(payload));
    }
  }

  private void printUnlessAborted(SetAsideFile file, Entry entry) {
    ByteBuffer payload = entry.payload();
    if (isBatch(payload) && !seen.add(file.log(), entry)) {
      return;
    }
    if (!isTransactional(payload)) {
      print(Payload.batch(payload), false);
    } else if (!Payload.isMarker(payload)) {
      Map.Entry<Long, Boolean> marker =
          markers
              .getOrDefault(new Part(file, payload), Collections.emptyNavigableMap())
              .higherEntry(Payload.baseOffset(payload));
      if (marker == null || marker.getValue()) {
        print(Payload.batch(payload), marker == null);
      }
    }
  }

  private void print(ByteBuffer batch, boolean isUndecided) {
    long offset = RecordBatches.view(batch).baseOffset();
    try (RecordReader records = RecordReader.ofStored(batch)) {
      while (records.next()) {
        print(records, isUndecided);
      }
    } catch (IOException e) {
      complain("the batch at offset " + offset + " cannot be read: " + e.getMessage());
    }
  }

  private void print(RecordReader message, boolean isUndecided) throws IOException {
    if (message.recordBytes() > DecodeLimits.MAX_UNPACKED_BYTES) {
      throw new IOException("a record has a wrong length");
    }
    RecordReader.Fields fields = message.fields();
    byte[] value = Utils.toNullableArray(fields.value());
    if (isUndecided) {
      undecidedOffsets.accept(message.offset());
    }
    if (api.json) {
      ObjectNode json = JsonNodeFactory.instance.objectNode();
      json.put("offset", message.offset()).put("timestamp", message.timeMillis());
      put(json, "key", Utils.toNullableArray(fields.key()));
      put(json, "value", value);
      ArrayNode headers = json.putArray("headers");
      for (RecordReader.Header header : fields.headers()) {
        put(
            headers.addObject().put("name", Utils.utf8(header.name())),
            "value",
            Utils.toNullableArray(header.value()));
      }
      out.print(isUndecided ? json.put("undecided", true) : json);
    } else if (value != null) {
      out.writeBytes(value);
    }
    out.write('\n');
  }

  private void complain(String problem) {
    out.flush();
    api.err().println("keelson: " + problem + ".");
    sound = false;
  }

  private static void put(ObjectNode json, String field, byte @Nullable [] bytes) {
    try {
      json.put(
          field,
          bytes == null ? null : UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString());
    } catch (CharacterCodingException _) {
      json.put(field + "Base64", bytes);
    }
  }

  private SetAsideFile fileAt(Path path) {
    SetAsideFile file = SetAsideFile.named(String.valueOf(path.getFileName()));
    if (file == null) {
      throw new CommandFailure(
          path
              + " is not named as a set-aside file is. Give it back the name that its node gave it.");
    }
    return file;
  }
}
