// The list of consumer groups, a page at a time.

import { h } from './dom.js';
import { number, words } from './format.js';
import { Pages } from './pages.js';
import { badge, empty, heading, link, loaded, notice, panel, quiet, searchBox, table, tools } from './widgets.js';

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

export function groupsPage() {
  const pages = new Pages('groups', 'prefix');
  return {
    title: 'Consumer groups',
    periodMillis: 5000,
    refresh: () => pages.load(),
    view: () => panel('groups',
      heading('Consumer groups', quiet(pages.total), tools(searchBox('Name starts with', pages.onSearch, pages.search), pages.pager())),
      loaded(pages.page, ({ groups, complete }) => [
        !complete && notice('warn', 'A coordinator did not answer, so some groups may be missing.'),
        groups.length
          ? table('group-rows', COLUMNS, groups)
          : empty(pages.search ? 'No name starts with that.' : 'There are no groups yet. One appears when a Kafka consumer with a group.id joins.'),
      ])),
  };
}
