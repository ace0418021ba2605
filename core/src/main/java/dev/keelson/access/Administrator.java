package dev.keelson.access;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;

/**
 * The user who may do everything. Each node has it in a file, so that it exists before the cluster
 * does.
 *
 * @param firstCredentials one for each mechanism, in their order. They count only until the cluster
 *     holds a password for this user.
 */
public record Administrator(String name, List<Credential> firstCredentials) {
  public static Administrator of(String name, String password) {
    var mechanisms = Arrays.stream(ScramMechanism.values());
    return new Administrator(
        name, mechanisms.map(m -> Credential.ofPassword(m, password)).toList());
  }

  /** The name on the first line, and a credential on each of the next. */
  public String format() {
    var text = new StringBuilder(name).append('\n');
    for (Credential credential : firstCredentials) {
      text.append(Base64.getEncoder().encodeToString(credential.encode().array())).append('\n');
    }
    return text.toString();
  }

  public static Administrator parse(String text) {
    List<String> lines = text.lines().toList();
    var credentials = new ArrayList<Credential>();
    for (ScramMechanism mechanism : ScramMechanism.values()) {
      byte[] encoded = Base64.getDecoder().decode(lines.get(1 + mechanism.ordinal()));
      credentials.add(Credential.decode(mechanism, ByteBuffer.wrap(encoded)));
    }
    return new Administrator(lines.getFirst(), List.copyOf(credentials));
  }
}
