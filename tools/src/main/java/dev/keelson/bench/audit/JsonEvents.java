package dev.keelson.bench.audit;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.concurrent.TimeUnit;

/**
 * Made-up tracking events in JSON, of about 810 bytes, with random IDs, readings and signatures.
 * Each producer is one truck. They shrink about five times when many are compressed together.
 *
 * <p>The event's ID is the message's name and due time, enciphered so that it looks as random to a
 * compressor as a UUID does.
 */
final class JsonEvents extends Payloads {
  /** Each {@code %} is filled in, in order, by {@link #write}. */
  private static final byte[][] TEXT =
      split(
          "%",
          """
          {"eventId":"%","type":"%","eventTime":"2027-01-09T%:%:%.%Z",\
          "device":{"id":"truck-%","firmware":"4.%.1",\
          "depot":"urn:epc:id:sgln:4012345.%.0","driver":"D%"},\
          "action":"%","bizStep":"%","disposition":"in_transit","parcels":[\
          {"sscc":"urn:epc:id:sscc:4012345.%","weightKg":%,"postcode":"%"},\
          {"sscc":"urn:epc:id:sscc:4012345.%","weightKg":%,"postcode":"%"},\
          {"sscc":"urn:epc:id:sscc:4012345.%","weightKg":%,"postcode":"%"}],\
          "position":{"latitude":%,"longitude":%,"speedKmh":%,"heading":%,"accuracyM":%},\
          "sensors":{"temperatureC":%,"humidityPercent":%,"doorOpen":%,"batteryVolts":%,\
          "odometerKm":%},"signature":"%"}""");

  private static final byte[][] TYPES = split(" ", "ObjectEvent AggregationEvent");
  private static final byte[][] ACTIONS = split(" ", "OBSERVE ADD DELETE");
  private static final byte[][] STEPS =
      split(" ", "loading unloading departing arriving transporting");
  private static final byte[][] FLAGS = split(" ", "false true");
  private static final byte[] HEX = "0123456789abcdef".getBytes(US_ASCII);
  private static final int PARCELS = 3;
  private static final int MAX_BYTES = 1024;
  private static final int ID_AT = TEXT[0].length;
  private static final int HALF_ID_DIGITS = 16;

  /** Where each of the ID's digits stands, between its dashes. */
  private static final int[] DIGIT_AT = new int[2 * HALF_ID_DIGITS];

  private static final int ID_BYTES = 36;

  static {
    Arrays.setAll(DIGIT_AT, i -> ID_AT + i + Math.clamp(i / 4 - 1, 0, 4));
  }

  private final byte[] bytes = new byte[MAX_BYTES];
  private final ByteBuffer message = ByteBuffer.wrap(bytes);
  private final ByteBuffer signature = ByteBuffer.allocate(32);
  private final byte[] signatureText = new byte[44];
  private int length;
  private int nextText;

  JsonEvents(long seed) {
    super(seed, ID_AT + ID_BYTES);
  }

  private static byte[][] split(String separator, String text) {
    return Arrays.stream(text.split(separator))
        .map(part -> part.getBytes(US_ASCII))
        .toArray(byte[][]::new);
  }

  @Override
  public int maxBytes() {
    return MAX_BYTES;
  }

  @Override
  ByteBuffer write(int stream, long name, long dueNanos) {
    int truck = Math.floorMod(stream * 15L + (name >>> 32), 100_000);
    int second = Math.floorMod(TimeUnit.NANOSECONDS.toSeconds(dueNanos), 86_400);
    length = 0;
    nextText = 0;
    field().id(name, dueNanos);
    field().oneOf(TYPES);
    field().digits(second / 3600, 2).field().digits(second / 60 % 60, 2);
    field().digits(second % 60, 2).field().digits(below(1000), 3);
    field().number(7000 + truck).field().number(truck % 3);
    field().digits(truck, 5).field().digits(truck * 7919 % 1_000_000, 6);
    field().oneOf(ACTIONS).field().oneOf(STEPS);
    for (int i = 0; i < PARCELS; i++) {
      field().digits(below(100_000), 5).digits(below(100_000), 5);
      field().number(below(30)).fraction(below(100), 2).field().digits(below(100_000), 5);
    }
    field().number(50 + truck / 10 % 5).fraction(truck % 10 * 100_000 + below(10_000), 6);
    field().number(8 + truck / 10 % 7).fraction(truck % 10 * 100_000 + below(10_000), 6);
    field().number(below(90)).field().number(below(360)).field().number(3 + below(17));
    field().number(3 + below(4)).fraction(below(10), 1).field().number(40 + below(20));
    field().put(FLAGS[below(10) / 9]).field().number(23 + below(2)).fraction(below(100), 2);
    field().number(120_000 + truck % 800 * 999 + second / 6).field().sign().field();
    return message.limit(length).position(0);
  }

  /** Writes the fixed text that comes before the next value. */
  private JsonEvents field() {
    return put(TEXT[nextText++]);
  }

  private JsonEvents put(byte[] text) {
    System.arraycopy(text, 0, bytes, length, text.length);
    length += text.length;
    return this;
  }

  private JsonEvents oneOf(byte[][] words) {
    return put(words[below(words.length)]);
  }

  private int below(int bound) {
    return (int) (((nextBits() >>> 32) * bound) >>> 32);
  }

  private JsonEvents number(int value) {
    int count = 1;
    for (int limit = 10; limit <= value; limit *= 10) {
      count++;
    }
    return digits(value, count);
  }

  private JsonEvents fraction(int value, int count) {
    bytes[length++] = '.';
    return digits(value, count);
  }

  private JsonEvents digits(int value, int count) {
    for (int at = length + count - 1, rest = value; at >= length; at--, rest /= 10) {
      bytes[at] = (byte) ('0' + rest % 10);
    }
    length += count;
    return this;
  }

  private JsonEvents sign() {
    signature.clear().putLong(nextBits()).putLong(nextBits());
    signature.putLong(nextBits()).putLong(nextBits());
    Base64.getEncoder().encode(signature.array(), signatureText);
    return put(signatureText);
  }

  /** Two rounds of a Feistel cipher, which {@link #name} and {@link #dueNanos} undo. */
  private void id(long name, long dueNanos) {
    long second = dueNanos ^ mix(~name);
    long first = name ^ mix(second);
    Arrays.fill(bytes, ID_AT, ID_AT + ID_BYTES, (byte) '-');
    for (int i = 0; i < HALF_ID_DIGITS; i++) {
      bytes[DIGIT_AT[i]] = HEX[(int) (first >>> (4 * i)) & 15];
      bytes[DIGIT_AT[HALF_ID_DIGITS + i]] = HEX[(int) (second >>> (4 * i)) & 15];
    }
    length += ID_BYTES;
  }

  /** Any byte is read as some digit, since the message is then compared with what it should be. */
  private static long halfId(ByteBuffer event, int firstDigit) {
    long half = 0;
    for (int i = 0; i < HALF_ID_DIGITS; i++) {
      int digit = event.get(event.position() + DIGIT_AT[firstDigit + i]);
      half |= (long) ((digit + 9 * (digit >> 6)) & 15) << (4 * i);
    }
    return half;
  }

  @Override
  long name(ByteBuffer event) {
    return halfId(event, 0) ^ mix(halfId(event, HALF_ID_DIGITS));
  }

  @Override
  public long dueNanos(ByteBuffer event) {
    return halfId(event, HALF_ID_DIGITS) ^ mix(~name(event));
  }
}
