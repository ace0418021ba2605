// Three charts on one time axis, so that a disk's trouble can be seen beside what clients felt.
// They begin with the history that the nodes keep, and each status adds a point.

import { call } from './api.js';
import { changing, h, redraw } from './dom.js';
import { clock, count, latency, number, size } from './format.js';
import { quiet } from './widgets.js';

/** The time axis is the shortest of these that holds the history. */
const SPANS_MINUTES = [1, 2, 5];
const GAP_MILLIS = 8000;
const PROMISE_MILLIS = 20;

/** The plot is drawn in these units, and stretched to the room that it has. */
const WIDTH = 1000;
const HEIGHT = 100;

export class Charts {
  /** The oldest first. Each has its time `at`, and the fields of a second of /v1/status/history. */
  #samples = [];
  #needsHistory = true;

  /** Where the pointer is, from 0 at the left to 1 at the right. */
  #pointer;

  /** Asks the nodes for their history when the page opens, and again after it was hidden. */
  async fillGaps() {
    if (!this.#needsHistory) return;
    const history = await call('GET', '/v1/status/history').catch(() => null);
    if (!history) return;
    const now = Date.now();
    this.#needsHistory = false;
    this.#samples = history.seconds.map(second => ({ ...second, at: now - 1000 * second.ageSeconds })).reverse();
    redraw();
  }

  add(status, now) {
    this.#needsHistory ||= now - this.#samples.at(-1)?.at > GAP_MILLIS;
    this.#samples = [...this.#samples.filter(old => now - old.at <= 60_000 * SPANS_MINUTES.at(-1)), { ...sampleOf(status), at: now }];
  }

  view(status) {
    const samples = this.#samples;
    const end = samples.at(-1)?.at;
    const minutes = SPANS_MINUTES.find(span => !(end - samples[0]?.at > 60_000 * span)) ?? SPANS_MINUTES.at(-1);
    const x = at => WIDTH * (1 - (end - at) / (60_000 * minutes));
    const pointed = this.#pointer === undefined ? undefined : samples.find(each => x(each.at) >= this.#pointer * WIDTH);
    const shown = pointed ?? sampleOf(status);
    const highest = field => Math.max(0, ...samples.map(each => each[field] ?? 0));
    const { traffic } = status;
    const holdUp = pointed ? undefined : holdUpIn(status);
    const chart = (id, title, details) => this.#chart(id, title, { ...details, minutes, x, marked: pointed ?? samples.at(-1), pointed });
    return [
      chart('disk-chart', 'Slowest disk', {
        figure: shown.slowestDiskMillis ? latency(shown.slowestDiskMillis) : '–',
        tone: shown.slowDisk && 'warn',
        note: shown.slowestDiskMillis > 0 && `${named(shown.slowestNode)}median ${latency(shown.medianDiskMillis)}`,
        scale: logarithmic(highest('slowestDiskMillis')),
        traces: { medianDiskMillis: 'plain', slowestDiskMillis: 'warn' },
      }),
      // One node's partitions are too few to move the whole cluster's p99, so the worst node's is drawn.
      chart('latency-chart', 'Publish p99, on the worst node', {
        figure: shown.worstP99Millis ? latency(shown.worstP99Millis) : holdUp ? 'held up' : '–',
        tone: (holdUp || shown.worstP99Millis > PROMISE_MILLIS) && 'bad',
        note: holdUp ?? (shown.worstP99Millis ? `${named(shown.worstNode)}median ${latency(shown.medianP99Millis)}` : pointed?.slowDisk ? 'no publish was answered' : 'no publishes'),
        scale: highest('worstP99Millis') > 5 * PROMISE_MILLIS
          ? logarithmic(highest('worstP99Millis'))
          : linear(Math.max(highest('worstP99Millis'), 1.4 * PROMISE_MILLIS), roundLatency),
        traces: { medianP99Millis: 'plain', worstP99Millis: 'good' },
        limit: PROMISE_MILLIS,
      }),
      chart('rate-chart', 'Messages saved', {
        figure: `${number(shown.messagesPerSecond)}/s`,
        tone: !pointed && (holdUp || traffic.failuresPerSecond > 0) && 'bad',
        note: !pointed && `${size(traffic.bytesPerSecond)}/s · ${traffic.failuresPerSecond ? `${number(traffic.failuresPerSecond)} failed` : holdUp ? 'publishers must wait' : 'none failed'}`,
        scale: linear(Math.max(1.1 * highest('messagesPerSecond'), 2), value => value.toLocaleString('en-US', { notation: 'compact' })),
        traces: { messagesPerSecond: 'info' },
        zeroIsAFigure: true,
      }),
    ];
  }

  #chart(id, title, { figure, tone, note, scale, traces, limit, zeroIsAFigure, minutes, x, marked, pointed }) {
    const y = value => HEIGHT * (1 - scale.share(value));
    const has = field => sample => zeroIsAFigure || sample[field] > 0;
    const rule = (value, kind) => h('line', { class: kind, x1: 0, x2: WIDTH, y1: y(value), y2: y(value) });
    const bands = stretches(this.#samples, sample => sample.slowDisk).map(run =>
      h('rect', { class: 'band', x: x(run[0].at), width: x(run.at(-1).at) - x(run[0].at), y: 0, height: HEIGHT }));
    const lines = Object.entries(traces).map(([field, colour]) =>
      stretches(this.#samples, has(field)).map(run => {
        // The last step has no length, so that a lone sample shows as a dot.
        const d = `M${run.map(sample => `${x(sample.at).toFixed(1)} ${y(sample[field]).toFixed(1)}`).join('L')}h0`;
        return [
          colour !== 'plain' && h('path', { class: `area ${colour}`, d: `${d}V${HEIGHT}H${x(run[0].at)}Z` }),
          h('path', { class: `trace ${colour}`, d }),
        ];
      }));
    const [field, colour] = Object.entries(traces).at(-1);
    const onpointermove = changing(({ clientX, currentTarget }) => {
      const box = currentTarget.getBoundingClientRect();
      this.#pointer = (clientX - box.left) / box.width;
    });
    const onpointerleave = changing(() => (this.#pointer = undefined));
    return h('section', { id, class: 'chart' },
      h('h2', {}, title, pointed && h('time', {}, clock(pointed.at))),
      h('p', { class: 'figure' }, h('b', { class: tone }, figure), quiet(note)),
      h('div', { class: 'plot' },
        h('div', { class: 'ticks' }, scale.ticks.map(tick => h('span', {}, scale.label(tick)))),
        h('svg', { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, preserveAspectRatio: 'none', role: 'img', 'aria-label': `${title}, over time`, onpointermove, onpointerleave },
          bands,
          scale.ticks.filter(tick => tick !== limit).map(tick => rule(tick, 'grid')),
          limit && rule(limit, 'limit'),
          lines,
          pointed && h('line', { class: 'pointer', x1: x(pointed.at), x2: x(pointed.at), y1: 0, y2: HEIGHT }),
          marked && has(field)(marked) && h('path', { class: `trace dot ${colour}`, d: `M${x(marked.at)} ${y(marked[field])}h0` })),
        h('div', { class: 'times' }, h('span', {}, `${minutes} min ago`), h('span', {}, 'now'))));
  }
}

/** The figures count only publishes that have been answered, so they say nothing of those that still wait. */
function holdUpIn({ partitions: { stuck, leaderless, slowed } }) {
  if (stuck) return `${count(stuck, 'partition')} saving nothing`;
  if (leaderless) return `${count(leaderless, 'partition')} with no leader`;
  return slowed ? `${count(slowed, 'partition')} on slow disks` : undefined;
}

const named = node => (node === undefined ? '' : `node ${node} · `);

function sampleOf({ nodes, traffic }) {
  const descending = figure => nodes.filter(node => node.disk && figure(node) > 0).sort((a, b) => figure(b) - figure(a));
  const disks = descending(node => node.disk.latencyMillis);
  const p99s = descending(node => node.traffic.p99Millis);
  return {
    slowestNode: disks[0]?.id,
    slowestDiskMillis: disks[0]?.disk.latencyMillis,
    medianDiskMillis: disks[disks.length >> 1]?.disk.latencyMillis,
    slowDisk: nodes.some(node => node.disk?.fitness === 'slow'),
    worstNode: p99s[0]?.id,
    worstP99Millis: p99s[0]?.traffic.p99Millis,
    medianP99Millis: p99s[p99s.length >> 1]?.traffic.p99Millis,
    messagesPerSecond: traffic.messagesPerSecond,
  };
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

/** The stretches of `samples` in which `holds` is true of every sample, and none is missing. */
function stretches(samples, holds) {
  const found = [];
  samples.forEach((sample, i) => {
    if (!holds(sample)) return;
    const before = samples[i - 1];
    if (!before || !holds(before) || sample.at - before.at > GAP_MILLIS) found.push([]);
    found.at(-1).push(sample);
  });
  return found;
}
