// One consumer group: how far behind it is in each partition, its members, and the resetting of its offsets.

import { Resource, call } from './api.js';
import { h } from './dom.js';
import { count, number, timeField } from './format.js';
import { LAG_HINT, groupBadge, lagText } from './groups.js';
import {
  RowLimit, badge, confirmDeletion, empty, field, figures, heading, link, loaded, openDialog, pageTitle, panel, quiet, select, table, tools,
} from './widgets.js';

const TARGETS = [['earliest', 'The oldest message'], ['latest', 'The end, skipping what is unread'], ['time', 'A time'], ['offset', 'An offset']];
const PREVIEW_ROWS = 200;

const offsetText = offset => (offset === null ? '–' : number(offset));

export function groupPage(name) {
  const path = `/v1/groups/${encodeURIComponent(name)}`;
  const group = new Resource();
  const load = () => group.load(path);
  const [partitionLimit, memberLimit] = [new RowLimit(50), new RowLimit(50)];

  const remove = ({ etag }) => confirmDeletion(name, 'Its committed offsets are deleted, for good. No message is.', async () => {
    await call('DELETE', path, undefined, etag);
    location.hash = link(['groups']);
  });

  function body(value) {
    const { partitions, members } = value;
    const running = members.length > 0;
    // A partition whose leader did not answer comes first, and then those furthest behind. Only
    // the order of magnitude counts, or the rows of a busy group would never hold still.
    const urgency = ({ endOffset, lag }) => (endOffset === null ? Number.MAX_VALUE : Math.floor(Math.log10((lag ?? 0) + 0.5)));
    return [
      panel('offsets',
        heading('Partitions', quiet(number(partitions.length), running && ' · to reset or delete the group, stop its members'),
          tools(
            h('button', { class: 'primary', disabled: running || !partitions.length, onclick: () => reset(path, value, load) }, 'Reset offsets'),
            h('button', { class: 'danger', disabled: running, onclick: () => remove(value) }, 'Delete group'))),
        partitions.length
          ? partitionLimit.view(partitions.toSorted((a, b) => urgency(b) - urgency(a)), rows => table('offset-rows', partitionColumns(value), rows))
          : empty('It has committed no offsets.')),
      running && panel('members', heading('Members', quiet(number(members.length), value.assignor && ` · assigned by ${value.assignor}`)),
        memberLimit.view(members, rows => table('member-rows', MEMBER_COLUMNS, rows))),
    ];
  }

  return {
    title: name,
    refresh: load,
    view: () => [
      pageTitle('groups', 'Consumer groups', name, group.value && [
        groupBadge(group.value),
        figures([['Members', number(group.value.members.length)], ['Lag', lagText(group.value)]]),
      ]),
      loaded(group, body),
    ],
  };
}

const MEMBER_COLUMNS = [
  { title: 'Client', cell: member => h('b', {}, member.clientId) },
  { title: 'Host', cell: member => member.host },
  { title: 'Member id', kind: 'name wide', cell: member => quiet(member.id, member.instance && ` (instance ${member.instance})`) },
  { title: 'Partitions', kind: 'number', cell: member => number(member.partitions) },
];

function partitionColumns({ partitions, members }) {
  const clients = new Map(members.map(member => [member.id, member.clientId || member.id]));
  const most = partitions.reduce((highest, { lag }) => Math.max(highest, lag ?? 0), 1);
  const unread = ({ stream, partition, committedOffset, startOffset }) =>
    link(['streams', stream, 'messages'], { partition, offset: Math.max(committedOffset ?? 0, startOffset ?? 0) });
  return [
    { title: 'Stream', kind: 'name', cell: row => h('a', { href: unread(row), title: 'Browse what the group will read next' }, row.stream) },
    { title: 'Partition', cell: row => row.partition },
    members.length > 0 && { title: 'Member', kind: 'wide', cell: row => quiet(clients.get(row.member) ?? 'none') },
    { title: 'Committed offset', kind: 'number wide', cell: row => offsetText(row.committedOffset) },
    { title: 'End offset', kind: 'number wide', cell: row => offsetText(row.endOffset) },
    { title: 'Lag', kind: 'number', hint: LAG_HINT, cell: row => (row.endOffset === null ? badge('no leader', 'bad') : h('b', {}, row.lag === null ? quiet('no commit') : lagText(row))) },
    { title: '', cell: row => row.expired && h('span', { title: 'The committed offset lies before the start, so messages may have gone unread.' }, badge('offset expired', 'warn')) },
    { title: '', kind: 'wide bar', cell: row => h('meter', { max: most, value: row.lag ?? 0, 'aria-hidden': 'true' }) },
  ];
}

