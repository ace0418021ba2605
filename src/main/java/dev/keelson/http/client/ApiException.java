package dev.keelson.http.client;

import java.io.IOException;

/** A node's refusal. The message is the problem's detail, which is meant for a person. */
public final class ApiException extends IOException {
  private final int status;

  ApiException(int status, String detail) {
    super(detail);
    this.status = status;
  }

  public boolean isTooLarge() {
    return status == 413;
  }

  /** Whether the same request may succeed later, or on another node. */
  public boolean isTransient() {
    return status == 503 || status == 504;
  }
}
