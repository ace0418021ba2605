// How a node is, in a word and in a colour.

import { h } from './dom.js';
import { words } from './format.js';

const HEAT_BOUNDS_MILLIS = [5, 20, 100, 1000];
export const HEAT_LABELS = ['< 5 ms', '< 20 ms', '< 100 ms', '< 1 s', '≥ 1 s'];

/** The class that colours a node by its disk's latency. */
export const heatOf = node =>
  node.disk ? `heat-${HEAT_BOUNDS_MILLIS.filter(bound => node.disk.latencyMillis >= bound).length}` : 'heat-none';

export const swatch = heat => h('i', { class: `swatch ${heat}` });

const FITNESS = {
  fit: ['well', 'good'],
  recovering: ['settling', 'info'],
  slow: ['slow disk', 'warn'],
  full: ['disk full', 'bad'],
  leaving: ['stopping', 'info'],
};

/** A few words for how the node is, and their tone. A reason that the console does not know is shown as the node gives it. */
export function conditionOf(node) {
  if (!node.disk) return [node.up ? 'silent' : 'down', 'bad'];
  const disk = FITNESS[node.disk.fitness] ?? [words(node.disk.fitness), 'warn'];
  if (node.sickness && disk[1] !== 'bad') return [words(node.sickness), 'warn'];
  const isWell = disk === FITNESS.fit || disk === FITNESS.recovering;
  if (isWell && node.behind > 0) return ['behind', 'warn'];
  return isWell && node.state === 'draining' ? [node.replicas ? 'draining' : 'drained', 'info'] : disk;
}

/** 0 for a node that is well, and more the more it needs attention. */
export function gravityOf(node) {
  return { bad: 3, warn: 2 }[conditionOf(node)[1]] ?? (node.disk.latencyMillis >= HEAT_BOUNDS_MILLIS[1] ? 1 : 0);
}

/** The nodes of each rack, in the order of the racks' names. */
export const byRack = nodes =>
  [...Map.groupBy(nodes, node => node.rack)].sort(([a], [b]) => a.localeCompare(b, 'en', { numeric: true }));
