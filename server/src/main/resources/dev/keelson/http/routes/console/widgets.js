// The parts that several pages are made of.

import { changing, h, render } from './dom.js';
import { number } from './format.js';

/** The address of a page, such as `link(['streams', name], { partition: 3 })`. */
export function link(segments, parameters = {}) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value !== '' && value !== undefined));
  return `#/${segments.map(encodeURIComponent).join('/')}${query.size ? `?${query}` : ''}`;
}

/** A tone is good, info, warn, bad or plain. */
export const badge = (text, tone) => h('span', { class: `badge ${tone}` }, text);

export const quiet = (...children) => h('span', { class: 'quiet' }, children);

export const empty = (...children) => h('p', { class: 'empty' }, children);

export const notice = (tone, ...children) => h('p', { class: `notice ${tone}`, role: tone === 'bad' ? 'alert' : 'status' }, children);

export const panel = (id, title, ...children) =>
  h('section', { id, key: id }, title && h('div', { class: 'title' }, title), children);

export const heading = (text, ...beside) => [h('h2', {}, text), beside];

/** What goes at the far end of a title. */
export const tools = (...children) => h('div', { class: 'tools' }, children);

/** The top of a page about one thing, with a way back to the list that it is in. */
export const pageTitle = (section, label, name, ...beside) =>
  h('div', { class: 'page-title' }, h('h1', {}, h('a', { href: link([section]) }, label), h('span', {}, name)), beside);

/** `items` are pairs of a label and a figure. */
export const figures = items =>
  h('dl', { class: 'figures' }, items.map(([label, figure]) => h('div', {}, h('dt', {}, label), h('dd', {}, figure))));

/** `items` are a label, an address, and whether that is the page now open. */
export const tabLinks = items => items.map(([label, href, current]) => h('a', { href, 'aria-current': current && 'page' }, label));

/** Shows a resource's value through `view`, with its error, or a placeholder until there is either. */
export const loaded = ({ value, error }, view) => [
  error && notice('bad', error.message),
  value ? view(value) : !error && empty('Loading…'),
];

/**
 * Each column has a `title` and a `cell` function. Its `kind` may say `number`, and `wide` if a
 * phone has no room for it. A click on a row follows the first link in it.
 */
export function table(id, columns, rows) {
  const follow = event => {
    if (!event.target.closest('a, button') && getSelection().isCollapsed) event.currentTarget.querySelector('a')?.click();
  };
  const present = columns.filter(Boolean);
  return h('div', { class: 'scroller' }, h('table', { id },
    h('thead', {}, h('tr', {}, present.map(({ title, kind, hint }) => h('th', { class: kind, title: hint }, title)))),
    h('tbody', {}, rows.map(row => h('tr', { onclick: follow }, present.map(({ cell, kind }) => h('td', { class: kind }, cell(row))))))));
}

/** Shows the first rows of a long list, and more on request. */
export class RowLimit {
  #step;
  #limit;

  constructor(step) {
    this.#step = this.#limit = step;
  }

  view(rows, show) {
    const left = rows.length - this.#limit;
    const grow = changing(() => (this.#limit += Math.max(this.#step, 200)));
    return [
      show(rows.slice(0, this.#limit)),
      left > 0 && h('p', { class: 'more' }, quiet(`${number(this.#limit)} of ${number(rows.length)} shown`), h('button', { onclick: grow }, 'Show more')),
    ];
  }
}

export const searchBox = (label, oninput, value) => h('input', { type: 'search', value, placeholder: label, 'aria-label': label, oninput });

export const field = (label, control, hint) => h('label', { class: 'field' }, h('span', {}, label), control, hint && h('small', {}, hint));

/** `options` are pairs of a value and a label. */
export const select = (attributes, options, chosen) =>
  h('select', attributes, options.map(([value, label]) => h('option', { value, selected: `${value}` === `${chosen}` }, label)));

/**
 * Opens a form over the page. `body` and `action` are given what the fields hold, and are drawn
 * again as that changes. The form closes once `submit` has succeeded, unless that resolves to
 * false, and shows the error if it has not. While `needsOwnPress` holds, neither a double click nor
 * Enter in a field submits it.
 */
export function openDialog({ title, body, action, dangerous, submit, needsOwnPress = () => false }) {
  const dialog = document.querySelector('dialog');
  const key = Symbol(title);
  let values = {};
  let busy = false;
  let error;
  const read = () => (values = Object.fromEntries(new FormData(dialog.firstChild)));
  const oninput = () => {
    read();
    error = undefined;
    draw();
  };
  const onsubmit = async event => {
    event.preventDefault();
    read();
    busy = true;
    error = undefined;
    draw();
    let finished = false;
    try {
      finished = (await submit(values)) !== false;
    } catch (failure) {
      error = failure;
    }
    busy = false;
    // The form may have been cancelled meanwhile, and another opened.
    if (dialog.firstChild !== form) return;
    if (finished) dialog.close();
    else draw();
  };
  const onkeydown = event => {
    if (needsOwnPress(values) && event.key === 'Enter' && !event.target.matches('button')) event.preventDefault();
  };
  const onclick = event => {
    if (needsOwnPress(values) && event.detail > 1) event.preventDefault();
  };
  // Its key makes that button a new one, which does not have the focus.
  const draw = () => render(dialog, h('form', { key, oninput, onsubmit, onkeydown },
    h('h2', {}, title),
    h('div', { class: 'fields' }, body(values)),
    error && notice('bad', error.message),
    h('div', { class: 'buttons' },
      h('button', { type: 'button', onclick: () => dialog.close() }, 'Cancel'),
      h('button', { key: needsOwnPress(values), class: dangerous ? 'danger' : 'primary', disabled: busy, onclick }, action(values)))));
  draw();
  const form = dialog.firstChild;
  dialog.ariaLabel = title;
  dialog.showModal();
}

/** Asks for a name to be typed back before what it names is deleted. */
export function confirmDeletion(name, consequence, remove) {
  openDialog({
    title: `Delete ${name}?`,
    body: () => [h('p', {}, consequence), field('Type its name to confirm', h('input', { name: 'name', autocomplete: 'off', required: true }))],
    action: () => 'Delete',
    dangerous: true,
    submit(values) {
      if (values.name !== name) throw new Error(`That is not '${name}'. Nothing was deleted.`);
      return remove();
    },
  });
}
