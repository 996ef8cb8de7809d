// A line plot of the last minute.

const WINDOW_MS = 60_000;
// A line is broken where samples are further apart.
const MAX_GAP_MS = 5_000;
const HEIGHT = 170;
const MARGIN = {left: 48, right: 14, top: 8, bottom: 22};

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

function splitAtGaps(points) {
  const segments = [];
  points.forEach((point, index) => {
    if (point.value === null) return;
    const previous = points[index - 1];
    if (index === 0 || previous.value === null || point.time - previous.time > MAX_GAP_MS) segments.push([]);
    segments.at(-1).push(point);
  });
  return segments;
}

export class Plot {
  #container;
  #seriesByIndex = new Map();

  constructor(container) {
    this.#container = container;
    container.replaceChildren();
  }

  // `samples` has objects with the keys index, which selects the color, label and value. A null value is a gap.
  addSamples(samples) {
    const time = performance.now();
    for (const {index, label, value} of samples) {
      const points = this.#seriesByIndex.get(index)?.points ?? [];
      this.#seriesByIndex.set(index, {label, points: [...points, {time, value}]});
    }
    for (const series of this.#seriesByIndex.values()) {
      series.points = series.points.filter(point => time - point.time <= WINDOW_MS);
    }
    this.#drawPlot(time);
  }

  #drawPlot(now) {
    const width = this.#container.clientWidth;
    const values = [...this.#seriesByIndex.values()].flatMap(series => series.points.map(point => point.value));
    const maxValue = Math.max(1, ...values);
    const step = roundUpStep(maxValue / 4);
    const stepCount = Math.ceil(maxValue / step);
    const scaleTime = time => width - MARGIN.right - (now - time) / WINDOW_MS * (width - MARGIN.left - MARGIN.right);
    const scaleValue = value => HEIGHT - MARGIN.bottom - value / (step * stepCount) * (HEIGHT - MARGIN.top - MARGIN.bottom);

    const svg = createSvgElement("svg", {width, height: HEIGHT, role: "img"});
    for (let index = 0; index <= stepCount; ++index) {
      const y = scaleValue(index * step);
      svg.append(createSvgElement("line", {x1: MARGIN.left, x2: width - MARGIN.right, y1: y, y2: y}),
                 createSvgElement("text", {x: MARGIN.left - 8, y: y + 4, "text-anchor": "end"},
                                  (index * step).toLocaleString("en")));
    }
    for (let age = 0; age <= WINDOW_MS; age += WINDOW_MS / 4) {
      svg.append(createSvgElement("text", {x: scaleTime(now - age), y: HEIGHT - 5, "text-anchor": "middle"},
                                  age === 0 ? "now" : `−${age / 1000} s`));
    }
    const legend = Object.assign(document.createElement("div"), {className: "legend"});
    for (const [index, {label, points}] of this.#seriesByIndex) {
      const className = `series-${index}`;
      legend.append(Object.assign(document.createElement("span"), {className, textContent: label}));
      for (const segment of splitAtGaps(points)) {
        const line = segment.map(point => `${scaleTime(point.time)},${scaleValue(point.value)}`).join(" ");
        const base = [segment.at(-1), segment[0]].map(point => `${scaleTime(point.time)},${scaleValue(0)}`).join(" ");
        svg.append(createSvgElement("polygon", {class: className, points: `${line} ${base}`}),
                   createSvgElement("polyline", {class: className, points: line}));
      }
    }
    this.#container.replaceChildren(svg, legend);
  }
}
