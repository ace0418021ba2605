// The list of streams, a page at a time.

import { Resource, call, streamPath, untilElected } from './api.js';
import { h } from './dom.js';
import { TIME_UNITS, number, parseQuantity, quantity, size, sum } from './format.js';
import { Pages } from './pages.js';
import { TroubledPartitions, streamBadge } from './partitions.js';
import { RANKED_COLUMNS, ifPartial, rateColumns } from './traffic.js';
import { empty, field, heading, link, loaded, openDialog, panel, quiet, searchBox, select, table, tools } from './widgets.js';

/** A figure of each partition's log, added up. It is a lower bound if some partition has no leader to say. */
function total({ partitions }, figure, format) {
  const logs = partitions.map(partition => partition.log).filter(Boolean);
  return logs.length ? `${logs.length < partitions.length ? '≥ ' : ''}${format(sum(logs, figure))}` : '–';
}

const policyOf = stream => stream.settings['cleanup.policy'] ?? 'delete';
export const isCompacted = stream => policyOf(stream).includes('compact');

/** There are no more messages than this. Compaction and recoveries leave gaps among the offsets. */
export const offsetsIn = stream => total(stream, log => log.endOffset - log.startOffset, number);

const retentionOf = stream =>
  [isCompacted(stream) && 'compacted', policyOf(stream).includes('delete') && quantity(stream.retentionMillis, TIME_UNITS)].filter(Boolean).join(', ');

export const sizeOf = stream => total(stream, log => log.sizeBytes + (log.archivedBytes ?? 0), size);

const COLUMNS = [
  { title: 'Name', kind: 'name', cell: ({ name }) => h('a', { href: link(['streams', name]) }, name) },
  { title: 'State', cell: streamBadge },
  { title: 'Partitions', kind: 'number', cell: stream => number(stream.partitions.length) },
  { title: 'Retention', kind: 'number wide', cell: retentionOf },
  { title: 'Offsets', kind: 'number wide', cell: offsetsIn },
  { title: 'Size', kind: 'number wide', cell: sizeOf },
];

const ORDERS = [['', 'By name'], ['rate', 'The busiest'], ['size', 'The largest']];
const RANKED_ROWS = 50;

/** A stream that is not among so many of the busiest is shown as idle. */
const RATED_STREAMS = 2000;

export function streamsPage() {
  const pages = new Pages('streams', 'search');
  const troubled = new TroubledPartitions();
  const traffic = new Resource();
  const loadTraffic = () =>
    traffic.load(`/v1/traffic?${new URLSearchParams({ search: pages.search, sort: pages.choice || 'rate', limit: pages.choice ? RANKED_ROWS : RATED_STREAMS })}`);
  const withTraffic = change => event => (change(event), loadTraffic());
  const none = () => empty(pages.search ? 'No name contains that.' : 'There are no streams yet.');
  const byName = ({ streams }) => {
    const rates = new Map(traffic.value?.streams.map(({ name, perSecond }) => [name, perSecond]));
    return streams.length ? table('stream-rows', [...COLUMNS, ...rateColumns(({ name }) => rates.get(name))], streams) : none();
  };
  const ranked = answer => [ifPartial(answer), answer.streams.length ? table('ranked-rows', RANKED_COLUMNS, answer.streams.slice(0, RANKED_ROWS)) : none()];
  return {
    title: 'Streams',
    refresh: () => Promise.all([pages.load(), troubled.refresh(), loadTraffic()]),
    view: () => [
      troubled.view(),
      panel('streams',
        heading('Streams', quiet(pages.total), tools(
          searchBox('Find a stream', withTraffic(pages.onSearch), pages.search),
          select({ 'aria-label': 'Order', oninput: withTraffic(pages.onChoice) }, ORDERS, pages.choice),
          !pages.choice && pages.pager(),
          h('button', { class: 'primary', onclick: create }, 'New stream'))),
        pages.choice ? loaded(traffic, ranked) : loaded(pages.page, byName)),
    ],
  };
}

function create() {
  openDialog({
    title: 'New stream',
    body: () => [
      field('Name', h('input', { name: 'name', required: true, autocomplete: 'off' }), 'Letters, digits, dots, dashes and underscores.'),
      field('Partitions', h('input', { name: 'partitions', type: 'number', min: 1, value: 1, required: true }), 'More can be added later.'),
      field('Retention', h('input', { name: 'retention', value: '7 d', required: true }), 'Such as 12 h, 30 d or unlimited.'),
    ],
    action: () => 'Create',
    async submit({ name, partitions, retention }) {
      const { created } = await call('PUT', streamPath(name), { partitions: Number(partitions), retentionMillis: parseQuantity(retention, TIME_UNITS) });
      if (!created) throw new Error(`${name} exists already. Nothing was changed.`);
      await untilElected();
      location.hash = link(['streams', name]);
    },
  });
}
