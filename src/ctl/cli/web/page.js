import {createElement, getElement, updateChildren, updateTable} from "./dom.js";
import {Feed} from "./feed.js";
import {LivePlot, drawPlot} from "./plot.js";

const GROUP_INTERVAL_MS = 2000;
const BUNDLE_INTERVAL_MS = 1000;
const HISTORY_INTERVAL_MS = 60_000;
const SEARCH_DELAY_MS = 150;
const CHANNEL_PLOT_KEYS = ["down_mbps", "up_mbps", "rtt_ms", "loss_percent"];
const HISTORY_PLOT_KEYS = ["up_percent", "rate_mbps", ...CHANNEL_PLOT_KEYS];

// The running feeds, by the id of the element that shows each.
const feeds = new Map();
let health = null;
// Of the bundle that is shown.
let currentChannels = [];

function formatNumber(value, digitCount = 0) {
  return value?.toLocaleString("en", {minimumFractionDigits: digitCount, maximumFractionDigits: digitCount}) ?? "–";
}

function formatRate(mbps) {
  if (mbps === undefined || mbps === null) return "unknown";
  return mbps >= 1000 ? `${formatNumber(mbps / 1000, 2)} Gbit/s` : `${formatNumber(mbps, 1)} Mbit/s`;
}

function formatAge(seconds) {
  if (seconds < 120) return `${formatNumber(seconds)} s ago`;
  return seconds < 7200 ? `${formatNumber(seconds / 60)} min ago` : `${formatNumber(seconds / 3600)} h ago`;
}

const createState = state => createElement("span", `state ${state}`, state.replaceAll("_", " "));

function createOwnershipBar(server) {
  if (server.bundles === null) return "–";
  const filled = createElement("span", "");
  filled.style.width = `${100 * server.bundles / server.max_bundles}%`;
  return createElement("span", "", createElement("span", "bar", filled), formatNumber(server.bundles),
                       createElement("small", "", ` of ${formatNumber(server.max_bundles)}`));
}

function createTile(label, value, detail) {
  return createElement("div", "card tile", createElement("span", "muted", label), createElement("strong", "", value),
                       createElement("small", "", detail));
}

// The element turns grey while the copy of the ledger is old.
function markAsFromLedger(element) {
  element.classList.add("from-ledger");
  return element;
}

const textColumn = (title, key) => ({title, render: row => row[key] ?? "–"});
const countColumn = (title, key) => ({title, className: "number", render: row => formatNumber(row[key]?.length)});
const numberColumn = (title, key, digitCount) => ({title, className: "number", render: row => formatNumber(row[key], digitCount)});
const STATE_COLUMN = {title: "State", render: row => createState(row.state)};
const LEDGER_STATE_COLUMN = {...STATE_COLUMN, className: "from-ledger"};
const OWNER_COLUMN = {...textColumn("Owner", "owner"), className: "from-ledger"};
const SUBSCRIBER_COLUMN = {
  title: "Subscriber",
  render: row => Object.assign(createElement("a", "", row.name ?? row.id), {href: `#bundle=${row.id}`}),
};
// A channel that has never been full has no estimate.
const CAPACITY_COLUMN = {title: "Last down capacity Mbit/s", className: "number", render: row => formatNumber(row.rate_mbps || null, 1)};
const RATE_COLUMNS = [numberColumn("Down Mbit/s", "down_mbps", 1), numberColumn("Up Mbit/s", "up_mbps", 1)];

const getId = row => row.id;

function updateList(id, items) {
  updateChildren(getElement(id), ...items.map(({className, message}) => createElement("li", className ?? "", message)));
}

