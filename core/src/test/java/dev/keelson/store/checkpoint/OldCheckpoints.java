package dev.keelson.store.checkpoint;

import dev.keelson.store.disk.Checksum;
import dev.keelson.store.disk.Disk;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.TreeMap;

/** Turns a folder's checkpoint into the one body that folders have below level 5. */
public final class OldCheckpoints {
  public static final int HEADER_BYTES = 20;

  private static final int VERSION_OF_LEVEL_FOUR = 7;
  private static final int NODE_BYTES = 10 * Long.BYTES + Integer.BYTES;

  private final Map<String, byte[]> notes = new TreeMap<>();
  private final Map<Long, byte[]> heads = new TreeMap<>();
  private final Map<Long, byte[]> tails = new TreeMap<>();
  private byte[] node = new byte[0];

  private OldCheckpoints() {}

  /** The logs' ages are left out. */
  public static void rewriteIn(Disk disk) throws IOException {
    for (String name : CheckpointFiles.copiesAmong(disk.list())) {
      try (Disk.File file = disk.openToMend(name)) {
        ByteBuffer bytes = ByteBuffer.allocate((int) file.size());
        file.read(bytes, 0);
        bytes.putInt(Long.BYTES, VERSION_OF_LEVEL_FOUR);
        int checkedBytes = HEADER_BYTES - Integer.BYTES;
        bytes.putInt(checkedBytes, Checksum.of(bytes, 0, checkedBytes));

        var in = new DataInputStream(new ByteArrayInputStream(bytes.array()));
        in.skipNBytes(HEADER_BYTES);
        var old = new OldCheckpoints();
        while (in.available() > 0) {
          old.applySection(in);
        }
        byte[] body = old.body();
        var whole = ByteBuffer.allocate(HEADER_BYTES + body.length + Integer.BYTES);
        whole.put(bytes.array(), 0, HEADER_BYTES).put(body);
        whole.putInt(Checksum.of(whole, HEADER_BYTES, body.length));
        file.truncate(0);
        file.write(whole.flip(), 0);
        file.sync();
      }
    }
  }

  private void applySection(DataInputStream in) throws IOException {
    in.skipNBytes(Long.BYTES);
    node = in.readNBytes(NODE_BYTES);
    for (int left = in.readInt(); left > 0; left--) {
      notes.put(new String(readBytes(in), StandardCharsets.UTF_8), readBytes(in));
    }
    for (int left = in.readInt(); left > 0; left--) {
      heads.remove(in.readLong());
    }
    for (int left = in.readInt(); left > 0; left--) {
      long id = in.readLong();
      heads.put(id, Patch.apply(heads.getOrDefault(id, new byte[0]), in));
      var tail = new ByteArrayOutputStream();
      var out = new DataOutputStream(tail);
      int entries = in.readInt();
      out.writeInt(entries);
      for (int i = 0; i < entries; i++) {
        write(out, readBytes(in));
      }
      tails.put(id, tail.toByteArray());
    }
    in.skipNBytes(Integer.BYTES);
  }

  private byte[] body() throws IOException {
    var body = new ByteArrayOutputStream();
    var out = new DataOutputStream(body);
    out.write(node);
    out.writeInt(notes.size());
    for (Map.Entry<String, byte[]> note : notes.entrySet()) {
      write(out, note.getKey().getBytes(StandardCharsets.UTF_8));
      write(out, note.getValue());
    }
    out.writeInt(heads.size());
    for (Map.Entry<Long, byte[]> head : heads.entrySet()) {
      int afterAges = Integer.BYTES + ByteBuffer.wrap(head.getValue()).getInt();
      out.write(head.getValue(), afterAges, head.getValue().length - afterAges);
      out.write(tails.getOrDefault(head.getKey(), new byte[0]));
    }
    return body.toByteArray();
  }

  private static byte[] readBytes(DataInputStream in) throws IOException {
    return in.readNBytes(in.readInt());
  }

  private static void write(DataOutputStream out, byte[] bytes) throws IOException {
    out.writeInt(bytes.length);
    out.write(bytes);
  }
}
