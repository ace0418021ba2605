// The map: a card for each of a few nodes, a numbered tile for each of a hundred, a dot for each of a thousand.

import { call } from './api.js';
import { changing, h, redraw } from './dom.js';
import { count, latency, number, size } from './format.js';
import { HEAT_LABELS, byRack, conditionOf, gravityOf, heatOf, swatch } from './health.js';
import { badge, heading, notice, panel, quiet } from './widgets.js';

const MAX_CARDS = 6;
const MAX_TILES = 200;
const MAX_OUTLIERS = 6;
const SLOW_SYNC_MILLIS = 2000;

function summaryOf(node) {
  const [condition, tone] = conditionOf(node);
  const facts = [node.disk && latency(node.disk.latencyMillis), tone !== 'good' && condition];
  return `Node ${node.id}: ${facts.filter(Boolean).join(', ')}`;
}

export class NodeMap {
  #chosenId;
  #faultError;

  view(status) {
    const { nodes } = status;
    const legend = h('div', { id: 'legend', class: 'quiet' }, 'Disk latency',
      HEAT_LABELS.map((label, heat) => h('span', {}, swatch(`heat-${heat}`), label)),
      h('span', {}, swatch('heat-none'), 'down'));
    return panel('nodes', heading('Nodes', quiet(`${number(nodes.filter(node => node.up).length)} of ${number(nodes.length)} up`), legend),
      nodes.length <= MAX_CARDS ? h('div', { id: 'map', class: 'cards' }, nodes.map(node => this.#card(node, status))) : this.#cells(status),
      this.#faultError && notice('bad', this.#faultError.message));
  }

  /** A cell has no room for a name, so the nodes that stand out are named below the map. */
  #cells(status) {
    const { nodes } = status;
    const outliers = nodes.filter(gravityOf)
      .sort((a, b) => gravityOf(b) - gravityOf(a) || (b.disk?.latencyMillis ?? 0) - (a.disk?.latencyMillis ?? 0));
    const chosen = nodes.find(node => node.id === this.#chosenId) ?? outliers.find(node => node.disk) ?? outliers[0] ?? nodes[0];
    const choose = node => changing(() => (this.#chosenId = node.id));
    const cell = node => h('button', {
      class: `cell ${heatOf(node)} ${node.disk && gravityOf(node) > 1 ? 'unwell' : ''}`,
      title: summaryOf(node),
      'aria-pressed': `${node === chosen}`,
      onclick: choose(node),
    }, node.id);
    // Racks of one or two nodes would be all label and no map.
    const racks = byRack(nodes).length > nodes.length / 3 ? [['', nodes]] : byRack(nodes);
    return [
      h('div', { id: 'map', class: `${nodes.length <= MAX_TILES ? 'tiles' : 'dots'} ${racks.length === 1 ? 'unracked' : ''}` },
        racks.map(([rack, members]) =>
          h('div', { class: 'rack' }, racks.length > 1 && h('h3', {}, rack || 'no rack'), h('div', {}, members.map(cell))))),
      outliers.length > 0 && h('div', { id: 'outliers' },
        outliers.slice(0, MAX_OUTLIERS).map(node => h('button', { onclick: choose(node) }, swatch(heatOf(node)), summaryOf(node))),
        outliers.length > MAX_OUTLIERS && h('a', { href: '#/nodes' }, `and ${number(outliers.length - MAX_OUTLIERS)} more`)),
      h('div', { id: 'chosen' }, this.#card(chosen, status)),
    ];
  }

  #card(node, status) {
    const { id, disk } = node;
    const facts = {
      Leads: disk ? count(node.leads, 'partition') : '–',
      Follows: disk ? count(node.follows, 'partition') : '–',
      Backlog: node.backlogEntries === 1 ? '1 entry' : `${number(node.backlogEntries)} entries`,
      ...(node.replaced > 0 && { Replaced: count(node.replaced, 'replica') }),
      ...(node.spares > 0 && { Spares: number(node.spares) }),
      Free: disk ? size(disk.freeBytes) : '–',
    };
    const button = (label, method, fault) => h('button', { disabled: !disk, onclick: () => this.#setFault(id, method, fault) }, label);
    return h('article', { class: `card ${heatOf(node)}`, 'aria-label': `Node ${id}` },
      h('div', { class: 'name' },
        h('h3', {}, `Node ${id}`),
        quiet(node.rack),
        badge(...conditionOf(node))),
      h('p', { class: 'figure' }, h('b', {}, disk ? latency(disk.latencyMillis) : '–'), disk && quiet('a sync'),
        status.controller === id && h('span', { class: 'role' }, 'controller')),
      h('dl', {}, Object.entries(facts).map(([name, value]) => [h('dt', {}, name), h('dd', {}, value)])),
      status.faults && h('div', { class: 'actions' },
        button('Slow this disk', 'PUT', { syncDelayMillis: SLOW_SYNC_MILLIS }), button('Heal', 'DELETE')));
  }

  async #setFault(id, method, fault) {
    this.#chosenId = id;
    this.#faultError = await call(method, `/v1/nodes/${id}/fault`, fault).then(() => undefined, failure => failure);
    redraw();
  }
}