// Lists the group's problems, and greys out every part of the page whose feed has stopped updating.
function renderWarnings() {
  const items = [];
  const failures = [];
  for (const [id, feed] of feeds) {
    const failure = feed.getFailure();
    getElement(id).classList.toggle("stale", failure !== null);
    if (failure !== null && id !== "history-view") failures.push(failure);
  }
  const historyFailure = feeds.get("history-view")?.getFailure();
  updateList("history-failure", historyFailure ? [{message: historyFailure.cause}] : []);
  if (failures.length > 0) {
    const ages = failures.map(failure => failure.ageS).filter(age => age !== null);
    const ageText = ages.length > 0 ? ` The grey figures are from ${formatAge(Math.max(...ages))}.` : "";
    items.push({className: "critical", message: `The page is not updating: ${failures[0].cause}.${ageText}`});
  }
  const ledgerAge = health?.ledger.data_age_s ?? null;
  document.body.classList.toggle("stale-ledger", ledgerAge !== null);
  if (ledgerAge !== null) {
    items.push({className: "warning", message: `Owners, bundle states and the other grey values are from the ledger of ${formatAge(ledgerAge)}.`});
  }
  updateList("freshness", items);
}

function renderHealth(newHealth) {
  health = newHealth;
  const {bundles, capacity, servers, gateways, shards, ledger} = health;
  updateList("problems", health.problems.map(({severity, message}) => ({className: severity, message})));
  const ledgerTile = createTile("Ledger members", `${ledger.ready} of ${ledger.total}`, `${ledger.tolerated_failures} more may fail`);
  // Without any answer from the ledger, the group is unknown.
  if (bundles === undefined) {
    const labels = ["Active bundles", "Spare capacity", "Servers ready", "Gateways ready"];
    return updateChildren(getElement("health-tiles"), ...labels.map(label => createTile(label, "unknown", "")), ledgerTile);
  }
  const otherStates = [...["unknown", "disconnected"].filter(state => bundles[state] > 0), "orphaned", "offline"];
  const groupTiles = [
    createTile("Active bundles", bundles.active === 0 && bundles.unknown > 0 ? "unknown" : formatNumber(bundles.active),
               otherStates.map(state => `${formatNumber(bundles[state])} ${state}`).join(", ")),
    createTile("Spare capacity", formatNumber(capacity.spare_bundles), "further bundles"),
    createTile("Servers ready", `${servers.ready} of ${servers.total}`, `${capacity.tolerated_server_failures} more may fail`),
    createTile("Gateways ready", `${gateways.ready} of ${gateways.total}`, `${shards.served} of ${shards.total} shards served`)];
  updateChildren(getElement("health-tiles"), ...groupTiles.map(markAsFromLedger), ledgerTile);
}

function renderOverview(overview, plot) {
  const {total, measured_shards: measuredCount, total_shards: shardCount} = overview;
  const coverage = measuredCount > 0 && measuredCount < shardCount ? `only ${measuredCount} of ${shardCount} shards` : null;
  updateChildren(getElement("traffic-tiles"),
    createTile("Downstream", formatRate(total.down_mbps), coverage ?? "to the sites"),
    createTile("Upstream", formatRate(total.up_mbps), coverage ?? "to the core"),
    createTile("Lost packets/s", total.lost_pps === null ? "unknown" : formatNumber(total.lost_pps),
               coverage ?? `${formatNumber(total.dropped_pps)} dropped in queues`));
  plot.addSamples([{index: 0, label: "downstream", value: total.down_mbps}, {index: 1, label: "upstream", value: total.up_mbps}]);
  updateTable("servers", overview.servers, [
    textColumn("Name", "name"), LEDGER_STATE_COLUMN, {title: "Owned bundles", render: createOwnershipBar},
    numberColumn("Channels", "channels"), numberColumn("Load %", "utilization_percent"), ...RATE_COLUMNS], getId);
  updateTable("busiest", overview.bundles, [SUBSCRIBER_COLUMN, OWNER_COLUMN, ...RATE_COLUMNS], getId);
  updateTable("gateways", overview.gateways, [
    textColumn("Name", "name"), STATE_COLUMN, countColumn("Shards", "shards"),
    {...countColumn("Standby for", "standby_for"), className: "number from-ledger"}, numberColumn("Bundles", "bundles")], getId);
}

