// Three charts on one time axis, so that a disk's trouble can be seen beside what clients felt.
// The history is this page's own: nodes keep none.

import { byId, latency, number, size } from './page.js';

/** The time axis is the shortest of these that holds the history. */
const SPANS_SECONDS = [30, 60, 120];
const GAP_MILLIS = 5000;
const PROMISE_MILLIS = 20;
const MARGIN = { left: 50, top: 10, bottom: 20 };

let history = [];

export function showCharts(status, now) {
  const heard = status.nodes.filter(node => node.disk);
  const byDisk = heard.toSorted((a, b) => b.disk.latencyMillis - a.disk.latencyMillis);
  const worst = heard.toSorted((a, b) => b.traffic.p99Millis - a.traffic.p99Millis)[0];
  const { traffic } = status;
  const sample = {
    at: now,
    slowest: byDisk[0]?.disk.latencyMillis,
    median: byDisk[byDisk.length >> 1]?.disk.latencyMillis,
    p99: traffic.p99Millis || undefined,
    worstP99: worst?.traffic.p99Millis || undefined,
    rate: traffic.messagesPerSecond,
    troubled: heard.some(node => node.disk.fitness === 'slow'),
  };
  history = [...history.filter(old => now - old.at <= 1000 * SPANS_SECONDS.at(-1)), sample];

  const highest = field => Math.max(0, ...history.map(each => each[field] ?? 0));
  draw('disk-chart', {
    figure: byDisk[0] ? latency(sample.slowest) : '–',
    tone: sample.troubled ? 'warn' : '',
    note: byDisk[0] ? `node ${byDisk[0].id} · median ${latency(sample.median)}` : '',
    scale: logarithmic(highest('slowest')),
    traces: { median: 'plain', slowest: 'warn' },
  });
  draw('latency-chart', {
    figure: sample.p99 ? latency(sample.p99) : '–',
    tone: sample.p99 > PROMISE_MILLIS ? 'bad' : '',
    // One node's partitions are too few to move the whole cluster's p99.
    note: sample.p99 ? `worst: node ${worst.id}, ${latency(worst.traffic.p99Millis)}` : 'nothing is being published',
    scale: linear(Math.max(highest('worstP99'), 1.4 * PROMISE_MILLIS), roundLatency),
    traces: { worstP99: 'plain', p99: 'good' },
    limit: PROMISE_MILLIS,
  });
  draw('rate-chart', {
    figure: `${number(sample.rate)}/s`,
    tone: traffic.failuresPerSecond ? 'bad' : '',
    note: `${size(traffic.bytesPerSecond)}/s · ${traffic.failuresPerSecond ? number(traffic.failuresPerSecond) : 'none'} failed`,
    scale: linear(Math.max(1.1 * highest('rate'), 2), value => value.toLocaleString('en-US', { notation: 'compact' })),
    traces: { rate: 'info' },
  });
}

const roundLatency = millis => (millis >= 1000 ? `${millis / 1000} s` : `${millis} ms`);

function linear(max, label) {
  const magnitude = 10 ** Math.floor(Math.log10(max / 3));
  const step = Math.max(1, magnitude * [1, 2, 5, 10].find(factor => 3 * factor * magnitude >= max));
  const steps = Math.ceil(max / step);
  const ticks = Array.from({ length: steps + 1 }, (_, i) => i * step);
  return { ticks, label, share: value => value / (steps * step) };
}

/** From 1 ms up, by powers of ten. */
function logarithmic(max) {
  const decades = Math.max(2, Math.ceil(Math.log10(max)));
  const ticks = Array.from({ length: decades + 1 }, (_, i) => 10 ** i);
  return { ticks, label: roundLatency, share: value => Math.log10(Math.max(value, 1)) / decades };
}

function shape(tag, attributes, text = '') {
  const made = document.createElementNS('http://www.w3.org/2000/svg', tag);
  Object.entries(attributes).forEach(([name, value]) => made.setAttribute(name, value));
  made.textContent = text;
  return made;
}

/** The stretches of history in which `holds` is true of every sample, and none is missing. */
function stretches(holds) {
  const found = [];
  history.forEach((sample, i) => {
    if (!holds(sample)) return;
    const before = history[i - 1];
    if (!before || !holds(before) || sample.at - before.at > GAP_MILLIS) found.push([]);
    found.at(-1).push(sample);
  });
  return found;
}

function draw(id, { figure, tone, note, scale, traces, limit }) {
  const chart = byId(id);
  Object.assign(chart.querySelector('b'), { textContent: figure, className: tone });
  chart.querySelector('.quiet').textContent = note;

  const svg = chart.querySelector('svg');
  const right = svg.clientWidth - 4;
  const floor = svg.clientHeight - MARGIN.bottom;
  const secondsAgo = at => (history.at(-1).at - at) / 1000;
  const spanSeconds = SPANS_SECONDS.find(span => span >= secondsAgo(history[0].at));
  const x = at => right - (secondsAgo(at) / spanSeconds) * (right - MARGIN.left);
  const y = value => floor - scale.share(value) * (floor - MARGIN.top);
  const rule = (value, kind) => shape('line', { class: kind, x1: MARGIN.left, x2: right, y1: y(value), y2: y(value) });

  const shapes = stretches(sample => sample.troubled).map(run => {
    const from = x(run[0].at);
    return shape('rect', { class: 'band', x: from, width: x(run.at(-1).at) - from, y: MARGIN.top, height: floor - MARGIN.top });
  });
  for (const tick of scale.ticks) {
    if (tick !== limit) shapes.push(rule(tick, 'grid'));
    shapes.push(shape('text', { x: MARGIN.left - 6, y: y(tick) + 4, 'text-anchor': 'end' }, scale.label(tick)));
  }
  if (limit) shapes.push(rule(limit, 'limit'));
  shapes.push(
    shape('text', { x: MARGIN.left, y: floor + 16 }, `${spanSeconds} s ago`),
    shape('text', { x: right, y: floor + 16, 'text-anchor': 'end' }, 'now'),
  );
  for (const [field, colour] of Object.entries(traces)) {
    for (const run of stretches(sample => sample[field] !== undefined)) {
      const d = `M${run.map(sample => `${x(sample.at)} ${y(sample[field])}`).join('L')}`;
      if (colour !== 'plain') shapes.push(shape('path', { class: `area ${colour}`, d: `${d}V${floor}H${x(run[0].at)}Z` }));
      shapes.push(shape('path', { class: `trace ${colour}`, d }));
    }
    const newest = history.at(-1)[field];
    if (colour !== 'plain' && newest !== undefined) shapes.push(shape('circle', { class: colour, cx: right, cy: y(newest), r: 3 }));
  }
  svg.replaceChildren(...shapes);
}
