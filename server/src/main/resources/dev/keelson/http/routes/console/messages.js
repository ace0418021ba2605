// The message browser. What it shows is in the page's address, so that a finding can be passed on.

import { idOf } from './api.js';
import { changing, h, redraw } from './dom.js';
import { count, number, timeField } from './format.js';
import { MessageList, bytesOf, contentOf } from './message-list.js';
import { Reader } from './reader.js';
import { empty, field, link, notice, panel, quiet, select } from './widgets.js';

const MESSAGES_PER_STEP = 50;

/** The browser itself does the searching, so it reads only so far before it asks whether to go on. */
const SEARCHED_PER_STEP = 100_000;
const SEARCH_PAGE_MESSAGES = 10_000;

/** Each partition takes a request, so a larger stream is browsed a partition at a time. */
const MAX_PARTITIONS_AT_ONCE = 500;

const UTF8 = new TextDecoder();
const STARTS = [['newest', 'Newest'], ['oldest', 'Oldest'], ['offset', 'An offset'], ['time', 'A time']];

/** Changes when a message is saved, or a partition gains or loses its leader. */
const endsOf = ({ partitions }) => partitions.map(({ log }) => log?.endOffset).join();

export class MessageBrowser {
  #stream;

  /** What is being shown, and what the form holds. */
  #asked;
  #form;
  #initialTime;
  #search;
  #live = false;

  /** How many messages have come and gone between two of Live's looks. */
  #missed = 0;
  #streamId;
  #wasMadeAgain = false;

  #list;

  constructor(stream, query) {
    this.#stream = stream;
    this.#list = new MessageList(stream);
    const start = ['offset', 'time'].find(name => query.has(name)) ?? (query.get('from') === 'oldest' ? 'oldest' : 'newest');
    this.#asked = { partition: '', offset: '', time: '', text: '', ...Object.fromEntries(query), start };
    this.#form = { ...this.#asked };
    this.#initialTime = timeField(Date.parse(this.#asked.time) || Date.now() - 600_000);
  }

  get isLive() {
    return this.#live;
  }

  async refresh(stream) {
    const before = this.#search;
    if (!before || idOf(stream) !== this.#streamId) {
      await this.#begin(stream, Boolean(before));
    } else if ((this.#live && !this.#list.hasOpen) || (before.isAtEnd && !before.searched && endsOf(stream) !== before.ends)) {
      const fresh = this.#newSearch(stream);
      if (this.#live) fresh.follow(before);
      await fresh.step();
      if (this.#search === before && !this.#list.hasOpen && !(fresh.interruption && before.searched)) {
        if (this.#live) this.#missed += fresh.missedSince(before);
        this.#search = fresh;
      }
      redraw();
    }
  }

  #begin(stream, wasMadeAgain = false) {
    this.#streamId = idOf(stream);
    this.#wasMadeAgain = wasMadeAgain;
    this.#missed = 0;
    this.#list.closeAll();
    this.#search?.stop();
    this.#search = this.#newSearch(stream);
    return this.#search.step();
  }

  close() {
    this.#search?.stop();
  }

  #newSearch(stream) {
    const { partitions } = stream;
    const { partition, start, offset, time, text } = this.#asked;
    const all = partition === '' && partitions.length <= MAX_PARTITIONS_AT_ONCE;
    const chosen = all ? partitions : partitions.filter(each => each.partition === Number(partition));
    const from = { oldest: 'start', offset, time }[start];
    return new Search(this.#stream, chosen, from, text, endsOf(stream));
  }

  view(stream) {
    const search = this.#search;
    const several = stream.partitions.length > 1;
    const { partition } = this.#asked;
    if (partition !== '' && !stream.partitions.some(each => each.partition === Number(partition))) {
      const last = stream.partitions.length - 1;
      return panel('browser', false, this.#controls(stream),
        notice('bad', `There is no partition ${partition}. ${this.#stream} has ${last ? `partitions 0 to ${last}` : 'only partition 0'}.`));
    }
    return panel('browser', false, this.#controls(stream), search && [
      this.#wasMadeAgain && notice('info', `${this.#stream} has been deleted and made again. This is the new stream.`),
      this.#live && this.#missed > 0 && notice('info',
        `Live shows only the newest ${MESSAGES_PER_STEP} at each look. It has left out about ${count(this.#missed, 'message')}.`),
      search.problems().map(problem => notice('warn', problem)),
      this.#list.view(search.found, several),
      this.#footer(search, stream),
    ]);
  }