function createLossTile(label, counters) {
  const reasons = Object.entries(counters?.lost_packets_by_reason ?? {}).filter(([, count]) => count > 0);
  return createTile(label, formatNumber(counters?.lost_packets),
                    reasons.map(([reason, count]) => `${reason} ${formatNumber(count)}`).join(", ") ||
                      `${formatNumber(counters?.delivered_packets)} delivered`);
}

function formatBids(change) {
  return change.bids.map(bid => `${bid.server} ${bid.seed}/${formatNumber(bid.headroom_percent, 1)}%`).join(", ") || "–";
}

const formatChannel = channel => channel.interface ?? `channel ${channel.index}`;

function renderBundle(bundle, plots) {
  currentChannels = bundle.channels;
  // A plan is a whole number of kbit/s.
  const formatPlan = mbps => createElement(
    "span", "from-ledger", mbps === null ? "no rate plan" : `plan: ${mbps.toLocaleString("en", {maximumFractionDigits: 3})} Mbit/s`);
  updateChildren(getElement("bundle-title"), bundle.name, createElement("span", "from-ledger", createState(bundle.state)));
  updateChildren(getElement("bundle-summary"), [`id ${bundle.id}`, bundle.address, bundle.ipv6_prefix].filter(Boolean).join(" · "));
  updateList("diagnosis", bundle.diagnosis);
  updateChildren(getElement("bundle-tiles"),
    createTile("Downstream", formatRate(bundle.traffic?.down_mbps), formatPlan(bundle.rate_plan.down_mbps)),
    createTile("Upstream", formatRate(bundle.traffic?.up_mbps), formatPlan(bundle.rate_plan.up_mbps)),
    markAsFromLedger(createTile("Owner", bundle.owner ?? "–", `epoch ${bundle.epoch}, through ${bundle.gateway ?? "no gateway"}`)),
    createLossTile("Packets lost down", bundle.down), createLossTile("Packets lost up", bundle.up));
  for (const [key, plot] of plots) {
    plot.addSamples(bundle.channels.map(channel =>
      ({index: channel.index, label: formatChannel(channel), value: channel.state === "up" ? channel[key] : null})));
  }
  updateTable("channels", bundle.channels, [
    {title: "Channel", render: channel => createElement("b", `series-${channel.index}`, `● ${formatChannel(channel)}`)}, STATE_COLUMN,
    textColumn("Transport", "transport"),
    textColumn("Policy", "policy"), textColumn("Enters at", "server"), textColumn("Return path", "return_path"),
    textColumn("Site address", "site_address"), numberColumn("RTT ms", "rtt_ms", 1), numberColumn("Down loss %", "loss_percent", 1),
    CAPACITY_COLUMN, ...RATE_COLUMNS], channel => channel.index);
  updateTable("epochs", bundle.epochs, [
    textColumn("Epoch", "epoch"), {title: "Time", render: change => formatAge(change.age_s)}, textColumn("Reason", "reason"),
    textColumn("From", "previous_owner"), textColumn("To", "owner"), {title: "Best bids (seed/headroom)", render: formatBids}],
    change => `${change.epoch} ${change.reason}`);
  getElement("outage-card").hidden = bundle.gateway_outages.length === 0;
  updateTable("outages", bundle.gateway_outages, [
    textColumn("Gateway", "gateway"), textColumn("Start", "start"), textColumn("End", "end"),
    numberColumn("Duration ms", "duration_ms")], outage => outage.end ?? "open");
}

