// Where the load is: stages, sinks, keys, bins and operators.

import {$, html, show, table} from './dom.js';
import {millis, moment, percent, quoted, rate, size, threads} from './format.js';
import {LATE_MS, lagOf} from './health.js';

const ROWS = 5;
// Every stage waits now and then.
const NOTABLE_WAIT = 0.1;

// `latest` is the newest latency sample, if there is one.
export function drawLoad(top, status, latest) {
  show($('stages'), table(['Stage', 'Events', 'Threads', 'Time', 'Waits for'], top.stages, stage => [
    `${stage.stage}: ${stage.topic}`,
    rate(stage.eventsPerSecond),
    threads(stage.busy),
    time(stage, status, latest),
    longestWait(stage) ?? '–',
  ]));
  list('sinks', 'No sink has had records lately.', ['Sink', 'Records', 'p50', 'p99'], top.sinks,
    sink => [sink.topic, rate(sink.recordsPerSecond), millis(sink.p50Ms), millis(sink.p99Ms)]);
  list('hot-keys', 'No key stands out.', ['Stage', 'Key', 'Share of its stage', 'Threads', 'Worker'], top.keys.slice(0, ROWS),
    key => [key.stage, key.hex ? `${key.key} (hex)` : quoted(key.key), percent(key.share), threads(key.busy), key.worker]);
  list('hot-bins', 'No bin has had events lately.', ['Stage', 'Bin', 'Events', 'State', 'Worker'], top.bins.slice(0, ROWS),
    bin => [bin.stage, bin.bin, rate(bin.eventsPerSecond), size(bin.stateBytes), bin.worker]);
  list('operators', 'No operator has run lately.', ['Stage', 'Operator', 'Threads'], top.operators.slice(0, ROWS),
    each => [each.stage, each.operator, threads(each.busy)]);
}

const list = (id, ifEmpty, headings, items, cellsOf) =>
  show($(id), items.length === 0 ? html('p', {class: 'faint'}, ifEmpty) : table(headings, items, cellsOf));

export function longestWait({waits}) {
  const longest = waits.find(({share}) => share >= NOTABLE_WAIT);
  return longest && `${longest.text} (${percent(longest.share)} of the time, on ${longest.worker})`;
}

// A later stage's time is compared with the coordinator's clock, since the browser's may be anywhere.
function time({stage, lagMs}, status, latest) {
  const exchange = status.exchanges.find(each => each.stage === stage);
  if (exchange && (exchange.frontierMs === 0 || !latest)) return 'waits for every bin that feeds it to report';
  const behindMs = exchange ? latest.timeMs - exchange.frontierMs : lagMs;
  const jobLagMs = lagOf(status);
  if (behindMs < LATE_MS) return jobLagMs === null ? 'unknown' : 'up to date';
  // With no input, time stands still.
  const isIdle = exchange && jobLagMs !== null && jobLagMs < LATE_MS && status.problems.length === 0 && latest.eventsPerSecond === 0;
  return isIdle ? `at ${moment(exchange.frontierMs)}, with no input now` : `${millis(behindMs)} behind`;
}
