package dev.keelson.partition.archive;

import dev.keelson.archive.Bucket;
import dev.keelson.archive.BucketClient;
import dev.keelson.archive.ObjectName;
import dev.keelson.partition.state.Payload;
import dev.keelson.raft.Entry;
import dev.keelson.store.SetAsideFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A node's set-aside files, and after them the objects that recoveries have given up, of the
 * partitions that it has led. A lost majority may have dropped its own copies of those messages, so
 * they come back from the bucket. A receipt beside an object says that it has been gone through.
 */
final class GivenUpObjects implements SetAsideFiles {
  /** An object or a copy of another history, and the version in its last receipt. */
  record GivenUp(long log, String object, long comparedVersion) implements Name {
    private static final Pattern VERSION = Pattern.compile("[1-8]\\d{18}|\\d{1,18}");

    GivenUp(long log, String object) {
      this(log, object, NEVER_COMPARED);
    }

    /** No recovery's own, since none vouches for any part of the object. */
    @Override
    public long recoveryVersion() {
      return Long.MAX_VALUE;
    }

    /** The objects before it have what it lacks. */
    @Override
    public long fromOffset() {
      return 0;
    }

    @Override
    public String name() {
      return "the archive's object partitions/" + log + "/" + object;
    }

    private String receiptPrefix() {
      return object + ".returned-";
    }

    /** Takes note of a name in the same folder, if that is one of its receipts. */
    GivenUp seeing(String listed) {
      String version =
          listed.startsWith(receiptPrefix()) ? listed.substring(receiptPrefix().length()) : "";
      return VERSION.matcher(version).matches() ? comparedAt(Long.parseLong(version)) : this;
    }

    private GivenUp comparedAt(long version) {
      return new GivenUp(log, object, Math.max(comparedVersion, version));
    }
  }

  private final BucketClient client;
  private final SetAsideFiles files;
  private final Map<String, GivenUp> byName = new LinkedHashMap<>();
  private Runnable onAdded = () -> {};

  GivenUpObjects(BucketClient client, SetAsideFiles files) {
    this.client = client;
    this.files = files;
  }

  void add(Collection<GivenUp> found) {
    found.forEach(
        each ->
            byName.merge(each.name(), each, (known, _) -> known.comparedAt(each.comparedVersion)));
    if (!found.isEmpty()) {
      onAdded.run();
    }
  }

  @Override
  public void onAdded(Runnable listener) {
    onAdded = listener;
    files.onAdded(listener);
  }

  @Override
  public void list(Consumer<List<? extends Name>> done) {
    files.list(
        own -> done.accept(Stream.<Name>concat(own.stream(), byName.values().stream()).toList()));
  }

  /** An object's positions are offsets. */
  @Override
  public void read(Name file, long position, int maxBytes, Consumer<Optional<Part>> done) {
    if (file instanceof GivenUp given) {
      client.call(
          bucket -> read(bucket, given, position, maxBytes),
          part -> done.accept(Optional.ofNullable(part)));
    } else {
      files.read(file, position, maxBytes, done);
    }
  }

  private Part read(Bucket bucket, GivenUp given, long offset, int maxBytes) throws IOException {
    String folder = client.folderOf(given.log);
    if (offset == 0 && isDeleted(given, bucket)) {
      return new Part(List.of(), 0, 0, true); // Its own history, or an operator, has deleted it.
    }
    ObjectName object = ObjectName.parse(given.object);
    if (object == null) {
      return partOf(new Chain.Copy(given.object, 0, 0).read(bucket, folder), offset, maxBytes);
    }
    ObjectHead head = ObjectHead.read(bucket, folder, given.log, object);
    List<ObjectHead.Block> range = head.rangeAt(offset, 1);
    List<Entry> entries =
        ObjectHead.entriesIn(
            head.readRange(bucket, folder, range), offset, Long.MIN_VALUE, maxBytes);
    long nextOffset = ObjectHead.endOf(entries);
    return new Part(entries, nextOffset, 0, nextOffset >= object.endOffset());
  }

  /** An unmounted folder lists as empty, so the marker must be there before and after. */
  private boolean isDeleted(GivenUp given, Bucket bucket) throws IOException {
    client.requireMarker(bucket);
    boolean isListed = bucket.has(client.folderOf(given.log), given.object);
    client.requireMarker(bucket);
    return !isListed;
  }

  private static Part partOf(List<ByteBuffer> copy, long offset, int maxBytes) {
    var entries = new ArrayList<Entry>();
    long bytes = 0;
    for (ByteBuffer payload : copy) {
      if (Payload.baseOffset(payload) >= offset && Payload.hasRecords(payload)) {
        bytes += payload.remaining();
        if (bytes > maxBytes && !entries.isEmpty()) {
          return new Part(entries, Payload.baseOffset(payload), 0, false);
        }
        entries.add(
            new Entry(
                0,
                0,
                Entry.Kind.DATA,
                Payload.records(payload),
                Payload.timeMillis(payload),
                payload));
      }
    }
    return new Part(entries, entries.isEmpty() ? offset : ObjectHead.endOf(entries), 0, true);
  }

  /** Blocks. The copies that the last points of each earlier history name, in their order. */
  static List<GivenUp> copiesBefore(long history, long log, BucketClient client, Bucket bucket)
      throws IOException {
    String folder = client.folderOf(log);
    var copies = new ArrayList<GivenUp>();
    for (String point : RestorePoint.givenUpBefore(history, bucket, folder)) {
      try {
        for (Chain.Copy copy : RestorePoint.read(bucket, folder, point).point().chain().copies()) {
          var given = new GivenUp(log, copy.name());
          for (String receipt : bucket.listAll(folder, given.receiptPrefix())) {
            given = given.seeing(receipt);
          }
          copies.add(given);
        }
      } catch (Bucket.BadObjectException e) {
        client.noteDamage(e);
      }
    }
    return copies;
  }

  @Override
  public void markCompared(Name file, long recoveryVersion, Runnable done) {
    if (!(file instanceof GivenUp given)) {
      files.markCompared(file, recoveryVersion, done);
      return;
    }
    byName.put(given.name(), new GivenUp(given.log, given.object, recoveryVersion));
    client.call(
        bucket -> {
          bucket.put(
              client.folderOf(given.log) + given.receiptPrefix() + recoveryVersion, List.of());
          return true;
        },
        _ -> done.run());
  }
}
