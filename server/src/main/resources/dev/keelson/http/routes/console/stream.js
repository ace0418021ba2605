// One stream: its figures, above a tab each for its partitions, its messages, its keys and its settings.

import { Resource, streamPath } from './api.js';
import { h } from './dom.js';
import { number } from './format.js';
import { KeyFinder } from './keys.js';
import { MessageBrowser } from './messages.js';
import { StreamPartitions, streamBadge } from './partitions.js';
import { publish } from './publish.js';
import { StreamSettings } from './settings.js';
import { offsetsIn, sizeOf } from './streams.js';
import { figures, link, loaded, pageTitle, tabLinks } from './widgets.js';

const TABS = { partitions: 'Partitions', messages: 'Messages', keys: 'Find a key', settings: 'Settings' };

/** Kept from one tab to the next, so that the top of the page does not blink. */
let latest;

export function streamPage(name, wantedTab, query) {
  if (latest?.name !== name) latest = { name, stream: new Resource() };
  const { stream } = latest;
  const load = () => stream.load(streamPath(name));
  const current = Object.hasOwn(TABS, wantedTab) ? wantedTab : 'partitions';
  const tab = {
    partitions: () => new StreamPartitions(),
    messages: () => new MessageBrowser(name, query),
    keys: () => new KeyFinder(name, query),
    settings: () => new StreamSettings(name, load),
  }[current]();
  return {
    title: name,
    // Every node is asked about every partition, so a very large stream is asked about less often.
    get periodMillis() {
      return Math.max(2000, 2 * (stream.value?.partitions.length ?? 0));
    },
    async refresh() {
      await load();
      if (stream.value) await tab.refresh?.(stream.value);
    },
    close: () => tab.close?.(),
    view: () => [
      pageTitle('streams', 'Streams', name, stream.value && [
        streamBadge(stream.value),
        figures([['Partitions', number(stream.value.partitions.length)], ['Offsets', offsetsIn(stream.value)], ['Size', sizeOf(stream.value)]]),
        !stream.value.internal && h('button', { onclick: () => publish(name, tab.isLive) }, 'Publish a message'),
      ]),
      h('nav', { class: 'tabs', 'aria-label': 'This stream' },
        tabLinks(Object.entries(TABS).map(([each, label]) => [label, link(['streams', name, each]), each === current]))),
      loaded(stream, value => tab.view(value)),
    ],
  };
}
