package dev.keelson.kafka;

import org.apache.kafka.common.protocol.Errors;

/** An error code for the client, and a sentence for its user. */
record Refusal(Errors error, String message) {
  static Refusal of(Errors error) {
    return new Refusal(error, error.message());
  }

  short code() {
    return error.code();
  }
}
