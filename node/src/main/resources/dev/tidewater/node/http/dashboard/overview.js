// The cluster as a whole: health, totals, problems, suggestions and autopilot.

import {post} from './api.js';
import {onCommand} from './commands.js';
import {$, facts, html, pill, show} from './dom.js';
import {count, micros, millis, rate, size} from './format.js';
import {LATE_MS, healthOf, lagOf, problemsOf, resizeOf} from './health.js';
import {rejectsOf} from './inputs.js';

// `latest` is the newest latency sample, if there is one.
export function drawOverview(status, latest) {
  const alive = status.workers.filter(worker => worker.alive);
  const total = figure => status.workers.reduce((sum, worker) => sum + worker[figure], 0);
  const lagMs = lagOf(status);
  document.title = `${status.job} · Tidewater`;
  show($('job'), status.job);
  show($('leader'), `led by ${status.leader}`);
  pill($('health'), ...healthOf(status, latest));
  $('autopilot').ariaChecked = status.autopilot;
  show($('totals'), ...facts({
    'Events': lagMs === null ? 'unknown' : rate(total('eventsPerSecond')),
    'p99': status.running && latest?.p99Us ? micros(latest.p99Us) : '–',
    'Lag': lagMs === null ? 'unknown' : millis(lagMs),
    [status.resizedMs > 0 ? 'Rejected since the resize' : 'Rejected']: rejected(status, lagMs),
    'Workers up': `${count(alive.length)} of ${count(status.workers.length)}`,
    'Bins without a standby': count(status.binsWithoutStandby),
    'State': size(total('stateBytes')),
    'Steps pending': count(status.movesPending),
  }));

  const resize = resizeOf(status, latest);
  $('resize').hidden = resize === null;
  show($('resize-text'), resize ?? '');

  const problems = problemsOf(status);
  $('problems').hidden = problems.length === 0;
  show($('problem-list'), ...problems.map(problem => html('li', {}, problem)));

  $('suggestions').hidden = status.suggestions.length === 0;
  show($('suggestion-list'), ...status.suggestions.map(suggestion => html('p', {}, suggestion)));
}

// A replay passes through earlier counts.
function rejected({counts}, lagMs) {
  if (counts.length === 0) return 'unknown';
  return `${lagMs === null || lagMs >= LATE_MS ? 'at least ' : ''}${count(rejectsOf(counts))}`;
}

onCommand($('autopilot'), async () => {
  const status = await post('autopilot', {on: $('autopilot').ariaChecked !== 'true'});
  $('autopilot').ariaChecked = status.autopilot;
});
