package dev.keelson.door;

import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.metadata.Topic;
import dev.keelson.door.Piece.Role;
import dev.keelson.partition.Partitions;
import dev.keelson.record.Home;
import dev.keelson.record.Refusal;
import dev.keelson.record.decode.RecordReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import org.agrona.collections.IntArrayList;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;

/**
 * Divides the unsaved messages of a request among their homes, and into batches that the stream
 * takes. It may run off the loop, while its publication waits.
 */
final class PieceCutter {
  /** Each cut costs a commit, so a stream of tiny batches refuses a request that needs more. */
  private static final int MAX_CUTS = 255;

  private static final int[] ONLY_MESSAGE = {0};
  private static final Refusal NUMBERS_USED_UP =
      new Refusal(
          Errors.INVALID_RECORD,
          "This producer ID has used up its sequence numbers. Take a new one.");
  private static final Refusal RESERVED_HEADER =
      new Refusal(
          Errors.INVALID_RECORD,
          "Only Keelson may set the header " + RecordReader.SEQUENCE_HEADER + ".");

  /** {@code messages} counts the saved ones too. With a refusal there are no pieces. */
  record Cut(int messages, List<Piece> pieces, @Nullable Refusal refusal) {}

  private record Group(Home home, boolean isUsed) {}

  private final MessagePublication publication;
  private final Survey survey;
  private final Topic topic;
  private final List<Piece> pieces = new ArrayList<>(1);
  private int lastUnused = -1;
  private int homesToStoreIn;
  private int cuts;

  PieceCutter(MessagePublication publication, Survey survey) {
    this.publication = publication;
    this.survey = survey;
    topic = requireNonNull(publication.topic());
  }

  Cut cut() {
    List<SimpleRecord> messages = publication.messages();
    int sequence = publication.numbering.sequence();
    if ((long) sequence + messages.size() > Integer.MAX_VALUE) {
      return new Cut(messages.size(), List.of(), NUMBERS_USED_UP);
    }
    for (int i = 0; i < messages.size(); i++) {
      for (Header header : messages.get(i).headers()) {
        if (header.key().equals(RecordReader.SEQUENCE_HEADER)) {
          return new Cut(messages.size(), List.of(), RESERVED_HEADER);
        }
      }
    }
    if (messages.size() == 1) {
      cut(messages, groupOf(messages.getFirst(), sequence), ONLY_MESSAGE);
    } else {
      cutSeveral(messages, sequence);
    }
    return new Cut(messages.size(), pieces, null);
  }

  private Group groupOf(SimpleRecord message, int number) {
    Home home = survey.place(message, number);
    return new Group(home, survey.isUsed(home, number));
  }

  private void cutSeveral(List<SimpleRecord> messages, int sequence) {
    var groups = new LinkedHashMap<Group, IntArrayList>();
    for (int i = 0; (i = publication.saved.nextClearBit(i)) < messages.size(); i++) {
      Group group = groupOf(messages.get(i), sequence + i);
      IntArrayList indexes = groups.computeIfAbsent(group, _ -> new IntArrayList());
      if (!group.isUsed) {
        homesToStoreIn += indexes.isEmpty() ? 1 : 0;
        lastUnused = i;
      }
      indexes.addInt(i);
    }
    groups.forEach((group, indexes) -> cut(messages, group, indexes.toIntArray()));
  }

  /** A batch's length is known only once it is built, so one that is too long is halved. */
  private void cut(List<SimpleRecord> messages, Group group, int[] indexes) {
    boolean mayCut = indexes.length > 1 && cuts < MAX_CUTS;
    if (!mayCut || mayFit(messages, indexes)) {
      var piece = new Piece(publication, group.home, roleOf(group, indexes), indexes);
      piece.bindLike(publication.lookup);
      piece.build(messages, tellsSpread(messages, indexes) ? survey.spread() : 0);
      if (!mayCut || !piece.isTooLong()) {
        pieces.add(piece);
        return;
      }
    }
    cuts++;
    cut(messages, group, Arrays.copyOf(indexes, indexes.length / 2));
    cut(messages, group, Arrays.copyOfRange(indexes, indexes.length / 2, indexes.length));
  }

  /**
   * See {@link GrowthBarrier}. A request with no numbers that goes to several partitions does not:
   * a refusal would leave it half stored, and its retry would double that half.
   */
  private boolean tellsSpread(List<SimpleRecord> messages, int[] indexes) {
    return !publication.numbering.isNone()
        || (indexes.length == messages.size()
            && messages.getFirst().key() != null
            && publication.session.door().barrier().holdsFor(topic));
  }

  private boolean mayFit(List<SimpleRecord> messages, int[] indexes) {
    long bytes = 0;
    for (int index : indexes) {
      SimpleRecord message = messages.get(index);
      bytes += DefaultRecord.sizeInBytes(0, 0, message.key(), message.value(), message.headers());
    }
    boolean isCompressed = topic.settings().recordRules().codec() != null;
    return bytes
        <= (isCompressed ? Partitions.MAX_BATCH_BYTES : topic.settings().maxMessageBytes());
  }

  private Role roleOf(Group group, int[] indexes) {
    if (group.isUsed) {
      return Role.QUESTION;
    } else if (homesToStoreIn <= 1 || !survey.isSpread()) {
      return Role.IN_TURN;
    }
    return indexes[indexes.length - 1] == lastUnused ? Role.LAST : Role.SIDE_BY_SIDE;
  }
}
