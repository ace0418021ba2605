// Who may sign in, and what they may do: fleets, revocations, users and rules.

import { call } from './api.js';
import { h } from './dom.js';
import { Pages } from './pages.js';
import { badge, confirmDeletion, empty, field, heading, link, loaded, openDialog, panel, quiet, searchBox, select, tabLinks, table, tools } from './widgets.js';

const OPERATIONS = ['write', 'read', 'describe', 'create', 'delete', 'alter', 'describe_configs', 'alter_configs', 'all'];

const input = (name, attributes) => h('input', { name, autocomplete: 'off', ...attributes });
const area = (name, text = '') => h('textarea', { name, rows: 4, spellcheck: 'false' }, text);
const choice = (name, words, chosen = words[0]) => select({ name }, words.map(word => [word, word]), chosen);
const button = (label, name, onclick, kind) => h('button', { class: kind, 'aria-label': `${label} ${name}`, onclick }, label);
const filledIn = values => Object.fromEntries(Object.entries(values).map(([name, text]) => [name, text.trim()]).filter(([, text]) => text));
const pathOf = (collection, name) => `/v1/${collection}/${encodeURIComponent(name)}`;
const newPassword = () => [...crypto.getRandomValues(new Uint8Array(18))].map(byte => byte.toString(16).padStart(2, '0')).join('');

const confirm = (title, consequence, action, submit) =>
  openDialog({ title, body: () => h('p', {}, consequence), action: () => action, dangerous: true, submit });

function editFleet(change, fleet = {}) {
  openDialog({
    title: fleet.name ? `Change ${fleet.name}` : 'Add a fleet',
    body: () => [
      !fleet.name && field('Name', input('name', { required: true })),
      field('Authorities of its certificates', area('authorities', fleet.authorities), 'In PEM. Leave it empty if the devices have only tokens.'),
      field('A certificate names its device in', choice('nameFrom', ['cn', 'dns', 'uri', 'email'], fleet.nameFrom)),
      field('Issuer of its tokens', input('issuer', { value: fleet.issuer })),
      field('Audience', input('audience', { value: fleet.audience })),
      field('Keys', area('keys', fleet.keys), 'Public keys in PEM, a JWK set, or the address of one.'),
      field('A token names its device in', input('nameClaim', { value: fleet.nameClaim, placeholder: 'sub' })),
    ],
    action: () => 'Save',
    async submit(values) {
      const { name = fleet.name, ...body } = filledIn(values);
      if (!fleet.name) await requireNew('fleets', name);
      await change('PUT', pathOf('fleets', name), body);
    },
  });
}

function editUser(change, user) {
  const password = newPassword();
  openDialog({
    title: user ? `Change the password of ${user}` : 'Add a user',
    body: () => [
      !user && field('Name', input('name', { required: true })),
      field('Password', input('password', { value: password, required: true }), 'Copy it now. It is never shown again.'),
    ],
    action: () => 'Save',
    async submit({ name = user, password }) {
      if (!user) await requireNew('users', name);
      await change('PUT', pathOf('users', name), { password });
    },
  });
}

async function requireNew(collection, name) {
  const page = await call('GET', `/v1/${collection}?${new URLSearchParams({ prefix: name, limit: 1 })}`);
  if (page[collection][0]?.name === name) throw new Error(`${name} exists.`);
}

const resourceOf = ({ type, name, prefix }) => (type === 'cluster' ? 'the cluster' : `${type} ${name}${prefix ? '*' : ''}`);

function extentOf({ serial, tokenId, issuedBefore, startsBefore }) {
  if (serial) return `the certificate ${serial}`;
  if (tokenId) return `the token ${tokenId}`;
  if (startsBefore) return `all that start before ${startsBefore}`;
  return issuedBefore ? `all issued before ${issuedBefore}` : 'every certificate and token';
}

