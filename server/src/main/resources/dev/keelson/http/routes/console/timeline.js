// What has happened, the newest first. Events of one kind on several nodes at one time share a line.

import { h } from './dom.js';
import { clock, count, words } from './format.js';
import { heading, panel } from './widgets.js';

const TOGETHER_MILLIS = 3000;
const MAX_LINES = 60;
const MAX_EVENTS = 600;
const DAY_MILLIS = 86_400_000;

const to = ({ other }) => (other < 0 ? '' : ` to node\u00a0${other}`);
const on = ({ other }) => (other < 0 ? '' : ` on node\u00a0${other}`);
const partitions = event => count(event.count, 'partition');
const replicas = event => count(event.count, 'replica');

/** How to word each NodeEvent.Kind: its tone, and what follows the node's name. A test checks that none is missing. */
const KINDS = {
  sick: ['warn', () => 'was far later than its peers'],
  well_again: ['good', () => 'is on time again'],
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
  discarded: ['warn', event => `moved messages that the leader lacked into files, from ${replicas(event)}`],
  damage_found: ['bad', event => `found damage in ${replicas(event)}`],
  repaired: ['good', event => `repaired ${replicas(event)}`],
  lost_contact: ['bad', ({ others }) => `lost contact with ${others.has(-1) ? 'several nodes' : who(others).toLowerCase()}`],
  started: ['plain', () => 'started'],
};

function merge(events) {
  const lines = [];
  for (const event of events) {
    const line = lines.find(each => each.kind === event.kind && event.ageMillis - each.ageMillis <= TOGETHER_MILLIS);
    if (line) {
      line.nodes.add(event.node);
      line.others.add(event.other);
      line.count += event.count;
      line.ageMillis = event.ageMillis;
      if (line.other !== event.other) line.other = -1;
    } else {
      lines.push({ ...event, nodes: new Set([event.node]), others: new Set([event.other]) });
    }
  }
  return lines.sort((a, b) => a.ageMillis - b.ageMillis);
}

function who(nodes) {
  const ids = [...nodes].sort((a, b) => a - b);
  if (ids.length === 1) return `Node ${ids[0]}`;
  return ids.length <= 3 ? `Nodes ${ids.slice(0, -1).join(', ')} and ${ids.at(-1)}` : count(ids.length, 'node');
}

/** A node tells only its own events. So they are kept here, for when it is down or has restarted. */
let remembered = [];

function withRemembered(events, now) {
  const told = events.map(event => ({ ...event, at: now - event.ageMillis }));
  const oldest = new Map(told.toSorted((a, b) => b.at - a.at).map(({ node, at }) => [node, at]));
  const forgotten = remembered.filter(({ node, at }) => at < (oldest.get(node) ?? Infinity) - TOGETHER_MILLIS);
  remembered = [...told, ...forgotten].sort((a, b) => b.at - a.at).slice(0, MAX_EVENTS);
  return remembered.map(event => ({ ...event, ageMillis: now - event.at }));
}

export class Timeline {
  #lines = [];

  update(events, now) {
    // Ages come with some delay, so a time worked out afresh would flicker between two seconds.
    const steady = (kind, at) => this.#lines.find(shown => shown.kind === kind && Math.abs(shown.at - at) < 1500)?.at ?? at;
    this.#lines = merge(withRemembered(events, now)).slice(0, MAX_LINES).map(line => ({ ...line, at: steady(line.kind, now - line.ageMillis) }));
  }

  view() {
    return panel('timeline', heading('Timeline'),
      h('ol', { id: 'events', tabindex: 0, 'aria-label': 'Events, the newest first' }, this.#lines.map(entry)));
  }
}

function entry(line) {
  // A node of a newer version may report a kind that this page does not know.
  const [tone, say] = KINDS[line.kind] ?? ['plain', () => `reported: ${words(line.kind)}`];
  const date = new Date(line.at);
  const when = line.ageMillis < DAY_MILLIS ? clock(line.at) : date.toLocaleDateString('en-GB', { day: 'numeric', month: 'short' });
  const what = line.nodes.size > 1 ? say(line).replace('its disk', 'their disks').replace('its peers', 'their peers').replace(/^is /, 'are ').replace(/^was /, 'were ') : say(line);
  return h('li', { class: tone }, h('time', { title: date.toString() }, when), h('span', {}, h('b', {}, who(line.nodes)), ` ${what}`));
}
