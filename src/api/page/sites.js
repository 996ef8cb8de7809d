// The lists of all sites and channels, and one site's outages.

import {createElement, getElement, updateChildren, updateTable} from "./dom.js";
import {STATE_COLUMN, SUBSCRIBER_COLUMN, createLink, createState, formatNumber, formatSince, formatTime,
        numberColumn, textColumn} from "./format.js";

export const PAGE_SIZE = 100;
export const LIST_STATES = {
  sites: ["offline", "online", "restricted", "suspended", "new", "unknown"],
  channels: ["down", "up", "off", "unknown"],
};

const createChannelStates = site => createElement("span", "states", ...site.channels.map(channel =>
  createElement("span", `state ${channel.state}`, `${channel.interface} ${channel.state}`)));

const LABELS_COLUMN = {
  title: "Labels",
  className: "wide text",
  render: row => Object.entries(row.labels).map(([key, value]) => `${key}=${value}`).join(", ") || "–",
};

const LIST_COLUMNS = {
  sites: [
    SUBSCRIBER_COLUMN,
    {title: "State", render: site => createElement("span", "states", createState(site.state), site.restricted ? createState("restricted") : "")},
    {title: "Offline since", className: "wide", render: site => formatSince(site.offline_since)},
    {title: "Channels", className: "wide", render: createChannelStates}, LABELS_COLUMN],
  channels: [
    SUBSCRIBER_COLUMN, STATE_COLUMN, textColumn("Channel", "interface"), textColumn("Kind", "kind"), textColumn("Carrier", "carrier"),
    {title: "Cause", render: channel => channel.failure?.replaceAll("_", " ") ?? "–"},
    {title: "Down since", className: "wide", render: channel => formatSince(channel.down_since)}, LABELS_COLUMN],
};

// `parameters` are those of the page's link.
export function renderList(parameters, result) {
  const view = parameters.get("view");
  const rows = result[view];
  const offset = Number(parameters.get("offset"));
  const createPageLink = (text, newOffset) => createLink({...Object.fromEntries(parameters), offset: newOffset}, text);
  const rangeText = rows.length > 0 && rows.length < result.match_count ? `${offset + 1} to ${offset + rows.length} of ` : "";
  updateChildren(getElement("list-summary"), createElement("b", "", `${rangeText}${formatNumber(result.match_count)} ${view}`),
                 offset > 0 ? createPageLink("Previous", Math.max(offset - PAGE_SIZE, 0)) : "",
                 offset + rows.length < result.match_count ? createPageLink("Next", offset + PAGE_SIZE) : "");
  updateTable("list", rows, LIST_COLUMNS[view], row => `${row.id} ${row.index}`);
}

export function renderCarriers(carriers) {
  getElement("carrier-card").hidden = carriers.length === 0;
  const getName = row => [row.carrier, row.kind, row.interface].filter(Boolean).join(" ");
  const createDownLink = row => createLink({view: "channels", state: "down", carrier: row.carrier ?? "", kind: row.kind ?? ""},
                                           createElement("span", "state down", `${formatNumber(row.down)} down`));
  updateTable("carriers", carriers, [
    {title: "Channels", className: "title", render: getName}, numberColumn("Sites", "sites"),
    {title: "State", className: "number", render: row => row.down > 0 ? createDownLink(row) : createState("up")}], getName);
}

function createOutageMark(event, {startTime, endTime}) {
  const scaleTime = time => 100 * (Math.min(Math.max(time, startTime), endTime) - startTime) / (endTime - startTime);
  const [left, right] = [scaleTime(new Date(event.start)), scaleTime(event.end === null ? endTime : new Date(event.end))];
  const mark = Object.assign(createElement("span", event.count > 1 ? "mark repeated" : "mark"), {title: event.message});
  mark.style.right = `${100 - right}%`;
  mark.style.width = `${right - left}%`;
  return mark;
}

// `interfaces` are the site's present channels. `period` has startTime and endTime, in milliseconds since 1970.
export function renderOutages(allEvents, interfaces, period) {
  const events = allEvents.filter(event => new Date(event.start) <= period.endTime && (event.end === null || new Date(event.end) >= period.startTime));
  const names = new Set([null, ...interfaces, ...events.map(event => event.interface)]);
  updateChildren(getElement("timeline"), ...[...names].flatMap(name => [
    createElement("span", "", name ?? "Whole site"),
    createElement("span", "track", ...events.filter(event => event.interface === name).map(event => createOutageMark(event, period)))]),
    createElement("span", ""),
    createElement("small", "axis", ...[period.startTime, period.endTime].map(time => createElement("span", "", formatTime(time)))));
  getElement("no-events").hidden = events.length > 0;
  getElement("events").hidden = events.length === 0;
  updateTable("events", events, [
    {title: "Outage", className: "title wide text", render: event => createElement("span", event.end === null ? "open-outage" : "", event.message)},
    {title: "Start", render: event => formatTime(event.start)},
    {title: "Cause", render: event => event.cause?.replaceAll("_", " ") ?? "–"}], event => `${event.interface} ${event.start}`);
}

export function renderSpeedTest({channels, warnings}) {
  updateChildren(getElement("speed-status"), warnings.join(". "));
  updateTable("speeds", channels, [
    {...textColumn("Channel", "interface"), className: "title"}, STATE_COLUMN, numberColumn("Down Mbit/s", "down_mbps", 1),
    numberColumn("Up Mbit/s", "up_mbps", 1), numberColumn("RTT ms", "rtt_ms", 1), numberColumn("Sent MB", "sent_mb", 1)],
    channel => channel.index);
}
