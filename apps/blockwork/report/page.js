"use strict";
// Draws the history that history.cpp makes. Text from the job only ever goes into textContent.

const $ = (id) => document.getElementById(id);
const job = JSON.parse($("history").textContent);

// The events that the timeline shows, a row for each kind.
const ROWS = [
  {name: "commits", color: "#1a7f4b", events: ["commit"]},
  {name: "moves", color: "#7a4cc2", events: ["move", "move-by-replay"]},
  {name: "recoveries", color: "#c0322b", events: ["replay", "rollback"]},
  {name: "pauses, ends", color: "#a86500", events: ["pause", "unpause", "redo", "reinstate", "stopped", "resumed", "ended"]},
];
const ROUTINE = ["node-started", "round", "checkpoint", "commit", "connection-broke"];
const RAMP = [[68, 1, 84], [59, 82, 139], [33, 145, 140], [94, 201, 98], [253, 231, 37]];
const UNKNOWN = "#d5d9df";
// In the order in which they are shown, each with its number in bw::detail::Activity.
const ACTIVITIES = [
  {name: "reading", index: 1, color: "#2f7ed8"}, {name: "callbacks", index: 2, color: "#1a7f4b"},
  {name: "messages", index: 3, color: "#7a4cc2"}, {name: "saving", index: 5, color: "#c0322b"},
  {name: "waiting", index: 4, color: "#e8b84a"}, {name: "not running", index: 0, color: UNKNOWN},
];
const [ABSENT, WAITING] = [0, 4];

// ---- Words and elements

const count = (number) => number.toLocaleString("en-US");
const figure = (number) => count(Number(number.toPrecision(3)));

const sum = (numbers) => numbers.reduce((total, number) => total + number, 0);
const size = (bytes) => bytes >= 1e9 ? `${figure(bytes / 1e9)} GB` : `${figure(bytes / 1e6)} MB`;

function duration(seconds) {
  if (seconds === 0) return "0";
  const [length, unit] = [[3600, "h"], [60, "min"], [1, "s"], [1e-3, "ms"]]
      .find(([length]) => seconds >= length * (length > 1 ? 2 : 1)) ?? [1e-6, "µs"];
  return `${figure(seconds / length)} ${unit}`;
}

function add(parent, tag, text = "", attributes = {}) {
  const element = document.createElementNS(parent.namespaceURI, tag);
  element.textContent = text;
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  return parent.appendChild(element);
}

function fillTable(id, heads, rows) {
  const head = add($(id), "tr");
  for (const text of heads) add(head, "th", text);
  for (const cells of rows) {
    const row = add($(id), "tr");
    for (const content of cells) add(row, "td").append(content);
  }
}

function addKey(legend, background, text, width = 11) {
  const key = add($(legend), "span");
  add(key, "i", "", {style: `background: ${background}; width: ${width}px`});
  key.append(text);
}

const machineColor = (index) => `hsl(${(210 + index * 137.5) % 360} 58% ${[48, 62, 38][index % 3]}%)`;

function costColor(fraction) {
  const place = Math.min(Math.max(fraction, 0), 0.9999) * (RAMP.length - 1);
  const [from, to] = RAMP.slice(Math.floor(place));
  return `rgb(${from.map((part, i) => Math.round(part + (to[i] - part) * (place % 1)))})`;
}

// ---- The head of the page

const notice = (text) => add($("notices"), "div", text);

