// A page of streams, and the newest messages of the one that is chosen.

import { byId, call, clock, count, element, number, size } from './page.js';

const PAGE_STREAMS = 8;
const MAX_PARTITION_ROWS = 16;
const NEWEST_MESSAGES = 6;
const MAX_MESSAGE_CHARS = 400;

/** A follower that keeps up is still an entry or two behind at most moments. */
const NOTABLE_LAG_ENTRIES = 20;

let pageStarts = [''];
let nextStart = null;
let chosen;
let latestRefresh = 0;

byId('prefix').oninput = () => turnTo(['']);
byId('earlier').onclick = () => turnTo(pageStarts.slice(0, -1));
byId('later').onclick = () => turnTo([...pageStarts, nextStart]);

function turnTo(starts) {
  pageStarts = starts;
  chosen = undefined;
  byId('earlier').disabled = byId('later').disabled = true;
  refreshStreams();
}

export async function refreshStreams() {
  const refresh = ++latestRefresh;
  const prefix = byId('prefix').value;
  const query = new URLSearchParams({ prefix, after: pageStarts.at(-1), limit: PAGE_STREAMS });
  const page = await call('GET', `/v1/streams?${query}`).catch(() => null);
  // The verdict says so if the node does not answer.
  if (!page || refresh !== latestRefresh) return;

  nextStart = page.next;
  byId('earlier').disabled = pageStarts.length === 1;
  byId('later').disabled = nextStart === null;
  byId('stream-count').textContent = number(page.total);
  Object.assign(byId('no-streams'), {
    hidden: page.streams.length > 0,
    textContent: prefix ? 'No name starts with that.' : `None yet. Make one: curl -X PUT ${location.origin}/v1/streams/scans`,
  });
  const places = page.streams.flatMap(stream =>
    stream.partitions.slice(0, MAX_PARTITION_ROWS).map(partition => ({
      ...partition,
      name: stream.name,
      label: stream.partitions.length > 1 ? `${stream.name} · ${partition.partition} of ${stream.partitions.length}` : stream.name,
    })));
  chosen = places.find(place => place.label === chosen?.label) ?? places[0];
  showRows(places);
  await refreshMessages();
}

/** Rows are kept and refilled, since one that is replaced loses the keyboard's focus. */
function showRows(places) {
  const body = byId('stream-rows');
  while (body.rows.length > places.length) body.deleteRow(-1);
  while (body.rows.length < places.length) {
    body.append(element('tr', {}, element('td', {}, element('button')), element('td'), element('td'),
      element('td', { className: 'number' }), element('td', { className: 'number' })));
  }
  places.forEach((place, i) => {
    const row = body.rows[i];
    const [name, replicas, lag, messages, bytes] = row.cells;
    const { log } = place;
    const worstLag = Math.max(0, ...place.replicas.map(replica => replica.backlogEntries));
    row.ariaCurrent = place === chosen;
    row.onclick = () => {
      chosen = place;
      showRows(places);
      refreshMessages();
    };
    name.firstChild.textContent = place.label;
    replicas.replaceChildren(...place.replicas.toSorted((a, b) => (b.role === 'leader') - (a.role === 'leader')).map(chip));
    if (!log) replicas.append(element('span', { className: 'badge bad' }, 'no leader'));
    Object.assign(lag, { textContent: log ? number(worstLag) : '–', className: `number ${worstLag >= NOTABLE_LAG_ENTRIES ? 'warn' : 'plain'}` });
    messages.textContent = log ? number(log.endOffset - log.startOffset) : '–';
    bytes.textContent = log ? size(log.sizeBytes) : '–';
  });
}

function chip({ node, role, backlogEntries }) {
  const follower = backlogEntries >= NOTABLE_LAG_ENTRIES ? 'warn' : 'plain';
  const tone = { leader: 'good', follower, joining: 'info', down: 'bad', unknown: 'plain' }[role];
  const title = `Node ${node}: ${role}${backlogEntries ? `, ${number(backlogEntries)} behind` : ''}`;
  return element('span', { className: `replica ${role} ${tone}`, title }, `${node}`);
}

async function refreshMessages() {
  const place = chosen;
  const say = text => [element('li', { className: 'empty' }, text)];
  let lines = say('Choose a stream.');
  if (place) {
    const query = new URLSearchParams({ partition: place.partition, from: -NEWEST_MESSAGES, limit: NEWEST_MESSAGES, wait: 0 });
    lines = await call('GET', `/v1/streams/${place.name}/messages?${query}`).then(
      ({ messages }) => (messages.length ? messages.reverse().map(messageLine) : say('None yet.')),
      failure => say(failure.message));
  }
  if (place?.label !== chosen?.label) return;
  byId('newest-of').textContent = place?.label ?? '';
  byId('messages').replaceChildren(...lines);
}

function messageLine({ offset, timestamp, key, value, valueBase64 }) {
  const text = valueBase64 === undefined ? (value ?? '(no value)').slice(0, MAX_MESSAGE_CHARS) : binary(atob(valueBase64));
  return element('li', {},
    element('span', { className: 'quiet' }, `offset ${number(offset)}${key ? ` · ${key.slice(0, 40)}` : ''}`),
    element('time', { className: 'quiet' }, clock(timestamp)),
    element('code', { title: text }, text));
}

function binary(bytes) {
  const hex = [...bytes.slice(0, MAX_MESSAGE_CHARS / 3)].map(byte => byte.charCodeAt(0).toString(16).padStart(2, '0'));
  return `${count(bytes.length, 'byte')}: ${hex.join(' ')}`;
}
