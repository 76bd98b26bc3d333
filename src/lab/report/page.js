// Draws report.html from the data that page.cpp puts into it. Text from the run is only ever set as
// text, never as markup.
"use strict";

const $ = (id) => document.getElementById(id);
const data = JSON.parse($("data").textContent);
const { report } = data;
const cycleMs = report.cycle_us / 1000;
const pictureWidth = 1138;

const promiseNames = {
  P1: "One command a cycle",
  P2: "One state",
  P3: "A saved setpoint stays saved",
  P4: "One failure costs at most two cycles",
  P5: "An unsynchronized replica is silent",
  P6: "Two failures mean a safe stop",
  P7: "A returning replica catches up first",
  P8: "A locked turbine stays stopped",
};
const costNames = {
  latched: "Latched stop",
  released: "Ridden through",
  missed: "Missed a cycle",
  deputy: "Served by a deputy",
  nothing: "Nothing missed",
  handover: "No fault on record",
};
const faultNames = { kill: "killed", pause: "paused", cut: "cut off", degrade: "bad links", clock: "wrong clock" };

const words = (name) => name.replaceAll("_", " ");
const faultName = (kind) => faultNames[kind] ?? words(kind);
const number = (value) => value.toLocaleString("en", { maximumFractionDigits: value < 10 ? 3 : 0 });
const plural = (count, noun) => `${number(count)} ${noun}${count === 1 ? "" : "s"}`;