function showSummary() {
  const status = job.status;
  const stopped = !status.running && !["done", "failed"].includes(status.state);
  $("state").textContent = $("state").className = stopped ? "stopped" : status.state;
  $("command").textContent = job.command.join(" ");

  if (status.reason) notice(status.reason);
  if (stopped) notice("Nothing is running. Continue with: blockwork resume DIR");
  if (status.missing_blocks.length) {
    notice(`No live copy of blocks ${status.missing_blocks.map((range) => range.join("-")).join(", ")}.`);
  }
  if (job.unheard.length) {
    notice(`The logs of ${job.unheard.length} of ${job.machines.length} machines are not here ` +
           `(${job.unheard.join(", ")}), so their rounds, their events and the cost of their blocks are ` +
           "missing. Copy their logs folders, and name them too: blockwork report DIR LOGS... -o FILE.html");
  }
  const facts = [
    [duration(job.seconds), "from the launch"], [count(job.block_ns?.length ?? 0), "blocks"],
    [`${job.machines.filter((machine) => machine.alive).length} of ${job.machines.length}`, "machines left"],
    [count(status.round), "rounds"], [count(status.commits), "commits"],
    [count(status.recoveries), "recoveries"], [count(status.blocks_moved), "blocks moved"]];
  for (const [value, label] of facts) {
    const fact = add($("facts"), "div");
    add(fact, "b", value);
    fact.append(label);
  }
}

// ---- Where the time went

// `full` is the number of seconds that would fill it.
function activityBar(seconds, full) {
  const bar = Object.assign(document.createElement("div"), {className: "bar"});
  for (const {name, index, color} of ACTIVITIES) {
    add(bar, "i", "", {style: `background: ${color}; width: ${100 * seconds[index] / full}%`,
                       title: `${name}: ${duration(seconds[index])}`});
  }
  return bar;
}

// Consecutive steps of one name make one row.
function showSteps() {
  const workers = sum(job.machines.filter((one) => sum(one.activities) > 0).map((one) => one.workers)) || 1;
  const groups = [];
  for (const {number, name, activities} of job.steps) {
    if (groups.at(-1)?.name !== name) groups.push({name, first: number, seconds: activities.map(() => 0)});
    groups.at(-1).last = number;
    activities.forEach((seconds, index) => { groups.at(-1).seconds[index] += seconds / workers; });
  }
  // The time of a worker that is not running belongs to no step.
  const absent = {name: "starting, dead or hung", seconds: ACTIVITIES.map(() => 0)};
  for (const {seconds} of groups) absent.seconds[ABSENT] += seconds.splice(ABSENT, 1, 0)[0];
  groups.push(absent);
  const used = groups.filter((group) => sum(group.seconds) > 0);
  const all = ACTIVITIES.map((_, index) => sum(used.map((group) => group.seconds[index])));
  const row = (numbers, name, seconds) => [numbers, name, sum(seconds).toFixed(2),
    ...ACTIVITIES.map(({index}) => seconds[index].toFixed(2)), activityBar(seconds, sum(all))];
  fillTable("steps", ["step", "name", "seconds", ...ACTIVITIES.map(({name}) => name), ""], [
    ...used.map(({first, last, name, seconds}) => row(first < last ? `${first}–${last}` : first || "", name, seconds)),
    row("", "all", all)]);
  for (const {name, color} of ACTIVITIES) addKey("activity-legend", color, name);
}

const busySeconds = ({activities, workers}) => (sum(activities) - activities[ABSENT] - activities[WAITING]) / workers;

function showMachines() {
  const blocks = job.machines.map(() => 0);
  job.placement?.forEach(([end, machine], i) => { blocks[machine] += end - (i ? job.placement[i - 1][0] : 0); });
  const quarantined = job.status.quarantined.map(({name}) => name);
  const longest = Math.max(...job.machines.map((machine) => sum(machine.activities) / machine.workers));
  fillTable("machines", ["machine", "workers", "blocks", "memory, at most", "spilled", "each worker was busy for", ""],
            job.machines.map((machine, index) => [
    machine.name + (quarantined.includes(machine.name) ? " (quarantined)" : machine.alive ? "" : " (lost)"),
    machine.workers, job.placement?.length ? count(blocks[index]) : "–",
    machine.peak_bytes ? `${size(machine.peak_bytes)} of ${size(machine.limit_bytes)}` : "–",
    machine.spilled_bytes ? size(machine.spilled_bytes) : "–",
    sum(machine.activities) ? duration(busySeconds(machine)) : "–",
    activityBar(machine.activities.map((seconds) => seconds / machine.workers), longest)]));
}

