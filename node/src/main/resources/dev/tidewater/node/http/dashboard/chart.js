// Latency for each second, with moves and takeovers marked. The scale is logarithmic, so that one stall of seconds
// does not flatten the milliseconds around it.

import {$, show, svg} from './dom.js';
import {clock, micros, moment, plural, rate} from './format.js';

const MARGIN = {left: 52, right: 8, top: 8, bottom: 22};
const LINES = {worst: 'worstP99Us', p50: 'p50Us', p99: 'p99Us'};
const SAMPLE_MS = 1000;
const LEAST_SPAN_MS = 60_000;
const MOST_SPAN_MS = 600_000;
const ARROW_PIXELS = {ArrowLeft: -4, ArrowRight: 4};
const TIME_STEPS_MS = [15_000, 30_000, 60_000, 120_000, 300_000];
const TIME_LABEL_WIDTH = 110;

let samples = [];
let pointerX = null;

// A new leader has no history, so the page keeps what the former one gave it.
export function drawChart(latest = samples) {
  if (latest.length === 0) return;
  samples = [...samples.filter(({timeMs}) => timeMs < latest[0].timeMs && timeMs > latest.at(-1).timeMs - MOST_SPAN_MS), ...latest];
  const axes = fit($('chart').getBoundingClientRect());
  const pointed = pointerX === null ? null : samples.find(sample => axes.x(sample.timeMs) >= pointerX);
  show($('chart'),
    ...moves(axes),
    ...grid(axes),
    ...Object.entries(LINES).map(([name, figure]) => svg('path', {class: name, d: path(figure, axes)})),
    ...samples.filter(sample => sample.evictions > 0).map(sample => upright('takeover', sample, axes)),
    ...(pointed ? [upright('pointer', pointed, axes)] : []));
  show($('reading'), pointed ? inWords(pointed) : "From an event's time in the log to its acknowledged output.");
}

function fit({width, height}) {
  const [left, right, top, bottom] = [MARGIN.left, width - MARGIN.right, MARGIN.top, height - MARGIN.bottom];
  const endMs = samples.at(-1).timeMs;
  const startMs = Math.min(samples[0].timeMs - SAMPLE_MS, endMs - LEAST_SPAN_MS);
  const values = samples.flatMap(sample => Object.values(LINES).map(figure => sample[figure])).filter(us => us > 0);
  const low = Math.floor(Math.log10(Math.min(10_000, ...values)));
  const high = Math.max(low + 1, Math.ceil(Math.log10(Math.max(10_000, ...values))));
  return {
    left, right, top, bottom, startMs, endMs, low, high,
    x: ms => left + (right - left) * (ms - startMs) / (endMs - startMs),
    y: us => bottom - (bottom - top) * (Math.log10(us) - low) / (high - low),
  };
}

function grid({left, right, bottom, startMs, endMs, low, high, x, y}) {
  const marks = [];
  for (let power = low; power <= high; power++) {
    const at = y(10 ** power);
    marks.push(
      svg('line', {class: 'grid', x1: left, x2: right, y1: at, y2: at}),
      svg('text', {x: left - 8, y: at + 4, 'text-anchor': 'end'}, micros(10 ** power)));
  }
  const stepMs = TIME_STEPS_MS.find(ms => x(startMs + ms) - left >= TIME_LABEL_WIDTH) ?? endMs - startMs;
  for (let ms = Math.ceil(startMs / stepMs) * stepMs; x(ms) < right - TIME_LABEL_WIDTH / 4; ms += stepMs) {
    marks.push(svg('text', {x: x(ms), y: bottom + 17, 'text-anchor': 'middle'}, clock(ms)));
  }
  return marks;
}

// One band for each run of seconds in which a step was under way.
function moves({top, bottom, x}) {
  const runs = [];
  samples.forEach((sample, index) => {
    if (sample.movingSteps === 0) return;
    if (!samples[index - 1]?.movingSteps) runs.push({from: x(sample.timeMs - SAMPLE_MS)});
    runs.at(-1).to = x(sample.timeMs);
  });
  return runs.map(({from, to}) => svg('rect', {class: 'moving', x: from, y: top, width: to - from, height: bottom - top}));
}

const isJoined = (before, sample, figure) => before?.[figure] && sample.timeMs - before.timeMs < 2 * SAMPLE_MS;

// A second without events or without a leader has no latency, and leaves a gap.
const path = (figure, {x, y}) => samples
  .map((sample, index) => sample[figure] === 0 ? ''
    : `${isJoined(samples[index - 1], sample, figure) ? 'L' : 'M'}${x(sample.timeMs).toFixed(1)} ${y(sample[figure]).toFixed(1)}h0`)
  .join('');

const upright = (name, {timeMs}, {top, bottom, x}) =>
  svg('line', {class: name, x1: x(timeMs), x2: x(timeMs), y1: top, y2: bottom});

const inWords = sample => [
  moment(sample.timeMs),
  rate(sample.eventsPerSecond),
  `p50 ${micros(sample.p50Us)}`,
  `p99 ${micros(sample.p99Us)}`,
  `slowest ${micros(sample.worstP99Us)}`,
  `${plural(sample.movingSteps, 'step')} moving`,
].join(' · ');

function point(x) {
  pointerX = x;
  drawChart();
}

for (const type of ['pointerdown', 'pointermove']) {
  $('chart').addEventListener(type, event => point(event.clientX - $('chart').getBoundingClientRect().left));
}
$('chart').addEventListener('keydown', ({key}) => {
  const right = Math.floor($('chart').getBoundingClientRect().width) - MARGIN.right;
  if (key in ARROW_PIXELS) point(Math.max(MARGIN.left, Math.min(right, (pointerX ?? right) + ARROW_PIXELS[key])));
});
$('chart').addEventListener('blur', () => point(null));
// A finger leaves as soon as it is lifted.
$('chart').addEventListener('pointerleave', ({pointerType}) => pointerType === 'mouse' && point(null));
