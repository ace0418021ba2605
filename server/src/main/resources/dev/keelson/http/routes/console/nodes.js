// The map: a card for each of a few nodes, a numbered tile for each of a hundred, a dot for each of
// a thousand. Elements are kept and updated, since one that is replaced under the pointer loses its click.

import { byId, call, count, element, latency, number, size } from './page.js';

const MAX_CARDS = 6;
const MAX_TILES = 200;
const MAX_OUTLIERS = 6;
const HEAT_BOUNDS_MILLIS = [5, 20, 100, 1000];
const HEAT_LABELS = ['< 5 ms', '< 20 ms', '< 100 ms', '< 1 s', '≥ 1 s'];
const SLOW_SYNC_MILLIS = 2000;

let status;
let layout;
let updates = new Map();
let chosenId;
let shownInDetail;
let outlierIds;

const heatOf = node =>
  node.disk ? `heat-${HEAT_BOUNDS_MILLIS.filter(bound => node.disk.latencyMillis >= bound).length}` : 'heat-none';

const swatch = heat => element('i', { className: `swatch ${heat}` });

/** A word for how the node is, and its tone. */
function conditionOf(node) {
  if (!node.disk) return [node.up ? 'silent' : 'down', 'bad'];
  if (node.disk.fitness === 'slow') return ['slow disk', 'warn'];
  if (node.disk.fitness === 'full') return ['disk full', 'bad'];
  if (node.disk.fitness === 'leaving') return ['stopping', 'info'];
  if (node.state === 'draining') return [node.replicas ? 'draining' : 'drained', 'info'];
  return node.disk.fitness === 'recovering' ? ['settling', 'info'] : ['well', 'good'];
}

function summaryOf(node) {
  const [condition, tone] = conditionOf(node);
  const facts = [node.disk && latency(node.disk.latencyMillis), tone !== 'good' && condition];
  return `Node ${node.id}: ${facts.filter(Boolean).join(', ')}`;
}

byId('legend').append(
  'Disk latency',
  ...HEAT_LABELS.map((label, heat) => element('span', {}, swatch(`heat-${heat}`), label)),
  element('span', {}, swatch('heat-none'), 'down'),
);

export function showNodes(latest) {
  status = latest;
  const { nodes } = status;
  byId('node-count').textContent = `${number(nodes.filter(node => node.up).length)} of ${number(nodes.length)} up`;
  const wanted = JSON.stringify([status.faults, nodes.map(node => [node.id, node.rack])]);
  if (wanted !== layout) {
    layout = wanted;
    lay(nodes);
  }
  nodes.forEach(node => updates.get(node.id)(node));
  if (nodes.length > MAX_CARDS) showDetail(nodes);
}

function lay(nodes) {
  const map = byId('map');
  updates = new Map();
  shownInDetail = outlierIds = undefined;
  byId('chosen').replaceChildren();
  byId('outliers').replaceChildren();
  const place = make => node => {
    const { root, update } = make(node.id);
    updates.set(node.id, update);
    return root;
  };
  if (nodes.length <= MAX_CARDS) {
    map.className = 'cards';
    map.replaceChildren(...nodes.map(place(card)));
    return;
  }
  // Racks of one or two nodes would be all label and no map.
  let racks = Map.groupBy(nodes, node => node.rack);
  if (racks.size > nodes.length / 4) racks = new Map([['', nodes]]);
  map.className = `${nodes.length <= MAX_TILES ? 'tiles' : 'dots'} ${racks.size === 1 ? 'unracked' : ''}`;
  map.replaceChildren(
    ...[...racks]
      .sort(([a], [b]) => a.localeCompare(b, 'en', { numeric: true }))
      .map(([rack, members]) =>
        element('div', { className: 'rack' },
          element('h3', { hidden: racks.size === 1 }, rack || 'no rack'),
          element('div', {}, ...members.map(place(cell))))),
  );
}

function choose(id) {
  chosenId = id;
  showNodes(status);
}

function cell(id) {
  const root = element('button', { onclick: () => choose(id) }, `${id}`);
  const update = node => Object.assign(root, { className: `cell ${heatOf(node)}`, title: summaryOf(node) });
  return { root, update };
}

/** A dot has no room for a name, so the nodes that stand out are named below the map. */
function showDetail(nodes) {
  const badness = node => node.disk?.latencyMillis ?? Number.MAX_VALUE;
  const outliers = nodes
    .filter(node => badness(node) >= HEAT_BOUNDS_MILLIS[1] || ['warn', 'bad'].includes(conditionOf(node)[1]))
    .sort((a, b) => badness(b) - badness(a));
  showOutliers(outliers);

  const node = nodes.find(each => each.id === chosenId) ?? outliers.find(each => each.disk) ?? nodes[0];
  if (shownInDetail?.id !== node.id) {
    shownInDetail = { id: node.id, ...card(node.id) };
    byId('chosen').replaceChildren(shownInDetail.root);
    for (const each of byId('map').querySelectorAll('.cell')) each.ariaPressed = each.textContent === `${node.id}`;
  }
  shownInDetail.update(node);
}

function showOutliers(outliers) {
  const named = outliers.slice(0, MAX_OUTLIERS);
  const row = byId('outliers');
  const ids = JSON.stringify([outliers.length, named.map(node => node.id)]);
  if (ids !== outlierIds) {
    outlierIds = ids;
    row.replaceChildren(...named.map(node => element('button', { onclick: () => choose(node.id) })));
    if (outliers.length > named.length) {
      row.append(element('span', { className: 'quiet' }, `and ${number(outliers.length - named.length)} more`));
    }
  }
  named.forEach((node, i) => row.children[i].replaceChildren(swatch(heatOf(node)), summaryOf(node)));
}

function card(id) {
  const badge = element('span');
  const role = element('span', { className: 'quiet' });
  const figure = element('b');
  const unit = element('span', { className: 'quiet' }, 'a sync');
  const facts = element('dl');
  const root = element('article', { ariaLabel: `Node ${id}` },
    element('div', { className: 'name' }, element('h3', {}, `Node ${id}`), role, badge),
    element('p', { className: 'figure' }, figure, unit),
    facts);
  if (status.faults) {
    root.append(element('div', { className: 'actions' },
      element('button', { onclick: () => setFault(id, 'PUT', { syncDelayMillis: SLOW_SYNC_MILLIS }) }, 'Slow this disk'),
      element('button', { onclick: () => setFault(id, 'DELETE') }, 'Heal')));
  }
  const update = node => {
    const [condition, tone] = conditionOf(node);
    root.className = `card ${heatOf(node)}`;
    Object.assign(badge, { textContent: condition, className: `badge ${tone}` });
    role.textContent = status.controller === id ? 'controller' : node.rack;
    figure.textContent = node.disk ? latency(node.disk.latencyMillis) : '–';
    unit.hidden = !node.disk;
    for (const button of root.querySelectorAll('button')) button.disabled = !node.disk;
    const rows = {
      Leads: node.disk ? count(node.leads, 'partition') : '–',
      Follows: node.disk ? count(node.follows, 'partition') : '–',
      'Entries behind': number(node.backlogEntries),
      Free: node.disk ? size(node.disk.freeBytes) : '–',
    };
    facts.replaceChildren(...Object.entries(rows).flatMap(([name, value]) => [element('dt', {}, name), element('dd', {}, value)]));
  };
  return { root, update };
}

async function setFault(id, method, fault) {
  chosenId = id;
  byId('fault-error').textContent = '';
  try {
    await call(method, `/v1/nodes/${id}/fault`, fault);
  } catch (failure) {
    byId('fault-error').textContent = failure.message;
  }
}
