// A stream's settings. Every one that the node lists is shown and can be changed, described here or not.

import { Resource, call, idOf, status, streamPath, untilElected } from './api.js';
import { h } from './dom.js';
import { SIZE_UNITS, TIME_UNITS, count, number, parseQuantity, quantity } from './format.js';
import { isCompacted, sizeOf } from './streams.js';
import { badge, confirmDeletion, field, heading, link, loaded, openDialog, panel, quiet, select } from './widgets.js';

/** How Kafka writes "no limit" for the settings that do not take -1. */
const NO_LIMIT = '9223372036854775807';

/** The settings that most users need, under headings. Each has a label, a hint, and either its units or its choices. */
const SECTIONS = {
  'What is kept': {
    'cleanup.policy': ['Cleanup', 'Delete old messages, keep the newest for each key, or both.', ['delete', 'compact', 'compact,delete']],
    'retention.ms': ['Retention', 'How long messages are kept, if cleanup deletes.', TIME_UNITS],
    'retention.bytes': ['Retention size', 'How much each partition keeps, if cleanup deletes.', SIZE_UNITS],
  },
  'What is accepted': {
    'max.message.bytes': ['Largest message', 'The most that one message, or one batch, may take.', SIZE_UNITS],
    'compression.type': ['Compression', 'How batches are stored. With producer, as they were sent.', ['producer', 'uncompressed', 'gzip', 'snappy', 'lz4', 'zstd']],
    'message.timestamp.type': ['Timestamps', 'The producer’s time, or the leader’s.', ['CreateTime', 'LogAppendTime']],
    'message.timestamp.before.max.ms': ['Oldest timestamp', 'How far in the past a producer’s time may be.', TIME_UNITS],
    'message.timestamp.after.max.ms': ['Newest timestamp', 'How far in the future a producer’s time may be.', TIME_UNITS],
  },
  Compaction: {
    'delete.retention.ms': ['Tombstone retention', 'How long a message with no value is kept.', TIME_UNITS],
    'min.compaction.lag.ms': ['Shortest delay', 'A message is not compacted away before it is this old.', TIME_UNITS],
    'max.compaction.lag.ms': ['Longest delay', 'A message that is this old makes its partition due.', TIME_UNITS],
    'min.cleanable.dirty.ratio': ['Dirty ratio', 'A partition is due when this share of it has not been compacted.'],
  },
};

const DESCRIPTIONS = Object.assign({}, ...Object.values(SECTIONS));

/** A setting of one stream, and how its value is written for a person. */
function settingOf({ name, type, defaultValue }, stream) {
  const [label = name, hint, form = type === 'boolean' ? ['false', 'true'] : undefined] = DESCRIPTIONS[name] ?? [];
  const choices = Array.isArray(form) ? form : undefined;
  const units = choices ? undefined : form;
  const show = value => (units ? quantity(value === NO_LIMIT ? -1 : Number(value), units) : value);
  const parse = text => {
    const value = units ? parseQuantity(text, units) : text.trim();
    return value === -1 && defaultValue === NO_LIMIT ? NO_LIMIT : `${value}`;
  };
  const isSet = Object.hasOwn(stream.settings, name);
  return { name, label, hint, choices, parse, isSet, text: show(isSet ? stream.settings[name] : defaultValue), defaultText: show(defaultValue) };
}

const row = (label, hint, ...rest) => h('div', { class: 'setting' }, h('div', {}, label, h('small', {}, hint)), h('div', {}, rest));

/** Ends a sentence that says what is deleted. */
const wayBack = ({ name }) => (status.value?.archive
  ? `. Until the archive’s grace ends, “keelson stream restore ${name}” can bring them back.`
  : ', for good.');

export class StreamSettings {
  #catalogue = new Resource();
  #path;
  #reload;

  constructor(name, reload) {
    this.#path = streamPath(name);
    this.#reload = reload;
  }

