package dev.keelson.http;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Locator;
import dev.keelson.security.Pem;
import dev.keelson.security.SecureCluster;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConsoleAccessIT {
  @Test
  void administratorAddsAFleetARuleAndAUserAndRevokesADevice(@TempDir Path secrets)
      throws Exception {
    try (var cluster = new SecureCluster(secrets, 1);
        var browser = new ConsoleBrowser();
        var tab = browser.newTabAs(cluster.admin())) {
      String authority = Pem.of(cluster.keyring().fleet("trucks").certificate());
      tab.open("https://" + cluster.nodes().node(1).http() + "/", "access");

      submit(tab, "Add a fleet", "Save", Map.of("name", "trucks", "authorities", authority));
      assertThat(tab.rows("access")).containsText("CN=Keelson fleet trucks");
      tab.photograph("access");
      tab.follow("Rules");
      submit(tab, "Add a rule", "Add", Map.of("user", "trucks:*", "name", "scans/{device}/*"));
      tab.follow("Users");
      submit(tab, "Add a user", "Save", Map.of("name", "ann", "password", "hers"));
      tab.follow("Revocations");
      submit(tab, "Revoke a device", "Revoke", Map.of("fleet", "trucks", "device", "truck-7"));

      assertThat(cluster.keelson("user list")).contains("allow write topic scans/{device}/*");
      assertThat(cluster.refusalOf(cluster.access("ann", "hers"), "GET /v1/users")).isEqualTo(403);
      assertThat(cluster.keelson("fleet revocations")).contains("truck-7");
      submit(tab, "Reinstate truck-7", "Reinstate", Map.of());
      assertThat(cluster.keelson("fleet revocations")).doesNotContain("truck-7");

      tab.follow("Rules");
      submit(tab, "Add a rule", "Add", Map.of("user", "ann", "name", "payroll "));
      assertThat(cluster.keelson("user list")).contains("topic payroll").doesNotContain("payroll ");
      tab.follow("Users");
      submit(tab, "Delete ann", "Delete", Map.of("name", "ann"));
      tab.press("New password for admin");
      tab.press("Save");
      assertThat(tab.page.locator("#health")).hasText("Signed out");
    }
  }

  private static void submit(
      ConsoleBrowser.Tab tab, String opener, String button, Map<String, String> fields) {
    tab.press(opener);
    fields.forEach((name, text) -> tab.page.locator("dialog [name=" + name + "]").fill(text));
    tab.page
        .locator("dialog")
        .getByText(button, new Locator.GetByTextOptions().setExact(true))
        .click();
    assertThat(tab.page.locator("dialog")).isHidden();
  }
}
