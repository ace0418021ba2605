package dev.keelson.keys;

import dev.keelson.cluster.metadata.Topic;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Where a search goes on, in each partition. The client keeps it, so any node can take the next
 * call. It grants nothing: a client that changes it only misleads itself.
 */
public final class KeyCursor {
  private static final int FORMAT = 1;

  private final int streamTag;
  private final int questionTag;
  private final SortedMap<Integer, SearchProgress> partitions;

  KeyCursor(Topic topic, KeyQuestion question, SortedMap<Integer, SearchProgress> partitions) {
    this(tagOf(topic), tagOf(question), partitions);
  }

  private KeyCursor(int streamTag, int questionTag, SortedMap<Integer, SearchProgress> partitions) {
    this.streamTag = streamTag;
    this.questionTag = questionTag;
    this.partitions = partitions;
  }

  private static int tagOf(Topic topic) {
    return topic.id().hashCode();
  }

  private static int tagOf(KeyQuestion question) {
    return KeyBlock.hashOf(question.key()) ^ (question.wantsLatest() ? 1 : 0);
  }

  public boolean isOf(Topic topic) {
    return streamTag == tagOf(topic);
  }

  public boolean isFor(KeyQuestion question) {
    return questionTag == tagOf(question);
  }

  SearchProgress in(int partition) {
    return partitions.getOrDefault(partition, SearchProgress.NONE);
  }

  public String text() {
    var out = new Encoder().number(FORMAT).number(streamTag).number(questionTag);
    out.list(partitions.entrySet(), each -> each.getValue().write(out.number(each.getKey())));
    List<Horizon> horizons = partitions.values().stream().map(SearchProgress::horizon).toList();
    List<Horizon> none = Collections.nCopies(horizons.size(), Horizon.NONE);
    out.ignorable(1, horizons, none, all -> out.list(all, each -> each.write(out))).end();
    return Base64.getUrlEncoder().withoutPadding().encodeToString(out.toArray());
  }

  /** Throws a {@code RuntimeException} unless the text is a cursor's. */
  public static KeyCursor parse(String text) {
    var in = new Decoder(ByteBuffer.wrap(Base64.getUrlDecoder().decode(text)));
    Decoder.require(in.number() == FORMAT, "the cursor has another format");
    var cursor = new KeyCursor(in.integer(), in.integer(), new TreeMap<>());
    in.list(() -> Map.entry(in.integer(), SearchProgress.read(in)))
        .forEach(each -> cursor.partitions.put(each.getKey(), each.getValue()));
    List<Horizon> horizons = in.tagged(1, () -> in.list(() -> Horizon.read(in)), List.of());
    Iterator<Horizon> next = horizons.iterator();
    cursor.partitions.replaceAll(
        (_, progress) -> next.hasNext() ? progress.with(next.next()) : progress);
    return in.end(cursor);
  }
}
