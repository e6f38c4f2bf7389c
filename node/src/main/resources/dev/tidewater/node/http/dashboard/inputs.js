// What has become of inputs: those that are stuck, those that were rejected, and the job's own counts.

import {$, html, show, table} from './dom.js';
import {count, date, quoted, word} from './format.js';

export function drawInputs({job, stuck, counts, rejected}) {
  $('stuck').hidden = stuck.length === 0;
  show($('stuck-list'), ...stuck.flatMap(input => [
    html('h3', {}, `${input.id}: ${input.state}`),
    ...failure(input, `in bin ${input.bin} of stage ${input.stage}, last on ${input.worker}`),
  ]));

  const rejects = rows(counts, 'rejects');
  show($('reject-list'), ...(rejects.length === 0 ? [] : [
    table(['Stage', 'Reason', 'Inputs'], rejects, ({stage, name, amount}) => [stage, word(name), count(amount)]),
  ]));
  show($('reject-note'), rejects.length > 0 ? `The topic ${job}.rejects has each one, with its full reason.`
    : counts.length > 0 ? 'None is known.' : 'The leader has not heard the counts yet.');
  show($('broke-job'), ...rejected.latest.slice(0, 1).flatMap(input => failure(input, `broke the job's code at ${date(input.timeMs)}`)));

  const counters = rows(counts, 'counters');
  $('counters').hidden = counters.length === 0;
  show($('counter-list'), table(['Stage', 'Counter', 'Total'], counters, ({stage, name, amount}) => [stage, name, count(amount)]));
}

export const rejectsOf = counts => rows(counts, 'rejects').reduce((sum, {amount}) => sum + amount, 0);

const rows = (counts, kind) => counts
  .flatMap(each => Object.entries(each[kind]).map(([name, amount]) => ({stage: `${each.stage}: ${each.topic}`, name, amount})))
  .filter(({amount}) => amount > 0);

const failure = ({key, input, reason, stack}, where) => [
  html('p', {}, `Key ${quoted(key)}, ${input}, ${where}: ${reason}`),
  ...(stack.length === 0 ? [] : [html('pre', {}, stack.join('\n'))]),
];
