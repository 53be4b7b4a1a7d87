"use strict";
// Draws the history that history.cpp makes. Text from the job only ever goes into textContent.

const $ = (id) => document.getElementById(id);
const job = JSON.parse($("history").textContent);

// The events that the timeline shows, a row for each kind.
const ROWS = [
  {name: "commits", color: "#1a7f4b", events: ["commit"]},
  {name: "moves", color: "#7a4cc2", events: ["move", "move-by-replay"]},
  {name: "recoveries", color: "#c0322b", events: ["replay", "rollback"]},
  {name: "pauses, ends", color: "#a86500", events: ["pause", "unpause", "stopped", "resumed", "ended"]},
];
const ROUTINE = ["node-started", "round", "checkpoint", "commit", "connection-broke"];
const RAMP = [[68, 1, 84], [59, 82, 139], [33, 145, 140], [94, 201, 98], [253, 231, 37]];
const UNKNOWN = "#d5d9df";

// ---- Words and elements

const count = (number) => number.toLocaleString("en-US");
const figure = (number) => count(Number(number.toPrecision(3)));

function duration(seconds) {
  if (seconds === 0) return "0";
  const [size, unit] = [[3600, "h"], [60, "min"], [1, "s"], [1e-3, "ms"]]
      .find(([size]) => seconds >= size * (size > 1 ? 2 : 1)) ?? [1e-6, "µs"];
  return `${figure(seconds / size)} ${unit}`;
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
    for (const text of cells) add(row, "td", text);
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

function showSummary() {
  const status = job.status;
  const stopped = !status.running && !["done", "failed"].includes(status.state);
  $("state").textContent = $("state").className = stopped ? "stopped" : status.state;
  $("command").textContent = job.command.join(" ");

  const notice = (text) => add($("notices"), "div", text);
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
  showMachines(holders, seconds);
}

function showMachines(holders, seconds) {
  const loads = job.machines.map((machine) => ({...machine, blocks: 0, seconds: 0}));
  holders.forEach((machine, block) => {
    if (machine < 0) return;
    loads[machine].blocks += 1;
    loads[machine].seconds += seconds[block];
  });
  loads.slice(0, 24).forEach((machine, index) => addKey("machine-legend", machineColor(index), machine.name));
  if (loads.length > 24) $("machine-legend").append(`and ${loads.length - 24} more`);
  fillTable("machines", ["machine", "workers", "blocks", "time for each worker"], loads.map((machine) => [
    machine.name + (machine.alive ? "" : " (lost)"), machine.workers, count(machine.blocks),
    machine.seconds ? duration(machine.seconds / machine.workers) : "–"]));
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
drawTimeline();
if (job.block_ns) showBlocks(); else $("blocks").hidden = true;
showMerges();
showEvents();
document.body.dataset.drawn = "yes";
