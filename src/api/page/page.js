import {createElement, getElement, updateChildren, updateTable} from "./dom.js";
import {Feed, fetchJson} from "./feed.js";
import {STATE_COLUMN, SUBSCRIBER_COLUMN, countColumn, createLink, createState, formatAge, formatNumber, formatRate, formatSince,
        formatTime, numberColumn, textColumn} from "./format.js";
import {LivePlot, drawPlot} from "./plot.js";
import {LIST_STATES, PAGE_SIZE, renderCarriers, renderList, renderOutages, renderSpeedTest} from "./sites.js";

const GROUP_INTERVAL_MS = 2000;
const BUNDLE_INTERVAL_MS = 1000;
const HISTORY_INTERVAL_MS = 60_000;
const LIST_INTERVAL_MS = 3000;
const SEARCH_DELAY_MS = 150;
const RANGE_HOURS = {"1h": 1, "24h": 24, "7d": 7 * 24, "30d": 30 * 24};
const FILTER_KEYS = ["state", "kind", "carrier", "label"];
// The page's link has the value of each of these fields, by key.
const FIELD_IDS = {search: "search", range: "history-range", ...Object.fromEntries(FILTER_KEYS.map(key => [key, `filter-${key}`]))};
// The failure of one of these feeds appears in its own list, and not at the top of the page.
const FAILURE_LIST_IDS = {"history-view": "history-failure", "event-view": "event-failure", "list-view": "list-failure"};
const CHANNEL_PLOT_KEYS = ["down_mbps", "up_mbps", "rtt_ms", "loss_percent"];
const HISTORY_PLOT_KEYS = ["up_percent", "rate_mbps", ...CHANNEL_PLOT_KEYS];

// The running feeds, by the id of the element that shows each.
const feeds = new Map();
let health = null;
// Of the bundle that is shown.
let currentChannels = [];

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

const LEDGER_STATE_COLUMN = {...STATE_COLUMN, className: "from-ledger"};
const NAME_COLUMN = {...textColumn("Name", "name"), className: "title"};
const OWNER_COLUMN = {...textColumn("Owner", "owner"), className: "from-ledger"};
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
    if (failure !== null && !(id in FAILURE_LIST_IDS)) failures.push(failure);
  }
  for (const [id, listId] of Object.entries(FAILURE_LIST_IDS)) {
    const failure = feeds.get(id)?.getFailure();
    updateList(listId, failure ? [{message: failure.cause}] : []);
  }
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

function createOutageLink({subject, carrier, kind, interface: name, region, since, down, sites}) {
  const filter = carrier || kind || name ? {view: "channels", state: "down", carrier: carrier ?? "", kind: kind ?? ""} : {view: "sites", state: "offline"};
  return createLink({...filter, label: region === null ? "" : `region=${region}`},
                    `Outage${subject && `: ${subject}`}, at ${formatNumber(down)} of ${formatNumber(sites)} sites since about ${formatTime(since)}`);
}

