// Reads several partitions as one sequence, forward from a position or backward from the end.
// Each partition keeps its order. The partitions are merged by when Live first saw a message, and then by timestamp.

import { call, streamPath } from './api.js';
import { sum } from './format.js';

const FIRST_STRIDE = 50;

/** About the most that a cursor holds when it reads backward. Going forward, the node limits a page. */
const MAX_HELD_CHARS = 2_000_000;

/** How many of a partition's earlier ends Live remembers. */
const MAX_SIGHTINGS = 1_000;

const lasting = message => Object.assign(new Error(message), { status: 410 });

/** A place in one partition, with the messages that have been read there and not yet taken. */
class Cursor {
  unread = [];
  exhausted = false;

  /** Where the partition ended when it was first read. */
  endOffset;

  /** The partition's ends at Live's earlier looks, newest first: each `end`, with the last `look` that saw it. */
  sightings = [];
  #stream;
  #pageMessages;

  /** Going forward, the next `from`. Going backward, the lowest offset read so far, once there is one. */
  #position;

  /** The API's position after the newest page that was read. */
  #furthest;

  /** Going backward, how many offsets to step over. It grows while that brings few messages, and small ones. */
  #stride;

  constructor(stream, partition, from, pageMessages) {
    this.#stream = stream;
    this.partition = partition;
    this.#position = from;
    this.#pageMessages = pageMessages;
    this.#stride = Math.min(pageMessages, FIRST_STRIDE);
  }

  /** The last look that the next message was too new for, or 0. */
  get lastMissedAt() {
    return this.sightings.find(({ end }) => end <= this.unread[0].offset)?.look ?? 0;
  }

  /** Fails if a position no longer holds, because the stream was made again or recovered. */
  async #get(from, limit = this.#pageMessages) {
    const query = new URLSearchParams({ partition: this.partition, from, limit, wait: 0 });
    const page = await call('GET', `${streamPath(this.#stream)}/messages?${query}`);
    if (page.recovered?.rewound && from === this.#furthest) throw lasting('It has been recovered since. Search again.');
    this.#furthest ??= page.position;
    this.endOffset ??= page.endOffset;
    return { ...page, messages: page.messages.map(message => ({ ...message, partition: this.partition })) };
  }

  async readForward() {
    const page = await this.#get(this.#position);
    this.unread = page.messages;
    this.#position = this.#furthest = page.position;
    this.exhausted = page.next >= page.endOffset;
  }

  /** The API reads only forward, so this reads the stretch before the last one, and turns it round. */
  async readBackward() {
    let low = this.#position === undefined ? undefined : Math.max(0, this.#position - this.#stride);
    let page = await this.#get(low ?? -this.#stride).catch(failure => {
      if (failure.startOffset > low) return this.#get('start');
      throw failure;
    });
    const high = this.#position ?? page.endOffset;
    let messages = page.messages;
    low ??= Math.min(high - this.#stride, messages[0]?.offset ?? high);
    while (page.next < high) {
      // What is dropped here is read again in a later step.
      if (charsIn(messages) > MAX_HELD_CHARS) [messages, low] = [[], page.next];
      page = await this.#get(page.position);
      messages = messages.concat(page.messages);
      if (page.endOffset < high) throw lasting('The partition has become shorter.');
    }
    // A step back names only an offset, which another stream of this name has too.
    if (this.#position !== undefined) await this.#get(this.#furthest, 1);
    this.unread = messages.filter(({ offset }) => low <= offset && offset < high).reverse();
    this.#position = low;
    this.exhausted = low <= page.startOffset;
    const hasRoom = 2 * this.unread.length <= this.#pageMessages && 4 * charsIn(this.unread) <= MAX_HELD_CHARS;
    this.#stride = (high - low) * (hasRoom ? 2 : 1);
  }
}

const charsIn = messages => sum(messages, ({ value, valueBase64 }) => (value ?? valueBase64 ?? '').length);

export class Reader {
  /** The error of each partition that could not be read, and has been left out since. */
  failures = new Map();

  /** Why the last read did not reach the node. Reading can go on from the same place. */
  interruption;
  #cursors;
  #backward;
  #look = 1;

  /** `from` is as the API takes it, or undefined to read backward from the end. */
  constructor(stream, partitions, from, messagesAtOnce) {
    const pageMessages = Math.max(5, Math.ceil(messagesAtOnce / partitions.length));
    this.#cursors = partitions.map(partition => new Cursor(stream, partition, from, pageMessages));
    this.#backward = from === undefined;
  }

  /** Puts what has been saved since `earlier` read the partitions first, however it is dated. */
  follow(earlier) {
    const before = new Map(earlier.#cursors.map(cursor => [cursor.partition, cursor]));
    this.#look = earlier.#look + 1;
    for (const cursor of this.#cursors) {
      const { endOffset, sightings = [] } = before.get(cursor.partition) ?? {};
      const latest = endOffset === undefined ? [] : [{ end: endOffset, look: earlier.#look }];
      cursor.sightings = [...latest, ...sightings.filter(({ end }) => end !== endOffset)].slice(0, MAX_SIGHTINGS);
    }
  }

  get isAtEnd() {
    return this.#cursors.every(cursor => cursor.exhausted && !cursor.unread.length);
  }

  /** How many offsets the partitions have gained since `earlier` read them. */
  gainSince(earlier) {
    const ends = new Map(earlier.#cursors.map(cursor => [cursor.partition, cursor.endOffset]));
    return sum(this.#cursors, ({ partition, endOffset }) => endOffset - ends.get(partition) || 0);
  }

  /** Reads a page for each partition that needs one, and yields the messages whose turn has then come. */
  async *next(isWanted) {
    const needsPage = cursor => !cursor.unread.length && !cursor.exhausted;
    this.interruption = undefined;
    const waiting = this.#cursors.filter(needsPage);
    // A few at a time, which leaves the browser a connection for the status.
    await Promise.all(Array.from({ length: 4 }, async () => {
      for (let cursor; isWanted() && !this.interruption && (cursor = waiting.pop()); ) await this.#read(cursor);
    }));
    // A message that is dated out of order must not hold back those behind it.
    const rank = ({ unread }) => Math.max(...unread.map(({ timestamp }) => (this.#backward ? timestamp : -timestamp)));
    while (!this.isAtEnd && !this.#cursors.some(needsPage)) {
      yield this.#cursors
        .filter(cursor => cursor.unread.length)
        .reduce((a, b) => ((b.lastMissedAt - a.lastMissedAt || rank(b) - rank(a)) > 0 ? b : a))
        .unread.shift();
    }
  }

  async #read(cursor) {
    try {
      await (this.#backward ? cursor.readBackward() : cursor.readForward());
    } catch (failure) {
      if (failure.status) {
        cursor.exhausted = true;
        this.failures.set(cursor.partition, failure);
      } else {
        this.interruption = failure;
      }
    }
  }
}
