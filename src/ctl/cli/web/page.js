// Every value from the server enters the document as a text node, never as markup.

import {Plot} from "./plot.js";

const OVERVIEW_INTERVAL_MS = 2000;
const BUNDLE_INTERVAL_MS = 1000;
const SEARCH_DELAY_MS = 150;
const CHANNEL_PLOT_KEYS = ["down_mbps", "up_mbps", "rtt_ms", "loss_percent"];

const getElement = id => document.getElementById(id);

function createElement(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), {className});
  element.append(...children);
  return element;
}

function formatNumber(value, digitCount = 0) {
  return value?.toLocaleString("en", {minimumFractionDigits: digitCount, maximumFractionDigits: digitCount}) ?? "–";
}

function formatRate(mbps) {
  if (mbps === undefined) return "–";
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

const textColumn = (title, key) => ({title, render: row => row[key] ?? "–"});
const listColumn = (title, key) => ({title, render: row => row[key]?.join(", ") || "–"});
const numberColumn = (title, key, digitCount) => ({title, className: "number", render: row => formatNumber(row[key], digitCount)});
const STATE_COLUMN = {title: "State", render: row => createState(row.state)};
const SUBSCRIBER_COLUMN = {
  title: "Subscriber",
  render: row => Object.assign(createElement("a", "", row.name ?? row.id), {href: `#bundle=${row.id}`}),
};
const RATE_COLUMNS = [numberColumn("Down Mbit/s", "down_mbps", 1), numberColumn("Up Mbit/s", "up_mbps", 1)];

function renderTable(id, rows, columns) {
  const createRow = (tag, getContent) =>
    createElement("tr", "", ...columns.map(column => createElement(tag, column.className ?? "", getContent(column))));
  getElement(id).replaceChildren(createRow("th", column => column.title),
                                 ...rows.map(row => createRow("td", column => column.render(row))));
}

function renderList(id, messages) {
  getElement(id).replaceChildren(...messages.map(message => createElement("li", "", message)));
}

function renderOverview(overview, plot) {
  const {bundle_counts: counts, capacity, servers} = overview;
  const total = overview.has_rates ? overview.total : {};
  const readyCount = servers.filter(server => server.state === "ready").length;
  getElement("group-tiles").replaceChildren(
    createTile("Downstream", formatRate(total.down_mbps), `${formatRate(total.up_mbps)} upstream`),
    createTile("Active bundles", formatNumber(counts.active),
               `${formatNumber(counts.orphaned)} orphaned, ${formatNumber(counts.offline)} offline`),
    createTile("Servers ready", `${readyCount} of ${servers.length}`, `${capacity.tolerated_server_failures} more may fail`),
    createTile("Spare capacity", formatNumber(capacity.spare_bundles), "further bundles"),
    createTile("Lost packets/s", formatNumber(total.lost_pps), `${formatNumber(total.dropped_pps)} dropped in queues`));
  plot.addSamples(overview.has_rates ? [{index: 0, label: "downstream", value: total.down_mbps},
                                        {index: 1, label: "upstream", value: total.up_mbps}] : []);
  renderTable("servers", servers, [textColumn("Name", "name"), STATE_COLUMN, {title: "Owned bundles", render: createOwnershipBar},
                                   numberColumn("Channels", "channels"), numberColumn("Load %", "utilization_percent"),
                                   ...RATE_COLUMNS]);
  renderTable("busiest", overview.bundles, [SUBSCRIBER_COLUMN, textColumn("Owner", "owner"), ...RATE_COLUMNS]);
  renderTable("gateways", overview.gateways, [textColumn("Name", "name"), STATE_COLUMN, listColumn("Shards", "shards"),
                                              listColumn("Standby for", "standby_for"), numberColumn("Bundles", "bundles")]);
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

function renderBundle(bundle, plots) {
  const formatPlan = mbps => mbps === null ? "no rate plan" : `plan: ${formatRate(mbps)}`;
  getElement("bundle-title").replaceChildren(bundle.name, createState(bundle.state));
  getElement("bundle-summary").textContent = [`id ${bundle.id}`, bundle.address, bundle.ipv6_prefix].filter(Boolean).join(" · ");
  renderList("diagnosis", bundle.diagnosis.map(finding => finding.message));
  getElement("bundle-tiles").replaceChildren(
    createTile("Downstream", formatRate(bundle.traffic?.down_mbps), formatPlan(bundle.rate_plan.down_mbps)),
    createTile("Upstream", formatRate(bundle.traffic?.up_mbps), formatPlan(bundle.rate_plan.up_mbps)),
    createTile("Owner", bundle.owner ?? "–", `epoch ${bundle.epoch}, through ${bundle.gateway ?? "no gateway"}`),
    createLossTile("Packets lost down", bundle.down), createLossTile("Packets lost up", bundle.up));
  for (const [key, plot] of plots) {
    plot.addSamples(bundle.channels.map(channel => ({index: channel.index, label: `channel ${channel.index}`, value: channel[key]})));
  }
  renderTable("channels", bundle.channels, [
    {title: "Channel", render: channel => createElement("b", `series-${channel.index}`, `● ${channel.index}`)}, STATE_COLUMN,
    textColumn("Policy", "policy"), textColumn("Enters at", "server"), textColumn("Return path", "return_path"),
    textColumn("Site address", "site_address"), numberColumn("RTT ms", "rtt_ms", 1), numberColumn("Loss %", "loss_percent", 1),
    numberColumn("Capacity Mbit/s", "rate_mbps", 1), ...RATE_COLUMNS]);
  renderTable("epochs", bundle.epochs, [
    textColumn("Epoch", "epoch"), {title: "Time", render: change => formatAge(change.age_s)}, textColumn("Reason", "reason"),
    textColumn("From", "previous_owner"), textColumn("To", "owner"), {title: "Best bids (seed/headroom)", render: formatBids}]);
}

async function fetchJson(path, signal) {
  // A page address with a user and a password is not a valid base for fetch().
  const response = await fetch(new URL(path, location.origin + location.pathname), {signal});
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

const sleep = milliseconds => new Promise(resolve => setTimeout(resolve, milliseconds));

async function pollView(viewId, path, intervalMs, render, signal) {
  while (!signal.aborted) {
    try {
      const data = await fetchJson(path, signal);
      getElement(viewId).hidden = false;
      renderList("warnings", data.warnings);
      render(data);
    } catch (error) {
      if (!signal.aborted) renderList("warnings", [`The page is not updating: ${error.message}`]);
    }
    await sleep(intervalMs);
  }
}

let viewController = new AbortController();
let searchController = new AbortController();

function showCurrentView() {
  viewController.abort();
  viewController = new AbortController();
  closeSearch();
  for (const id of ["group-view", "bundle-view"]) getElement(id).hidden = true;
  const bundleId = new URLSearchParams(location.hash.slice(1)).get("bundle");
  if (bundleId === null) {
    const plot = new Plot(getElement("throughput-plot"));
    pollView("group-view", "api/overview", OVERVIEW_INTERVAL_MS, data => renderOverview(data, plot), viewController.signal);
  } else {
    const plots = CHANNEL_PLOT_KEYS.map(key => [key, new Plot(getElement(`${key}-plot`))]);
    pollView("bundle-view", `api/bundle?id=${encodeURIComponent(bundleId)}`, BUNDLE_INTERVAL_MS,
             data => renderBundle(data, plots), viewController.signal);
  }
}

function closeSearch() {
  searchController.abort();
  getElement("search").value = "";
  getElement("search-view").hidden = true;
}

async function searchSubscribers() {
  const text = getElement("search").value.trim();
  if (text === "") return closeSearch();
  searchController.abort();
  const {signal} = searchController = new AbortController();
  await sleep(SEARCH_DELAY_MS);
  try {
    const result = await fetchJson(`api/search?text=${encodeURIComponent(text)}`, signal);
    getElement("search-title").textContent = `Subscribers that match “${text}”: ${formatNumber(result.match_count)}`;
    renderTable("search-results", result.bundles, [SUBSCRIBER_COLUMN, STATE_COLUMN, textColumn("Owner", "owner"),
                                                   textColumn("Address", "address"), numberColumn("Epoch", "epoch")]);
    getElement("search-view").hidden = false;
  } catch (error) {
    if (!signal.aborted) renderList("warnings", [`The search failed: ${error.message}`]);
  }
}

getElement("search").addEventListener("input", searchSubscribers);
addEventListener("hashchange", showCurrentView);
showCurrentView();