// The usual reasons for a slow job. Each is named only if it cost a second or some tens of megabytes.
function showCauses() {
  const cause = (text) => add($("causes"), "div", text);
  for (const {name, reason} of job.status.quarantined) cause(`${name} is quarantined: ${reason}.`);
  for (const {detail} of job.events.filter((note) => note.event === "move-by-replay").slice(0, 3)) {
    cause(`A slow machine was evicted, and its blocks were run again elsewhere: ${detail}.`);
  }
  const measured = job.machines.filter((machine) => machine.alive && sum(machine.activities) > 0)
      .sort((a, b) => busySeconds(b) - busySeconds(a));
  if (measured.length > 1) {
    const [most, usual] = [measured[0], measured[Math.floor(measured.length / 2)]].map(busySeconds);
    if (most > 1.5 * usual && most > usual + 1) {
      cause(`${measured[0].name} was busy for ${duration(most)}, and a typical machine for ${duration(usual)}. ` +
            "It is slower than the others, or its blocks cost more: see the map by cost.");
    }
  }
  const spilled = sum(job.machines.map((machine) => machine.spilled_bytes));
  if (spilled > 2e7) cause(`${size(spilled)} of block states went through the disk. More --memory would spare that.`);

  const {bytes_used: used, bytes_inflated: inflated, bytes_spilled: parked, bytes_fetched: fetched} = job.input;
  const signs = [
    [inflated - used, `${size(inflated)} were inflated to get ${size(used)} of cells`],
    [parked, `${size(parked)} of inflated chunks had to wait on the disk`],
    [fetched, `${size(fetched)} of cells were fetched from the machines that had inflated them`],
  ].filter(([bytes]) => bytes > Math.max(used / 3, 2e7));
  if (signs.length) {
    cause(`The blocks fight the chunks of the input: ${signs.map(([, text]) => text).join(", and ")}. ` +
          "Leave the blocks to the library, align them with the chunks, or give more --read-cache.");
  }
}

// ---- The timeline

function ticks(end, leastStep = 0) {
  const power = 10 ** Math.floor(Math.log10(end / 8));
  const step = Math.max(leastStep, power * [1, 2, 5, 10].find((times) => power * times >= end / 8));
  return Array.from({length: Math.floor(end / step) + 1}, (_, i) => i * step);
}

function drawTimeline() {
  const svg = $("timeline");
  const [left, right, top, bottom, rowHeight] = [100, 1095, 12, 270, 20];
  const seconds = Math.max(job.seconds, 1e-3);
  const rounds = job.machines.flatMap((machine) => machine.launches.flat())
      .reduce((most, [, round]) => Math.max(most, round), 1);
  const x = (time) => (left + (right - left) * time / seconds).toFixed(1);
  const y = (round) => (bottom - (bottom - top) * round / rounds).toFixed(1);
  const line = (d, stroke, more) => add(svg, "path", "", {d, stroke, fill: "none", ...more});
  const label = (text, level) => add(svg, "text", text, {x: left - 8, y: +level + 4, "text-anchor": "end"});

  for (const round of ticks(rounds, 1)) {
    line(`M${left} ${y(round)}H${right}`, "#e4e8ee");
    label(`round ${count(round)}`, y(round));
  }
  const foot = bottom + rowHeight * (ROWS.length + 0.5);
  for (const time of ticks(seconds)) {
    line(`M${x(time)} ${top}V${foot}`, "#e4e8ee");
    add(svg, "text", duration(time), {x: x(time), y: foot + 15, "text-anchor": "middle"});
  }
  ROWS.forEach((row, index) => {
    const level = bottom + rowHeight * (index + 1);
    label(row.name, level);
    const notes = job.events.filter((note) => row.events.includes(note.event));
    for (const [i, note] of notes.entries()) {
      if (row.name !== "commits") line(`M${x(note.time)} ${top}V${level}`, row.color, {"stroke-dasharray": "3 4"});
      const mark = line(`M${x(note.time)} ${level - 7}v14`, row.color, {"stroke-width": 4, class: note.event});
      add(mark, "title", `${note.event} at ${duration(note.time)}: ${note.detail}`);
      const words = [note.event, note.detail].filter(Boolean).join(": ").slice(0, 40);
      const room = (notes[i + 1] ? x(notes[i + 1].time) : 1120) - x(note.time);
      if (room > 7 * words.length) add(svg, "text", words, {x: +x(note.time) + 6, y: level + 4, fill: row.color});
    }
  });
  job.machines.forEach((machine, index) => {
    for (const marks of machine.launches) {
      const steps = marks.map(([time, round], i) => i ? `H${x(time)}V${y(round)}` : `M${x(time)} ${y(round)}`);
      add(line(steps.join(""), machineColor(index), {"stroke-width": 1.6, class: "rounds"}), "title", machine.name);
    }
  });
}

