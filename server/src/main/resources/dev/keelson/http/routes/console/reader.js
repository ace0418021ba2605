// Reads several partitions as one sequence, forward from a position or backward from the end.
// Each partition keeps its order, and the partitions are merged by timestamp.

import { call, streamPath } from './api.js';

/** A place in one partition, with the messages that have been read there and not yet taken. */
class Cursor {
  unread = [];
  exhausted = false;
  #stream;
  #pageMessages;

  /** Going forward, the next `from`. Going backward, the lowest offset read so far, once there is one. */
  #position;

  /** Going backward, how many offsets to step over. It grows where compaction has left few messages. */
  #stride;

  constructor(stream, partition, from, pageMessages) {
    this.#stream = stream;
    this.partition = partition;
    this.#position = from;
    this.#pageMessages = this.#stride = pageMessages;
  }

  async #get(from) {
    const query = new URLSearchParams({ partition: this.partition, from, limit: this.#pageMessages, wait: 0 });
    const page = await call('GET', `${streamPath(this.#stream)}/messages?${query}`);
    return { ...page, messages: page.messages.map(message => ({ ...message, partition: this.partition })) };
  }

  async readForward() {
    const page = await this.#get(this.#position);
    this.unread = page.messages;
    this.#position = page.next;
    this.exhausted = page.next >= page.endOffset;
  }

  /** The API reads only forward, so this reads the stretch before the last one, and turns it round. */
  async readBackward() {
    const low = this.#position === undefined ? undefined : Math.max(0, this.#position - this.#stride);
    let page = await this.#get(low ?? -this.#pageMessages).catch(failure => {
      if (failure.startOffset > low) return this.#get('start');
      throw failure;
    });
    const high = this.#position ?? page.endOffset;
    const messages = page.messages;
    while (page.next < Math.min(high, page.endOffset)) {
      page = await this.#get(page.next);
      messages.push(...page.messages);
    }
    this.unread = messages.filter(message => message.offset < high).reverse();
    this.#position = Math.min(low ?? high - this.#pageMessages, this.unread.at(-1)?.offset ?? high);
    this.exhausted = this.#position <= page.startOffset;
    this.#stride = this.unread.length < this.#pageMessages / 2 ? 2 * this.#stride : Math.max(this.#pageMessages, Math.floor(this.#stride / 2));
  }
}

export class Reader {
  /** The error of each partition that could not be read, and has been left out since. */
  failures = new Map();
  #cursors;
  #backward;

  /** `from` is as the API takes it, or undefined to read backward from the end. */
  constructor(stream, partitions, from, messagesAtOnce) {
    const pageMessages = Math.max(5, Math.ceil(messagesAtOnce / partitions.length));
    this.#cursors = partitions.map(partition => new Cursor(stream, partition, from, pageMessages));
    this.#backward = from === undefined;
  }

  get isAtEnd() {
    return this.#cursors.every(cursor => cursor.exhausted && !cursor.unread.length);
  }

  /** Reads a page for each partition that needs one, and yields the messages whose turn has then come. */
  async *next() {
    const needsPage = cursor => !cursor.unread.length && !cursor.exhausted;
    const waiting = this.#cursors.filter(needsPage);
    // A few at a time, which leaves the browser a connection for the status.
    await Promise.all(Array.from({ length: 4 }, async () => {
      for (let cursor; (cursor = waiting.pop()); ) await this.#read(cursor);
    }));
    const direction = this.#backward ? -1 : 1;
    while (!this.isAtEnd && !this.#cursors.some(needsPage)) {
      yield this.#cursors
        .filter(cursor => cursor.unread.length)
        .reduce((a, b) => (direction * (b.unread[0].timestamp - a.unread[0].timestamp) < 0 ? b : a))
        .unread.shift();
    }
  }

  async #read(cursor) {
    try {
      await (this.#backward ? cursor.readBackward() : cursor.readForward());
    } catch (failure) {
      cursor.exhausted = true;
      this.failures.set(cursor.partition, failure);
    }
  }
}
