// Figures in words.

const whole = new Intl.NumberFormat('en', {maximumFractionDigits: 0});
const short = new Intl.NumberFormat('en', {maximumSignificantDigits: 3});
const compact = new Intl.NumberFormat('en', {notation: 'compact', maximumSignificantDigits: 3});
const SIZES = ['B', 'KiB', 'MiB', 'GiB', 'TiB'];

export const count = value => whole.format(value);
export const plural = (value, noun) => `${count(value)} ${noun}${value === 1 ? '' : 's'}`;
export const rate = perSecond => `${compact.format(Math.round(perSecond))}/s`;
export const percent = share => `${count(share * 100)}%`;
export const micros = us => millis(us / 1000);
export const clock = ms => new Date(ms).toLocaleTimeString('en-GB');
export const moment = ms => new Date(ms).toLocaleTimeString('en-GB', {timeZoneName: 'short'});
export const date = ms => new Date(ms).toLocaleString('en-GB', {dateStyle: 'medium', timeStyle: 'long'});
export const threads = busy => busy.toFixed(3);
export const quoted = text => `“${text}”`;
export const word = constant => constant.toLowerCase().replaceAll('_', ' ');

export function millis(ms) {
  if (ms < 1000) return `${short.format(ms)} ms`;
  return ms < 120_000 ? `${short.format(ms / 1000)} s` : `${count(ms / 60_000)} min`;
}

export function size(bytes) {
  const power = Math.min(SIZES.length - 1, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  return `${short.format(bytes / 1024 ** power)} ${SIZES[power]}`;
}
