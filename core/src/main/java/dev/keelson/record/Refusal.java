package dev.keelson.record;

import org.apache.kafka.common.protocol.Errors;

/** An error code for the client, and a sentence for its user. */
public record Refusal(Errors error, String message) {
  public static Refusal of(Errors error) {
    return new Refusal(error, error.message());
  }

  public short code() {
    return error.code();
  }
}
