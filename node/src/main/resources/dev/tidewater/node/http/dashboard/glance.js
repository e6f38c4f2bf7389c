// What an operator needs first among hundreds of workers: which are in trouble, what output waits for, and what is being done.

import {$, html, show} from './dom.js';
import {clock, count, percent, plural} from './format.js';
import {longestWait} from './load.js';
import {nameOf, stateOf} from './plans.js';

const LINES = 4;
// A plan that has ended is news for so long.
const RECENT_MS = 600_000;

// `latest` is the newest latency sample, if there is one. `plans` begin with the newest.
export function drawGlance(status, top, plans, latest) {
  list('glance-machines', 'None is hot or slow.', machines(status));
  list('glance-waits', 'Nothing that lasts.', top.stages.filter(longestWait).map(stage => line(`Stage ${stage.stage}`, '', longestWait(stage))));
  const isNews = plan => plan.reason && (plan.stepsPending > 0 || plan.createdMs > (latest?.timeMs ?? 0) - RECENT_MS);
  list('glance-plans', 'It has moved nothing lately.', plans.filter(isNews).map(plan => {
    const [state, tone] = stateOf(plan);
    return line(`${clock(plan.createdMs)} ${nameOf(plan)}, ${state}`, tone, `${plural(plan.bins, 'bin')}, because ${plan.reason}`);
  }));
  const {workersWanted, pins} = status.control;
  show($('glance-wishes'), [
    workersWanted !== null && `The job wants ${plural(workersWanted, 'worker')}.`,
    !status.autopilot && 'The autopilot is off, so hot workers keep their bins.',
    pins.length > 0 && `Bins are pinned to ${plural(new Set(pins.map(pin => pin.worker)).size, 'worker')}.`,
  ].filter(Boolean).join(' '));
}

// The slow and the hot take turns, so that many of one kind do not hide the other.
function machines({workers, control}) {
  const slow = workers.filter(worker => worker.alive && worker.demoted).map(worker => line(`${worker.name} is slow`, 'warn', worker.demoted));
  const hot = Object.entries(control.hot).toSorted(([, a], [, b]) => b - a)
    .map(([name, load]) => line(`${name} is hot`, 'hot', `its bins ask for ${percent(load)} of a thread`));
  return [...hot.entries(), ...slow.entries()].toSorted(([a], [b]) => a - b).map(([, item]) => item);
}

const line = (subject, tone, text) => html('li', {title: text}, html('strong', {class: tone}, subject), `: ${text}`);

function list(id, ifEmpty, items) {
  const note = items.length === 0 ? ifEmpty : items.length > LINES && `and ${count(items.length - LINES)} more`;
  show($(id), ...items.slice(0, LINES), ...note ? [html('li', {class: 'faint'}, note)] : []);
}
