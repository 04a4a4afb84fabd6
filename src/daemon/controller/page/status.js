// Reads /v1/status over and over and shows it. The plots' history is kept here, so it starts when the page opens.

import { element, plotBars, plotGrid, plotHistory } from "./plots.js";

const REFRESH_MS = 1000;
const HISTORY_MS = 30 * 60_000;
const PROMISED_LAG_MS = 3000;
const MOST_ROWS = 100;
// At this many connections, a fair backend is 10% off its share by chance about once in 2,000 times.
const ENOUGH_CONNECTIONS = 1200;

const byId = (id) => document.getElementById(id);
const whole = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const sum = (items, value) => items.reduce((total, item) => total + (value(item) ?? 0), 0);

let status = null;
let history = [];
// For each backend that takes new connections: how many it has opened, and how many its weight was due.
let shares = new Map();
// The backends that have been seen out of service. Those that are active again show how far a deploy has come.
const rested = new Set();

function text(value) {
  if (value === null || value === undefined) return "–";
  if (typeof value === "boolean") return value ? "yes" : "no";
  if (typeof value === "number") return whole.format(value);
  return typeof value === "object" ? `${value.epoch}.${value.counter}` : value;
}

const isUnhealthy = (backend) => backend.health !== "up" && backend.health !== "unknown";
const isUnserved = (listener) => listener.open && listener.serving === 0;
const isTroubled = (balancer) => !balancer.up || !balancer.ready || balancer.lag_ms > PROMISED_LAG_MS;

function kindOf(backend) {
  if (isUnhealthy(backend)) return "unhealthy";
  if (backend.state === "active" && rested.has(backend.address)) return "rejoined";
  return backend.state === "draining" && backend.drained ? "drained" : backend.state;
}

// Adds up two values over each pool's backends. Returns what gives the ratio of those sums for a backend's pool.
function ratioInPool(backends, above, below) {
  const sums = new Map();
  for (const backend of backends) {
    const [top, bottom] = sums.get(backend.pool) ?? [0, 0];
    sums.set(backend.pool, [top + (above(backend) ?? 0), bottom + below(backend)]);
  }
  return (backend) => sums.get(backend.pool).reduce((top, bottom) => top / bottom);
}

// Shares out each pool's connections since the last answer among its backends that served throughout.
function countShares() {
  const serving = status.backends.filter((backend) => backend.state === "active" && backend.health === "up");
  const steady = serving.filter((backend) => backend.opened >= shares.get(backend.address)?.last);
  const fresh = (backend) => backend.opened - shares.get(backend.address).last;
  const perWeight = ratioInPool(steady, fresh, (backend) => backend.weight);
  const next = new Map(serving.map((backend) => [backend.address, { last: backend.opened, got: 0, due: 0 }]));
  for (const backend of steady) {
    const { got, due } = shares.get(backend.address);
    Object.assign(next.get(backend.address),
      { got: got + fresh(backend), due: due + perWeight(backend) * backend.weight });
  }
  shares = next;
}

function remember() {
  const at = performance.now();
  const count = (kind) => sum(status.backends, (backend) => kindOf(backend) === kind);
  const up = status.balancers.filter((balancer) => balancer.up);
  for (const backend of status.backends) if (backend.state !== "active") rested.add(backend.address);
  history = history.filter((sample) => at - sample.at < HISTORY_MS);
  history.push({
    at,
    ...spreadOfLoad(),
    draining: count("draining"),
    drained: count("drained"),
    leaving: count("leaving"),
    rejoined: count("rejoined"),
    unhealthy: count("unhealthy"),
    packets: sum(up, (balancer) => balancer.packets_per_s),
    drops: sum(up, (balancer) => balancer.drops_per_s),
  });
  countShares();
}

// The connections of the fullest backend, and of the median and emptiest active ones, in percent of their shares.
function spreadOfLoad() {
  const open = (backend) => (backend.health === "silent" ? 0 : backend.connections);
  const perWeight = ratioInPool(status.backends, open, (backend) => backend.weight);
  const percent = (backend) => 100 * backend.connections / backend.weight / perWeight(backend) || 0;
  const heard = status.backends.filter((backend) => backend.health !== "silent");
  const active = heard.filter((backend) => backend.state === "active").map(percent).sort((a, b) => a - b);
  return { fullest: Math.max(0, ...heard.map(percent)), median: active[active.length >> 1] ?? 0, emptiest: active[0] ?? 0 };
}

