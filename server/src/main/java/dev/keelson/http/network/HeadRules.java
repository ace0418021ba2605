package dev.keelson.http.network;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What RFC 9110 and RFC 9112 ask of a request's head, beyond what Netty's decoder checks. */
final class HeadRules {
  private static final Pattern ABSOLUTE = Pattern.compile("(?i)https?://([^/?#:][^/?#]*)/?(.*)");
  private static final String HOST_PUNCTUATION = ".:-_~[]%!$&'()*+,;=";

  private HeadRules() {}

  /**
   * Throws the {@link Problem} that refuses the head. An absolute address becomes Host and path.
   */
  static void apply(HttpRequest head) {
    if (head.protocolVersion().majorVersion() != 1) {
      throw new Problem(Problem.Kind.UNSUPPORTED_VERSION, "Use HTTP/1.1.");
    }
    List<String> hosts = head.headers().getAll(HttpHeaderNames.HOST);
    if (hosts.size() > 1 || (hosts.isEmpty() && !isVersion10(head))) {
      throw Problem.badRequest("Give one Host header."); // RFC 9112, 3.2
    }
    hosts.forEach(HeadRules::checkHost);
    if (!head.uri().startsWith("/") && !head.uri().equals("*")) {
      Matcher address = ABSOLUTE.matcher(head.uri());
      if (!address.matches()) {
        throw Problem.badRequest("The address must begin with / or http://.");
      }
      checkHost(address.group(1));
      head.setUri("/" + address.group(2)).headers().set(HttpHeaderNames.HOST, address.group(1));
    }
    if (head.uri().indexOf('#') >= 0) {
      throw Problem.badRequest("The address has a #. Write it as %23.");
    }
    String expected = head.headers().get(HttpHeaderNames.EXPECT);
    if (expected != null
        && !expected.isEmpty()
        && !isVersion10(head)
        && !HttpUtil.is100ContinueExpected(head)) {
      throw new Problem(Problem.Kind.EXPECTATION_FAILED, "The only Expect is 100-continue.");
    }
    refuseCodings(head.headers());
  }

  static boolean isVersion10(HttpRequest head) {
    return head.protocolVersion().minorVersion() == 0;
  }

  /** The answer to a head that the decoder could not read. */
  static Problem undecodable(Throwable cause) {
    return switch (cause) {
      case TooLongHttpLineException _ ->
          new Problem(Problem.Kind.ADDRESS_TOO_LONG, "The limits are 4 KiB and 100 parameters.");
      case TooLongHttpHeaderException _ ->
          new Problem(Problem.Kind.HEADERS_TOO_LARGE, "The limits are 11 KiB and 100 headers.");
      default -> Problem.badRequest("This is not HTTP/1.1, or its body's length is in doubt.");
    };
  }

  private static void checkHost(String host) {
    for (int i = 0; i < host.length(); i++) {
      char each = host.charAt(i);
      if (each > '~' || (!Character.isLetterOrDigit(each) && HOST_PUNCTUATION.indexOf(each) < 0)) {
        throw Problem.badRequest("The Host must be a name or an address, and perhaps a port.");
      }
    }
  }

  private static void refuseCodings(HttpHeaders headers) {
    String transfer = String.join(",", headers.getAll(HttpHeaderNames.TRANSFER_ENCODING));
    if (!transfer.isEmpty() && !transfer.equalsIgnoreCase("chunked")) {
      throw new Problem(
          Problem.Kind.UNSUPPORTED_TRANSFER, "The only Transfer-Encoding is chunked.");
    }
  }
}
