// The job's state in a few words.

import {micros, millis, moment, plural} from './format.js';

export const LATE_MS = 2000;
const RESIZED_NEWS_MS = 3_600_000;

// How far the job is behind, or null if that is not known.
export function lagOf({running, workers}) {
  const owners = workers.filter(worker => worker.alive && worker.bins > 0);
  return !running || owners.some(worker => worker.lagUnknown) ? null : Math.max(0, ...owners.map(worker => worker.lagMs));
}

export const isParked = input => ['parked', 'counted-on'].includes(input.state);

const downOf = status => status.workers.filter(worker => !worker.alive && !worker.draining);

export const problemsOf = status => [...status.problems, ...downOf(status).map(({name}) => `${name} is down`)];

const RESIZE_STEPS = {SAVING: 'is taking its savepoint', DIVIDING: 'is dividing the state', FOLLOWING: 'is catching up', DECIDED: 'is taking over'};

// What a resize is doing, why it has failed, or that it has lately ended. It is null if there is nothing to say.
export function resizeOf({resize, resizedMs, bins}, latest) {
  if (!resize || resize.state === 'DONE') {
    const isNews = resizedMs > 0 && latest?.timeMs - resizedMs < RESIZED_NEWS_MS;
    return isNews ? `The resize took over at ${moment(resizedMs)}. The job now has ${plural(bins, 'bin')} in all its stages, and its plans and chart begin anew.` : null;
  }
  const step = RESIZE_STEPS[resize.state] ?? `has failed: ${resize.reason}`;
  return `The resize to ${plural(resize.sizes.lanes, 'lane')} and ${plural(resize.sizes.bins, 'bin')} ${step}.`;
}

// The words and their tone. It is good only if nothing is known to be wrong, and nothing is unknown.
export function healthOf(status, latest) {
  const lagMs = lagOf(status);
  const parked = status.stuck.filter(isParked).length;
  const down = downOf(status);
  if (status.savepoints.stoppedMs > 0) return ['stopped at its final savepoint', 'faint'];
  if (!status.running) return [status.binsWaiting > 0 ? `${plural(status.binsWaiting, 'bin')} waiting` : 'in doubt', 'bad'];
  if (parked > 0) return [`${plural(parked, 'input')} parked`, 'bad'];
  if (lagMs >= LATE_MS) return [`${millis(lagMs)} behind`, 'warn'];
  if (latest?.p99Us >= LATE_MS * 1000) return [`a p99 of ${micros(latest.p99Us)}`, 'warn'];
  if (status.problems.length > 0) return [plural(problemsOf(status).length, 'problem'), 'warn'];
  if (down.length > 0) return [`${down.length === 1 ? down[0].name : plural(down.length, 'worker')} down`, 'warn'];
  if (status.resize?.state in RESIZE_STEPS) return ['resizing', 'busy'];
  return lagMs === null ? ['waiting for figures', 'warn'] : ['running', 'good'];
}
