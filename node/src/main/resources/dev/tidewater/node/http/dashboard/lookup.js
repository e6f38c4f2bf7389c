// One key's bin, owner and state.

import {get} from './api.js';
import {$, facts, html, show} from './dom.js';
import {date, moment, quoted} from './format.js';

let lookups = 0;

function state({worker, values}) {
  const note = text => [html('p', {class: 'faint'}, text)];
  if (worker === null) return note('The bin has no owner now.');
  if (values === null) return note('The owner did not answer, or is behind its input.');
  if (Object.keys(values).length === 0) return note('The key has no value state.');
  return Object.entries(values).flatMap(([name, value]) => [html('h3', {}, name), html('pre', {}, value)]);
}

async function answer(key, stage) {
  try {
    const found = await get('key', {key, stage});
    return [
      html('p', {class: 'faint'}, `${quoted(key)} in stage ${stage}, as it was at ${moment(Date.now())}`),
      html('dl', {class: 'facts'},
        ...facts({Bin: found.bin, Lane: found.lane, Owner: found.worker ?? 'none', Generation: found.generation})),
      ...(found.timeMs > 0 ? [html('p', {class: 'faint'}, `With all input before ${date(found.timeMs)}`)] : []),
      ...state(found),
    ];
  } catch (error) {
    return [html('p', {class: 'bad'}, error.message)];
  }
}

// Only the latest lookup shows its answer.
$('lookup').addEventListener('submit', async event => {
  event.preventDefault();
  const number = ++lookups;
  show($('key-answer'));
  const parts = await answer($('key').value, $('stage').value);
  if (number === lookups) show($('key-answer'), ...parts);
});
