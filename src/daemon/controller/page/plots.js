// Draws plots. Knows nothing about the fleet, and puts text into the page only as text.

const HEIGHT = 150;
const MARGIN = { left: 40, right: 16, top: 10, bottom: 20 };
const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

function shape(tag, attributes, ...children) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.append(...children);
  return made;
}

// A round number that is at least `value` and whose half is whole.
function ceiling(value) {
  const power = 10 ** Math.floor(Math.log10(Math.max(value, 1)));
  return [2, 4, 6, 8, 10].map((step) => step * power).find((top) => top >= value);
}

// Empty axes in `box`. Across, `x` takes 0 to 1, over which `labels` are spread. Up, `y` takes 0 to `highest`.
function axes(box, highest, labels) {
  const top = ceiling(highest);
  const width = box.clientWidth - MARGIN.left - MARGIN.right;
  const x = (fraction) => MARGIN.left + fraction * width;
  const y = (value) => MARGIN.top + (1 - value / top) * (HEIGHT - MARGIN.top - MARGIN.bottom);
  const svg = shape("svg", { role: "img", "aria-label": box.id });
  for (const value of [0, top / 2, top]) {
    svg.append(
      shape("line", { x1: x(0), x2: x(1), y1: y(value), y2: y(value) }),
      shape("text", { x: x(0) - 6, y: y(value) + 4, "text-anchor": "end" }, compact.format(value)));
  }
  labels.forEach((label, i) => svg.append(
    shape("text", { x: x(i / (labels.length - 1)), y: HEIGHT - 4, "text-anchor": "middle" }, label)));
  box.replaceChildren(svg);
  return { svg, x, y };
}

// One line for each of the samples' `keys`, in the CSS class of that name. `at` is in milliseconds.
export function plotHistory(box, samples, keys) {
  const now = samples.at(-1).at;
  const minutes = Math.max(1, Math.ceil((now - samples[0].at) / 60_000));
  const highest = Math.max(...samples.flatMap((sample) => keys.map((key) => sample[key])));
  const { svg, x, y } = axes(box, highest, [`−${minutes} min`, "now"]);
  for (const key of keys) {
    const points = samples.map((sample) => `${x(1 - (now - sample.at) / (minutes * 60_000))},${y(sample[key])}`);
    svg.append(shape("polyline", { class: key, points: [points[0], ...points].join(" ") }));
  }
  if (keys.length > 1) {
    const legend = keys.map((key) => element("span", { className: `key ${key}` }, key));
    box.append(element("p", { className: "note" }, ...legend));
  }
}

// `bars` are {value, className, title}.
export function plotBars(box, bars, labels) {
  const { svg, x, y } = axes(box, Math.max(...bars.map((bar) => bar.value)), labels);
  const width = Math.max(1, x(1 / bars.length) - x(0) - 1);
  bars.forEach(({ value, className, title }, i) => svg.append(shape(
    "rect", { class: className, x: x(i / bars.length), y: y(value), width, height: y(0) - y(value) },
    shape("title", {}, title))));
}

// One square for each of `kinds`, in the CSS colour variable of that name. Returns a function that gives the index of
// the square under a pointer event.
export function plotGrid(canvas, kinds) {
  const width = canvas.clientWidth;
  const side = Math.max(5, Math.min(24, Math.floor(Math.sqrt(width * 170 / kinds.length))));
  const columns = Math.max(1, Math.floor(width / side));
  canvas.width = width * devicePixelRatio;
  canvas.height = Math.ceil(kinds.length / columns) * side * devicePixelRatio;
  const style = getComputedStyle(canvas);
  const colours = new Map([...new Set(kinds)].map((kind) => [kind, style.getPropertyValue(`--${kind}`)]));
  const pen = canvas.getContext("2d");
  pen.scale(devicePixelRatio, devicePixelRatio);
  kinds.forEach((kind, i) => {
    pen.fillStyle = colours.get(kind);
    pen.fillRect((i % columns) * side, Math.floor(i / columns) * side, side - 1, side - 1);
  });
  return (event) => Math.floor(event.offsetY / side) * columns + Math.min(columns - 1, Math.floor(event.offsetX / side));
}
