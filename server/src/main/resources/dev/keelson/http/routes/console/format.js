// Figures as a person would say them.

const NUMBERS = new Intl.NumberFormat('en-US', { maximumFractionDigits: 0 });

export const number = value => NUMBERS.format(value);

export const count = (value, noun) => `${number(value)} ${noun}${value === 1 ? '' : 's'}`;

export const sum = (items, figure) => items.reduce((total, item) => total + figure(item), 0);

export const capitalize = text => text.charAt(0).toUpperCase() + text.slice(1);

/** Plain words for a name in the API that the console has no better words for. */
export const words = name => name.replace(/(?<=[a-z])(?=[A-Z])|_/g, ' ').toLowerCase();

export const clock = millis => new Date(millis).toLocaleTimeString('en-GB');

/** As in 2027-01-05 09:30:00.250, in the browser's time zone. A producer can send any number as a time. */
export function timestamp(millis) {
  const local = new Date(millis - 60_000 * new Date(millis).getTimezoneOffset());
  return Number.isNaN(local.getTime()) ? `${millis}` : local.toISOString().replace('T', ' ').slice(0, -1);
}

/** The value of a field for a date and a time. */
export const timeField = millis => timestamp(millis).replace(' ', 'T').slice(0, 19);

export function latency(millis) {
  if (millis >= 1000) return `${(millis / 1000).toFixed(1)} s`;
  return `${millis.toFixed(millis >= 100 ? 0 : millis >= 0.1 ? 1 : 2)} ms`;
}

export function size(bytes) {
  if (bytes < 1000) return `${bytes} B`;
  const thousands = Math.floor(Math.log10(bytes) / 3);
  return `${(bytes / 1000 ** thousands).toFixed(1)} ${'kMGTPE'[thousands - 1]}B`;
}

/** The largest first. A plain m is refused, because someone who meant months would lose messages. */
export const TIME_UNITS = { d: 86_400_000, h: 3_600_000, min: 60_000, s: 1000, ms: 1 };
const SPELLED_UNITS = { __proto__: null, day: 'd', hour: 'h', minute: 'min', second: 's', millisecond: 'ms' };
export const SIZE_UNITS = { TiB: 2 ** 40, GiB: 2 ** 30, MiB: 2 ** 20, KiB: 2 ** 10, B: 1 };

/** Exactly, in the largest unit that leaves no fraction. */
export function quantity(value, units) {
  if (value < 0) return 'unlimited';
  const [unit, factor] = value === 0 ? Object.entries(units).at(-1) : Object.entries(units).find(([, each]) => value % each === 0);
  return `${number(value / factor)} ${unit}`;
}

/** The reverse of `quantity`. A size may be written as 20G too. Throws if the text is not of that form. */
export function parseQuantity(text, units) {
  if (text.trim() === 'unlimited') return -1;
  const [, amount, unit] = /^\s*(\d+(?:\.\d+)?)\s*([a-z]*)\s*$/i.exec(text.replace(/,(?=\d{3}\b)/g, '')) ?? [];
  const plain = name => SPELLED_UNITS[name.toLowerCase().replace(/s$/, '')] ?? name.toLowerCase().replace(/i?b$/, '');
  const match = amount && Object.keys(units).find(each => plain(each) === plain(unit));
  if (!match) throw new Error(`'${text}' is not like ${units === TIME_UNITS ? '500 ms, 10 min, 12 h or 7 d' : '4096, 64 KiB or 20 GiB'}.`);
  return Math.round(amount * units[match]);
}
