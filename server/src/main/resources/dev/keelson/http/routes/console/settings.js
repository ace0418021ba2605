// A stream's settings. Whatever the API offers is shown and can be changed, known to this page or not.

import { call, streamPath } from './api.js';
import { h } from './dom.js';
import { SIZE_UNITS, TIME_UNITS, capitalize, count, number, parseQuantity, quantity, words } from './format.js';
import { sizeOf } from './streams.js';
import { confirmDeletion, field, heading, link, openDialog, panel } from './widgets.js';

const KNOWN = {
  retentionMillis: ['Retention', 'How long messages are kept.'],
  retentionBytes: ['Retention size', 'How much each partition keeps.'],
  maxMessageBytes: ['Largest message', 'The most that one message, or one batch, may take.'],
};

const NOT_SETTINGS = ['name', 'internal', 'partitions', 'settings'];

const unitsOf = name => (name.endsWith('Millis') ? TIME_UNITS : name.endsWith('Bytes') ? SIZE_UNITS : undefined);

const row = (label, hint, ...rest) => h('div', { class: 'setting' }, h('div', {}, h('b', {}, label), h('small', {}, hint)), h('div', {}, rest));

export class StreamSettings {
  #path;
  #reload;

  constructor(name, reload) {
    this.#path = streamPath(name);
    this.#reload = reload;
  }

  view(stream) {
    const button = (label, name, onclick, kind) => !stream.internal && h('button', { class: kind, 'aria-label': name, onclick }, label);
    const settings = Object.entries(stream).filter(([name]) => !NOT_SETTINGS.includes(name)).map(([name, value]) => {
      const [label, hint] = KNOWN[name] ?? [capitalize(words(name))];
      const text = unitsOf(name) ? quantity(value, unitsOf(name)) : `${value}`;
      return row(label, hint, text, button('Change', `Change ${label}`, () => this.#change(name, label, hint, text)));
    });
    return [
      panel('settings', heading('Settings'), settings,
        row('Partitions', 'Their number can grow, but never shrink.', number(stream.partitions.length), button('Add', 'Add partitions', () => this.#grow(stream)))),
      !stream.internal && panel('deletion', false,
        row('Delete this stream', 'With all its messages, for good.', button('Delete', 'Delete this stream', () => this.#delete(stream), 'danger'))),
    ];
  }

  #change(name, label, hint, text) {
    openDialog({
      title: `Change ${label}`,
      body: () => field(label, h('input', { name: 'value', value: text, required: true, autocomplete: 'off' }), hint),
      action: () => 'Save',
      submit: ({ value }) => call('PATCH', this.#path, { [name]: unitsOf(name) ? parseQuantity(value, unitsOf(name)) : value }).then(this.#reload),
    });
  }

  #grow({ partitions }) {
    const least = partitions.length + 1;
    openDialog({
      title: 'Add partitions',
      body: () => [
        h('p', {}, 'This cannot be undone. Saved messages stay where they are, so a key’s new messages may go to another partition.'),
        field('Partitions in all', h('input', { name: 'total', type: 'number', min: least, value: least, required: true })),
      ],
      action: ({ total = least }) => `Add ${count(Math.max(0, total - partitions.length), 'partition')}`,
      submit: ({ total }) => call('PUT', `${this.#path}/partitions`, { partitions: Number(total) }).then(this.#reload),
    });
  }

  #delete(stream) {
    confirmDeletion(stream.name, `Its ${count(stream.partitions.length, 'partition')} and all messages (${sizeOf(stream)}) are deleted, for good.`, async () => {
      await call('DELETE', this.#path);
      location.hash = link(['streams']);
    });
  }
}
