package io.flipstore.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.flipstore.integration.support.TestPaths;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.openqa.selenium.By;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/**
 * Headless Chromium, in which {@link #PAGE_HOST} resolves to loopback and no other name resolves.
 */
final class Browser implements AutoCloseable {
  static final String PAGE_HOST = "page.test";

  private final ChromeDriver driver;

  Browser() {
    ChromeOptions options = new ChromeOptions();
    options.setBinary(TestPaths.requireProgram("chromium").toFile());
    options.addArguments(
        "--headless",
        "--disable-gpu",
        "--disable-background-networking",
        "--disable-component-update",
        "--no-proxy-server",
        "--window-size=1280,1000",
        "--host-resolver-rules=MAP "
            + PAGE_HOST
            + " 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    ChromeDriverService service =
        new ChromeDriverService.Builder()
            .usingDriverExecutable(TestPaths.requireProgram("chromedriver").toFile())
            .build();
    driver = new ChromeDriver(service, options);
  }

  void openPage(String url) {
    driver.get(url);
  }

  List<WebElement> findElements(String selector) {
    return driver.findElements(By.cssSelector(selector));
  }

  /** Runs {@code script} in the page and waits for the promise that it may return. */
  Object runScript(String script, Object... arguments) {
    return driver.executeScript(script, arguments);
  }

  void waitForText(String selector, String... expectedTexts) {
    await()
        .atMost(Duration.ofSeconds(60))
        .untilAsserted(
            () -> assertThat(findElements(selector).getFirst().getText()).contains(expectedTexts));
  }

  String getText(String selector) {
    return findElements(selector).getFirst().getText();
  }

  void emulatePhone() {
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 390, "height", 700, "deviceScaleFactor", 1, "mobile", true));
  }

  @Override
  public void close() {
    driver.quit();
  }
}
