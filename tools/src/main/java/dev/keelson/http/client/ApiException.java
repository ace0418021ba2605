package dev.keelson.http.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.keelson.http.network.Problem;
import java.io.IOException;

/**
 * An error answer from a node, or the client's refusal to talk to a node. The message is meant for
 * a person.
 */
public final class ApiException extends IOException {
  private final int status;
  private final transient JsonNode problem;

  ApiException(int status, String detail) {
    this(status, JsonNodeFactory.instance.objectNode().put("detail", detail));
  }

  ApiException(int status, JsonNode problem) {
    super(problem.path("detail").asText());
    this.problem = problem;
    this.status = status;
  }

  static ApiException beforeSending(String detail) {
    return new ApiException(0, detail);
  }

  /** The answer's body. */
  public JsonNode problem() {
    return problem;
  }

  public boolean is(Problem.Kind kind) {
    return problem.path("type").asText().equals(kind.type());
  }

  public boolean isForbidden() {
    return status == 403;
  }

  public boolean isNotFound() {
    return status == 404;
  }

  public boolean isTooLarge() {
    return status == 413;
  }

  /** Whether the node has done nothing, and may later. */
  public boolean isUnavailable() {
    return status == 503;
  }

  public boolean isOutOfRange() {
    return status == 416;
  }

  /** Whether a failure is a refusal that no repetition of the request would overcome. */
  public static boolean isFinal(IOException failure) {
    return failure instanceof ApiException refusal && !refusal.isTransient();
  }

  /** Whether the same request may succeed later, or on another node. */
  boolean isTransient() {
    return status == 429 || status == 502 || status == 503 || status == 504;
  }
}
