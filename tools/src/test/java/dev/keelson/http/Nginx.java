package dev.keelson.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cli.Ran;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;

/** A real nginx, with its default settings, that serves a node under the path /keelson/. */
final class Nginx implements AutoCloseable {
  final String home;
  final String secureHome;
  final Path certificate;
  private final Process process;

  Nginx(Path folder, URI node) throws IOException, InterruptedException {
    certificate = folder.resolve("cert.pem");
    String selfSign =
        "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=proxy -addext"
            + " subjectAltName=IP:127.0.0.1 -keyout %s -out %s"
                .formatted(folder.resolve("key.pem"), certificate);
    assertThat(Ran.program("", selfSign.split(" ")).exitCode()).isZero();
    try (var plain = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var secure = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      home = "http://127.0.0.1:" + plain.getLocalPort() + "/keelson/";
      secureHome = "https://127.0.0.1:" + secure.getLocalPort() + "/keelson/";
      Files.writeString(
          folder.resolve("nginx.conf"),
          """
      daemon off; master_process off; pid nginx.pid; events {}
      http {
        access_log off;
        client_body_temp_path tmp; proxy_temp_path tmp;
        fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;
        upstream nodes { server %s; }
        server {
          listen 127.0.0.1:%d;
          listen 127.0.0.1:%d ssl; ssl_certificate cert.pem; ssl_certificate_key key.pem;
          location /keelson/ { proxy_pass http://nodes/; }
        }
      }
      """
              .formatted(node.getAuthority(), plain.getLocalPort(), secure.getLocalPort()));
    }
    process =
        new ProcessBuilder("nginx", "-e", "stderr", "-p", folder.toString(), "-c", "nginx.conf")
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    // It writes that file once it listens.
    while (!Files.exists(folder.resolve("nginx.pid"))) {
      assertThat(process.isAlive()).as("nginx runs").isTrue();
      Thread.sleep(20);
    }
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
