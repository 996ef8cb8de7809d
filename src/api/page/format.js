// How values and table cells appear.

import {createElement} from "./dom.js";

export function formatNumber(value, digitCount = 0) {
  return value?.toLocaleString("en", {minimumFractionDigits: digitCount, maximumFractionDigits: digitCount}) ?? "–";
}

export function formatRate(mbps) {
  if (mbps === undefined || mbps === null) return "unknown";
  return mbps >= 1000 ? `${formatNumber(mbps / 1000, 2)} Gbit/s` : `${formatNumber(mbps, 1)} Mbit/s`;
}

export function formatDuration(seconds) {
  if (seconds < 120) return `${formatNumber(Math.max(seconds, 0))} s`;
  if (seconds < 7200) return `${formatNumber(seconds / 60)} min`;
  return seconds < 172_800 ? `${formatNumber(seconds / 3600)} h` : `${formatNumber(seconds / 86_400)} d`;
}

export const formatAge = seconds => `${formatDuration(seconds)} ago`;

// In the browser's time zone.
export const formatTime = time =>
  new Date(time).toLocaleString("en-GB", {day: "numeric", month: "short", hour: "2-digit", minute: "2-digit"});

export const formatSince = time => time === null ? "–" : `${formatTime(time)} (${formatDuration((Date.now() - new Date(time)) / 1000)})`;

export const createLink = (parameters, ...children) =>
  Object.assign(createElement("a", "", ...children), {href: `#${new URLSearchParams(parameters)}`});

export const createState = state => createElement("span", `state ${state}`, state.replaceAll("_", " "));

export const textColumn = (title, key) => ({title, render: row => row[key] ?? "–"});
export const countColumn = (title, key) => ({title, className: "number", render: row => formatNumber(row[key]?.length)});
export const numberColumn = (title, key, digitCount) => ({title, className: "number", render: row => formatNumber(row[key], digitCount)});
export const STATE_COLUMN = {title: "State", render: row => createState(row.state)};
export const SUBSCRIBER_COLUMN = {
  title: "Subscriber",
  className: "title",
  render: row => createLink({bundle: row.id}, row.name ?? row.id),
};