/** For each list: its columns, the buttons of a row, and the form that adds one. Those are given a way to make a change. */
const LISTS = {
  fleets: {
    title: 'Fleets',
    none: 'There are no fleets. A fleet’s devices sign in by certificate or token, with no record of each.',
    columns: [
      { title: 'Name', kind: 'name', cell: ({ name }) => name },
      { title: 'Certificates from', kind: 'name wide', cell: ({ subjects = [] }) => subjects.map(each => h('div', {}, each.subject, quiet(` until ${each.expires.slice(0, 10)}`))) },
      { title: 'Tokens from', kind: 'name wide', cell: ({ issuer }) => issuer },
    ],
    buttons: (fleet, change) => [
      button('Change', fleet.name, () => editFleet(change, fleet)),
      button('Delete', fleet.name, () => confirmDeletion(fleet.name, 'All its devices are shut out, and its rules are deleted.',
        () => change('DELETE', pathOf('fleets', fleet.name))), 'danger'),
    ],
    add: ['Add a fleet', editFleet],
  },
  revocations: {
    title: 'Revocations',
    none: 'No device is shut out.',
    columns: [
      { title: 'Device', kind: 'name', cell: ({ fleet, device = '*' }) => `${fleet}:${device}` },
      { title: 'Revoked', kind: 'name', cell: extentOf },
    ],
    buttons: (revocation, change) => button('Reinstate', revocation.device ?? revocation.fleet, () =>
      confirm('Take this revocation back?', `Whoever holds ${extentOf(revocation)} of ${revocation.device ?? revocation.fleet} can sign in again.`, 'Reinstate',
        () => change('PATCH', '/v1/revocations', { remove: [revocation] }))),
    add: ['Revoke a device', change => openDialog({
      title: 'Revoke a device',
      body: () => [
        field('Fleet', input('fleet', { required: true })),
        field('Device', input('device'), 'Its connections are closed. To revoke less than all its credentials, fill in one of these.'),
        field('Serial number', input('serial')),
        field('Token id', input('tokenId')),
        field('Issued before', input('issuedBefore', { placeholder: new Date().toISOString() }), 'For a fleet that has only tokens.'),
        field('Starts before', input('startsBefore', { placeholder: new Date().toISOString() }), 'For a fleet with certificates. One that is dated to start later stays valid.'),
      ],
      action: () => 'Revoke',
      dangerous: true,
      submit: values => change('PATCH', '/v1/revocations', { add: [filledIn(values)] }),
    })],
  },
  users: {
    title: 'Users',
    columns: [
      { title: 'Name', kind: 'name', cell: ({ name, administrator }) => [name, ' ', administrator && badge('administrator', 'info')] },
      { title: 'Mechanisms', kind: 'wide', cell: ({ mechanisms }) => quiet(mechanisms.join(', ')) },
    ],
    buttons: ({ name, administrator }, change) => [
      button('New password', `for ${name}`, () => editUser(change, name)),
      !administrator && button('Delete', name, () => confirmDeletion(name, 'The user’s rules are deleted too, and the sessions end.',
        () => change('DELETE', pathOf('users', name))), 'danger'),
    ],
    add: ['Add a user', editUser],
  },
  rules: {
    title: 'Rules',
    none: 'There are no rules, so only the administrator may do anything.',
    columns: [
      { title: 'For', kind: 'name', cell: ({ user }) => user },
      { title: 'Right', cell: ({ permission, operation }) => badge(`${permission} ${operation}`, permission === 'allow' ? 'good' : 'bad') },
      { title: 'On', kind: 'name', cell: rule => (rule.fault ? [`“${resourceOf(rule)}” `, badge('invalid name', 'bad'), h('div', {}, quiet(rule.fault))] : resourceOf(rule)) },
    ],
    buttons: (rule, change) => button('Remove', `the rule of ${rule.user}`, () =>
      confirm('Remove this rule?', `${rule.user}: ${rule.permission} ${rule.operation} on ${resourceOf(rule)}`, 'Remove',
        () => change('PATCH', '/v1/rules', { remove: [rule] })), 'danger'),
    add: ['Add a rule', change => openDialog({
      title: 'Add a rule',
      body: ({ type }) => [
        field('For', input('user', { required: true }), 'A user, a whole fleet as trucks:*, or one device as trucks:truck-7.'),
        field('Permission', choice('permission', ['allow', 'deny'])),
        field('Operation', choice('operation', OPERATIONS)),
        field('Kind', choice('type', ['topic', 'group', 'cluster'])),
        type !== 'cluster' && field('Name', input('name', { required: true }), 'With * at its end it is a prefix. scans/{device} is each device’s own key in scans.'),
      ],
      action: () => 'Add',
      submit(values) {
        const { name, ...rest } = filledIn(values);
        const prefix = name?.length > 1 && name.endsWith('*');
        return change('PATCH', '/v1/rules', { add: [{ ...rest, name: prefix ? name.slice(0, -1) : name, prefix }] });
      },
    })],
  },
};

export function accessPage(wanted) {
  const collection = Object.hasOwn(LISTS, wanted) ? wanted : 'fleets';
  const { title, none, columns, buttons, add: [addLabel, add] } = LISTS[collection];
  const pages = new Pages(collection, 'prefix');
  /** A dialog's changes are held to the list as it was drawn when the dialog was opened, or as its own last change left it. */
  const changeOf = etag => async (method, path, body) => {
    const { pendingOn, detail } = await call(method, path, body, etag).finally(() => pages.load());
    if (!pendingOn) return;
    etag &&= pages.page.value?.etag;
    throw new Error(detail);
  };
  /** A late grant could bring back a right that has been removed since. The other lists' additions need no tag. */
  const tagToAdd = () => (collection === 'rules' ? pages.page.value.etag : undefined);
  const actions = { title: '', cell: row => h('div', { class: 'actions' }, buttons(row, changeOf(pages.page.value.etag))) };
  return {
    title,
    periodMillis: 10_000,
    refresh: () => pages.load(),
    view: () => [
      h('nav', { class: 'tabs', 'aria-label': 'Access' },
        tabLinks(Object.entries(LISTS).map(([name, list]) => [list.title, link(['access', name]), name === collection]))),
      panel('access',
        heading(title, quiet(pages.total), pages.page.value && tools(
          searchBox('Name starts with', pages.onSearch, pages.search), pages.pager(), h('button', { class: 'primary', onclick: () => add(changeOf(tagToAdd())) }, addLabel))),
        loaded(pages.page, ({ [collection]: rows }) =>
          (rows.length ? table('access-rows', [...columns, actions], rows) : empty(pages.search ? 'No name starts with that.' : none)))),
    ],
  };
}
