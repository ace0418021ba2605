// Publishing one message by hand.

import { call, streamPath } from './api.js';
import { h } from './dom.js';
import { field, link, openDialog } from './widgets.js';

/** Once the message is saved, it is shown, unless the page `isLive` and so goes on by itself. */
export function publish(stream, isLive) {
  openDialog({
    title: `Publish to ${stream}`,
    body: () => [
      field('Key', h('input', { name: 'key', autocomplete: 'off' }), 'It chooses the partition. Leave it empty for none.'),
      field('Value', h('textarea', { name: 'value', rows: 6, required: true }), 'It is stored as it is written here, in UTF-8.'),
    ],
    action: () => 'Publish',
    async submit({ key, value }) {
      const { partition = 0, offset } = await call('POST', `${streamPath(stream)}/batches`, { messages: [{ key: key || null, value }] });
      if (!isLive) location.hash = link(['streams', stream, 'messages'], { partition, offset });
    },
  });
}
