// Line plots over time. A series has an index, which selects the color, a label, and points with a time in milliseconds
// and a value. A null value is a gap.

const HEIGHT = 170;
const MARGIN = {left: 48, right: 40, top: 8, bottom: 22};
const TICK_COUNT = 4;
const MIN_WIDE_PLOT_WIDTH = 520;
const LIVE_WINDOW_MS = 60_000;
// A live line is broken where samples are further apart.
const MAX_LIVE_GAP_MS = 5_000;

function createSvgElement(tag, attributes, text = "") {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.textContent = text;
  return element;
}

// Returns the lowest of 1, 2, 5, 10, 20 and so on, or of their tenths, that is at least `value`.
function roundUpStep(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * [1, 2, 5, 10].find(factor => factor * magnitude >= value);
}

function splitAtGaps(points, maxGapMs) {
  const segments = [];
  points.forEach((point, index) => {
    if (point.value === null) return;
    const previous = points[index - 1];
    if (index === 0 || previous.value === null || point.time - previous.time > maxGapMs) segments.push([]);
    segments.at(-1).push(point);
  });
  return segments;
}

export function drawPlot(container, allSeries, {startTime, endTime, formatTime, maxGapMs = Infinity}) {
  const width = container.clientWidth;
  const maxValue = Math.max(1, ...allSeries.flatMap(series => series.points.map(point => point.value)));
  const step = roundUpStep(maxValue / TICK_COUNT);
  const stepCount = Math.ceil(maxValue / step);
  const scaleTime = time => MARGIN.left + (time - startTime) / (endTime - startTime) * (width - MARGIN.left - MARGIN.right);
  const scaleValue = value => HEIGHT - MARGIN.bottom - value / (step * stepCount) * (HEIGHT - MARGIN.top - MARGIN.bottom);

  const svg = createSvgElement("svg", {width, height: HEIGHT, viewBox: `0 0 ${width} ${HEIGHT}`, role: "img"});
  for (let index = 0; index <= stepCount; ++index) {
    const y = scaleValue(index * step);
    svg.append(createSvgElement("line", {x1: MARGIN.left, x2: width - MARGIN.right, y1: y, y2: y}),
               createSvgElement("text", {x: MARGIN.left - 8, y: y + 4, "text-anchor": "end"},
                                (index * step).toLocaleString("en")));
  }
  const timeTickCount = width < MIN_WIDE_PLOT_WIDTH ? TICK_COUNT / 2 : TICK_COUNT;
  for (let index = 0; index <= timeTickCount; ++index) {
    const time = startTime + index / timeTickCount * (endTime - startTime);
    svg.append(createSvgElement("text", {x: scaleTime(time), y: HEIGHT - 5, "text-anchor": "middle"}, formatTime(time)));
  }
  const legend = Object.assign(document.createElement("div"), {className: "legend"});
  for (const {index, label, points} of allSeries) {
    const className = `series-${index}`;
    legend.append(Object.assign(document.createElement("span"), {className, textContent: label}));
    for (const segment of splitAtGaps(points, maxGapMs)) {
      // The first point is there twice, so that a single one is drawn as a dot.
      const line = [segment[0], ...segment].map(point => `${scaleTime(point.time)},${scaleValue(point.value)}`).join(" ");
      const base = [segment.at(-1), segment[0]].map(point => `${scaleTime(point.time)},${scaleValue(0)}`).join(" ");
      svg.append(createSvgElement("polygon", {class: className, points: `${line} ${base}`}),
                 createSvgElement("polyline", {class: className, points: line}));
    }
  }
  container.replaceChildren(svg, legend);
}

// A plot of the last minute.
export class LivePlot {
  #container;
  #seriesByIndex = new Map();

  constructor(container) {
    this.#container = container;
    container.replaceChildren();
  }

  // `samples` has objects with the keys index, label and value.
  addSamples(samples) {
    const now = Math.round(performance.now());
    for (const {index, label, value} of samples) {
      const points = this.#seriesByIndex.get(index)?.points ?? [];
      this.#seriesByIndex.set(index, {index, label, points: [...points, {time: now, value}]});
    }
    for (const series of this.#seriesByIndex.values()) {
      series.points = series.points.filter(point => now - point.time <= LIVE_WINDOW_MS);
    }
    drawPlot(this.#container, [...this.#seriesByIndex.values()], {
      startTime: now - LIVE_WINDOW_MS, endTime: now, maxGapMs: MAX_LIVE_GAP_MS,
      formatTime: time => time === now ? "now" : `−${(now - time) / 1000} s`});
  }
}