  #controls(stream) {
    const { partitions } = stream;
    const form = this.#form;
    const isPaused = this.#live && this.#list.hasOpen;
    const allowsAll = form.start !== 'offset' && partitions.length <= MAX_PARTITIONS_AT_ONCE;
    const choices = [...(allowsAll ? [['', 'All']] : []), ...partitions.map(({ partition }) => [partition, partition])];
    const oninput = changing(({ target }) => (form[target.name] = target.value));
    const onsubmit = event => {
      event.preventDefault();
      const { partition = '', start, offset, time, text } = Object.fromEntries(new FormData(event.target));
      const place = { offset, time: time && new Date(time).toISOString() };
      this.#asked = { partition, start, text, ...place };
      history.replaceState(null, '', link(['streams', this.#stream, 'messages'], { partition, from: start === 'oldest' ? start : '', ...place, text }));
      this.#live &&= start === 'newest';
      this.#begin(stream);
    };
    return h('form', { class: 'controls', oninput, onsubmit },
      partitions.length > 1 && field('Partition', select({ name: 'partition', key: allowsAll }, choices, form.partition)),
      field('Start at', select({ name: 'start' }, STARTS, form.start)),
      form.start === 'offset' && field('Offset', h('input', { name: 'offset', type: 'number', min: 0, required: true, value: this.#asked.offset })),
      form.start === 'time' && field('Your local time', h('input', { name: 'time', type: 'datetime-local', step: 1, required: true, value: this.#initialTime })),
      field('Containing', h('input', { name: 'text', type: 'search', placeholder: 'Text in the key, the value or a header', value: this.#asked.text })),
      h('button', { class: 'primary' }, 'Show'),
      this.#asked.start === 'newest' && h('button', {
        type: 'button',
        class: `filter ${isPaused ? 'warn' : 'good'}`,
        'aria-pressed': `${this.#live}`,
        title: 'Show new messages as they are saved. It pauses while a message is open.',
        onclick: changing(() => ([this.#live, this.#missed] = [!this.#live, 0])),
      }, isPaused ? 'Live, paused' : 'Live'));
  }

  #footer(search, stream) {
    const { found, searched, busy, text } = search;
    const tally = text ? `${number(found.length)} found in ${count(searched, 'message')}` : count(found.length, 'message');
    if (busy) return h('p', { class: 'more' }, quiet(text ? `Searching: ${tally}…` : 'Reading…'), h('button', { onclick: () => search.stop() }, 'Stop'));
    if (search.isAtEnd && search.problems().length) {
      return h('p', { class: 'more' },
        quiet(searched ? `${tally}. This is incomplete.` : 'No message could be read.'), h('button', { onclick: () => this.#begin(stream) }, 'Try again'));
    }
    if (search.isAtEnd && !found.length) return empty(text ? `Not found in ${count(searched, 'message')}.` : 'There are no messages here.');
    const more = () => {
      this.#live = false;
      search.step();
    };
    if (search.interruption) {
      return h('p', { class: 'more' }, h('span', { class: 'tinted warn' }, `${tally}. This is incomplete: ${search.interruption.message}`), h('button', { onclick: more }, 'Go on'));
    }
    const newestFirst = this.#asked.start === 'newest';
    return h('p', { class: 'more' },
      quiet(`${tally}, the ${newestFirst ? 'newest' : 'oldest'} first${search.isAtEnd ? '. There are no more.' : ''}`),
      !search.isAtEnd && h('button', { onclick: more }, text ? 'Search further' : `Show ${newestFirst ? 'older' : 'newer'}`));
  }
}

/** The messages found so far for one setting of the form. With no `text`, every message is a find. */
class Search {
  found = [];
  searched = 0;
  busy = false;
  #stopping = false;
  #reader;
  #leaderless;

  constructor(stream, partitions, from, text, ends) {
    this.ends = ends;
    this.text = text.toLowerCase();
    // A read from a partition with no leader would hold up the others for seconds.
    const { led = [], leaderless = [] } = Object.groupBy(partitions, each => (each.log ? 'led' : 'leaderless'));
    this.#leaderless = leaderless.map(each => each.partition);
    this.#reader = new Reader(stream, led.map(each => each.partition), from, text ? SEARCH_PAGE_MESSAGES : MESSAGES_PER_STEP);
  }

  get isAtEnd() {
    return this.#reader.isAtEnd;
  }

  get interruption() {
    return this.#reader.interruption;
  }

  follow(earlier) {
    this.#reader.follow(earlier.#reader);
  }

  /** About how many messages lie between those that `earlier` has read and those that this has. */
  missedSince(earlier) {
    return this.isAtEnd ? 0 : Math.max(0, this.#reader.gainSince(earlier.#reader) - this.searched);
  }

  async step() {
    const [enough, furthest] = [this.found.length + MESSAGES_PER_STEP, this.searched + SEARCHED_PER_STEP];
    const goesOn = () => this.found.length < enough && this.searched < furthest && !this.#stopping;
    this.busy = true;
    this.#stopping = false;
    while (goesOn() && !this.isAtEnd) {
      redraw();
      for await (const message of this.#reader.next(goesOn)) {
        this.searched++;
        if (!this.text || contains(message, this.text)) this.found.push(message);
        if (!goesOn()) break;
      }
      if (this.interruption) break;
    }
    this.busy = false;
    redraw();
  }

  stop() {
    this.#stopping = true;
  }

  problems() {
    const named = numbers => `${numbers.length > 1 ? 'Partitions' : 'Partition'} ${numbers.slice(0, 10).join(', ')}${numbers.length > 10 ? ` and ${numbers.length - 10} more` : ''}`;
    const failed = Map.groupBy(this.#reader.failures, ([, failure]) => failure.message);
    return [
      this.#leaderless.length && `${named(this.#leaderless)} cannot be read: no leader.`,
      ...[...failed].map(([reason, some]) => `${named(some.map(([partition]) => partition))}: ${reason}`),
    ].filter(Boolean);
  }
}

function contains(message, text) {
  const headers = (message.headers ?? []).flatMap(header => [contentOf(header, 'name'), contentOf(header, 'value')]);
  return [contentOf(message, 'key'), contentOf(message, 'value'), ...headers]
    .some(content => content && (content.text ?? UTF8.decode(bytesOf(content))).toLowerCase().includes(text));
}
