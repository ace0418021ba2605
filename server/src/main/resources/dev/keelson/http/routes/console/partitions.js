// Tables of partitions: those of one stream, and the troubled ones of all streams.

import { Resource, status } from './api.js';
import { changing, h } from './dom.js';
import { number, size, words } from './format.js';
import { conditionOf, gravityOf } from './health.js';
import { RowLimit, badge, heading, link, notice, panel, quiet, table } from './widgets.js';

/** The gravest first. `exposed` is the console's own: the partition is whole, but one of its nodes is unwell. */
const CONDITIONS = {
  no_leader: ['no leader', 'bad'],
  stuck: ['saving nothing', 'bad'],
  under_replicated: ['too few replicas', 'warn'],
  exposed: ['ok, with an unwell node', 'info'],
  ok: ['ok', 'good'],
};

const describe = condition => CONDITIONS[condition] ?? [words(condition), 'warn'];
const rankOf = condition => Object.keys(CONDITIONS).indexOf(condition);

/** A follower that keeps up is still an entry or two behind at most moments. */
const NOTABLE_BACKLOG_ENTRIES = 20;

const indexes = new WeakMap();

function nodeById(id) {
  if (!status.value) return undefined;
  if (!indexes.has(status.value)) indexes.set(status.value, new Map(status.value.nodes.map(node => [node.id, node])));
  return indexes.get(status.value).get(id);
}

function isUnwell(id) {
  const node = nodeById(id);
  return Boolean(node) && gravityOf(node) > 1;
}

const conditionOfPartition = ({ condition, replicas }) =>
  condition === 'ok' && replicas.some(replica => isUnwell(replica.node)) ? 'exposed' : condition;

/** Pairs of a condition and the partitions in it, the gravest first. */
const byCondition = (partitions, judge) => [...Map.groupBy(partitions, judge)].sort(([a], [b]) => rankOf(a) - rankOf(b));

/** A stream's gravest condition, and how many of its partitions are in it. */
export function streamBadge({ partitions }) {
  const [condition, some] = byCondition(partitions, partition => partition.condition)[0];
  const [text, tone] = describe(condition);
  return badge(condition === 'ok' || partitions.length === 1 ? text : `${text}: ${number(some.length)} of ${number(partitions.length)}`, tone);
}

function chip({ node: id, role, backlogEntries, behind, spare }) {
  const node = nodeById(id);
  const tone = { leader: 'good', joining: 'info', replaced: 'warn', down: 'bad' }[role] ?? (behind || isUnwell(id) ? 'warn' : 'plain');
  const facts = [role === 'unknown' ? 'knows no leader' : role, spare && 'a spare, without the older messages', role !== 'down' && isUnwell(id) && conditionOf(node)[0], backlogEntries && `${number(backlogEntries)} behind`];
  return h('span', { class: `replica ${role} ${tone}`, title: `Node ${id}${node?.rack ? ` in ${node.rack}` : ''}: ${facts.filter(Boolean).join(', ')}` }, spare ? `${id} spare` : id);
}

const leaderFirst = replicas => replicas.toSorted((a, b) => (b.role === 'leader') - (a.role === 'leader'));

const STATE = { title: 'State', cell: partition => badge(...describe(conditionOfPartition(partition))) };
const REPLICAS = {
  title: 'Replicas',
  hint: 'The leader is filled in. A node that is down is struck out.',
  cell: ({ replicas, pinned }) => [leaderFirst(replicas).map(chip), pinned && quiet('pinned')],
};

const racksColumn = () => status.value?.nodes.some(node => node.rack) && {
  title: 'Racks',
  kind: 'wide',
  cell: ({ replicas }) => quiet(leaderFirst(replicas).map(replica => nodeById(replica.node)?.rack || '–').join(', ')),
};

function backlogOf({ log, replicas }) {
  const backlog = Math.max(0, ...replicas.map(replica => replica.backlogEntries));
  return log ? h('span', { class: `tinted ${backlog >= NOTABLE_BACKLOG_ENTRIES ? 'warn' : 'plain'}` }, number(backlog)) : '–';
}

export class StreamPartitions {
  #limit = new RowLimit(500);
  #only;

  view({ name, partitions }) {
    const groups = byCondition(partitions, conditionOfPartition);
    const only = groups.length > 1 && groups.find(([condition]) => condition === this.#only);
    const filter = ([condition, some]) => h('button', {
      class: `filter ${describe(condition)[1]}`,
      'aria-pressed': `${condition === only?.[0]}`,
      onclick: changing(() => (this.#only = this.#only === condition ? undefined : condition)),
    }, h('b', {}, number(some.length)), ` ${describe(condition)[0]}`);
    const led = cell => ({ log }) => (log ? cell(log) : '–');
    const columns = [
      { title: 'Partition', cell: ({ partition }) => h('a', { href: link(['streams', name, 'messages'], { partition }), title: 'Browse its messages' }, partition) },
      STATE,
      REPLICAS,
      racksColumn(),
      { title: 'Backlog', kind: 'number wide', hint: 'Saved entries that the furthest replica still lacks', cell: backlogOf },
      { title: 'Start offset', kind: 'number wide', cell: led(log => number(log.startOffset)) },
      { title: 'End offset', kind: 'number wide', cell: led(log => number(log.endOffset)) },
      { title: 'Size', kind: 'number wide', cell: led(log => size(log.sizeBytes + (log.archivedBytes ?? 0))) },
    ];
    return panel('partitions', groups.length > 1 && groups.map(filter),
      this.#limit.view(only ? only[1] : groups.flatMap(([, some]) => some), rows => table('partition-rows', columns, rows)));
  }
}

const tally = partitions =>
  byCondition(partitions, partition => partition.condition).map(([condition, some]) => `${number(some.length)} ${describe(condition)[0]}`).join(' · ');

export class TroubledPartitions {
  #troubled = new Resource();
  #limit = new RowLimit(8);
  #askedAt = 0;

  /** Every node is asked, so this is done only while the status speaks of trouble, and not each second. */
  async refresh() {
    const { leaderless, stuck, underReplicated } = status.value?.partitions ?? {};
    if (leaderless + stuck + underReplicated === 0) {
      this.#troubled = new Resource();
    } else if (Date.now() - this.#askedAt > 1900) {
      this.#askedAt = Date.now();
      await this.#troubled.load('/v1/status/partitions');
    }
  }

  view() {
    const { value, error } = this.#troubled;
    const columns = [
      { title: 'Stream', kind: 'name', cell: ({ stream }) => h('a', { href: link(['streams', stream]) }, stream) },
      { title: 'Partition', cell: ({ partition }) => partition },
      STATE,
      { ...REPLICAS, kind: 'wide' },
      racksColumn(),
    ];
    return value?.partitions.length > 0 && panel('troubled',
      heading('Partitions in trouble', quiet(value.more && `The gravest ${number(value.partitions.length)}: `, tally(value.partitions))),
      error && notice('bad', error.message),
      this.#limit.view(value.partitions, rows => table('troubled-rows', columns, rows)));
  }
}