function showVerdict(problems) {
  byId("verdict").textContent = problems.join(" · ") || "Every node is up and current";
  byId("verdict").classList.toggle("bad", problems.length > 0);
}

function problems() {
  const counted = (count, noun, fault) => count > 0 && `${text(count)} ${noun}${count > 1 ? "s" : ""} ${fault}`;
  return [
    status.stale && "No quorum",
    status.full && "Every backend is at its cap",
    status.totals.active === 0 && "No active backend",
    ...(status.totals.active > 0 ? status.ports : []).map(
      (port) => port.serving === 0 && `No backend serves port ${port.port} (${port.family})`),
    counted(sum(status.services.slice(1), (service) => service.listeners.some(isUnserved)), "service", "unserved"),
    counted(sum(status.controllers, (controller) => !controller.up), "controller", "down"),
    counted(sum(status.balancers, isTroubled), "balancer", "down, unready or behind"),
    counted(history.at(-1).unhealthy, "backend", "unhealthy"),
  ].filter(Boolean);
}

function showFigures() {
  const ready = sum(status.balancers, (balancer) => balancer.up && balancer.ready);
  const figures = {
    "Connections": status.totals.connections,
    "Packets a second": history.at(-1).packets,
    "Active backends": `${text(status.totals.active)} of ${text(status.backends.length)}`,
    "Serving": status.ports.map((port) => `${port.port}/${port.family}: ${text(port.serving)}`).join(", "),
    "Ready balancers": `${ready} of ${status.balancers.length}`,
    "Backend set": status.version,
    "Tables agree": status.tables_agree,
    "Stamps": status.stamps ? "on" : "off",
  };
  byId("figures").replaceChildren(...Object.entries(figures).map(
    ([name, value]) => element("div", {}, element("dt", {}, name), element("dd", {}, text(value)))));
}

function showShares() {
  // A backend that has only just joined has too few connections to be judged beside the others.
  const typical = sum([...shares.values()], (share) => share.due) / shares.size;
  const counted = [...shares.values()].filter((share) => share.due > typical / 4);
  const bars = Array.from({ length: 25 }, (_, i) => ({ value: 0, percent: 4 * (i - 12) }));
  for (const { got, due } of counted) bars[Math.max(0, Math.min(24, Math.round(25 * (got / due - 1)) + 12))].value++;
  const due = sum(counted, (share) => share.due) / Math.max(1, counted.length);
  for (const bar of bars) {
    bar.className = Math.abs(bar.percent) < 10 ? "fair" : due < ENOUGH_CONNECTIONS ? "active" : "unhealthy";
    bar.title = `${bar.value} backends near ${bar.percent}%`;
  }
  plotBars(byId("shares"), bars, ["−50%", "−25%", "fair", "+25%", "+50%"]);
  byId("shares-note").textContent = due > 0
    ? `Backends by share; chance gives ±${text(200 / Math.sqrt(due))}%`
    : "Waiting for new connections";
}

function showTable(id, items, columns, isBad) {
  const head = element("tr", {}, ...Object.values(columns).map((title) => element("th", { scope: "col" }, title)));
  const rows = items.map((item) => element(
    "tr", { className: isBad(item) ? "bad" : "" }, ...Object.keys(columns).map((key) => element("td", {}, text(item[key])))));
  byId(id).replaceChildren(element("thead", {}, head), element("tbody", {}, ...rows));
}

const matchesText = (found) => `${text(Math.min(found.length, MOST_ROWS))} of ${text(found.length)}, troubled first`;

function showBackends() {
  const wanted = byId("filter").value.trim().toLowerCase();
  const order = ["unhealthy", "leaving", "draining", "drained", "rejoined", "active"];
  const found = status.backends
    .filter((backend) => `${backend.address} ${backend.state} ${backend.health} ${kindOf(backend)}`.includes(wanted) ||
      `${backend.pool} ${backend.release ?? ""} ${backend.why ?? ""}`.toLowerCase().includes(wanted))
    .sort((a, b) => order.indexOf(kindOf(a)) - order.indexOf(kindOf(b)));
  byId("matches").textContent = matchesText(found);
  showTable("backends", found.slice(0, MOST_ROWS), {
    address: "Address", state: "State", weight: "Weight", health: "Health", connections: "Connections",
    drain_left_s: "Deadline in s", release: "Release", why: "Not served",
    ...(status.pools.length > 1 && { pool: "Pool" }),
  }, isUnhealthy);
}