// ---- The maps

// The last two axes that are cut make a panel, and there is a panel for each place along the others.
// Blocks that lie in one line are wrapped like text.
function arrange(shape) {
  const total = job.block_ns.length;
  const cut = shape.map((_, axis) => axis).filter((axis) => shape[axis] > 1);
  const wrapped = cut.length < 2;
  const width = wrapped ? Math.ceil(Math.sqrt(total * 1.6)) : shape[cut.at(-1)];
  const height = wrapped ? Math.ceil(total / width) : shape[cut.at(-2)];
  const panels = Math.ceil(total / (width * height));
  const across = Math.min(panels, 2 ** Math.max(0, Math.round(Math.log2(1.3 * panels * height / width) / 2)));
  const down = Math.ceil(panels / across);
  const cell = (room, cells) => Math.max(1, Math.floor(room / cells));
  const cellWidth = Math.min(cell(1088, across * width), 2 * cell(900, down * height));
  const cellHeight = Math.min(cellWidth, cell(900, down * height));
  const gap = Math.min(8, Math.ceil(Math.min(width * cellWidth, height * cellHeight) / 12));
  const [pitchX, pitchY] = [width * cellWidth + gap, height * cellHeight + gap];
  return {
    width: across * pitchX - gap, height: down * pitchY - gap,
    text: `${shape.join(" × ")} blocks. ` + (wrapped ? "They run in reading order." :
      `Axis ${cut.at(-1)} runs across and axis ${cut.at(-2)} down` +
      (panels > 1 ? `, in ${count(panels)} panels for the axes before them, in reading order.` : ".")),
    rectangle(block) {
      const panel = Math.floor(block / (width * height));
      return [panel % across * pitchX + block % width * cellWidth,
              Math.floor(panel / across) * pitchY + Math.floor(block / width) % height * cellHeight,
              cellWidth, cellHeight];
    },
    blockAt(x, y) {
      const [column, row] = [Math.floor(x % pitchX / cellWidth), Math.floor(y % pitchY / cellHeight)];
      const block = ((Math.floor(y / pitchY) * across + Math.floor(x / pitchX)) * height + row) * width + column;
      return column < width && row < height && block >= 0 && block < total ? block : null;
    },
  };
}

function cellsOf(block) {
  const spans = [];
  for (const edges of [...job.edges].reverse()) {
    const place = block % (edges.length - 1);
    spans.unshift(`${edges[place]}:${edges[place + 1]}`);
    block = Math.floor(block / (edges.length - 1));
  }
  return `[${spans.join(", ")}]`;
}

function drawMap(id, layout, colorOf, describe) {
  const canvas = Object.assign($(id), {width: layout.width, height: layout.height});
  canvas.style.maxWidth = `${520 * layout.width / layout.height}px`;
  const pen = canvas.getContext("2d");
  job.block_ns.forEach((_, block) => {
    const [x, y, width, height] = layout.rectangle(block);
    const border = height >= 16 ? 2 : 0;
    pen.fillStyle = colorOf(block);
    pen.fillRect(x, y, width - border, height - border);
  });
  canvas.onmouseleave = () => { $("tip").hidden = true; };
  canvas.onmousemove = ({clientX, clientY}) => {
    const box = canvas.getBoundingClientRect();
    const scale = layout.width / box.width;
    const block = layout.blockAt((clientX - box.left) * scale, (clientY - box.top) * scale);
    $("tip").hidden = block === null;
    if (block === null) return;
    $("tip").textContent = describe(block);
    $("tip").style.left = `${Math.min(clientX + 14, innerWidth - $("tip").offsetWidth - 20)}px`;
    $("tip").style.top = `${clientY + 14}px`;
  };
}

