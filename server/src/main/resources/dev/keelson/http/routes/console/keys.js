// One key's latest message, or its history. The nodes do the searching.

import { call, idOf, streamPath } from './api.js';
import { changing, h, redraw } from './dom.js';
import { count, timeField, timestamp } from './format.js';
import { MessageList } from './message-list.js';
import { empty, field, link, notice, panel, quiet, select } from './widgets.js';

const MESSAGES_PER_STEP = 200;
const KINDS = [['latest', 'Latest message'], ['history', 'All its messages']];

/** The most partitions that the nodes search at once. */
const MAX_PARTITIONS = 256;

/** How the list shows a key that is not text. A text key can look the same. */
const HEX = /^[0-9a-f]{2}( [0-9a-f]{2})*$/;

/** Unless the user has said otherwise, two characters are likelier to be text. */
const isBinary = ({ key, as }) => HEX.test(key) && (as ? as === 'bytes' : key.length > 2);

export class KeyFinder {
  #stream;
  #asked;
  #kind;
  #list;
  #search;
  #live = false;
  #streamId;

  constructor(stream, query) {
    this.#stream = stream;
    this.#list = new MessageList(stream);
    this.#asked = { show: 'latest', ...Object.fromEntries(query) };
    this.#kind = this.#asked.show;
  }

  get isLive() {
    return this.#live;
  }

