// Polls this node's overview and draws it. Whatever comes from the nodes is only ever set as text.
"use strict";

const POLL_MS = 500;
const TIMEOUT_MS = 3000;
const HISTORY = 120;
const MOST_EVENTS = 100;
const MOST_TRACES = 3;
const MANY_SHARDS = 16;
const SLOW_US = 50_000;

const find = (selector, within = document) => within.querySelector(selector);
const sum = (items, measure) => items.reduce((total, item) => total + measure(item), 0);
const count = (number) => number.toLocaleString("en-US");
const millis = (us) => (us == null ? "–" : `${(us / 1000).toFixed(us < 10_000 ? 1 : 0)} ms`);
const bytes = (size) => (size < 2 ** 30 ? `${(size / 2 ** 20).toFixed(0)} MiB` : `${(size / 2 ** 30).toFixed(1)} GiB`);

const histories = new WeakMap();
let shards = [];
const numbered = (id, among = shards) => among.find((shard) => shard.id === id);
/** The shard that the user has picked, if any. */
let picked = null;

function make(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

/** Works out roles, as `skein status` does: only the highest ballot leads. */
function interpret({ id, slots, nodes, latency }) {
  const highest = Math.max(...nodes.map(({ status }) => status?.ballot ?? 0));
  for (const node of nodes) {
    const deposed = node.status?.role === "leader" && node.status.ballot < highest;
    node.role = deposed ? "follower" : (node.status?.role ?? "down");
  }
  const leader = nodes.find(({ role }) => role === "leader");
  for (const node of nodes.filter(({ role }) => role === "follower")) {
    const isOutside = leader && node.status.origin !== leader.status.origin;
    if (node.status.stall || isOutside) node.role = "recovering";
  }
  const followers = leader?.status.followers ?? [];
  for (const node of nodes) node.lag = followers.find((follower) => follower.id === node.id)?.lag_blocks;
  const able = nodes.filter(({ role }) => role === "leader" || role === "follower");
  const serves = Boolean(leader) && able.length > nodes.length / 2;
  const lags = able.map(({ lag }) => lag).filter((lag) => lag != null);
  const lag = lags.length > 0 ? Math.max(...lags) : null;
  const rate = serves ? leader.status.recent.applied_per_s : 0;
  return { id, slots, nodes, latency, able, serves, rate, lag, leader };
}

const causesOf = ({ status }) => status?.warnings.filter((warning) => !warning.is_symptom) ?? [];

/** Picks each node's warnings, without the symptoms whose cause is in sight, and gives each shard its severity. */
function diagnose() {
  const isOutage = shards.some((shard) => !shard.serves);
  for (const shard of shards) {
    const isDegraded = shard.able.length < shard.nodes.length;
    const hasCause = isDegraded || shard.nodes.some((node) => causesOf(node).length > 0);
    for (const node of shard.nodes) {
      const isAdrift = causesOf(node).some(({ kind }) => kind === "no_leader" || kind === "recovering");
      const isExplained = ({ kind, is_symptom }) => is_symptom && (kind === "follower_silent" ? hasCause : isOutage || isAdrift);
      node.warnings = node.status?.warnings.filter((warning) => !isExplained(warning)) ?? [];
    }
    const isTroubled = isDegraded || shard.nodes.some((node) => node.warnings.length > 0);
    shard.severity = !shard.serves ? "bad" : isTroubled ? "warn" : "";
  }
}

/** Adds a value to a chart's history, and redraws it. The chart's top is at least `floor`. */
function plot(svg, value, floor) {
  const history = [...(histories.get(svg) ?? []), value].slice(-HISTORY);
  histories.set(svg, history);
  const top = 1.1 * Math.max(floor, ...history);
  // A short history is stretched, so that there is something to see from the start.
  const width = Math.max(history.length - 1, 20);
  const first = width - (history.length - 1);
  const points = history.map((past, at) => `${first + at},${(98 - (96 * past) / top).toFixed(1)}`).join(" ");
  svg.setAttribute("viewBox", `0 0 ${width} 100`);
  svg.setAttribute("preserveAspectRatio", "none");
  svg.innerHTML = `<polygon points="${first},100 ${points} ${width},100"/><polyline points="${points}"/>`;
}

function drawTile(id, headline, note, value, floor) {
  find(`#${id} b`).textContent = headline;
  find(`#${id} small`).textContent = note;
  plot(find(`#${id} svg`), value, floor);
}

function drawTiles(latency) {
  const nodes = shards.flatMap((shard) => shard.nodes);
  const total = (field) => sum(nodes, ({ status }) => status?.recent[field] ?? 0);
  const [answered, refused] = [total("answered_per_s"), total("refused_per_s")];
  const able = sum(shards, (shard) => shard.able.length);
  drawTile("rate", count(answered), "reads and commits", answered, 10);
  drawTile("latency", millis(latency.p99_us), `p50 ${millis(latency.p50_us)}`, latency.p99_us ?? 0, SLOW_US);
  drawTile("refused", count(refused), "answered REFUSED", refused, 10);
  drawTile("nodes", `${able} of ${nodes.length}`, `in ${shards.length} ${shards.length > 1 ? "shards" : "shard"}`, able, nodes.length);
}

function addCard({ id, nodes }) {
  const card = find("#card").content.firstElementChild.cloneNode(true);
  find(".number", card).textContent = card.dataset.shard = id;
  find(".chips", card).append(...nodes.map((_, replica) => make("i", "chip", "abcde"[replica])));
  card.onclick = () => {
    picked = picked === id ? null : id;
    drawDetail();
  };
  return find("#shards").appendChild(card);
}

function drawCard(shard, busiest) {
  const card = find(`#shards [data-shard="${shard.id}"]`) ?? addCard(shard);
  card.className = `card ${shard.severity}`;
  shard.nodes.forEach(({ id, client, role }, replica) => {
    Object.assign(find(".chips", card).children[replica], { className: `chip ${role}`, title: `${id} at ${client}: ${role}` });
  });
  find(".rate", card).textContent = shard.serves ? `${count(shard.rate)}/s` : "unavailable";
  find(".wait", card).textContent = millis(shard.latency.p99_us);
  find(".wait", card).classList.toggle("warn", shard.latency.p99_us > SLOW_US);
  find(".lag", card).textContent = shard.lag == null ? "" : `lag ${count(shard.lag)}`;
  // All shards share a scale, so that a busy one stands out.
  plot(find("svg", card), shard.rate, Math.max(busiest, 10));
}

const DETAILS = {
  "Requests/s": ({ status }) => count(status.recent.answered_per_s),
  "Open": ({ status }) => count(status.open_transactions),
  "Applied": ({ status }) => count(status.applied_index),
  "Lag": ({ lag }) => (lag == null ? "" : count(lag)),
  "Log sync": ({ status }) => millis(status.save_us),
  "Clock skew": ({ status }) => (status.clock_skew_us == null ? "" : `${(status.clock_skew_us / 1e6).toFixed(1).replace("-0.0", "0.0")} s`),
  "Memory": ({ status }) => bytes(status.rss_bytes),
  "Store": ({ status }) => bytes(status.store_bytes),
  "Disk free": ({ status }) => bytes(status.disk_free_bytes),
};

/** Shows the picked shard, or else the one that is worst off. */
function drawDetail() {
  const withSeverity = (severity) => shards.find((shard) => shard.severity === severity);
  const { id, slots, nodes } = numbered(picked) ?? withSeverity("bad") ?? withSeverity("warn") ?? shards[0];
  const row = (name, cell) => make("tr", "", make("th", "", name), ...nodes.map((node) => make("td", "", cell(node))));
  const rows = Object.entries(DETAILS).map(([name, cell]) => row(name, (node) => (node.status ? cell(node) : "")));
  find("#detail h2").textContent = `Shard ${id}, with ${count(slots)} slots`;
  find("#detail table").replaceChildren(row("", (node) => node.id), row("Role", (node) => node.role), ...rows);
  [...find("#shards").children].forEach((card) => card.setAttribute("aria-pressed", Number(card.dataset.shard) === id));
}

/** Shows the slowest of the nodes' recent traces, each with its longest wait. */
function drawSlowest() {
  const traces = shards.flatMap(({ nodes }) => nodes.flatMap(({ id, status }) => (status?.slowest?.spans.length ? [{ id, ...status.slowest }] : [])));
  const rows = traces.sort((one, other) => other.took_us - one.took_us).slice(0, MOST_TRACES).map(({ id, took_us, spans }) => {
    const { stage, node, wait_us } = spans.reduce((one, other) => (other.wait_us > one.wait_us ? other : one));
    return make("tr", "", make("th", "", `${millis(took_us)} at ${id}`), make("td", "", `${stage} of ${node}`), make("td", "", millis(wait_us)));
  });
  find("#slow table").replaceChildren(...rows);
  find("#slow").hidden = rows.length === 0;
}

const withCode = (text) => text.split("`").map((piece, at) => (at % 2 ? make("code", "", piece) : piece));

function troubleOf({ id, client, status, warnings }) {
  const down = `does not answer. Start it on ${client.replace(/:\d+$/, "")}, or see \`skein replace\`.`;
  const texts = status ? warnings.map(({ text }) => text) : [down];
  return texts.map((text) => make("li", status ? "warn" : "bad", make("b", "", id), " ", ...withCode(text)));
}

function outageOf({ id, nodes, able, serves }) {
  if (serves) return [];
  const why = able.length > nodes.length / 2 ? "it has no leader" : `${able.length} of its ${nodes.length} nodes active`;
  return [make("li", "bad", make("b", "", `Shard ${id}`), ` is unavailable: ${why}. Requests that need it wait or are refused, on any node.`)];
}

function drawVerdict() {
  const stalled = shards.filter((shard) => !shard.serves).map((shard) => shard.id);
  const absent = sum(shards, (shard) => shard.nodes.length - shard.able.length);
  const worstFirst = shards.toSorted((one, other) => one.serves - other.serves);
  const trouble = worstFirst.flatMap((shard) => [...outageOf(shard), ...shard.nodes.flatMap(troubleOf)]);
  find("#trouble ul").replaceChildren(...trouble);
  find("#trouble").hidden = trouble.length === 0;
  if (stalled.length > 5) say("bad", `Unavailable: ${stalled.length} of ${shards.length} shards`);
  else if (stalled.length > 0) say("bad", `Unavailable: shard ${stalled.join(", ")}`);
  else if (absent > 0) say("warn", `Degraded: ${absent} of ${sum(shards, (shard) => shard.nodes.length)} nodes down or recovering. All shards are available.`);
  else if (trouble.length > 0) say("warn", "All shards are available, with warnings");
  else say("good", "Healthy: all shards are available");
}

function movesOf({ id, leader }) {
  const { first, last, from, to } = leader?.status.moving?.handover ?? {};
  if (from === id) return [`Slots ${first}–${last} are moving from shard ${from} to ${to}.`];
  return leader?.status.shards.leaving.includes(id) ? [`Shard ${id} is being removed.`] : [];
}

function drawBalance({ advice }) {
  const lines = [...shards.flatMap(movesOf), ...(advice ? [advice] : [])];
  find("#balance ul").replaceChildren(...lines.map((line) => make("li", "", ...withCode(line))));
  find("#balance").hidden = lines.length === 0;
}

function say(severity, verdict) {
  find("#head").className = severity;
  if (find("#verdict").textContent !== verdict) find("#verdict").textContent = verdict;
}

function changeOf(before, now, shard) {
  if (before.id !== now.id) return ["", `has replaced ${before.id}`];
  if (before.role === now.role) return null;
  if (now.role === "down") return ["bad", before.role === "leader" ? `is down, and led shard ${shard}` : "is down"];
  if (now.role === "leader") return ["good", `now leads shard ${shard}`];
  if (now.role === "recovering") return ["warn", "is recovering"];
  return before.role === "leader" ? null : ["good", "is active again"];
}

function noteChanges(earlier) {
  const list = find("#events ol");
  const changes = shards.flatMap(({ id, nodes }) =>
    (numbered(id, earlier)?.nodes ?? []).map((before, replica) => [nodes[replica], changeOf(before, nodes[replica], id)]),
  );
  // Within one poll, the old leader went down before the new one was elected.
  changes.sort(([one], [other]) => (one.role === "leader") - (other.role === "leader"));
  for (const [node, [severity, text]] of changes.filter(([, change]) => change)) {
    list.prepend(make("li", severity, make("time", "", new Date().toLocaleTimeString("en-GB")), make("b", "", node.id), " ", text));
  }
  [...list.children].slice(MOST_EVENTS).forEach((event) => event.remove());
}

function draw(overview) {
  const earlier = shards;
  shards = overview.shards.map(interpret);
  diagnose();
  find("#where").textContent = `cluster ${overview.cluster}, as seen from ${overview.viewer}`;
  find("#shards").classList.toggle("many", shards.length > MANY_SHARDS);
  const busiest = Math.max(...shards.map((shard) => shard.rate));
  [...find("#shards").children].filter((card) => !numbered(Number(card.dataset.shard))).forEach((card) => card.remove());
  shards.forEach((shard) => drawCard(shard, busiest));
  drawTiles(overview.latency);
  drawVerdict();
  drawBalance(overview.imbalance);
  drawDetail();
  drawSlowest();
  noteChanges(earlier);
}

async function fetchOverview() {
  try {
    // The page's own address may hold a password, which `fetch` would refuse.
    const response = await fetch(location.origin + location.pathname + "overview", { signal: AbortSignal.timeout(TIMEOUT_MS) });
    return response.ok ? await response.json() : null;
  } catch {
    return null;
  }
}

/** A hidden tab does not poll, so the node stops polling its peers too. */
async function poll() {
  if (!document.hidden) {
    const overview = await fetchOverview();
    document.body.classList.toggle("lost", !overview);
    if (overview) draw(overview);
    else say("bad", "This node does not answer. Any other node serves the same page.");
  }
  setTimeout(poll, POLL_MS);
}

poll();