function showBlocks() {
  const seconds = job.block_ns.map((ns) => ns / 1e9);
  const holders = new Int32Array(seconds.length).fill(-1);
  job.placement.forEach(([end, machine], i) => holders.fill(machine, i ? job.placement[i - 1][0] : 0, end));
  const holder = (block) => job.machines[holders[block]]?.name ?? "none";
  const ranked = [...seconds.keys()].filter((block) => seconds[block] > 0).sort((a, b) => seconds[b] - seconds[a]);
  const quantile = (share) => seconds[ranked[Math.floor((1 - share) * (ranked.length - 1))]] ?? 0;
  // A few odd blocks must not take the whole scale, nor may noise fill it when all are alike.
  const low = quantile(0.02);
  const high = Math.max(quantile(0.998), 4 * low);

  const layout = arrange(job.edges.map((edges) => edges.length - 1));
  const describe = (block) => `block ${block} on ${holder(block)}\ncells ${cellsOf(block)}\n` +
      (seconds[block] ? duration(seconds[block]) : "cost not known");
  $("layout").textContent = `${layout.text} Point at one to see its cells.`;
  drawMap("by-cost", layout,
          (block) => seconds[block] ? costColor(Math.log(seconds[block] / low) / Math.log(high / low)) : UNKNOWN,
          describe);
  drawMap("by-machine", layout, (block) => holders[block] < 0 ? UNKNOWN : machineColor(holders[block]), describe);
  if (ranked.length) {
    $("cost-legend").append(duration(low));
    addKey("cost-legend", `linear-gradient(90deg, ${[0, 0.25, 0.5, 0.75, 1].map(costColor)})`,
           `${duration(high)} or more, on a log scale`, 160);
  }
  if (ranked.length < seconds.length) addKey("cost-legend", UNKNOWN, "not known");

  fillTable("slowest", ["block", "cells", "machine", "time", "× median"], ranked.slice(0, 12).map((block) =>
    [block, cellsOf(block), holder(block), duration(seconds[block]), figure(seconds[block] / quantile(0.5))]));
  job.machines.slice(0, 24).forEach((machine, index) => addKey("machine-legend", machineColor(index), machine.name));
  if (job.machines.length > 24) $("machine-legend").append(`and ${job.machines.length - 24} more`);
}

// ---- The tables at the foot

function showMerges() {
  const heads = ["merge", "schedule", "chosen by", "value of a block", "predicted", "measured"];
  fillTable("merges", heads, job.merges.map((merge) => [
    merge.number,
    (merge.schedule.join(" × ") || "one block") + (merge.split_levels ? `, the last ${merge.split_levels} split` : ""),
    merge.auto ? "auto" : "the job", `${count(merge.value_bytes)} bytes`,
    ...[merge.predicted, merge.measured].map((seconds) => seconds ? duration(seconds) : "–")]));
}

function showEvents() {
  const most = 500;
  const notes = job.events.filter((note) => !ROUTINE.includes(note.event));
  $("event-counts").textContent =
      Object.entries(job.event_counts).map(([event, times]) => `${count(times)} ${event}`).join(", ") +
      `. The table leaves out the routine ones${notes.length > most ? `, and all but the last ${most}` : ""}.`;
  fillTable("events", ["time", "by", "event", ""],
            notes.slice(-most).map((note) => [duration(note.time), note.by, note.event, note.detail]));
}

showSummary();
showCauses();
showSteps();
showMachines();
drawTimeline();
if (job.block_ns) showBlocks(); else $("blocks").hidden = true;
showMerges();
showEvents();
document.body.dataset.drawn = "yes";
