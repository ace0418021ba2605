// The racks, and a table of all nodes with those that need attention first.

import { status } from './api.js';
import { changing, h } from './dom.js';
import { count, latency, number, size, sum } from './format.js';
import { byRack, conditionOf, gravityOf, heatOf, swatch } from './health.js';
import { RowLimit, badge, empty, heading, link, notice, panel, quiet, searchBox, table, tools } from './widgets.js';

const DAY_MILLIS = 86_400_000;

export function nodesPage(query) {
  const rack = query.get('rack');
  const limit = new RowLimit(200);
  let search = '';
  const matches = node =>
    (rack === null || node.rack === rack)
    && (/^\d+$/.test(search) ? `${node.id}` === search : `${node.rack} ${node.http} ${conditionOf(node)[0]}`.toLowerCase().includes(search));

  function view() {
    if (!status.value) return [];
    const rows = status.value.nodes.filter(matches).sort((a, b) => gravityOf(b) - gravityOf(a) || a.id - b.id);
    return [
      racksPanel(status.value, rack),
      panel('node-list',
        heading(rack === null ? 'Nodes' : `Nodes in ${rack}`, quiet(number(rows.length)), rack !== null && h('a', { href: link(['nodes']) }, 'Show all'),
          tools(searchBox('Id, rack, host or state', changing(event => (search = event.target.value.trim().toLowerCase()))))),
        rows.length ? limit.view(rows, some => table('node-rows', columns(status.value), some)) : empty('No node matches.')),
    ];
  }
  return { title: 'Nodes', view };
}

function racksPanel({ nodes, partitions }, chosen) {
  if (nodes.every(node => !node.rack)) {
    return panel('racks', heading('Racks'),
      h('p', { class: 'quiet' }, 'No node has a rack. Start each with ', h('code', {}, '--rack'), ', and a partition’s replicas are kept in different racks.'));
  }
  const { exposedToRackLoss, misplaced } = partitions;
  const card = ([name, members]) => {
    const down = members.filter(node => !node.up).length;
    const unwell = members.filter(node => node.up && gravityOf(node) > 1).length;
    return h('a', { class: 'rack-card', href: link(['nodes'], { rack: name }), 'aria-current': name === chosen && 'true' },
      h('div', { class: 'name' }, h('h3', {}, name || 'no rack'),
        down ? badge(`${down} down`, 'bad') : unwell ? badge(`${unwell} unwell`, 'warn') : badge('well', 'good')),
      h('div', { class: 'swatches' }, members.map(node => swatch(heatOf(node)))),
      quiet(`${count(members.length, 'node')} · ${count(sum(members, node => node.replicas), 'replica')}`));
  };
  return panel('racks',
    heading('Racks', quiet(exposedToRackLoss ? '' : 'No rack holds most of any partition’s replicas.')),
    exposedToRackLoss > 0 && notice('warn', `${count(exposedToRackLoss, 'partition')} would not survive the loss of one rack.`),
    misplaced > 0 && notice('warn', `${count(misplaced, 'partition')} could be spread over the racks better, and will be moved.`),
    h('div', { class: 'rack-cards' }, byRack(nodes).map(card)));
}

function columns({ nodes, controller }) {
  const heard = cell => node => (node.disk ? cell(node) : '–');
  return [
    { title: 'Node', cell: node => [h('b', {}, node.id), node.id === controller && quiet(' controller')] },
    { title: 'State', cell: node => badge(...conditionOf(node)) },
    nodes.some(node => node.rack) && { title: 'Rack', cell: node => node.rack || '–' },
    { title: 'Address', kind: 'wide', cell: node => quiet(node.http) },
    { title: 'Sync', kind: 'number', cell: heard(node => [latency(node.disk.latencyMillis), swatch(heatOf(node))]) },
    { title: 'Publish p99', kind: 'number wide', cell: heard(({ traffic }) => (traffic.p99Millis ? latency(traffic.p99Millis) : '–')) },
    { title: 'Messages/s', kind: 'number wide', cell: heard(node => number(node.traffic.messagesPerSecond)) },
    { title: 'Leads', kind: 'number wide', cell: heard(node => number(node.leads)) },
    { title: 'Follows', kind: 'number wide', cell: heard(node => number(node.follows)) },
    { title: 'Backlog', kind: 'number wide', hint: 'Saved entries that this node’s replicas still lack', cell: node => number(node.backlogEntries) },
    nodes.some(node => node.behind) && { title: 'Behind', kind: 'number wide', hint: 'Replicas that have not been caught up for two seconds', cell: node => number(node.behind) },
    nodes.some(node => node.replaced) && { title: 'Replaced', kind: 'number wide', hint: 'Replicas whose vote a spare has', cell: node => number(node.replaced) },
    nodes.some(node => node.spares) && { title: 'Spares', kind: 'number wide', hint: 'Spares that this node holds', cell: node => number(node.spares) },
    { title: 'Free', kind: 'number wide', cell: heard(node => size(node.disk.freeBytes)) },
    nodes.some(node => node.certificate) && {
      title: 'Certificate',
      kind: 'number wide',
      cell: ({ certificate }) => (certificate ? `${count(Math.max(0, Math.floor(certificate.leftMillis / DAY_MILLIS)), 'day')} left` : '–'),
    },
  ];
}
