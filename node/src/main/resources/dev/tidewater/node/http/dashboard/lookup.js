// One key's bin, owner and state.

import {get} from './api.js';
import {$, facts, html, onCommand, show} from './dom.js';

function state({worker, values}) {
  const note = text => [html('p', {class: 'faint'}, text)];
  if (worker === null) return note('The bin has no owner now.');
  if (values === null) return note('The owner did not answer.');
  if (Object.keys(values).length === 0) return note('The key has no value state.');
  return Object.entries(values).flatMap(([name, value]) => [html('h3', {}, name), html('pre', {}, value)]);
}

$('lookup').addEventListener('submit', event => event.preventDefault());
onCommand($('lookup'), async () => {
  show($('key-answer'));
  const found = await get('key', {key: $('key').value, stage: $('stage').value});
  show($('key-answer'),
    html('dl', {class: 'facts'},
      ...facts({Bin: found.bin, Lane: found.lane, Owner: found.worker ?? 'none', Generation: found.generation})),
    ...state(found));
}, 'submit');
