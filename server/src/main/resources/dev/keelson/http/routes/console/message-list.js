// Messages as rows, each of which can be opened.

import { changing, h } from './dom.js';
import { number, size, timestamp } from './format.js';
import { link, quiet } from './widgets.js';

const PREVIEW_CHARS = 300;
const FIRST_SHOWN_CHARS = 200_000;

export class MessageList {
  #stream;

  /** Each message that is open, with its unfolded value. */
  #opened = new Map();

  constructor(stream) {
    this.#stream = stream;
  }

  get hasOpen() {
    return this.#opened.size > 0;
  }

  open(message) {
    this.#opened.set(message, unfold(message));
  }

  closeAll() {
    this.#opened.clear();
  }

  /** `several` if the stream has several partitions. */
  view(messages, several) {
    return h('div', { id: 'messages', class: several ? 'several' : '' },
      messages.length > 0 && h('div', { class: 'message-head' },
        several && h('span', {}, 'Partition'), h('span', {}, 'Offset'), h('span', {}, 'Time'), h('span', {}, 'Key'), h('span', {}, 'Value')),
      messages.map(message => this.#message(message, several)));
  }

  #message(message, several) {
    const opened = this.#opened.get(message);
    const toggle = changing(() => (opened ? this.#opened.delete(message) : this.open(message)));
    return h('div', { class: 'message' },
      h('button', { 'aria-expanded': `${Boolean(opened)}`, onclick: toggle },
        several && h('span', { class: 'partition' }, message.partition),
        h('span', { class: 'offset' }, number(message.offset)),
        h('time', {}, timestamp(message.timestamp)),
        h('code', { class: 'key' }, preview(message, 'key')),
        h('code', { class: 'value' }, preview(message, 'value') ?? quiet('no value'))),
      opened && this.#detail(message, opened));
  }

  #detail(message, opened) {
    const { value, bytes, kind, stored, indented } = opened;
    const text = opened.asStored ? stored : (indented ?? stored);
    const pair = (name, content) => [h('dt', {}, name), h('dd', {}, content ? h('code', {}, content.text ?? hex(content.bytes)) : quiet('none'))];
    const { partition, offset, headers = [] } = message;
    return h('div', { class: 'detail' },
      h('dl', {}, pair('Key', contentOf(message, 'key')), pair('Time', { text: `${new Date(message.timestamp).toJSON() ?? ''} (${message.timestamp})` })),
      headers.length > 0 && [h('h3', {}, 'Headers'), h('dl', {}, headers.map(header => pair(header.name ?? header.nameBase64, contentOf(header, 'value'))))],
      h('div', { class: 'title' },
        h('h3', {}, 'Value'),
        quiet(value ? `${size(bytes.length)}, ${kind}` : 'none'),
        h('div', { class: 'tools' },
          indented && h('button', { onclick: changing(() => (opened.asStored = !opened.asStored)) }, opened.asStored ? 'Indent' : 'As stored'),
          value && h('button', { onclick: () => download(`${this.#stream}-${partition}-${offset}`, bytes) }, 'Download'),
          h('a', { href: link(['streams', this.#stream, 'messages'], { partition, offset }) }, 'Read on from here'))),
      value && h('pre', { tabindex: 0 }, opened.whole ? text : text.slice(0, FIRST_SHOWN_CHARS)),
      !opened.whole && text?.length > FIRST_SHOWN_CHARS && h('p', { class: 'more' },
        quiet('This is only its start. The rest may take a few seconds to lay out.'),
        h('button', { onclick: changing(() => (opened.whole = true)) }, 'Show the whole value')));
  }
}

/** The forms in which a message's value can be shown. They are worked out once, because it may be megabytes long. */
function unfold(message) {
  const value = contentOf(message, 'value');
  if (!value) return {};
  const indented = value.text ? indentJson(value.text) : null;
  const kind = indented ? 'JSON' : value.bytes ? 'binary' : 'text';
  return { value, bytes: bytesOf(value), kind, stored: value.text ?? hexDump(value.bytes), indented };
}

/** A key or a value, as `text` or as `bytes` in a string of one character each. Undefined if there is none. */
export function contentOf(holder, name) {
  if (holder[`${name}Base64`] !== undefined) return { bytes: atob(holder[`${name}Base64`]) };
  return typeof holder[name] === 'string' ? { text: holder[name] } : undefined;
}

export const bytesOf = ({ text, bytes }) => (bytes === undefined ? new TextEncoder().encode(text) : Uint8Array.from(bytes, byte => byte.charCodeAt(0)));

const hex = bytes => Array.from(bytes, byte => byte.charCodeAt(0).toString(16).padStart(2, '0')).join(' ');

function preview(message, name) {
  const base64 = message[`${name}Base64`];
  return base64 === undefined ? message[name]?.slice(0, PREVIEW_CHARS) : hex(atob(base64.slice(0, PREVIEW_CHARS)));
}

const hexDump = bytes =>
  bytes.match(/[^]{1,16}/g)
    .map((row, i) => `${(16 * i).toString(16).padStart(6, '0')}  ${hex(row).padEnd(47)}  ${row.replace(/[^ -~]/g, '.')}`)
    .join('\n');

/** Null unless the text is a JSON object or array. Only spaces are changed, since parsing would round long numbers. */
function indentJson(text) {
  try {
    if (typeof JSON.parse(text) !== 'object') return null;
  } catch {
    return null;
  }
  let depth = 0;
  const newline = () => `\n${'  '.repeat(Math.min(depth, 40))}`;
  return text.replace(/"[^"\\]*(?:\\.[^"\\]*)*"|\{\s*\}|\[\s*\]|[{}[\],:]|\s+/g, token => {
    if (token === '{' || token === '[') return (depth++, token + newline());
    if (token === '}' || token === ']') return (depth--, newline() + token);
    return token === ',' ? `,${newline()}` : token === ':' ? ': ' : token.trim();
  });
}

function download(name, bytes) {
  const href = URL.createObjectURL(new Blob([bytes], { type: 'application/octet-stream' }));
  Object.assign(document.createElement('a'), { href, download: name }).click();
  URL.revokeObjectURL(href);
}
