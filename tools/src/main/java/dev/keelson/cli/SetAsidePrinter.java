package dev.keelson.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.cli.common.ApiOptions;
import dev.keelson.cluster.Cluster;
import dev.keelson.command.CommandFailure;
import dev.keelson.partition.state.Payload;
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
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Prints the messages that a recovery has set aside. It reads files, and needs no running node. */
final class SetAsidePrinter {
  private final ApiOptions api;
  private final PrintStream out =
      new PrintStream(new BufferedOutputStream(System.out), false, UTF_8);
  private boolean sound = true;

  SetAsidePrinter(ApiOptions api) {
    this.api = api;
  }

  /**
   * Returns false if a file is damaged or a batch is unreadable. The rest is printed all the same.
   */
  boolean print(List<Path> paths) throws IOException {
    var printed = new HashSet<>();
    for (Path path :
        paths.stream().sorted(Comparator.comparing(this::fileAt, SetAsideFile.ORDER)).toList()) {
      if (fileAt(path).log() == Cluster.CONTROLLER_PARTITION) {
        api.err()
            .println("keelson: " + path + " is the controller's old log, and has no messages.");
        continue;
      }
      // A node that crashes while it sets a segment aside may give it a second name.
      Object file = Files.readAttributes(path, BasicFileAttributes.class).fileKey();
      if (file != null && !printed.add(List.of(file, fileAt(path).fromOffset()))) {
        continue;
      }
      try (var channel = FileChannel.open(path)) {
        ByteBuffer contents = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size());
        long damagedBytes =
            fileAt(path).read(contents, entry -> print(Payload.batch(entry.payload())));
        out.flush();
        if (damagedBytes > 0) {
          complain(damagedBytes + " bytes of " + path + " are damaged");
        }
      }
    }
    return sound;
  }

  private void print(ByteBuffer batch) {
    long offset = RecordBatches.view(batch).baseOffset();
    try (RecordReader records = RecordReader.ofStored(batch)) {
      while (records.next()) {
        print(records);
      }
    } catch (IOException e) {
      complain("the batch at offset " + offset + " cannot be read: " + e.getMessage());
    }
  }

  private void print(RecordReader message) throws IOException {
    if (message.recordBytes() > DecodeLimits.MAX_UNPACKED_BYTES) {
      throw new IOException("a record has a wrong length");
    }
    RecordReader.Fields fields = message.fields();
    byte[] value = Utils.toNullableArray(fields.value());
    if (api.json) {
      ObjectNode json = JsonNodeFactory.instance.objectNode();
      json.put("offset", message.offset()).put("timestamp", message.timeMillis());
      put(json, "key", Utils.toNullableArray(fields.key()));
      put(json, "value", value);
      ArrayNode headers = json.putArray("headers");
      for (RecordReader.Header header : fields.headers()) {
        put(
            headers.addObject().put("key", Utils.utf8(header.name())),
            "value",
            Utils.toNullableArray(header.value()));
      }
      out.print(json);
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
