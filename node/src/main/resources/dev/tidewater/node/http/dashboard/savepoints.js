// The last savepoint, the newest whole one, and their schedule.

import {$, html, show, table} from './dom.js';
import {date, plural, size, word} from './format.js';

export function drawSavepoints({runs, schedule, binsToCopy}) {
  show($('savepoint-list'), runs.length === 0
    ? html('p', {class: 'faint'}, 'None has been taken. The command ', html('code', {}, 'tidewater savepoint'), ' takes one.')
    : table(['As of', 'Place', 'Status'], runs.toReversed(), run => [run.timeMs > 0 ? date(run.timeMs) : '–', run.url, outcome(run, binsToCopy)]));
  show($('savepoint-schedule'), ...(schedule ? [`The next is due at ${date(schedule.nextMs)}, and ${schedule.keep} are kept.`] : []));
}

function outcome({state, bytes, reason}, binsToCopy) {
  if (state === 'WHOLE') return html('span', {class: 'good'}, `whole, ${size(bytes)}`);
  const left = state === 'SAVING' ? `, ${plural(binsToCopy, 'bin')} left` : '';
  return html('span', {class: state === 'FAILED' ? 'bad' : 'busy'}, `${word(state)}${left}${reason ? `: ${reason}` : ''}`);
}
