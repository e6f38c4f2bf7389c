// The cluster as a whole: health, totals, problems, later stages and autopilot.

import {post} from './api.js';
import {$, facts, html, onCommand, pill, show, table} from './dom.js';
import {count, micros, millis, plural, rate, size} from './format.js';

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
    'Events': rate(total('eventsPerSecond')),
    'p99': latest?.p99Us ? micros(latest.p99Us) : '–',
    'Lag': latest ? millis(latest.lagMs) : '–',
    'Workers up': `${count(alive.length)} of ${count(status.workers.length)}`,
    'State': size(total('stateBytes')),
    'Steps pending': count(status.movesPending),
    'Handoffs on time': `${count(status.handoffs - status.handoffsFellBack)} of ${count(status.handoffs)}`,
  }));

  $('problems').hidden = status.problems.length === 0;
  show($('problem-list'), ...status.problems.map(problem => html('li', {}, problem)));

  $('exchanges').hidden = status.exchanges.length === 0;
  show($('exchange-list'), table(['Stage', 'Topic', 'Time'], status.exchanges, exchange =>
    [exchange.stage, exchange.topic, frontier(exchange, latest)]));
}

function health(status) {
  if (!status.running) return [`${plural(status.binsWaiting, 'bin')} waiting`, 'bad'];
  return status.problems.length > 0 ? [plural(status.problems.length, 'problem'), 'warn'] : ['running', 'good'];
}

// Compared with the coordinator's clock, since the browser's may be anywhere.
function frontier({frontierMs}, latest) {
  if (frontierMs === 0 || !latest) return 'waits for every bin that feeds it to report';
  const behindMs = latest.timeMs - frontierMs;
  return behindMs < 1000 ? 'up to date' : `${millis(behindMs)} behind`;
}

onCommand($('autopilot'), async () => {
  const status = await post('autopilot', {on: $('autopilot').ariaChecked !== 'true'});
  $('autopilot').ariaChecked = status.autopilot;
});