  async refresh(stream) {
    if (!this.#search && this.#asked.key) this.#begin(stream);
    else if (this.#search && idOf(stream) !== this.#streamId) {
      this.#begin(stream);
      this.#search.notices.add(`${this.#stream} has been deleted and made again. This is the new stream.`);
    } else if (this.#live && !this.#search.busy) await this.#search.step();
  }

  close() {
    this.#search?.stop();
  }

  #begin(stream) {
    const { key, show, from, to } = this.#asked;
    const partition = stream.partitions.length > MAX_PARTITIONS && 'home';
    const isLatest = show !== 'history';
    const parameters = Object.entries(isLatest ? { partition } : { partition, from, to, limit: MESSAGES_PER_STEP });
    const escaped = isBinary(this.#asked) ? `key=%${key.replaceAll(' ', '%')}` : new URLSearchParams({ key });
    const query = [escaped, ...parameters.filter(([, value]) => value).map(pair => new URLSearchParams([pair]))].join('&');
    this.#streamId = idOf(stream);
    this.close();
    this.#list.closeAll();
    this.#live = false;
    const search = (this.#search = new KeySearch(`${streamPath(this.#stream)}/${isLatest ? 'latest' : 'history'}?${query}`, isLatest));
    search.step().then(changing(() => isLatest && search.found.forEach(message => this.#list.open(message))));
  }

  view(stream) {
    const search = this.#search;
    return panel('browser', false, this.#controls(stream), search ? [
      stream.partitions.length > MAX_PARTITIONS && notice('info', 'This stream is so wide that only the partitions which Keelson chooses for the key are searched.'),
      HEX.test(this.#asked.key) && this.#otherReading(stream),
      [...search.notices].map(text => notice('info', text)),
      this.#list.view(search.found, stream.partitions.length > 1),
      this.#footer(search),
    ] : empty('Give a key, exactly as it was published.'));
  }

  #otherReading(stream) {
    const [present, other] = isBinary(this.#asked) ? ['bytes', 'text'] : ['text', 'bytes'];
    const onclick = () => this.#ask({ ...this.#asked, as: other }, stream);
    return notice('info', [`The key is read as ${present}. `, h('button', { onclick }, `Read it as ${other}`)]);
  }

  #ask(asked, stream) {
    this.#asked = asked;
    history.replaceState(null, '', link(['streams', this.#stream, 'keys'], asked));
    this.#begin(stream);
  }

  #controls(stream) {
    const onsubmit = event => {
      event.preventDefault();
      const { key, show, from, to } = Object.fromEntries(new FormData(event.target));
      const instant = local => (local ? new Date(local).toISOString() : '');
      this.#ask({ key, show, from: instant(from), to: instant(to) }, stream);
    };
    const time = (label, name) =>
      field(label, h('input', { name, type: 'datetime-local', step: 1, value: this.#asked[name] && timeField(Date.parse(this.#asked[name])) }));
    return h('form', { class: 'controls', onsubmit },
      field('Key', h('input', { name: 'key', type: 'search', required: true, placeholder: 'parcel-7', value: this.#asked.key })),
      field('Show', select({ name: 'show', oninput: changing(({ target }) => (this.#kind = target.value)) }, KINDS, this.#kind)),
      this.#kind === 'history' && [time('From, in your local time', 'from'), time('Until', 'to')],
      h('button', { class: 'primary' }, 'Find'),
      this.#search?.isLatest === false && h('button', {
        type: 'button',
        class: 'filter good',
        'aria-pressed': `${this.#live}`,
        title: 'Add its new messages as they are saved.',
        onclick: changing(() => (this.#live = !this.#live)),
      }, 'Live'));
  }

  #footer(search) {
    const tally = count(search.found.length, 'message');
    const goOn = label => h('button', { onclick: () => search.step() }, label);
    if (search.busy && !search.isComplete) {
      const what = search.isHeldBack ? 'Waiting for a transaction to end…' : 'Searching…';
      return h('p', { class: 'more' }, quiet(what), h('button', { onclick: () => search.stop() }, 'Stop'));
    }
    if (search.error) return h('p', { class: 'more' }, h('span', { class: 'tinted warn' }, `This is incomplete: ${search.error.message}`), goOn('Go on'));
    if (!search.isComplete) return h('p', { class: 'more' }, quiet(`${tally} so far. Not everything has been searched.`), goOn('Search further'));
    if (search.deletedAt !== undefined) return empty(`This key was deleted, by a message of ${timestamp(search.deletedAt)}.`);
    if (!search.found.length) return empty('No message was found. Everything has been searched.');
    return !search.isLatest && h('p', { class: 'more' }, quiet(`${tally}, the oldest first. There are no more.`));
  }
}

class KeySearch {
  found = [];
  notices = new Set();
  busy = false;
  isComplete = false;
  isHeldBack = false;
  deletedAt;
  error;
  #path;
  #cursor;
  #stopping = false;

  constructor(path, isLatest) {
    this.#path = path;
    this.isLatest = isLatest;
  }

  /** Calls until there is a page of messages to show, or nothing left to search. */
  async step() {
    const enough = this.found.length + MESSAGES_PER_STEP;
    Object.assign(this, { busy: true, error: undefined });
    this.#stopping = false;
    do {
      redraw();
      await call('GET', this.#cursor ? `${this.#path}&cursor=${this.#cursor}` : this.#path).then(answer => this.#take(answer), failure => this.#fail(failure));
    } while (!this.isComplete && !this.error && !this.#stopping && this.found.length < enough);
    this.busy = false;
    redraw();
  }

  #take({ message, messages = message ? [message] : [], complete, cursor, heldBack, certain, ambiguous, others = [], rewound, expired }) {
    this.found.push(...messages, ...others.filter(each => 'value' in each || 'valueBase64' in each));
    Object.assign(this, { isComplete: complete, isHeldBack: heldBack });
    this.#cursor = cursor;
    if (others.length) this.notices.add(`The latest is ambiguous: the key is in ${others.length + 1} partitions, which have no common order. The likeliest comes first.`);
    else if (ambiguous) this.notices.add('The latest is ambiguous: the key has moved to another partition, which may have removed a later message or a deletion.');
    else if (certain === false) this.notices.add('This is the latest unless the key was also written to another partition, which was not searched or may have removed it since.');
    if (rewound) this.notices.add('The stream has been recovered, so some messages may repeat.');
    if (expired) this.notices.add('Some messages expired before the search came to them.');
  }

  #fail(failure) {
    if (failure.type === 'urn:keelson:no-such-key') Object.assign(this, { isComplete: true, deletedAt: failure.timestamp });
    else this.error = failure;
    this.#cursor = failure.cursor ?? this.#cursor;
  }

  stop() {
    this.#stopping = true;
  }
}
