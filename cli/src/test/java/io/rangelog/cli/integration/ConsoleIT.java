package io.rangelog.cli.integration;

import static io.rangelog.cli.integration.NumberedRecords.createInput;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The console on a narrow screen, while topics are deleted and brokers fail. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ConsoleIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  private static List<String> httpUrls;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    CLUSTER.startCluster(directory, 3, "--set=warm-up=0s", "--set=cluster.shardCount=2");
    httpUrls = Files.readAllLines(directory.resolve("http-urls"));
  }

  @AfterAll
  static void killCluster() throws IOException {
    CLUSTER.killBrokers();
  }

  @Test
  void consoleShowsDataAtRiskAndMarksStaleFigures() throws Exception {
    try (Browser browser = new Browser()) {
      browser.driver.executeCdpCommand(
          "Emulation.setDeviceMetricsOverride",
          Map.of("width", 390, "height", 800, "deviceScaleFactor", 1, "mobile", true));
      browser.driver.get(CLUSTER.getBroker(0).findHttpUrl().orElseThrow());
      browser.waitForText("#no-topics", "rangelog topic create");
      CLUSTER.runCommand("topic create deleted --ranges 2 --no-autoscale");
      browser.waitForText("#counters", "Ranges 2");
      assertOldFiguresFadeWhenThePageReturns(browser);
      assertFiguresShowTheirTimeInTheDelayAfterASlowResponse(browser);
      assertOneSlowResponseDoesNotDelayTheNextRequest(browser);
      assertRateWithinOneRangeIsUnknown(browser);
      assertSizeLimitShowsNoExpiryTime(browser);
      assertHealthShowsALossAndTheBackupAge(browser);
      assertLateReportDoesNotBlameTheBroker(browser);
      assertKeyCannotReverseItsFigure(browser);
      assertPendingRateIsNotShownAsZero(browser);
      assertEmptyListNamesItsTopic(browser);
      assertEqualFindingsShareOneLine(browser);
      assertPlacementIsExplained(browser);
      assertExpiredGroupComesFirstAndUnmeasuredGroupLast(browser);
      assertOnlyRunningConsolesAreLinked(browser);
      assertProxyErrorNamesItsStatus(browser);
      assertFailureIsNotShownAsAnEmptyList(browser);
      CLUSTER.runCommand("topic create parcels --ranges 1 --no-autoscale");
      CLUSTER.tryCommand("produce parcels", createInput(0, 10)).requireSuccess();
      CLUSTER.runCommand(
          "consume parcels --group billing_of_international_parcels --max-records 1");
      browser.waitForText("#groups", "parcels / billing_of_international_parcels 0");
      assertThat(
              browser.driver.executeScript(
                  "return arguments[0].scrollWidth - arguments[0].clientWidth",
                  browser.findElement("#group-table")))
          .isEqualTo(0L);
      assertThat(
              browser.driver.executeScript(
                  "return fetch('v1/groups/metrics').then((response) => response.text())"))
          .asString()
          .contains("rangelog_group_lag_seconds{topic=\"parcels\",group=\"billing_");
      assertThat(
              browser.driver.executeScript(
                  "return fetch('v1/topics/parcels/key-space?window=7d').then((response) => response.text())"))
          .asString()
          .containsPattern("\"firstKnownColumn\":59[89]");
      browser.waitForText("#health", "All data is available");
      browser.findElement("#group-search").sendKeys("BILLING");
      browser.waitForText("#group-count", "1 of 1");
      browser.findElement("#group-search").sendKeys("x");
      browser.waitForText("#group-count", "0 of 1");
      assertThat(browser.findElement("#groups").getText()).isEmpty();

      CLUSTER.runCommand("topic delete deleted");
      // The page was reloaded with that topic in its URL.
      browser.waitForText("#key-space-error", "TOPIC_NOT_FOUND.*deleted");
      browser.findElement("#topic option[value=parcels]").click();
      browser.waitForText("#counters", "Ranges 1");
      browser.waitForText("#racks", "Leads [0-9]+ records/s");
      browser.waitForText("#racks", "Release 0.5");

      CLUSTER.getBroker(0).pause();
      browser.waitForText("#cluster-error", "broker of this page does not answer .last update at");
      assertThat(browser.findElement("#health").getCssValue("opacity")).isEqualTo("0.35");
      browser.waitForText("#other-consoles", "Broker 1");
      assertThat(browser.findElement("#other-consoles a").getDomAttribute("href"))
          .startsWith(httpUrls.get(1) + "/");
      CLUSTER.getBroker(0).resume();
      TestCluster.waitUntil(
          "the figures are current",
          () -> browser.findElement("#racks").getCssValue("opacity").equals("1"));

      browser.driver.navigate().refresh();
      CLUSTER.getBroker(2).kill();
      browser.waitForText("#findings", "because of broker 2: .*of topic parcels");

      CLUSTER.getBroker(0).kill();
      browser.waitForText("#cluster-error", "open the console of another broker");
      assertThat(browser.findElement("#racks").getCssValue("opacity")).isEqualTo("0.35");
    }
  }

  private static void assertOldFiguresFadeWhenThePageReturns(Browser browser) throws Exception {
    TestCluster.waitUntil(
        "the figures are current", () -> browser.findElement("#cluster-error").getText().isEmpty());
    Object message =
        browser.driver.executeScript(
            """
            const getTime = Date.now;
            Date.now = () => getTime() + 60000;
            document.dispatchEvent(new Event("visibilitychange"));
            Date.now = getTime;
            return document.getElementById("cluster-error").textContent;
            """);
    assertThat(message).asString().contains("last update at");
  }

  /** A response that takes 1 s delays the next request by 10 s. */
  private static void assertFiguresShowTheirTimeInTheDelayAfterASlowResponse(Browser browser)
      throws Exception {
    browser.driver.executeScript(
        """
        return import(new URL("polling.js", document.scripts[0].src)).then(({ startPolling }) => {
          window.slowPanel = document.createElement("p");
          window.slowRequestCount = 0;
          startPolling(slowPanel, 0, () => {
            slowRequestCount++;
            return new Promise((resolve) => setTimeout(resolve, 1000));
          });
        });
        """);
    TestCluster.waitUntil(
        "the figures show their time before the second request",
        () ->
            Boolean.TRUE.equals(
                browser.driver.executeScript(
                    "return slowRequestCount === 1 && slowPanel.dataset.note?.startsWith('As of') && !slowPanel.textContent")));
  }

  /** Only the second response takes a minute, by the page's clock. */
  private static void assertOneSlowResponseDoesNotDelayTheNextRequest(Browser browser) {
    Object note =
        browser.driver.executeScript(
            """
            return import(new URL("polling.js", document.scripts[0].src)).then(({ startPolling }) => new Promise((resolve) => {
              const panel = document.createElement("p");
              let requestCount = 0;
              startPolling(panel, 1000, async () => {
                if (++requestCount === 2) {
                  const readClock = performance.now.bind(performance);
                  performance.now = () => readClock() + 60000;
                  setTimeout(() => resolve(panel.dataset.note));
                }
              }, 60000);
            }));
            """);
    assertThat(note).isEqualTo("");
    browser.driver.navigate().refresh();
  }

  private static void assertRateWithinOneRangeIsUnknown(Browser browser) {
    Object texts =
        evaluateWithPanels(
            browser,
            """
            [1, 2].map((count) =>
              panels.createCounters({ recordsPerSecond: [7], rangeCounts: [count] }, true)[0].textContent)
            """);
    assertThat(texts)
        .isEqualTo(List.of("Estimated records/s in viewunknown", "Estimated records/s in view7"));
  }

  private static void assertSizeLimitShowsNoExpiryTime(Browser browser) {
    assertThat(
            evaluateWithPanels(
                browser,
                "panels.createGroupRows([{ lagSeconds: 9, expiresInSeconds: 0 }])[0].cells[4].textContent"))
        .isEqualTo("any time");
  }

  private static void assertHealthShowsALossAndTheBackupAge(Browser browser) throws Exception {
    browser.driver.executeScript(
        """
        const send = window.fetch;
        window.fetch = async (path, options) => path !== "v1/health" ? send(path, options) : Response.json({
          ...await (await send(path, options)).json(), unacknowledgedLoss: "retention is paused", restorePointAgeSeconds: 4 });
        """);
    browser.waitForText(
        "#health", "may have been lost, and retention is paused.*backup is 4.0 s old");
    browser.driver.navigate().refresh();
  }

  private static void assertLateReportDoesNotBlameTheBroker(Browser browser) throws Exception {
    browser.driver.executeScript(
        """
        const send = window.fetch;
        window.fetch = (path, options) => path === "v1/groups" ? new Promise(() => {}) : send(path, options);
        """);
    browser.waitForText("#groups-error", "The request has no answer yet");
    browser.driver.navigate().refresh();
    browser.waitForText("#counters", "Ranges 2");
  }

  private static void assertPlacementIsExplained(Browser browser) {
    Object lines =
        evaluateWithPanels(
            browser,
            """
            panels.createPlacementItems({
              loadWarnings: [{ warning: "a warning" }],
              recentMoves: [{ ageSeconds: 5, move: "a move" }],
            }).map((item) => item.textContent)
            """);
    assertThat(lines).isEqualTo(List.of("Load: a warning.", "Moved 5.0 s ago: a move."));
  }

  private static void assertEqualFindingsShareOneLine(Browser browser) {
    Object lines =
        evaluateWithPanels(
            browser,
            """
            panels.createFindings({
              unavailable: [], lowResources: [], degraded: [],
              underReplicated: [..."abcdefg"].flatMap((topic) => ["keys", "history"].map((subject) =>
                ({ subject, topic, missingBrokers: [2], commandsIfLost: [], error: "cause" }))),
            }).map((item) => item.textContent)
            """);
    assertThat(lines)
        .isEqualTo(
            List.of(
                "At risk because of broker 2 (cause): keys and history of 7 topics (a, b, c, d, e, f, g)."));
  }

  private static void assertExpiredGroupComesFirstAndUnmeasuredGroupLast(Browser browser) {
    Object lags =
        evaluateWithPanels(
            browser,
            """
            panels.createGroupRows([
              { state: "stable", lagSeconds: 604800, lagExact: false },
              { state: "stable", lagSeconds: 2, lagExact: false },
              { state: "stable", lagSeconds: 9, lagExact: true },
              { state: "expired", lagSeconds: 5, lagExact: false },
            ].map((group) => ({ ...group, expiresInSeconds: 0 })), false).map((row) => row.cells[3].textContent)
            """);
    assertThat(lags).isEqualTo(List.of("unknown", "9.0 s", "≤ 2.0 s", "unknown"));
  }

  private static void assertOnlyRunningConsolesAreLinked(Browser browser) {
    Object links =
        evaluateWithPanels(
            browser,
            """
            ["https://127.0.0.1:8400/#topic=t", "https://localhost:8400/#topic=t", "https://proxy.test/"].map((url) =>
              panels.createConsoleLinks({ brokers: [
                { address: "127.0.0.1:7400", httpPort: 8400, alive: true },
                { address: "b.test:7401", httpPort: 8401, alive: true },
                { address: "c.test:7402", httpPort: 8402, alive: false },
              ] }, url).map((link) => link.href))
            """);
    List<String> expectedLinks = List.of("https://b.test:8401/#topic=t");
    assertThat(links).isEqualTo(List.of(expectedLinks, expectedLinks, List.of()));
  }

  private static void assertProxyErrorNamesItsStatus(Browser browser) throws Exception {
    for (Map.Entry<Integer, String> response : Map.of(502, "{}", 504, "<html>").entrySet()) {
      browser.driver.executeScript(
          "const [status, body] = arguments; window.fetch = async () => new Response(body, { status })",
          response.getKey(),
          response.getValue());
      browser.waitForText("#cluster-error", "HTTP " + response.getKey() + ": a proxy answered");
    }
    browser.driver.navigate().refresh();
  }

  private static Object evaluateWithPanels(Browser browser, String expression) {
    return browser.driver.executeScript(
        "return import(new URL('panels.js', document.scripts[0].src)).then((panels) => "
            + expression
            + ")");
  }

  private static void assertPendingRateIsNotShownAsZero(Browser browser) {
    Object text =
        browser.driver.executeScript(
            """
            return import(new URL("panels.js", document.scripts[0].src)).then(async (panels) => {
              const keySpace = await (await fetch("v1/topics/deleted/key-space")).json();
              return panels.createCounters({ ...keySpace, ratesPending: true }, false)[0].textContent;
            });
            """);
    assertThat(text).isEqualTo("Records/sunknown");
  }

  private static void assertEmptyListNamesItsTopic(Browser browser) throws Exception {
    String toggle = "document.getElementById('all-topics').click()";
    browser.driver.executeScript(toggle);
    browser.waitForText("#no-groups", "The topic deleted has no group");
    browser.driver.executeScript(toggle);
  }

  private static void assertKeyCannotReverseItsFigure(Browser browser) {
    Object isLeftToRight =
        browser.driver.executeScript(
            """
            return import(new URL("panels.js", document.scripts[0].src)).then(({ createHotKeys }) => {
              const keys = [{ key: "a\\u2069\\u202eb", recordPercent: 12, leader: null }];
              const [item] = createHotKeys({ keys });
              document.getElementById("hot-keys").append(item);
              const [first, second] = [2, 3].map((offset) => {
                const range = document.createRange();
                range.setStart(item.childNodes[1], offset);
                range.setEnd(item.childNodes[1], offset + 1);
                return range.getBoundingClientRect().left;
              });
              return first < second;
            });
            """);
    assertThat(isLeftToRight).isEqualTo(true);
  }

  private static void assertFailureIsNotShownAsAnEmptyList(Browser browser) throws Exception {
    browser.waitForText("#no-groups", "No topic whose groups this page may list has a group");
    browser.driver.executeScript("window.fetch = () => Promise.reject(new Error('no network'))");
    browser.waitForText("#groups-error", "does not answer");
    assertThat(browser.findElement("#no-groups").isDisplayed()).isFalse();
    browser.driver.navigate().refresh();
  }
}
