package dev.keelson.partition.archive;

import dev.keelson.archive.ArchivedObject;
import dev.keelson.archive.Bucket;
import dev.keelson.archive.ObjectName;
import dev.keelson.archive.Sealed;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.state.Payload;
import dev.keelson.raft.Entry;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * What an object begins with: a magic number, the length and checksum of a record, and that record.
 * Its blocks follow, each a run of data entries' payloads with their lengths in front, which an
 * {@link ObjectPacker} may have packed.
 *
 * @param earlier the index's roots from before this object. So the newest object leads to all.
 */
record ObjectHead(
    long partitionId,
    ArchivedObject object,
    List<ArchivedObject> earlier,
    List<Block> blocks,
    int bytes) {
  /** Enough for nearly every head, which then takes one request. */
  static final int USUAL_BYTES = 16 << 10;

  private static final int MAGIC = 0x4b45454c;
  private static final int FORMAT = 1;
  private static final int PREFIX_BYTES = 3 * Integer.BYTES;

  /**
   * One block. {@code position} counts from the end of the head. That and the checksum are of the
   * stored bytes.
   */
  record Block(
      long endOffset,
      long maxTimeMillis,
      long position,
      int storedBytes,
      int checksum,
      int bytes) {}

  static byte[] encode(
      long partitionId, ArchivedObject object, List<ArchivedObject> earlier, List<Block> blocks) {
    var out = new Encoder().number(FORMAT).number(partitionId);
    object.write(out).list(earlier, root -> root.write(out));
    out.list(
        blocks,
        block -> {
          out.number(block.endOffset).number(block.maxTimeMillis).number(block.position);
          out.number(block.storedBytes).number(block.checksum);
          out.tagged(1, block.bytes, block.storedBytes, out::number).end();
        });
    byte[] record = out.end().toArray();
    byte[] head = new byte[PREFIX_BYTES + record.length];
    ByteBuffer.wrap(head).putInt(MAGIC).putInt(record.length).putInt(checksum(record)).put(record);
    return head;
  }

  /** Blocks. */
  static ObjectHead read(Bucket bucket, String folder, long partitionId, ObjectName name)
      throws IOException {
    String key = folder + name;
    byte[] first = readStart(bucket, key, USUAL_BYTES);
    var prefix = ByteBuffer.wrap(first);
    require(first.length >= PREFIX_BYTES && prefix.getInt() == MAGIC, key);
    int bytes = PREFIX_BYTES + prefix.getInt();
    require(bytes > PREFIX_BYTES && bytes <= Partitions.MAX_BATCH_BYTES, key);
    byte[] whole = bytes <= first.length ? first : readStart(bucket, key, bytes);
    require(bytes <= whole.length, key);
    byte[] record = Arrays.copyOfRange(whole, PREFIX_BYTES, bytes);
    require(prefix.getInt() == checksum(record), key);
    ObjectHead head;
    try {
      head = decode(new Decoder(ByteBuffer.wrap(record)).format(FORMAT), bytes);
    } catch (IllegalArgumentException e) {
      throw new Bucket.BadObjectException(key, "unreadable (" + e.getMessage() + ")");
    }
    require(head.partitionId == partitionId && head.object.name().equals(name), key);
    return head;
  }

  private static ObjectHead decode(Decoder in, int bytes) {
    return in.end(
        new ObjectHead(
            in.number(),
            ArchivedObject.read(in),
            in.list(() -> ArchivedObject.read(in)),
            in.list(() -> decodeBlock(in)),
            bytes));
  }

  private static Block decodeBlock(Decoder in) {
    long endOffset = in.number();
    long maxTimeMillis = in.number();
    long position = in.number();
    int storedBytes = in.integer();
    int checksum = in.integer();
    int bytes = in.tagged(1, in::integer, storedBytes);
    return in.end(new Block(endOffset, maxTimeMillis, position, storedBytes, checksum, bytes));
  }

  private static byte[] readStart(Bucket bucket, String key, int bytes) throws IOException {
    try (InputStream in = bucket.get(key, 0, bytes)) {
      return in.readNBytes(bytes);
    }
  }

  /**
   * The blocks that are read together with the one that holds an offset of this object. Only a
   * single block may exceed {@code rangeBytes}, since a little more would take a fetch of its own.
   */
  List<Block> rangeAt(long offset, int rangeBytes) {
    int first = 0;
    long rangeSoFar = 0;
    for (int next = 0; next < blocks.size(); next++) {
      if (next > 0 && rangeSoFar + blocks.get(next).bytes > rangeBytes) {
        if (blocks.get(next - 1).endOffset > offset) {
          return blocks.subList(first, next);
        }
        first = next;
        rangeSoFar = 0;
      }
      rangeSoFar += blocks.get(next).bytes;
    }
    return blocks.subList(first, blocks.size());
  }

  /** Once they are unpacked. */
  static int bytesOf(List<Block> range) {
    return range.stream().mapToInt(Block::bytes).sum();
  }

  /** Blocks. Reads, checks and unpacks some consecutive blocks. */
  List<byte[]> readRange(Bucket bucket, String folder, List<Block> range) throws IOException {
    String key = folder + object.name();
    List<byte[]> contents = readStored(bucket, key, range);
    try (var packer = new ObjectPacker()) {
      for (int i = 0; i < range.size(); i++) {
        byte[] content = packer.unpack(contents.get(i), range.get(i).bytes);
        if (content == null) {
          throw new Bucket.BadObjectException(key, "damaged");
        }
        contents.set(i, content);
      }
    }
    return contents;
  }

  private List<byte[]> readStored(Bucket bucket, String key, List<Block> range) throws IOException {
    var stored = new ArrayList<byte[]>();
    int rangeBytes = range.stream().mapToInt(Block::storedBytes).sum();
    try (InputStream in = bucket.get(key, bytes + range.getFirst().position, rangeBytes)) {
      for (Block block : range) {
        byte[] part = new byte[block.storedBytes];
        int length = in.readNBytes(part, 0, part.length);
        require(length == part.length && checksum(part) == block.checksum, key);
        stored.add(part);
      }
    }
    return stored;
  }

  /** Blocks. Reads the whole object, checks it, and stores it under the same name. */
  void writeAgain(Bucket bucket, String folder) throws IOException {
    var parts = new ArrayList<>(readStored(bucket, folder + object.name(), blocks));
    parts.addFirst(encode(partitionId, object, earlier, blocks));
    bucket.put(folder + object.name(), parts);
  }

  static byte[] blockOf(List<Entry> entries) {
    int bytes = entries.stream().mapToInt(each -> Integer.BYTES + each.payload().remaining()).sum();
    byte[] block = new byte[bytes];
    var out = ByteBuffer.wrap(block);
    entries.forEach(each -> out.putInt(each.payload().remaining()).put(each.payload().duplicate()));
    return block;
  }

  /**
   * The blocks' entries, from the first that has an offset and a time of at least these: one, and
   * then up to {@code maxBytes}. Like retained data, they have no index or term.
   */
  static List<Entry> entriesIn(List<byte[]> blocks, long offset, long timeMillis, int maxBytes) {
    var entries = new ArrayList<Entry>();
    long bytes = 0;
    for (byte[] block : blocks) {
      for (var in = ByteBuffer.wrap(block); in.hasRemaining(); ) {
        int length = in.getInt();
        ByteBuffer payload = in.slice(in.position(), length);
        in.position(in.position() + length);
        int records = Payload.records(payload);
        long time = Payload.timeMillis(payload);
        if (bytes > 0 && bytes + length > maxBytes) {
          return entries;
        } else if (bytes > 0
            || (Payload.baseOffset(payload) + records > offset && time >= timeMillis)) {
          entries.add(new Entry(0, 0, Entry.Kind.DATA, records, time, payload));
          bytes += length;
        }
      }
    }
    return entries;
  }

  /** The offset after the last of some data entries. */
  static long endOf(List<Entry> entries) {
    ByteBuffer last = entries.getLast().payload();
    return Payload.baseOffset(last) + Payload.records(last);
  }

  static int checksum(byte[] bytes) {
    return Sealed.checksum(bytes, bytes.length);
  }

  private static void require(boolean isSound, String key) throws IOException {
    if (!isSound) {
      throw new Bucket.BadObjectException(key, "damaged");
    }
  }
}
