// @ts-check
// The counters, brokers and groups. Names come from users, so they enter the page only as text nodes.

/** @import {Cluster, Delays, Finding, Group, Health, HotKeys, KeySpace} from "./api.js" */
import { formatCount, formatSeconds, getBrokerColor } from "./format.js";

/** The lag that fills a meter, unless a group has more. */
const MIN_FULL_METER_SECONDS = 10;

/** Groups with less lag stay in name order, so that their rows do not change places. */
const MIN_RANKED_LAG_SECONDS = 3;

/** The commands can give up records, and most waits end by themselves within seconds. */
const LOST_DISK_NOTE =
  " If this lasts and a disk will not return, 'rangelog cluster status' names the next step.";

const CAUSE_NAMES = {
  pause: "Process paused",
  cpu: "CPU saturated",
  disk: "Slow disk",
  network: "Slow network",
};

/**
 * @template {keyof HTMLElementTagNameMap} T
 * @param {T} tagName
 * @param {(Node | string)[]} children
 */
function createElement(tagName, ...children) {
  const element = document.createElement(tagName);
  element.append(...children);
  return element;
}

/**
 * @param {KeySpace} keySpace
 * @param {boolean} isZoomed the rate then covers only the visible keys, and is an estimate
 */
export function createCounters(keySpace, isZoomed) {
  const totalRate = keySpace.recordsPerSecond.reduce((sum, rate) => sum + rate);
  // Rates are measured per range, and one key of a range can have all of its records.
  const isWithinRange = isZoomed && (keySpace.rangeCounts.at(-1) ?? 0) < 2;
  const counters = {
    [isZoomed ? "Estimated records/s in view" : "Records/s"]:
      keySpace.ratesPending || isWithinRange ? null : totalRate,
    Ranges: keySpace.rangeCount,
    Splits: keySpace.splitCount,
    Merges: keySpace.mergeCount,
    Handoffs: keySpace.handoffCount,
    Recoveries: keySpace.recoveryCount,
  };
  return Object.entries(counters).map(([name, value]) =>
    createElement(
      "div",
      createElement("dt", name),
      createElement("dd", value === null ? "unknown" : formatCount(value)),
    ),
  );
}

/** @param {Health} health */
export function formatHealth({
  health,
  unacknowledgedLoss,
  restorePointAgeSeconds,
  repairRemainingSeconds,
}) {
  const subject = unacknowledgedLoss ? "remaining data" : "data";
  return [
    unacknowledgedLoss ? `Records may have been lost, and ${unacknowledgedLoss}. ` : "",
    health === "ok"
      ? `All ${subject} is available and fully replicated.`
      : `The cluster's state is ${health}.`,
    repairRemainingSeconds === undefined
      ? ""
      : ` Repair needs about ${formatSeconds(repairRemainingSeconds)} more.`,
    restorePointAgeSeconds === undefined
      ? ""
      : ` The backup is ${formatSeconds(restorePointAgeSeconds)} old.`,
  ].join("");
}

/**
 * Returns one list item per state and cause, with all that it affects.
 * @param {Health} health
 */
export function createFindings(health) {
  const findingsByState = {
    Unavailable: health.unavailable,
    "At risk": health.underReplicated,
    Low: health.lowResources,
    Degraded: health.degraded,
  };
  return Object.entries(findingsByState).flatMap(([state, findings]) =>
    [...Map.groupBy(findings, formatCause)].map(([cause, causeFindings]) =>
      createElement(
        "li",
        `${state}${cause}: ${formatSubjects(causeFindings)}.`,
        causeFindings.some((finding) => finding.commandsIfLost.length > 0) ? LOST_DISK_NOTE : "",
      ),
    ),
  );
}

/**
 * Returns one list item per warning of the placement planner, and per recent move.
 * @param {Health} health
 */
export function createPlacementItems({ loadWarnings, recentMoves }) {
  return [
    ...loadWarnings.map(({ warning }) => `Load: ${warning}.`),
    ...recentMoves.map(
      ({ ageSeconds, move }) => `Moved ${formatSeconds(ageSeconds)} ago: ${move}.`,
    ),
  ].map((text) => createElement("li", text));
}

/**
 * Subjects with the same topics share one list of them.
 * @param {Finding[]} findings
 */
function formatSubjects(findings) {
  const subjects = Map.groupBy(findings, (finding) => finding.subject);
  return [...Map.groupBy(subjects, ([, subjectFindings]) => formatTopics(subjectFindings))]
    .map(([topics, entries]) => entries.map(([subject]) => subject).join(" and ") + topics)
    .join("; ");
}

/** @param {Finding[]} findings */
function formatTopics(findings) {
  const topics = [...new Set(findings.flatMap((finding) => finding.topic || []))].sort();
  if (topics.length < 2) {
    return topics.length === 0 ? "" : ` of topic ${topics[0]}`;
  }
  return ` of ${topics.length} topics (${topics.join(", ")})`;
}

/** @param {Finding} finding */
function formatCause({ missingBrokers, error }) {
  const brokers =
    missingBrokers.length > 0 ? ` because of broker ${missingBrokers.join(", ")}` : "";
  return error ? `${brokers} (${error})` : brokers;
}

/**
 * Returns links to the other running brokers. There are none unless this page has its broker's own
 * address, which it lacks behind a proxy.
 * @param {Cluster} cluster
 * @param {string} pageUrl
 */
