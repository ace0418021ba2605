// A long list that the node searches and gives a page at a time.

import { Resource } from './api.js';
import { h } from './dom.js';
import { number } from './format.js';
import { quiet } from './widgets.js';

const PAGE_ROWS = 50;

export class Pages {
  page = new Resource();
  search;

  /** What a menu beside the search has chosen, such as the order. */
  choice;
  #parameters;
  #collection;
  #searchParameter;

  /** For this page and each before it: the name that it comes after, and how many rows precede it. */
  #starts = history.state?.starts ?? [{ after: '', skipped: 0 }];

  /** `collection` is both the last segment of the path and the field that holds the rows. `parameters` turns a choice into those of the call. */
  constructor(collection, searchParameter, { search, choice, parameters = () => ({}) } = {}) {
    this.search = history.state?.search ?? search ?? '';
    this.choice = history.state?.choice ?? choice ?? '';
    this.#parameters = parameters;
    this.#collection = collection;
    this.#searchParameter = searchParameter;
  }

  get total() {
    return this.page.value && number(this.page.value.total);
  }

  load() {
    const query = new URLSearchParams({ [this.#searchParameter]: this.search, after: this.#starts.at(-1).after, limit: PAGE_ROWS, ...this.#parameters(this.choice) });
    return this.page.load(`/v1/${this.#collection}?${query}`);
  }

  onSearch = event => {
    this.search = event.target.value.trim();
    this.#turnTo(this.#starts.slice(0, 1));
  };

  onChoice = event => {
    this.choice = event.target.value;
    this.#turnTo(this.#starts.slice(0, 1));
  };

  #turnTo(starts) {
    this.#starts = starts;
    // Back then returns to this page of this search.
    history.replaceState({ search: this.search, choice: this.choice, starts }, '');
    this.load();
  }

  pager() {
    const starts = this.#starts;
    const { [this.#collection]: rows, total, next = null } = this.page.value ?? {};
    if (next === null && starts.length === 1) return false;
    const { skipped } = starts.at(-1);
    const button = (label, sign, wanted) => h('button', { 'aria-label': label, disabled: !wanted, onclick: () => this.#turnTo(wanted) }, sign);
    return h('span', { class: 'pager' },
      quiet(`${number(skipped + 1)}–${number(skipped + rows.length)} of ${number(total)}`),
      button('Previous page', '‹', starts.length > 1 && starts.slice(0, -1)),
      button('Next page', '›', next !== null && next !== starts.at(-1).after && [...starts, { after: next, skipped: skipped + rows.length }]));
  }
}