// One row for each port. A fleet with one service and one pool needs none of this.
function showServices() {
  byId("services-section").hidden = status.services.length < 2 && status.pools.length < 2;
  const wanted = byId("service-filter").value.trim().toLowerCase();
  const connections = new Map(status.pools.map((pool) => [pool.name, pool.connections]));
  const found = status.services
    .flatMap((service) => service.listeners.map((listener) => ({
      ...service,
      ...listener,
      port: String(listener.port),
      pools: Object.entries(listener.split).map(([pool, percent]) => `${pool} ${percent}%`).join(", "),
      connections: sum(Object.keys(listener.split), (pool) => connections.get(pool)),
    })))
    .filter((row) => [row.name, row.ipv4, row.ipv6, row.state, row.pools].join(" ").toLowerCase().includes(wanted))
    .sort((a, b) => isUnserved(b) - isUnserved(a));
  byId("service-matches").textContent = matchesText(found);
  showTable("services", found.slice(0, MOST_ROWS), {
    name: "Service", ipv4: "IPv4", ipv6: "IPv6", port: "Port", state: "State", pools: "Pools",
    serving: "Serving backends", connections: "Connections in those pools",
  }, isUnserved);
}

function showGrid() {
  const { backends } = status;
  const indexAt = plotGrid(byId("grid"), backends.map(kindOf));
  byId("grid").onpointermove = (event) => {
    const backend = backends[indexAt(event)];
    byId("pointed").textContent =
      backend ? `${backend.address}: ${kindOf(backend)}, ${text(backend.connections)} connections` : "";
  };
}

function show() {
  byId("source").textContent = `From controller ${status.controller} at ${new Date().toLocaleTimeString()}`;
  showVerdict(problems());
  showFigures();
  plotHistory(byId("deploy"), history, ["leaving", "drained", "unhealthy", "rejoined", "draining"]);
  showShares();
  plotHistory(byId("load"), history, ["emptiest", "median", "fullest"]);
  plotHistory(byId("packets"), history, ["packets"]);
  plotHistory(byId("drops"), history, ["drops"]);
  showGrid();
  showTable("controllers", status.controllers,
    { address: "Address", up: "Up", leader: "Leader", version: "Version", lag: "Lag", release: "Release" },
    (node) => !node.up);
  showTable("balancers", [...status.balancers].sort((a, b) => isTroubled(b) - isTroubled(a)), {
    address: "Address", up: "Up", ready: "Ready", version: "Version", lag_ms: "Lag ms", packets_per_s: "Packets/s",
    drops_per_s: "Drops/s", lookups_per_s: "Lookups/s", release: "Release", engine: "Engine", fault: "Fault",
  }, isTroubled);
  showBackends();
  showServices();
}

function askForToken(reason) {
  sessionStorage.removeItem("token");
  document.querySelector("main").hidden = true;
  byId("sign-in").hidden = false;
  showVerdict([reason]);
}

async function refresh() {
  const main = document.querySelector("main");
  try {
    const response = await fetch("v1/status", {
      headers: { Authorization: `Bearer ${encodeURIComponent(sessionStorage.getItem("token"))}` },
      signal: AbortSignal.timeout(5000),
    });
    if (response.status === 401) return askForToken("That token is not accepted");
    const answer = await response.json();
    if (!response.ok) throw new Error(answer.error);
    status = { services: [], pools: [], ...answer };
    Object.assign(main, { hidden: false, className: "" });
    remember();
    show();
  } catch (error) {
    main.className = "old";
    showVerdict([`This controller does not answer (${error.message}). Try another.`]);
  }
  setTimeout(refresh, REFRESH_MS);
}

byId("filter").oninput = showBackends;
byId("service-filter").oninput = showServices;
byId("sign-in").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", byId("token").value.trim());
  event.target.reset();
  event.target.hidden = true;
  refresh();
};
if (sessionStorage.getItem("token")) refresh(); else askForToken("Not signed in");