export function createConsoleLinks({ brokers }, pageUrl) {
  const { protocol, origin, hash } = new URL(pageUrl);
  const links = brokers
    .filter(({ alive, httpPort }) => alive && httpPort)
    .map(({ id, address, httpPort }) => {
      const href = `${protocol}//${address.replace(/\d+$/, String(httpPort))}/${hash}`;
      return Object.assign(createElement("a", `Broker ${id}`), { href });
    });
  const ownOrigins = [origin, origin.replace("//localhost:", "//127.0.0.1:")];
  const otherLinks = links.filter((link) => !ownOrigins.includes(link.origin));
  return otherLinks.length < links.length ? otherLinks : [];
}

/** @param {string} text */
function createWarning(text) {
  return Object.assign(createElement("div", text), { className: "warning" });
}

/** @param {Delays} delays */
function formatDelays(delays) {
  const { mainCause, slowPeers } = delays;
  const peers = slowPeers.length > 0 ? ` to broker ${slowPeers.join(", ")}` : "";
  return `${CAUSE_NAMES[mainCause]}${peers}: ${formatCount(delays[`${mainCause}Millis`])} ms`;
}

/** @param {HotKeys} hotKeys */
export function createHotKeys({ keys }) {
  return keys.map(({ key, keyBase64, recordPercent, leader }) =>
    createElement(
      "li",
      createElement("code", key ?? `${keyBase64} (Base64)`),
      `: ${recordPercent}% of the records`,
      leader === null ? "" : `, led by broker ${leader}`,
    ),
  );
}

/**
 * @param {string} release
 * @param {string} featureVersion
 */
function describeRelease(release, featureVersion) {
  const suffix = release === featureVersion ? "" : `, features of ${featureVersion}`;
  return release === "unknown" ? [] : [createElement("div", `Release ${release}${suffix}`)];
}

/** @param {Cluster} cluster */
export function createRacks(cluster) {
  const maxRate = Math.max(1, ...cluster.brokers.map((broker) => broker.recordsPerSecond));
  const racks = [...Map.groupBy(cluster.brokers, (broker) => broker.rack)];
  racks.sort(([left], [right]) => left.localeCompare(right, "en", { numeric: true }));
  return racks.map(([rack, brokers]) => {
    const aliveCount = brokers.filter((broker) => broker.alive).length;
    const column = createElement(
      "div",
      createElement("h3", `${rack} · ${aliveCount} of ${brokers.length} up`),
    );
    for (const broker of brokers) {
      const card = createElement(
        "div",
        createElement("strong", `Broker ${broker.id}`),
        broker.alive ? "up" : "down",
        broker.mode === "active" ? "" : `, ${broker.mode}`,
        broker.recordsPerSecond === maxRate ? ", busiest" : "",
        createElement("div", broker.address),
        ...describeRelease(broker.release, cluster.featureVersion),
        createElement("div", `Leads ${formatCount(broker.recordsPerSecond)} records/s`),
        ...cluster.delays
          .filter((delays) => delays.broker === broker.id)
          .map((delays) => createWarning(formatDelays(delays))),
      );
      card.className = broker.alive ? "broker" : "broker down";
      card.style.setProperty("--color", getBrokerColor(broker.id));
      column.append(card);
    }
    return column;
  });
}

/**
 * Returns the table rows, with the highest lag first, and the unmeasured ones last.
 * @param {Group[]} groups
 * @param {boolean} includeTopic
 */
export function createGroupRows(groups, includeTopic) {
  const maxLagSeconds = Math.max(
    MIN_FULL_METER_SECONDS,
    ...groups.filter(isMeasured).map((group) => group.lagSeconds),
  );
  return groups
    .toSorted((left, right) => getRank(right) - getRank(left))
    .map((group) =>
      createElement(
        "tr",
        createElement("td", includeTopic ? `${group.topic} / ${group.name}` : group.name),
        createElement(
          "td",
          `${group.workerCount}${group.state === "rebalancing" ? ", rebalancing" : ""}`,
          group.stuckWorker === null ? "" : createWarning(`Stuck: ${group.stuckWorker}`),
        ),
        createElement(
          "td",
          Object.assign(createElement("meter"), {
            hidden: group.state !== "expired" && !isMeasured(group),
            max: maxLagSeconds,
            low: MIN_RANKED_LAG_SECONDS,
            optimum: 0,
            value: group.state === "expired" ? maxLagSeconds : group.lagSeconds,
          }),
        ),
        createElement("td", formatLag(group)),
        createExpiryCell(group),
      ),
    );
}

/**
 * The oldest unread record of an expired group is deleted, so nothing bounds its age. If some keys
 * do not answer, the bound can be the whole retention of a group that has no lag.
 * @param {Group} group
 */
function isMeasured({ state, lagExact, lagSeconds }) {
  return state !== "expired" && (lagExact || lagSeconds <= MIN_RANKED_LAG_SECONDS);
}

/** @param {Group} group */
function getRank(group) {
  if (group.state === "expired") {
    return Number.MAX_VALUE;
  }
  return isMeasured(group) ? Math.max(MIN_RANKED_LAG_SECONDS, group.lagSeconds) : 0;
}

/** @param {Group} group */
function formatLag(group) {
  const prefix = group.lagExact ? "" : "≤ ";
  return isMeasured(group) ? prefix + formatSeconds(group.lagSeconds) : "unknown";
}

/** @param {Group} group */
function createExpiryCell({ state, expiresInSeconds }) {
  if (state === "expired") {
    return Object.assign(createElement("td", "expired"), { className: "error" });
  }
  // New records can fill a size limit at any moment.
  if (expiresInSeconds === 0) {
    return createElement("td", "any time");
  }
  return createElement("td", expiresInSeconds === null ? "–" : formatSeconds(expiresInSeconds));
}
