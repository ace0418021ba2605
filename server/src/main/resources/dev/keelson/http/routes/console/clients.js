// Who is connected, the MQTT sessions of those who are away, and shared subscriptions.

import { call } from './api.js';
import { h } from './dom.js';
import { number, timestamp } from './format.js';
import { Pages } from './pages.js';
import { rateColumns } from './traffic.js';
import { badge, empty, heading, loaded, notice, openDialog, panel, quiet, searchBox, select, table, tools } from './widgets.js';

const CHOICES = [['', 'All'], ['rate', 'The busiest'], ['connected', 'Connected'], ['away', 'Away'], ['shared', 'Shared subscriptions']];
const PROTOCOLS = { kafka: 'Kafka', http: 'HTTP', mqtt: 'MQTT' };

const stateOf = ({ state, protocol, members }) =>
  state === 'connected' ? badge(PROTOCOLS[protocol], 'good') : state === 'away' ? badge('away', 'plain') : badge(`shared by ${number(members)}`, 'info');

const filtersOf = ({ filters, subscriptions }) =>
  quiet(filters.join(', '), subscriptions > filters.length && ` and ${number(subscriptions - filters.length)} more`);

export function clientsPage(query) {
  const parameters = show => (show === 'rate' ? { sort: 'rate' } : show ? { state: show } : {});
  const pages = new Pages('clients', 'search', { search: query.get('search'), choice: query.get('show'), parameters });
  const ask = (title, consequence, action, path, etag) => () => openDialog({
    title, body: () => h('p', {}, consequence), action: () => action, dangerous: true,
    submit: () => call('DELETE', path, undefined, etag).then(() => pages.load()),
  });
  const actions = ({ name, state, protocol, address, etag }) => [
    state === 'connected' && h('button', {
      onclick: ask(`Disconnect ${name}?`, `This closes its connection from ${address}. It may connect again, unless it is revoked.`,
        'Close the connection', `/v1/clients/${encodeURIComponent(name)}?${new URLSearchParams({ address })}`),
    }, 'Disconnect'),
    protocol === 'mqtt' && state !== 'shared' && h('button', {
      onclick: ask(`End the session ${name}?`, 'Its subscriptions end, and its client misses its backlog. Its will is published.',
        'End the session', `/v1/sessions/${encodeURIComponent(name)}`, etag ?? '*'),
    }, 'End session'),
  ];
  const columns = [
    { title: 'User and client id', kind: 'name', cell: ({ user, clientId }) => [user, ' ', quiet(clientId)] },
    { title: 'State', cell: stateOf },
    { title: 'From', kind: 'wide', cell: ({ address, node }) => address !== null && [address, ' ', quiet(`to node ${node}`)] },
    { title: 'Since', kind: 'wide', cell: ({ sinceMillis }) => sinceMillis !== null && timestamp(sinceMillis).slice(0, -4) },
    ...rateColumns(client => client.perSecond),
    { title: 'Subscriptions', kind: 'name wide', cell: filtersOf },
    { title: 'Backlog', kind: 'number', hint: 'Messages that it has yet to pass in their streams, whether or not they match', cell: ({ backlog }) => backlog !== null && number(backlog) },
    { title: '', cell: client => h('div', { class: 'actions' }, actions(client)) },
  ];
  return {
    title: 'Clients',
    periodMillis: 5000,
    refresh: () => pages.load(),
    view: () => panel('clients',
      heading('Clients', quiet(pages.total), tools(
        searchBox('User, client id or address', pages.onSearch, pages.search),
        select({ 'aria-label': 'Show', oninput: pages.onChoice }, CHOICES, pages.choice),
        pages.pager())),
      loaded(pages.page, ({ clients, complete }) => [
        !complete && notice('warn', 'A node did not answer or has just restarted, so some clients may be missing.'),
        clients.length ? table('client-rows', columns, clients) : empty('There are none.'),
      ])),
  };
}
