// What is busy: rates and sizes, and the overview's short lists.

import { Resource } from './api.js';
import { h } from './dom.js';
import { clock, number, size } from './format.js';
import { LaggingGroups, lagText } from './groups.js';
import { empty, heading, link, notice, panel, quiet, table } from './widgets.js';

const TOP_ROWS = 5;

/** The nodes measure rates over this long. */
const PERIOD_MILLIS = 5000;

/** Finding the lags takes a look at every group. */
const GROUPS_PERIOD_MILLIS = 30_000;

const rate = (messages, bytes) => (bytes ? [messages < 10 ? messages.toFixed(1) : number(messages), ' ', quiet(size(Math.round(bytes)))] : quiet('0'));

/** `ratesOf` finds a row's rates. They are absent if it is idle. */
export const rateColumns = ratesOf => [
  { title: 'In', kind: 'number', hint: 'Messages published in a second, and their bytes', cell: row => rate(ratesOf(row)?.messagesIn, ratesOf(row)?.bytesIn) },
  { title: 'Out', kind: 'number wide', hint: 'Messages read in a second, and their bytes', cell: row => rate(ratesOf(row)?.messagesOut, ratesOf(row)?.bytesOut) },
];

const nameColumn = (title, href) => ({ title, kind: 'name', cell: ({ name }) => h('a', { href: href(name) }, name) });
const RATES = rateColumns(entry => entry.perSecond);
const STREAM = nameColumn('Stream', name => link(['streams', name]));
const USER = nameColumn('User', name => link(['clients'], { search: `${name}/`, show: 'rate' }));
const GROUP = nameColumn('Group', name => link(['groups', name]));

export const RANKED_COLUMNS = [STREAM, ...RATES, { title: 'Size', kind: 'number', cell: entry => size(entry.sizeBytes) }];

export const ifPartial = ({ complete }) => !complete && notice('warn', 'Some nodes told only a part or nothing, so these figures may be too low.');

export class Busiest {
  #traffic = new Resource();
  #groups = new LaggingGroups();
  #trafficDue = 0;
  #groupsDue = 0;

  /** It does not wait for the answers, which would hold up the rest of the overview. */
  refresh() {
    const now = performance.now();
    if (now >= this.#trafficDue) {
      this.#trafficDue = now + PERIOD_MILLIS;
      this.#traffic.load(`/v1/traffic?limit=${TOP_ROWS}`);
    }
    if (now >= this.#groupsDue) {
      this.#groupsDue = Infinity;
      this.#groups.load('').then(() => (this.#groupsDue = performance.now() + GROUPS_PERIOD_MILLIS));
    }
  }

  view() {
    const { streams = [], users = [] } = this.#traffic.value ?? {};
    const busy = entries => entries.filter(({ perSecond }) => perSecond.bytesIn + perSecond.bytesOut > 0);
    const lagging = (this.#groups.value?.groups ?? []).filter(group => group.lag ?? group.lagAtMost).slice(0, TOP_ROWS);
    const lists = [
      ['busy-stream-rows', [STREAM, ...RATES], busy(streams)],
      ['busy-user-rows', [USER, ...RATES], busy(users)],
      ['lagging-group-rows', [GROUP, { title: `Lag at ${clock(this.#groups.value?.atMillis)}`, kind: 'number', cell: lagText }], lagging],
    ].filter(([, , rows]) => rows.length);
    return this.#traffic.value && panel('busiest', heading('Busiest', quiet('a second')),
      lists.length ? h('div', { class: 'side-by-side' }, lists.map(list => table(...list))) : empty('Nothing is being published or read.'));
  }
}
