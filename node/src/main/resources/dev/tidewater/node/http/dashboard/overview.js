// The cluster as a whole: health, totals, problems, later stages and autopilot.

import {post} from './api.js';
import {onCommand} from './commands.js';
import {$, facts, html, pill, show, table} from './dom.js';
import {count, micros, millis, moment, plural, rate, size} from './format.js';

// `latest` is the newest latency sample, if there is one.
export function drawOverview(status, latest) {
  const alive = status.workers.filter(worker => worker.alive);
  const total = figure => status.workers.reduce((sum, worker) => sum + worker[figure], 0);
  document.title = `${status.job} · Tidewater`;
  show($('job'), status.job);
  show($('leader'), `led by ${status.leader}`);
  pill($('health'), ...health(status));
  $('autopilot').ariaChecked = status.autopilot;
  show($('totals'), ...facts({
    'Events': status.running ? rate(total('eventsPerSecond')) : 'unknown',
    'p99': status.running && latest?.p99Us ? micros(latest.p99Us) : '–',
    'Lag': status.running ? millis(Math.max(0, ...alive.map(worker => worker.lagMs))) : 'unknown',
    'Workers up': `${count(alive.length)} of ${count(status.workers.length)}`,
    'Bins without a standby': count(status.binsWithoutStandby),
    'State': size(total('stateBytes')),
    'Steps pending': count(status.movesPending),
    'Handoffs on time': `${count(status.handoffs - status.handoffsFellBack)} of ${count(status.handoffs)}`,
  }));

  $('problems').hidden = status.problems.length === 0;
  show($('problem-list'), ...status.problems.map(problem => html('li', {}, problem)));

  $('exchanges').hidden = status.exchanges.length === 0;
  show($('exchange-list'), table(['Stage', 'Topic', 'Time'], status.exchanges, exchange =>
    [exchange.stage, exchange.topic, frontier(exchange, latest, status)]));
}

function health(status) {
  if (!status.running) return [status.binsWaiting > 0 ? `${plural(status.binsWaiting, 'bin')} waiting` : 'in doubt', 'bad'];
  return status.problems.length > 0 ? [plural(status.problems.length, 'problem'), 'warn'] : ['running', 'good'];
}

// Compared with the coordinator's clock, since the browser's may be anywhere. With no input, time stands still.
function frontier({frontierMs}, latest, status) {
  if (frontierMs === 0 || !latest) return 'waits for every bin that feeds it to report';
  const behindMs = latest.timeMs - frontierMs;
  const isIdle = status.running && status.problems.length === 0 && latest.eventsPerSecond === 0;
  if (behindMs < 1000) return status.running ? 'up to date' : 'unknown';
  return isIdle ? `at ${moment(frontierMs)}, with no input now` : `${millis(behindMs)} behind`;
}

onCommand($('autopilot'), async () => {
  const status = await post('autopilot', {on: $('autopilot').ariaChecked !== 'true'});
  $('autopilot').ariaChecked = status.autopilot;
});