function renderHealth(newHealth) {
  health = newHealth;
  const {bundles, capacity, servers, gateways, shards, ledger} = health;
  const problems = health.problems.filter(({code}) => code !== "carrier_outage" && code !== "sites_offline");
  updateList("problems", problems.map(({severity, message}) => ({className: severity, message})));
  updateList("common-outages", (health.common_outages ?? []).map(outage => ({className: "critical", message: createOutageLink(outage)})));
  renderCarriers(health.carriers ?? []);
  const ledgerTile = createTile("Ledger members", `${ledger.ready} of ${ledger.total}`, `${ledger.tolerated_failures} more may fail`);
  // Without any answer from the ledger, the group is unknown.
  if (bundles === undefined) {
    const labels = ["Active bundles", "Spare capacity", "Servers ready", "Gateways ready"];
    return updateChildren(getElement("health-tiles"), ...labels.map(label => createTile(label, "unknown", "")), ledgerTile);
  }
  const otherStates = [...["unknown", "disconnected"].filter(state => bundles[state] > 0), "orphaned", "offline"];
  const groupTiles = [
    createTile("Active bundles", bundles.active === 0 && bundles.unknown > 0 ? "unknown" : formatNumber(bundles.active),
               createLink({view: "sites", state: "offline"}, otherStates.map(state => `${formatNumber(bundles[state])} ${state}`).join(", "))),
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
    NAME_COLUMN, LEDGER_STATE_COLUMN, {title: "Owned bundles", className: "wide", render: createOwnershipBar},
    numberColumn("Channels", "channels"), numberColumn("Load %", "utilization_percent"), ...RATE_COLUMNS], getId);
  updateTable("busiest", overview.bundles, [SUBSCRIBER_COLUMN, OWNER_COLUMN, ...RATE_COLUMNS], getId);
  updateTable("gateways", overview.gateways, [
    NAME_COLUMN, STATE_COLUMN, countColumn("Shards", "shards"),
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

const formatBytes = bytes => bytes === undefined ? "unknown" : `${formatNumber(bytes / 1e9, 2)} GB`;
const formatChannel = channel => channel.interface ?? `channel ${channel.index}`;

function renderBundle(bundle, plots) {
  currentChannels = bundle.channels;
  // A plan is a whole number of kbit/s.
  const formatPlan = mbps => createElement(
    "span", "from-ledger", mbps === null ? "no rate plan" : `plan: ${mbps.toLocaleString("en", {maximumFractionDigits: 3})} Mbit/s`);
  updateChildren(getElement("bundle-title"), bundle.name, createElement("span", "from-ledger", createState(bundle.state)),
                 bundle.restricted ? createElement("span", "from-ledger", createState("restricted")) : "");
  getElement("offline-since").hidden = bundle.offline_since === null;
  updateChildren(getElement("offline-since"), `Offline since ${formatSince(bundle.offline_since)}`);
  updateChildren(getElement("bundle-summary"), [
    `id ${bundle.id}`, bundle.address, bundle.ipv6_prefix, bundle.agent_version && `agent ${bundle.agent_version}`,
    bundle.profile && `profile ${bundle.profile}: ${bundle.profile_state}`,
    ...Object.entries(bundle.labels).map(([key, value]) => `${key}=${value}`)].filter(Boolean).join(" · "));
  updateList("diagnosis", bundle.diagnosis);
  updateChildren(getElement("bundle-tiles"),
    createTile("Downstream", formatRate(bundle.traffic?.down_mbps), formatPlan(bundle.rate_plan.down_mbps)),
    createTile("Upstream", formatRate(bundle.traffic?.up_mbps), formatPlan(bundle.rate_plan.up_mbps)),
    markAsFromLedger(createTile("Owner", bundle.owner ?? "–", `epoch ${bundle.epoch}, through ${bundle.gateway ?? "no gateway"}`)),
    createLossTile("Packets lost down", bundle.down), createLossTile("Packets lost up", bundle.up),
    createTile("Usage down", formatBytes(bundle.down?.delivered_bytes), `${formatBytes(bundle.up?.delivered_bytes)} up, since it was added`),
    ...bundle.data_caps.map(cap => createTile(`Data cap of ${cap.interface}`, formatBytes(cap.used_bytes),
                                              `of ${formatBytes(cap.quota_bytes)}, ${cap.state.replaceAll("_", " ")}`)));
  getElement("live-view").hidden = bundle.channels.length === 0;
  for (const [key, plot] of plots) {
    plot.addSamples(bundle.channels.map(channel =>
      ({index: channel.index, label: formatChannel(channel), value: channel.state === "up" ? channel[key] : null})));
  }
  updateTable("channels", bundle.channels, [
    {title: "Channel", className: "title", render: channel => createElement("b", `series-${channel.index}`, `● ${formatChannel(channel)}`)}, STATE_COLUMN,
    textColumn("Transport", "transport"),
    textColumn("Policy", "policy"), textColumn("Enters at", "server"), textColumn("Return path", "return_path"),
    textColumn("Site address", "site_address"), numberColumn("RTT ms", "rtt_ms", 1), numberColumn("Down loss %", "loss_percent", 1),
    CAPACITY_COLUMN, ...RATE_COLUMNS, {title: "Carrier", className: "text", render: channel => [channel.carrier, channel.kind].filter(Boolean).join(" ") || "–"}],
    channel => channel.index);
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
  const axis = {startTime: 1000 * (times[0] - stepS), endTime: 1000 * times.at(-1), formatTime};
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

const getParameters = () => new URLSearchParams(location.hash.slice(1));

// An empty value removes its key. The browser's history gets no further entry.
function storeParameters(values) {
  const parameters = getParameters();
  for (const [key, value] of Object.entries(values)) value ? parameters.set(key, value) : parameters.delete(key);
  history.replaceState(null, "", location.href.split("#")[0] + `#${parameters}`);
}

// The fields have local times, and the link has UTC. toJSON() gives null for a time that Date cannot represent, and the
// server then names the invalid text.
const readTimeField = id => getElement(id).value && (new Date(getElement(id).value).toJSON() ?? getElement(id).value);

function writeTimeField(id, text) {
  const time = new Date(text ?? NaN);
  getElement(id).value = new Date(time - 60_000 * time.getTimezoneOffset()).toJSON()?.slice(0, 16) ?? "";
}

function getOutagePeriod(parameters) {
  const [startTime, endTime] = [Date.parse(parameters.get("from")), Date.parse(parameters.get("to")) || Date.now()];
  if (parameters.get("range") === "custom" && startTime < endTime) return {startTime, endTime};
  return {startTime: Date.now() - 3_600_000 * (RANGE_HOURS[parameters.get("range")] ?? RANGE_HOURS["30d"]), endTime: Date.now()};
}

const getSitePath = () => `v1/sites/${encodeURIComponent(getParameters().get("bundle"))}`;

function showHistory() {
  const parameters = getParameters();
  closeView("history-view");
  const range = parameters.get("range");
  getElement("custom-range").hidden = range !== "custom";
  startFeed("event-view", `${getSitePath()}/events`, LIST_INTERVAL_MS, ({events}) =>
    renderOutages(events, currentChannels.map(channel => channel.interface).filter(Boolean), getOutagePeriod(parameters)));
  const [from, to] = range === "custom" ? [parameters.get("from"), parameters.get("to") ?? "now"] : [range, "now"];
  if (from) startFeed("history-view", `${getSitePath()}/history?${new URLSearchParams({from, to})}`, HISTORY_INTERVAL_MS, renderHistory);
}

function showList(delayMs) {
  const parameters = getParameters();
  const query = [...FILTER_KEYS, "offset"].map(key => [key, parameters.get(key)]).filter(([, value]) => value);
  let isFirstResult = true;
  startFeed("list-view", `v1/${parameters.get("view")}?${new URLSearchParams([...query, ["limit", PAGE_SIZE]])}`, LIST_INTERVAL_MS, result => {
    // The rows of another filter must not stay, even under the pointer.
    if (isFirstResult) getElement("list").replaceChildren();
    isFirstResult = false;
    renderList(parameters, result);
  }, delayMs);
}

function showSearch() {
  const text = (getParameters().get("search") ?? "").trim();
  if (text === "") return closeView("search-view");
  let isFirstResult = true;
  startFeed("search-view", `v1/search?text=${encodeURIComponent(text)}`, GROUP_INTERVAL_MS, result => {
    if (isFirstResult) getElement("search-results").replaceChildren();
    isFirstResult = false;
    renderSearch(text, result);
  }, SEARCH_DELAY_MS);
}

function showCurrentView() {
  const parameters = getParameters();
  const listView = Object.keys(LIST_STATES).find(name => name === parameters.get("view"));
  const view = parameters.has("bundle") ? "bundle" : listView ?? "group";
  for (const id of ["search-view", "group-view", "list-view", "bundle-view", "event-view", "history-view"]) closeView(id);
  for (const link of document.querySelectorAll("nav a")) link.classList.toggle("current", link.dataset.view === view);
  getElement("health-tiles").hidden = view !== "group";
  getElement("list-filter").hidden = view !== listView;
  getElement("filter-state").replaceChildren(new Option("Any", ""), ...(LIST_STATES[listView] ?? []).map(state => new Option(state)));
  for (const [key, id] of Object.entries(FIELD_IDS)) getElement(id).value = parameters.get(key) ?? "";
  for (const key of ["from", "to"]) writeTimeField(`history-${key}`, parameters.get(key));
  showSearch();
  if (view === "group") {
    const plot = new LivePlot(getElement("throughput-plot"));
    startFeed("group-view", "v1/overview", GROUP_INTERVAL_MS, data => renderOverview(data, plot));
  } else if (view === "bundle") {
    currentChannels = [];
    for (const id of ["speeds", "speed-status"]) getElement(id).replaceChildren();
    const plots = CHANNEL_PLOT_KEYS.map(key => [key, new LivePlot(getElement(`${key}-plot`))]);
    startFeed("bundle-view", getSitePath(), BUNDLE_INTERVAL_MS, data => renderBundle(data, plots));
    showHistory();
  } else {
    showList();
  }
}

async function runSpeedTest() {
  const [button, name] = [getElement("speed-button"), getElement("bundle-title").firstChild.data];
  const sitePath = getSitePath();
  button.disabled = true;
  updateChildren(getElement("speed-status"), "Testing. This takes about 10 s for each channel.");
  try {
    const result = await fetchJson(`v1/subscribers/${encodeURIComponent(name)}/speed-test`,
                                   {method: "POST", headers: {"Content-Type": "application/json"}, body: "{}"});
    if (getSitePath() === sitePath) renderSpeedTest(result);
  } catch (error) {
    if (getSitePath() === sitePath) updateChildren(getElement("speed-status"), `The test has failed: ${error.message}`);
  } finally {
    button.disabled = false;
  }
}

getElement("search").addEventListener("input", () => {
  storeParameters({search: getElement("search").value});
  showSearch();
});
getElement("list-filter").addEventListener("input", () => {
  storeParameters({offset: "", ...Object.fromEntries(FILTER_KEYS.map(key => [key, getElement(FIELD_IDS[key]).value.trim()]))});
  showList(SEARCH_DELAY_MS);
});
getElement("history-form").addEventListener("change", () => {
  const range = getElement("history-range").value;
  storeParameters({range, from: range === "custom" && readTimeField("history-from"), to: range === "custom" && readTimeField("history-to")});
  showHistory();
});
getElement("speed-button").addEventListener("click", runSpeedTest);
addEventListener("hashchange", showCurrentView);
startFeed("health-view", "v1/status", GROUP_INTERVAL_MS, renderHealth);
setInterval(renderWarnings, 500);
showCurrentView();