  async refresh() {
    if (!this.#catalogue.value) await this.#catalogue.load('/v1/settings');
  }

  view(stream) {
    const button = (label, name, onclick, kind) => !stream.internal && h('button', { class: kind, 'aria-label': name, onclick }, label);
    const settingRow = setting => row(
      h('span', {}, setting.hint && h('b', {}, `${setting.label} `), h('code', { class: setting.hint && 'tinted plain' }, setting.name)),
      setting.hint,
      setting.text !== setting.defaultText && badge('changed', 'info'),
      h('span', { class: 'value' }, setting.text || quiet('none')),
      button('Change', `Change ${setting.name}`, () => this.#change(setting, stream)));
    return loaded(this.#catalogue, ({ settings }) => {
      const all = new Map(settings.map(each => [each.name, settingOf(each, stream)]));
      const others = [...all.values()].filter(setting => !setting.hint).sort((a, b) => b.isSet - a.isSet);
      const section = title => panel(undefined, heading(title), Object.keys(SECTIONS[title]).map(name => all.has(name) && settingRow(all.get(name))));
      return h('div', { id: 'settings' },
        h('div', {},
          section('What is kept'),
          section('What is accepted')),
        h('div', {},
          panel(undefined, heading('The stream'),
            row(h('b', {}, 'Partitions'), 'Their number can grow, but never shrink.',
              number(stream.partitions.length), button('Add', 'Add partitions', () => this.#grow(stream))),
            !stream.internal && row(h('b', {}, 'Delete this stream'), `With all its messages${status.value?.archive ? '' : ', for good'}.`,
              button('Delete', 'Delete this stream', () => this.#delete(stream), 'danger'))),
          isCompacted(stream) && section('Compaction'),
          panel(undefined, false, h('details', {},
            h('summary', {}, h('h2', {}, 'Kafka’s other settings'), quiet(`${others.filter(setting => setting.isSet).length} of ${others.length} set`)),
            others.map(settingRow)))));
    });
  }

  /**
   * Makes a dialog's way to send a change. If someone else's came first, it says how `stateOf` the
   * stream is now, and the next attempt is held to that.
   */
  #sender(stream, stateOf) {
    let { etag } = stream;
    return (method, path, body) => call(method, path, body, etag).catch(async failure => {
      const now = failure.status === 412 && (await this.#reload());
      if (!now) throw failure;
      if (idOf(now) !== idOf(stream)) throw new Error(`${stream.name} has been deleted and made again. Nothing was changed.`);
      etag = now.etag;
      throw new Error(`Nothing was done, because the stream may have been changed meanwhile. ${stateOf(now)} Press again if you still want this.`);
    });
  }

  #change({ name, label, hint, choices, parse, isSet, text, defaultText }, stream) {
    const described = this.#catalogue.value.settings.find(each => each.name === name);
    const send = this.#sender(stream, now => `${label} is now ${settingOf(described, now).text || 'none'}.`);
    const control = disabled => choices
      ? select({ name: 'value', disabled }, [...new Set([...choices, text])].map(choice => [choice, choice]), text)
      : h('input', { name: 'value', value: text, autocomplete: 'off', disabled });
    openDialog({
      title: `Change ${name}`,
      body: ({ reset }) => [
        field(label, control(Boolean(reset)), hint),
        isSet && h('label', { class: 'check' }, h('input', { type: 'checkbox', name: 'reset' }), `Go back to the default, ${defaultText || 'none'}, unless that keeps less or the present value is the cluster's default`),
        /^(retention\.|cleanup\.)/.test(name) && h('p', { class: 'quiet' }, `Messages that the new value does not keep are soon deleted${wayBack(stream)}`),
      ],
      action: () => 'Save',
      submit: ({ value, reset }) => send('PATCH', this.#path, { settings: { [name]: reset ? null : parse(value) } }).then(this.#reload),
    });
  }

  #grow(stream) {
    let { partitions } = stream;
    const send = this.#sender(stream, now => `It now has ${count((partitions = now.partitions).length, 'partition')}.`);
    const least = partitions.length + 1;
    openDialog({
      title: 'Add partitions',
      body: () => [
        h('p', {}, 'This cannot be undone. Saved messages stay where they are, so a key’s new messages may go to another partition.'),
        field('Partitions in all', h('input', { name: 'total', type: 'number', min: least, value: least, required: true })),
      ],
      action: ({ total = least }) => `Add ${count(Math.max(0, total - partitions.length), 'partition')}`,
      submit: ({ total }) => send('PUT', `${this.#path}/partitions`, { partitions: Number(total) }).then(untilElected).then(this.#reload),
    });
  }

  #delete(stream) {
    confirmDeletion(stream.name, `Its ${count(stream.partitions.length, 'partition')} and all messages (${sizeOf(stream)}) are deleted${wayBack(stream)}`, async () => {
      const { pendingOn, detail } = await call('DELETE', this.#path, undefined, stream.etag);
      if (pendingOn) throw new Error(detail);
      location.hash = link(['streams']);
    });
  }
}
