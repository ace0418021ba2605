// Calls to the node that served the page.

import { redraw } from './dom.js';

/** A proxy may serve the node under a path. A relative address would inherit any user name in the page's, which fetch refuses. */
const ROOT = location.origin + location.pathname.replace(/\/[^/]*$/, '');

const READ_TIMEOUT_MILLIS = 12_000;

/** Longer than a node takes to give up on the controller, so that its own account is shown. */
const CHANGE_TIMEOUT_MILLIS = 45_000;

/** A node refuses a change once on each connection that has been idle since its target last changed. */
const BROWSER_CONNECTIONS = 6;

/**
 * Resolves to the answer's JSON. Rejects with an error that has the problem's detail and fields.
 * A change with an `etag` is made only if nothing else has been since that was read.
 */
export async function call(method, path, body, etag, repeats = etag ? BROWSER_CONNECTIONS : 0) {
  let response;
  try {
    response = await fetch(ROOT + path, {
      method,
      // Behind a proxy that replaces the Host, this header tells the node that the page is its own.
      headers: { 'X-Requested-With': 'console', ...(etag && { 'If-Match': etag }) },
      body: body && JSON.stringify(body),
      signal: AbortSignal.timeout(method === 'GET' ? READ_TIMEOUT_MILLIS : CHANGE_TIMEOUT_MILLIS),
    });
  } catch {
    throw new Error(`${location.host} does not answer${method === 'GET' ? '' : ', so the outcome is unknown'}.`);
  }
  const answer = response.status === 204 ? {} : await response.json().catch(() => {
    throw new Error(`${location.host} answered ${response.status} in place of the node${method === 'GET' ? '' : ', so the outcome is unknown'}.`);
  });
  if (answer.status === 503 && repeats > 0) return call(method, path, body, etag, repeats - 1);
  if (!response.ok) throw Object.assign(new Error(answer.detail), answer);
  return answer;
}

/** New partitions have no leader for a moment. A page that looked at once would show them as down. */
export const untilElected = () => new Promise(done => setTimeout(done, 500));

export const streamPath = name => `/v1/streams/${encodeURIComponent(name)}`;

/** A stream that is made again under its name has another id. */
export const idOf = stream => stream.etag.split('.')[0];

/** The latest answer from an address. After a failure the last `value` stays, beside the `error`. */
export class Resource {
  value;
  error;
  #latest = 0;
  #shown = 0;
  #path;

  async load(path) {
    const attempt = ++this.#latest;
    this.#path = path;
    const outcome = await call('GET', path).then(
      value => ({ value, error: undefined }),
      error => (error.status === 404 ? { value: undefined, error } : { error }));
    // A later load may be under way. This one still counts, or a change that awaited it would leave the old etag.
    if (path === this.#path && attempt > this.#shown) {
      this.#shown = attempt;
      Object.assign(this, outcome);
    }
    redraw();
    return this.value;
  }
}

/** The cluster's status, which every page may read. The shell keeps it fresh. */
export const status = new Resource();