function requestFor({ stream, partitions, to, time, offset }) {
  const numbers = partitions?.split(/[\s,]+/).filter(Boolean) ?? [];
  if (!numbers.every(each => /^\d+$/.test(each))) throw new Error('Give partitions as numbers, such as 0, 3, 4.');
  return {
    ...(stream && { stream }),
    ...(numbers.length && { partitions: numbers.map(Number) }),
    ...(to === 'time' ? { timeMillis: new Date(time).getTime() } : to === 'offset' ? { offset: Number(offset) } : { to }),
  };
}

const offsetsOf = ({ partitions }) => Object.fromEntries([...Map.groupBy(partitions, each => each.stream)]
  .map(([stream, rows]) => [stream, Object.fromEntries(rows.map(row => [row.partition, row.offset]))]));

/** The first submission only shows what would change. A second, of the same values, commits the offsets that it showed. */
function reset(path, group, reload) {
  const streams = [...new Set(group.partitions.map(each => each.stream))];
  const anHourAgo = timeField(Date.now() - 3_600_000);
  let preview;
  const isPreviewed = values => preview?.of === JSON.stringify(values);
  openDialog({
    title: `Reset the offsets of ${group.name}`,
    body: values => [
      field('Stream', select({ name: 'stream' }, [...(streams.length > 1 ? [['', 'All that it reads']] : []), ...streams.map(each => [each, each])])),
      (streams.length === 1 || Boolean(values.stream)) && field('Partitions', h('input', { name: 'partitions', placeholder: 'All, or a list such as 0, 3', autocomplete: 'off' })),
      field('Move to', select({ name: 'to' }, TARGETS)),
      values.to === 'time' && field('Your local time', h('input', { name: 'time', type: 'datetime-local', step: 1, required: true, value: anHourAgo })),
      values.to === 'offset' && field('Offset', h('input', { name: 'offset', type: 'number', min: 0, required: true })),
      isPreviewed(values) && [
        table('reset-rows', PREVIEW_COLUMNS, preview.partitions.slice(0, PREVIEW_ROWS)),
        preview.partitions.length > PREVIEW_ROWS && quiet(`and ${number(preview.partitions.length - PREVIEW_ROWS)} more`),
      ],
    ],
    action: values => (isPreviewed(values) ? `Reset ${count(preview.partitions.length, 'offset')}` : 'Preview'),
    needsOwnPress: isPreviewed,
    async submit(values) {
      const dryRun = !isPreviewed(values);
      const etag = dryRun ? undefined : preview.previousEtag;
      const request = dryRun ? { ...requestFor(values), dryRun } : { offsets: offsetsOf(preview) };
      const { partitions, previousEtag } = await call('POST', `${path}/reset`, request, etag).catch(error => {
        if (error.status === 412) preview = undefined;
        throw error;
      });
      if (dryRun) preview = { of: JSON.stringify(values), partitions, previousEtag };
      else await reload();
      return !dryRun;
    },
  });
}

function effectOf({ previousOffset, offset }) {
  if (previousOffset === null) return '';
  if (offset === previousOffset) return quiet('no change');
  return offset < previousOffset
    ? h('span', { class: 'tinted info' }, `reads ${number(previousOffset - offset)} again`)
    : h('span', { class: 'tinted warn' }, `skips ${number(offset - previousOffset)}`);
}

const PREVIEW_COLUMNS = [
  { title: 'Partition', kind: 'name', cell: row => `${row.stream}/${row.partition}` },
  { title: 'Now', kind: 'number', cell: row => offsetText(row.previousOffset) },
  { title: 'After', kind: 'number', cell: row => h('b', {}, number(row.offset)) },
  { title: 'Effect', kind: 'number', cell: effectOf },
];
