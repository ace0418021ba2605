// The list of queues, a page at a time, and one queue's partitions and settings.

import { Resource, call } from './api.js';
import { h } from './dom.js';
import { number } from './format.js';
import { Pages } from './pages.js';
import {
  RowLimit, badge, confirmDeletion, empty, figures, heading, link, loaded, notice, pageTitle, panel, quiet, searchBox, table, tools,
} from './widgets.js';

const AGE_UNITS = [['d', 86_400_000], ['h', 3_600_000], ['min', 60_000], ['s', 1000]];

function age(millis) {
  const [unit, size] = AGE_UNITS.find(([, each]) => millis >= 2 * each) ?? AGE_UNITS.at(-1);
  return `${number(Math.floor(millis / size))} ${unit}`;
}

const COUNTS = [
  ['Waiting', 'To be delivered, for the first time or again', jobs => number(jobs.waiting)],
  ['Held', 'Locked by workers', jobs => number(jobs.held)],
  ['Dead', 'Rejected, or out of deliveries', jobs => number(jobs.dead) + (jobs.dying ? ` + ${number(jobs.dying)} to store` : '')],
  ['Expired', 'Deleted by retention before they were done', jobs => number(jobs.expired), 'wide'],
  ['Oldest', 'The age of the oldest unfinished job', jobs => (jobs.waiting + jobs.held + jobs.dying ? age(jobs.oldestAgeMillis) : '–')],
];

/** `jobs` is null if a leader did not answer. */
const COUNT_COLUMNS = COUNTS.map(([title, hint, text, width = ''], i) =>
  ({ title, hint, kind: `number ${width}`, cell: ({ jobs }) => (jobs ? text(jobs) : i === 0 && badge('no leader', 'bad')) }));

const QUEUE_COLUMNS = [
  { title: 'Group', kind: 'name', cell: ({ name }) => h('a', { href: link(['queues', name]) }, name) },
  { title: 'Takes from', kind: 'name wide', cell: ({ streams }) => quiet(streams.join(', ')) },
  ...COUNT_COLUMNS,
];

const PARTITION_COLUMNS = [
  {
    title: 'Partition',
    kind: 'name',
    cell: ({ stream, partition, startOffset }) =>
      h('a', { href: link(['streams', stream, 'messages'], { partition, offset: startOffset ?? 0 }), title: 'Browse from its oldest unfinished job' }, `${stream}/${partition}`),
  },
  ...COUNT_COLUMNS,
];

const SETTING_COLUMNS = [
  { title: 'Setting', kind: 'name', cell: ([key]) => key },
  { title: 'Value', kind: 'name', cell: ([, value]) => value || quiet('none') },
];

export function queuesPage() {
  const pages = new Pages('queues', 'prefix');
  return {
    title: 'Queues',
    periodMillis: 5000,
    refresh: () => pages.load(),
    view: () => panel('queues',
      heading('Queues', quiet(pages.total), tools(searchBox('Name starts with', pages.onSearch, pages.search), pages.pager())),
      loaded(pages.page, ({ queues, complete }) => [
        !complete && notice('warn', 'A coordinator did not answer, so some queues may be missing.'),
        queues.length
          ? table('queue-rows', QUEUE_COLUMNS, queues)
          : empty(pages.search ? 'No name starts with that.' : 'There are no queues yet. One appears when a worker first asks for a job.'),
      ])),
  };
}

const UNSET = { 'share.auto.offset.reset': 'not set: earliest if the first worker uses HTTP, latest if Kafka' };

export function queuePage(name) {
  const path = `/v1/queues/${encodeURIComponent(name)}`;
  const queue = new Resource();
  const limit = new RowLimit(50);

  const remove = ({ etag }) => confirmDeletion(name, 'It forgets which jobs are done, for good. No message is deleted.', async () => {
    await call('DELETE', path, undefined, etag);
    location.hash = link(['queues']);
  });

  const body = value => [
    [...new Set(value.partitions.map(each => each.obstacle).filter(Boolean))].map(why => notice('bad', `Dead letters wait: ${why}`)),
    panel('jobs',
      heading('Partitions', quiet(number(value.partitions.length)),
        tools(h('button', { class: 'danger', disabled: value.members > 0 || value.jobs?.held > 0, onclick: () => remove(value) }, 'Delete group'))),
      value.partitions.length
        ? limit.view(value.partitions, rows => table('job-rows', PARTITION_COLUMNS, rows))
        : empty('It takes from no stream: none of its workers has asked for a job yet, or its streams have been deleted.')),
    panel('queue-settings', heading('Settings'), table('queue-setting-rows', SETTING_COLUMNS, Object.entries({ ...UNSET, ...value.settings }))),
  ];

  return {
    title: name,
    refresh: () => queue.load(path),
    view: () => [
      pageTitle('queues', 'Queues', name, queue.value?.jobs && figures(COUNTS.map(([title, , text]) => [title, text(queue.value.jobs)]))),
      loaded(queue, body),
    ],
  };
}
