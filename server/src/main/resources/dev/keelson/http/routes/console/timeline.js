// What has happened, the newest first. Events of one kind on several nodes at one time share a line.

import { byId, clock, count, element } from './page.js';

const TOGETHER_MILLIS = 3000;
const MAX_LINES = 60;
const DAY_MILLIS = 86_400_000;

const to = ({ other }) => (other < 0 ? '' : ` to node\u00a0${other}`);
const on = ({ other }) => (other < 0 ? '' : ` on node\u00a0${other}`);
const partitions = event => count(event.count, 'partition');
const replicas = event => count(event.count, 'replica');

/** How to word each PartitionEvent.Kind: its tone, and what follows the node's name. A test checks that none is missing. */
const KINDS = {
  disk_slow: ['warn', () => 'found its disk slow'],
  disk_full: ['bad', () => 'ran out of disk space'],
  disk_recovered: ['good', () => 'found its disk well again'],
  handed_off: ['info', event => `handed off ${partitions(event)}${to(event)}`],
  handed_back: ['good', event => `handed back ${partitions(event)}${to(event)}`],
  handed_over: ['info', event => `handed over ${partitions(event)}${to(event)} before stopping`],
  reassigned: ['info', event => `handed over ${partitions(event)}${to(event)} as replicas moved`],
  elected: ['info', event => `won ${count(event.count, 'election')}`],
  lost_quorum: ['bad', event => `lost the majority for ${partitions(event)}`],
  catch_up_began: ['warn', event => `began to catch up ${replicas(event)}${on(event)}`],
  catch_up_ended: ['good', event => `caught up ${replicas(event)}${on(event)}`],
  conflict: ['bad', event => `ignored a leader that contradicts ${replicas(event)}`],
  diverged: ['bad', event => `disagrees with the leader on what is saved in ${replicas(event)}`],
  damage_found: ['bad', event => `found damage in ${replicas(event)}`],
  repaired: ['good', event => `repaired ${replicas(event)}`],
  lost_contact: ['bad', ({ other }) => `lost contact with ${other < 0 ? 'several nodes' : `node ${other}`}`],
  started: ['plain', () => 'started'],
};

function merge(events) {
  const lines = [];
  for (const event of events) {
    const line = lines.find(each => each.kind === event.kind && event.ageMillis - each.ageMillis <= TOGETHER_MILLIS);
    if (line) {
      line.nodes.add(event.node);
      line.count += event.count;
      line.ageMillis = event.ageMillis;
      if (line.other !== event.other) line.other = -1;
    } else {
      lines.push({ ...event, nodes: new Set([event.node]) });
    }
  }
  return lines.sort((a, b) => a.ageMillis - b.ageMillis);
}

function who(nodes) {
  const ids = [...nodes].sort((a, b) => a - b);
  if (ids.length === 1) return `Node ${ids[0]}`;
  return ids.length <= 3 ? `Nodes ${ids.slice(0, -1).join(', ')} and ${ids.at(-1)}` : count(ids.length, 'node');
}

/** Ages come with some delay, so a time worked out afresh would flicker between two seconds. */
let shownTimes = [];

function timeOf(line, now) {
  const at = now - line.ageMillis;
  return shownTimes.find(shown => shown.kind === line.kind && Math.abs(shown.at - at) < 1500)?.at ?? at;
}

export function showTimeline(events, now) {
  const lines = merge(events.filter(event => event.kind in KINDS))
    .slice(0, MAX_LINES)
    .map(line => ({ ...line, at: timeOf(line, now) }));
  shownTimes = lines;
  byId('events').replaceChildren(
    ...lines.map(line => {
      const [tone, say] = KINDS[line.kind];
      const date = new Date(line.at);
      const when = line.ageMillis < DAY_MILLIS ? clock(line.at) : date.toLocaleDateString('en-GB', { day: 'numeric', month: 'short' });
      const what = line.nodes.size > 1 ? say(line).replace('its disk', 'their disks') : say(line);
      return element('li', { className: tone },
        element('time', { title: date.toString() }, when),
        element('span', {}, element('b', {}, who(line.nodes)), ` ${what}`));
    }),
  );
}
