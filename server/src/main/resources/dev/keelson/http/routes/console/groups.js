// The list of consumer groups, a page at a time.

import { call } from './api.js';
import { h, redraw } from './dom.js';
import { number, words } from './format.js';
import { Pages } from './pages.js';
import { badge, empty, heading, link, loaded, notice, panel, quiet, searchBox, select, table, tools } from './widgets.js';

const NAMED_STREAMS = 3;

const STATES = { stable: ['stable', 'good'], rebalancing: ['rebalancing', 'warn'], empty: ['no members', 'plain'] };

export const groupBadge = ({ state }) => badge(...(STATES[state] ?? [words(state), 'plain']));

/** With no `lag`, a partition's leader did not answer, or the group has committed nothing in one that has messages. */
export const lagText = ({ lag, lagAtMost }) => (lag !== null ? number(lag) : lagAtMost ? `up to ${number(lagAtMost)}` : '–');

export const LAG_HINT = 'Saved messages beyond the offset that the group has committed';

const COLUMNS = [
  { title: 'Name', kind: 'name', cell: ({ name }) => h('a', { href: link(['groups', name]) }, name) },
  { title: 'State', cell: groupBadge },
  {
    title: 'Reads',
    kind: 'name wide',
    cell: ({ streams }) => quiet(streams.slice(0, NAMED_STREAMS).join(', '), streams.length > NAMED_STREAMS && ` and ${number(streams.length - NAMED_STREAMS)} more`),
  },
  { title: 'Members', kind: 'number wide', cell: ({ members }) => number(members) },
  { title: 'Lag', kind: 'number', hint: LAG_HINT, cell: lagText },
];

const ORDERS = [['', 'By name'], ['lag', 'The furthest behind']];
const RANKED_ROWS = 50;
const MAX_RANKED_PAGES = 10;

/** The groups that are furthest behind. No node knows all lags, so this reads the list, as far as is bearable. */
export class LaggingGroups {
  value;
  error;
  #latest = 0;

  async load(prefix) {
    const attempt = ++this.#latest;
    const read = { groups: [], complete: true, atMillis: Date.now() };
    let error;
    try {
      for (let [after, left] = ['', MAX_RANKED_PAGES]; after !== null && left-- > 0; ) {
        const page = await call('GET', `/v1/groups?${new URLSearchParams({ prefix, after, limit: 500 })}`);
        read.groups.push(...page.groups);
        read.complete &&= page.complete;
        after = page.next ?? null;
        read.compared = after !== null && read.groups.length;
      }
    } catch (failure) {
      error = failure;
    }
    const lagOf = group => group.lag ?? group.lagAtMost ?? 0;
    read.groups = read.groups.sort((a, b) => lagOf(b) - lagOf(a)).slice(0, RANKED_ROWS);
    if (attempt === this.#latest) Object.assign(this, { value: error ? this.value : read, error });
    redraw();
  }
}

export function groupsPage() {
  const pages = new Pages('groups', 'prefix');
  const lagging = new LaggingGroups();
  const rank = () => pages.choice && lagging.load(pages.search);
  const withRanks = change => event => (change(event), rank());
  return {
    title: 'Consumer groups',
    periodMillis: 5000,
    refresh: () => Promise.all([pages.load(), rank()]),
    view: () => panel('groups',
      heading('Consumer groups', quiet(pages.total), tools(
        searchBox('Name starts with', withRanks(pages.onSearch), pages.search),
        select({ 'aria-label': 'Order', oninput: withRanks(pages.onChoice) }, ORDERS, pages.choice),
        !pages.choice && pages.pager())),
      loaded(pages.choice ? lagging : pages.page, ({ groups, complete, compared }) => [
        compared && notice('warn', `Only the first ${number(compared)} groups by name were compared. Narrow the search, or run keelson group list --sort lag.`),
        !complete && notice('warn', 'A coordinator did not answer, so some groups may be missing.'),
        groups.length
          ? table('group-rows', COLUMNS, groups)
          : empty(pages.search ? 'No name starts with that.' : 'There are no groups yet. One appears when a Kafka consumer with a group.id joins.'),
      ])),
  };
}
