package dev.keelson.mqtt.publish;

import dev.keelson.door.Numbering;
import dev.keelson.mqtt.topic.ApplicationMessage;
import dev.keelson.mqtt.topic.ReasonCode;
import dev.keelson.record.decode.RecordReader;
import org.jspecify.annotations.Nullable;

/** The user properties with which a client numbers its messages, as it would over HTTP. */
public final class ProducerProperties {
  private static final String ID = "Producer-Id";
  private static final String SEQUENCE = "Sequence";
  private static final int MAX_ID_CHARS = Numbering.MAX_ID_CHARS;

  public static final ReasonCode INVALID =
      ReasonCode.REFUSED.because(
          "Give both a Producer-Id of 1 to "
              + MAX_ID_CHARS
              + " characters and a Sequence from 0 to 2147483646, or neither. With them, no property's name may begin with '"
              + RecordReader.STAMP_PREFIX
              + "'.");

  private final String user;

  // A client seldom has a second id, and hashing it for each message took 6% of a node's time.
  private String lastId = "";
  private Numbering last = Numbering.NONE;

  /** For one connection. */
  public ProducerProperties(String user) {
    this.user = user;
  }

  /** Null if the properties are {@link #INVALID}. */
  public @Nullable Numbering numberingOf(ApplicationMessage message) {
    String id = message.text(ID);
    String sequence = message.text(SEQUENCE);
    // CloudEvents has an attribute "sequence", which is no attempt at numbering.
    if (id == null && !message.hasHeader(SEQUENCE::equals)) {
      return Numbering.NONE;
    }
    long number = ApplicationMessage.number(sequence);
    if (id == null
        || id.isEmpty()
        || id.length() > MAX_ID_CHARS
        || number < 0
        || number >= Integer.MAX_VALUE
        // A repeat is compared without such headers, so a different message would pass for one.
        || message.hasHeader(name -> name.startsWith(RecordReader.STAMP_PREFIX))) {
      return null;
    }
    if (!id.equals(lastId)) {
      lastId = id;
      last = Numbering.of(user, id, 0);
    }
    return new Numbering(last.key(), last.user(), (int) number);
  }

  /** Whether the message must be stored once, and its client has not numbered it. */
  public static boolean isNumberedByNode(ApplicationMessage message) {
    return message.qos() == 2 && message.text(ID) == null;
  }

  static ReasonCode gap(int next) {
    return refusal("sequence-gap", next, "Not stored. Send again from there.");
  }

  static ReasonCode reused(int next) {
    return refusal("sequence-reused", next, "Not stored: a different message has this Sequence.");
  }

  static ReasonCode used(int next) {
    return refusal(
        "sequence-used",
        next,
        "This Sequence is used, by a message that can no longer be compared.");
  }

  /** Programs may read the first two words. */
  private static ReasonCode refusal(String kind, int next, String sentence) {
    return ReasonCode.REFUSED.because(kind + " next=" + next + " " + sentence);
  }
}
