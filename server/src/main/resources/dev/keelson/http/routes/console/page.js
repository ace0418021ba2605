// What every part of the console needs: the API, elements, and figures as a person would say them.

export const byId = id => document.getElementById(id);

/** Children that are strings become text, never markup: stream names and messages are anyone's. */
export function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

/** Resolves to the answer's JSON, or rejects with the problem's detail. */
export async function call(method, path, body) {
  // A path alone would inherit any user name in the page's address, which fetch refuses.
  const response = await fetch(location.origin + path, {
    method,
    body: body && JSON.stringify(body),
    signal: AbortSignal.timeout(8000),
  });
  const answer = response.status === 204 ? {} : await response.json();
  if (!response.ok) throw new Error(answer.detail);
  return answer;
}

/** Runs `step` once a period, never two at once, and not while nobody is looking. */
export async function repeat(periodMillis, step) {
  for (;;) {
    const period = new Promise(done => setTimeout(done, periodMillis));
    if (!document.hidden) await step();
    await period;
  }
}

export const number = value => Math.round(value).toLocaleString('en-US');

export const count = (value, noun) => `${number(value)} ${noun}${value === 1 ? '' : 's'}`;

export const clock = millis => new Date(millis).toLocaleTimeString('en-GB');

export function latency(millis) {
  if (millis >= 1000) return `${(millis / 1000).toFixed(1)} s`;
  return `${millis.toFixed(millis >= 100 ? 0 : 1)} ms`;
}

export function size(bytes) {
  if (bytes < 1000) return `${bytes} B`;
  const thousands = Math.floor(Math.log10(bytes) / 3);
  return `${(bytes / 1000 ** thousands).toFixed(1)} ${'kMGTPE'[thousands - 1]}B`;
}