function renderHistory({times, step_s: stepS, channels}) {
  const emptyText = channels.length === 0 ? " There is no data: the bundle had no owner, or Prometheus did not scrape it." : "";
  updateChildren(getElement("history-summary"), `Each point is the mean over ${stepS / 60} min.${emptyText}`);
  const axis = {
    startTime: 1000 * (times[0] - stepS), endTime: 1000 * times.at(-1),
    formatTime: time => new Date(time).toLocaleString("en-GB", {day: "numeric", month: "short", hour: "2-digit", minute: "2-digit"})};
  for (const key of HISTORY_PLOT_KEYS) {
    drawPlot(getElement(`${key}-history`), channels.map(channel => ({
      index: channel.index,
      label: formatChannel(currentChannels.find(current => current.index === channel.index) ?? channel),
      points: channel[key].map((value, index) => ({time: 1000 * (times[index] - stepS / 2), value}))})), axis);
  }
}

function renderSearch(text, {match_count: matchCount, bundles}) {
  const cutText = bundles.length < matchCount ? `. Only the best ${bundles.length} are listed.` : "";
  updateChildren(getElement("search-title"), `Subscribers that match “${text}”: ${formatNumber(matchCount)}${cutText}`);
  updateTable("search-results", bundles, [
    SUBSCRIBER_COLUMN, STATE_COLUMN, textColumn("Owner", "owner"), textColumn("Address", "address"),
    textColumn("IPv6 prefix", "ipv6_prefix"), {title: "Routed prefixes", render: row => row.routed_prefixes.join(", ") || "–"}], getId);
}

function stopFeed(id) {
  feeds.get(id)?.stop();
  feeds.delete(id);
}

// The element appears with the first data.
function startFeed(id, path, intervalMs, render, delayMs) {
  stopFeed(id);
  feeds.set(id, new Feed(path, intervalMs, data => {
    getElement(id).hidden = false;
    render(data);
  }, delayMs));
}

function closeView(id) {
  stopFeed(id);
  getElement(id).hidden = true;
}

const getBundleId = () => new URLSearchParams(location.hash.slice(1)).get("bundle");

function showHistory() {
  closeView("history-view");
  const range = getElement("history-range").value;
  getElement("custom-range").hidden = range !== "custom";
  // toJSON() gives null for a time that Date cannot represent. The server then names the invalid text.
  const readTime = id => getElement(id).value && (new Date(getElement(id).value).toJSON() ?? getElement(id).value);
  const [from, to] = range === "custom" ? [readTime("history-from"), readTime("history-to") || "now"] : [range, "now"];
  if (from === "") return;
  startFeed("history-view", `api/history?${new URLSearchParams({id: getBundleId(), from, to})}`, HISTORY_INTERVAL_MS, renderHistory);
}

function showCurrentView() {
  getElement("search").value = "";
  for (const id of ["search-view", "group-view", "bundle-view"]) closeView(id);
  getElement("history-range").value = "";
  showHistory();
  const bundleId = getBundleId();
  getElement("health-tiles").hidden = bundleId !== null;
  if (bundleId === null) {
    const plot = new LivePlot(getElement("throughput-plot"));
    startFeed("group-view", "api/overview", GROUP_INTERVAL_MS, data => renderOverview(data, plot));
  } else {
    const plots = CHANNEL_PLOT_KEYS.map(key => [key, new LivePlot(getElement(`${key}-plot`))]);
    startFeed("bundle-view", `api/bundle?id=${encodeURIComponent(bundleId)}`, BUNDLE_INTERVAL_MS,
              data => renderBundle(data, plots));
  }
}

function searchSubscribers() {
  const text = getElement("search").value.trim();
  if (text === "") return closeView("search-view");
  let isFirstResult = true;
  startFeed("search-view", `api/search?text=${encodeURIComponent(text)}`, GROUP_INTERVAL_MS, result => {
    // The rows of another text must not stay, even under the pointer.
    if (isFirstResult) getElement("search-results").replaceChildren();
    isFirstResult = false;
    renderSearch(text, result);
  }, SEARCH_DELAY_MS);
}

getElement("search").addEventListener("input", searchSubscribers);
getElement("history-form").addEventListener("change", showHistory);
addEventListener("hashchange", showCurrentView);
startFeed("health-view", "api/health", GROUP_INTERVAL_MS, renderHealth);
setInterval(renderWarnings, 500);
showCurrentView();