function html(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

// Empties an <svg>, and gives back a function that adds a shape to it.
function canvas(id, width, height) {
  $(id).replaceChildren();
  $(id).setAttribute("viewBox", `0 0 ${width} ${height}`);
  return (tag, className, attributes, text = "") => {
    const shape = document.createElementNS($(id).namespaceURI, tag);
    for (const entry of Object.entries({ class: className, ...attributes })) shape.setAttribute(...entry);
    shape.append(text);
    $(id).append(shape);
  };
}

// ---- The verdict and the figures ----

function showVerdict() {
  document.title = `${report.name} · Tidal`;
  $("name").append(report.name);
  const allHeld = Object.values(report.promises).every((promise) => promise.verdict === "held");
  $("verdict").append(report.verdict.promises);
  $("verdict").className = allHeld ? "" : report.passed ? "idle" : "bad";
  $("farm").append(report.verdict.farm);
  $("farm").className = report.kept_running ? "" : "bad";
  $("what-ran").append(
    `${plural(report.turbines, "turbine")} and ${number(report.controller_processes)} controllers on ` +
      `${report.hosts} hosts, for ${data.seconds.toFixed(1)} s of ${cycleMs} ms cycles, ` +
      `${report.simulated ? "simulated in virtual time" : "on real processes"}. Horizon ${report.horizon_cycles}, ` +
      `ride-through ${report.ride_through_ms} ms, seed ${report.seed}, commit ${report.commit.replace(/(?<=^\w{10})\w+/, "")}.`,
  );
  for (const [id, { checked, broken, verdict }] of Object.entries(report.promises)) {
    const [style, state] = broken ? ["bad", `✕ broken ${plural(broken, "time")}`] : [verdict === "held" ? "" : "idle", verdict];
    const title = html("b", "", `${id} ${state}`);
    $("promises").append(html("div", style, title, html("span", "", promiseNames[id]), html("small", "", plural(checked, "check"))));
  }
  $("notes").append(
    ...report.violations.map((one) => html("li", "bad", `${one.promise}, turbine ${one.turbine}, cycle ${one.cycle}: ${one.what}`)),
    ...report.missing_evidence.slice(0, 10).map((lack) => html("li", "bad", `Missing evidence: ${lack}`)),
    ...report.not_judged.map((what) => html("li", "", `Not judged: ${what}`)),
  );
}

function showFigures() {
  const unlessNone = (count, text) => (count > 0 ? text : "–");
  const measured = (figure, unit) => (figure === null ? "–" : `${number(figure)} ${unit}`);
  const headlines = [
    [number(report.unserved_per_million), "turbine-cycles unserved per million, whatever the reason"],
    [number(report.latched_stops), "latched stops, which need a person"],
    [unlessNone(report.leader_faults, number(report.missed_per_leader_fault)), `missed per leader fault, in ${plural(report.leader_faults, "fault")}`],
    [number(report.missed), `missed of ${number(report.turbine_cycles)} turbine-cycles`],
    [number(report.safe_stops), `safe stops, ${number(report.released_stops)} ridden through${report.promises.P4.checked ? ` and ${number(report.needless_stops)} needless` : ""}`],
    [measured(report.rejoin_ms_p99, "ms"), "for a replica to be reintegrated (p99)"],
    [measured(report.setpoint_ack_ms_p99, "ms"), "to acknowledge a setpoint (p99)"],
    [measured(report.skew_unit_us_p999, "µs"), "between a unit's clocks (p99.9)"],
  ];
  for (const [figure, meaning] of headlines) $("headlines").append(html("div", "", html("b", "", figure), html("small", "", meaning)));
  for (const [key, value] of Object.entries(report)) {
    if (typeof value === "number" && key !== "seed") $("figures").append(html("div", "", html("span", "", key), number(value)));
  }
}

// ---- The entire run ----

function drawTimeLine(chosen) {
  const [left, width, rowHeight] = [170, 880, 36];
  const rows = Object.entries(data.faults).map(([kind, strip]) => [faultName(kind), strip, kind === "machine_stall" ? "faint" : "led"]);
  rows.push(["without a command", data.uncommanded, "warn"]);
  const bottom = rows.length * rowHeight;
  const draw = canvas("time-line", pictureWidth, bottom + 24);
  const xAt = (seconds) => left + (width * seconds) / (data.seconds || 1);

  const decade = 10 ** Math.floor(Math.log10(data.seconds / 10 || 1));
  const step = [1, 2, 5, 10].map((times) => times * decade).find((size) => data.seconds / size <= 12);
  for (let tick = 0; tick * step <= data.seconds; ++tick) {
    draw("path", "rule", { d: `M${xAt(tick * step)} 0V${bottom + 4}` });
    draw("text", "faint middle", { x: xAt(tick * step), y: bottom + 19 }, `${number(tick * step)} s`);
  }
  rows.forEach(([name, strip, style], row) => {
    const [base, most, slice] = [(row + 1) * rowHeight, Math.max(...strip), width / strip.length];
    const outline = strip.map((count) => `V${base - (count && 4 + (22 * count) / most)}h${slice}`);
    draw("path", "rule", { d: `M${left} ${base}h${width}` });
    draw("path", style, { d: `M${left} ${base}${outline.join("")}V${base}z` });
    draw("text", "name", { x: 0, y: base - 8 }, name);
    draw("text", "faint end", { x: pictureWidth, y: base - 8 }, most ? `up to ${number(most)}` : "never");
  });
  if (chosen) draw("path", "now", { d: `M${xAt(secondsOf(chosen))} 0V${bottom}` });
  $("time-line").onclick = (click) => {
    const { x, width: shown } = $("time-line").getBoundingClientRect();
    const distance = (failover) => Math.abs(xAt(secondsOf(failover)) - ((click.clientX - x) * pictureWidth) / shown);
    choose(listed.reduce((best, each) => (distance(each) < distance(best) ? each : best), listed[0]));
  };
}

// ---- One failover ----

const cyclesBefore = 3;
const actuator = 3; // its lane, after the replicas'
const secondsOf = (failover) => (failover.at + cyclesBefore * cycleMs) / 1000;
const nameOf = (failover) => `turbine-${failover.turbine}-cycle-${failover.first + cyclesBefore}`;
const actuatorCells = {
  a: ["accepted", "good", "accepted"],
  d: ["deputy", "on-dark", "deputy"],
  m: ["missed", "warn", "missed"],
  r: ["released", "bad", "stopping"],
  s: ["stopped", "on-dark", "stopped"],
  ".": ["", "faint", "no sample"],
};
const replicaCells = { l: ["led", "on-dark", "led"], f: ["followed", "", ""], P: ["stepped", "faint", ""] };
const laneName = (lane) => (lane === actuator ? "the plant" : `replica ${lane}`);

function captionOf({ lanes, faults = [], epochs = [], others = [], ride_throughs = [] }) {
  const count = (letter) => lanes[actuator].split(letter).length - 1;
  const caption = [...new Set(faults.map(([lane, kind]) => `${laneName(lane)}: ${faultName(kind)}`))];
  for (const [, epoch] of epochs.slice(1)) caption.push(`replica ${epoch % 3} took the lead`);
  if (count("d")) caption.push(`a deputy served ${plural(count("d"), "cycle")}`);
  const rejected = others.filter(([, , , verdict]) => verdict !== "accepted").length;
  if (rejected) caption.push(`the actuator rejected ${plural(rejected, "command")}`);
  if (count(".")) caption.push(`the plant took no sample in ${plural(count("."), "cycle")}`);
  if (count("m")) caption.push(`${plural(count("m"), "cycle")} had no command`);
  for (const cycles of ride_throughs) caption.push(`a safe stop began, and was released after ${number(cycles * cycleMs)} ms`);
  if (count("s")) caption.push(lanes[actuator].endsWith("s") ? "the turbine stopped safely, and stayed stopped" : "the turbine was restarted");
  if (/^[ad]+$/.test(lanes[actuator])) caption.push("no cycle was missed");
  return caption.map((part) => `${part[0].toUpperCase()}${part.slice(1)}.`).join(" ");
}

const [labelsWidth, columnWidth, cellHeight] = [82, 66, 26];
const laneTops = [42, 90, 138, 214];
const xOf = (cycles) => labelsWidth + cycles * columnWidth;

function drawCycles(draw, { first, lanes }) {
  draw("text", "faint", { x: 0, y: 14 }, "cycle");
  [...lanes[actuator]].forEach((_, at) => {
    const label = first < 1e7 ? first + at : `…${String(first + at).slice(-5)}`;
    draw("path", "rule", { d: `M${xOf(at)} 20V${laneTops[actuator] + cellHeight}` });
    draw("text", "faint middle", { x: xOf(at + 0.5), y: 14 }, label);
  });
}

function drawLane(draw, { lanes, faults = [] }, lane) {
  const top = laneTops[lane];
  const hits = faults.filter(([hit]) => hit === lane);
  const band = { y: top - 17, height: cellHeight + 21 };
  for (const [, , from, until] of hits) {
    draw("rect", "fault", { x: xOf(from), width: (until - from) * columnWidth, ...band });
  }
  draw("text", "name", { x: 0, y: top + 17 }, lane === actuator ? "Actuator" : `Replica ${lane}`);
  [...lanes[lane]].forEach((letter, at) => {
    const [style, textStyle, label] = (lane === actuator ? actuatorCells : replicaCells)[letter] ?? [];
    if (style) draw("rect", style, { x: xOf(at) + 3, y: top, width: columnWidth - 6, height: cellHeight, rx: 4 });
    if (label) draw("text", `middle ${textStyle}`, { x: xOf(at + 0.5), y: top + 17, "font-size": 11 }, label);
  });
  for (const [, , from] of hits) draw("rect", "bad", { x: xOf(from), width: 2, ...band });
  const names = [...new Set(hits.map(([, kind]) => faultName(kind)))].join(", ");
  if (names) draw("text", "bad", { x: xOf(Math.min(...hits.map((hit) => hit[2]))) + 6, y: top - 5 }, names);
}

function drawArrow(draw, style, lane, at) {
  const from = lane === actuator ? laneTops[actuator] - 28 : laneTops[lane] + cellHeight;
  const head = style === "rejected" ? "" : "m-3.5 -5l3.5 5l3.5 -5";
  draw("path", `arrow ${style}`, { d: `M${xOf(at)} ${from}V${laneTops[actuator] - 2}${head}` });
  if (lane !== actuator) draw("circle", `arrow start ${style}`, { cx: xOf(at), cy: from, r: 3 });
}

function drawCommands(draw, { first, lanes, obeyed, others = [] }) {
  [...lanes[actuator]].forEach((letter, at) => {
    const [sender, tenth] = [...obeyed.slice(2 * at, 2 * at + 2)].map(Number);
    if ("ad".includes(letter)) drawArrow(draw, letter === "d" ? "deputy" : "", sender, at + (tenth + 0.5) / 10);
  });
  let labelledUntil = 0;
  for (const [lane, at, kind, verdict, meantFor] of others) {
    const rejected = verdict !== "accepted";
    drawArrow(draw, rejected ? "rejected" : "stop", lane, at);
    if (at < labelledUntil) continue;
    labelledUntil = at + 2.5;
    const reason = verdict === "wrong_cycle" ? `for cycle ${first + meantFor}` : words(verdict);
    const flipped = labelledUntil > lanes[actuator].length;
    const place = { x: xOf(at) + (flipped ? 4 : -4), y: laneTops[actuator] + cellHeight + 16 };
    draw("text", flipped ? "bad end" : "bad", place, rejected ? `✕ rejected: ${reason}` : `■ ${words(kind)}`);
  }
}

function drawEpochs(draw, { obeyed, epochs = [] }) {
  draw("text", "faint", { x: 0, y: 283 }, "epoch");
  epochs.forEach(([at, epoch], nth) => {
    const until = epochs[nth + 1]?.[0] ?? obeyed.trimEnd().length / 2;
    draw("path", "bracket", { d: `M${xOf(at) + 3} 264v4H${xOf(until) - 3}v-4` });
    draw("text", "faint middle", { x: xOf((at + until) / 2), y: 283 }, epoch);
  });
}

function drawLanes(failover) {
  const draw = canvas("lanes", pictureWidth, 300);
  drawCycles(draw, failover);
  laneTops.forEach((_, lane) => drawLane(draw, failover, lane));
  drawCommands(draw, failover);
  drawEpochs(draw, failover);
}

// ---- Choosing one ----

const hiddenCosts = new Set();
const squares = new Map(data.failovers.map((failover) => [failover, html("i", failover.cost)]));
let listed = [];
let chosen;

function choose(failover) {
  squares.get(chosen)?.classList.remove("chosen");
  chosen = failover;
  drawTimeLine(chosen);
  $("close-up").hidden = !chosen;
  if (!chosen) return;
  const square = squares.get(chosen);
  square.classList.add("chosen");
  const [box, within] = [$("index"), square].map((element) => element.getBoundingClientRect());
  if (within.top < box.top || within.bottom > box.bottom) $("index").scrollTop += within.top - box.top - box.height / 2;
  $("title").textContent = `Turbine ${chosen.turbine}, at ${secondsOf(chosen).toFixed(2)} s`;
  $("caption").textContent = captionOf(chosen);
  $("place").textContent = `${number(listed.indexOf(chosen) + 1)} of ${number(listed.length)}`;
  drawLanes(chosen);
  history.replaceState(null, "", `#${nameOf(chosen)}`);
}

// The data comes worst first, and so the worst is shown first. The index is in order of time.
function list() {
  const turbine = $("turbine").value;
  const wanted = data.failovers.filter((one) => !hiddenCosts.has(one.cost) && (turbine === "" || one.turbine === Number(turbine)));
  listed = [...wanted].sort((one, other) => one.at - other.at);
  $("index").replaceChildren(...listed.map((failover) => squares.get(failover)));
  choose(wanted[0]);
}

function showFailovers() {
  for (const [cost, name] of Object.entries(costNames)) {
    const count = data.failovers.filter((failover) => failover.cost === cost).length;
    const filter = html("button", "", html("i", cost), `${name} ${number(count)}`);
    filter.onclick = () => {
      if (!hiddenCosts.delete(cost)) hiddenCosts.add(cost);
      filter.setAttribute("aria-pressed", !hiddenCosts.has(cost));
      list();
    };
    if (count > 0) $("filters").append(filter);
  }
  for (const [failover, square] of squares) square.onclick = () => choose(failover);
  const step = (by) => choose(listed.at((listed.indexOf(chosen) + by) % listed.length));
  $("back").onclick = () => step(-1);
  $("on").onclick = () => step(1);
  $("turbine").oninput = list;
  document.onkeydown = ({ key, target }) => {
    const by = { ArrowLeft: -1, ArrowRight: 1 }[key];
    if (by && target !== $("turbine")) step(by);
  };
  const leftOut = data.failovers_found - data.failovers.length;
  if (data.failovers_found === 0) $("left-out").append("No leader failed or changed, no deputy served, and no turbine stopped.");
  if (leftOut > 0) $("left-out").append(`${plural(leftOut, "more failover")}, none worse than these, are left out.`);
  const linked = data.failovers.find((failover) => location.hash === `#${nameOf(failover)}`);
  list();
  if (linked) choose(linked);
}

showVerdict();
showFigures();
showFailovers();
