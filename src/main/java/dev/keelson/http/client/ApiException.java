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

  /** Whether a failure is a refusal that no repetition of the request would overcome. */
  public static boolean isFinal(IOException failure) {
    return failure instanceof ApiException refusal && !refusal.isTransient();
  }

  /** Whether the same request may succeed later, or on another node. */
  boolean isTransient() {
    return status == 503 || status == 504;
  }
}
