// Asks the node that served the page for the cluster's status each second, and shows it.

import { showCharts } from './charts.js';
import { showNodes } from './nodes.js';
import { byId, call, clock, repeat } from './page.js';
import { refreshStreams } from './streams.js';
import { showTimeline } from './timeline.js';

const TONES = { healthy: 'good', degraded: 'warn', unavailable: 'bad', unknown: 'plain' };

const capitalize = text => text[0].toUpperCase() + text.slice(1);

function showVerdict(health, tone, reason) {
  Object.assign(byId('health'), { textContent: health, className: tone });
  byId('reason').textContent = reason;
  document.title = `${health} · Keelson`;
}

async function refreshStatus() {
  let status;
  try {
    status = await call('GET', '/v1/status');
  } catch (failure) {
    document.body.classList.add('stale');
    showVerdict('No answer', 'bad', `${location.host} does not answer (${failure.message}). Any other node serves this page too.`);
    return;
  }
  const now = Date.now();
  document.body.classList.toggle('stale', status.health === 'unknown');
  showVerdict(capitalize(status.health), TONES[status.health], `${capitalize(status.reason)}.`);
  byId('source').textContent = `From node ${status.askedNode} at ${clock(now)}`;
  showCharts(status, now);
  showNodes(status);
  showTimeline(status.events, now);
}

repeat(1000, refreshStatus);
repeat(2000, refreshStreams);
