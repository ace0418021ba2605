// The shell: it opens the page that the address names, keeps that page and the cluster's status
// fresh, and shows the verdict above every page.
//
// A page is an object with a `title`, a `view()`, and optionally a `refresh()` that is called at
// once and then every `periodMillis`, an `onStatus(status, now)`, and a `close()`.

import { accessPage } from './access.js';
import { status } from './api.js';
import { clientsPage } from './clients.js';
import { h, onRedraw, redraw, render } from './dom.js';
import { capitalize, clock } from './format.js';
import { groupPage } from './group.js';
import { groupsPage } from './groups.js';
import { nodesPage } from './nodes.js';
import { overviewPage } from './overview.js';
import { queuePage, queuesPage } from './queues.js';
import { streamPage } from './stream.js';
import { streamsPage } from './streams.js';
import { link, tabLinks } from './widgets.js';

const TONES = { healthy: 'good', degraded: 'warn', unavailable: 'bad' };
const SECTIONS = { '': 'Overview', streams: 'Streams', groups: 'Consumer groups', queues: 'Queues', clients: 'Clients', nodes: 'Nodes', access: 'Access' };
const USUAL_PERIOD_MILLIS = 2000;

let section;
let page;
let statusAt;

const periodOf = ({ periodMillis = USUAL_PERIOD_MILLIS }) => periodMillis;

function pageFor([first, name, tab], query) {
  if (first === 'streams') return name ? streamPage(name, tab, query) : streamsPage();
  if (first === 'groups') return name ? groupPage(name) : groupsPage();
  if (first === 'queues') return name ? queuePage(name) : queuesPage();
  if (first === 'clients') return clientsPage(query);
  if (first === 'access') return accessPage(name);
  return first === 'nodes' ? nodesPage(query) : overviewPage();
}

function segmentsOf(path) {
  try {
    return path.split('/').map(decodeURIComponent);
  } catch {
    return [''];
  }
}

function open() {
  const [path, query] = location.hash.slice(2).split('?');
  const segments = segmentsOf(path);
  section = Object.hasOwn(SECTIONS, segments[0]) ? segments[0] : '';
  page?.close?.();
  const opened = (page = pageFor(segments, new URLSearchParams(query)));
  document.querySelector('dialog').close();
  scrollTo(0, 0);
  if (statusAt) opened.onStatus?.(status.value, statusAt);
  redraw();
  if (opened.refresh) repeat(opened.refresh, () => periodOf(opened), () => page === opened);
}

/** Runs `step` now and then, never two at once, and not while nobody is looking. A slow step is run less often. */
async function repeat(step, periodMillis, isWanted) {
  while (isWanted()) {
    const began = performance.now();
    if (!document.hidden) await step();
    const tookMillis = performance.now() - began;
    const pauseMillis = Math.max(periodMillis() - tookMillis, Math.min(tookMillis, 3000));
    await new Promise(done => setTimeout(done, pauseMillis));
  }
}

async function refreshStatus() {
  await status.load('/v1/status');
  if (status.error) return;
  statusAt = Date.now();
  page.onStatus?.(status.value, statusAt);
  redraw();
}

function verdict() {
  if (status.error?.status === 401) return ['Signed out', 'bad', 'The password has been changed, or no longer holds. Reload the page to sign in again.'];
  if (status.error?.status) return [status.error.status === 403 ? 'Not allowed' : 'No status', 'bad', status.error.message];
  if (status.error) return ['No answer', 'bad', `${status.error.message} Any other node serves this page too.`];
  if (!status.value) return ['Connecting', 'plain', ''];
  const { health, reason } = status.value;
  return [capitalize(health), TONES[health] ?? 'plain', `${capitalize(reason)}.`];
}

function draw() {
  const [health, tone, reason] = verdict();
  document.title = `${health} · ${page.title} · Keelson`;
  document.body.classList.toggle('stale', Boolean(status.error) || status.value?.health === 'unknown');
  render(document.getElementById('sections'),
    tabLinks(Object.entries(SECTIONS).map(([name, label]) => [label, link([name]), name === section])));
  render(document.getElementById('source'), statusAt && `From node ${status.value.askedNode} at ${clock(statusAt)}`);
  render(document.getElementById('verdict'), h('strong', { id: 'health', class: tone }, health), h('span', { id: 'reason' }, reason));
  render(document.querySelector('main'), h('div', { key: page, class: 'page' }, page.view()));
}

onRedraw(draw);
addEventListener('hashchange', open);
open();
repeat(refreshStatus, () => Math.min(periodOf(page), USUAL_PERIOD_MILLIS), () => true);
