// The heat map, and the worker that is chosen in it.

import {post} from './api.js';
import {onCommand} from './commands.js';
import {$, facts, html, pill, show} from './dom.js';
import {count, micros, millis, moment, percent, plural, rate, size} from './format.js';
import {preview} from './plans.js';

// A measure without a `top` is scaled to the highest worker. One that is `reported` comes only from a worker that is up.
const MEASURES = {
  busy: {name: 'Busy', text: percent, top: 1, reported: true},
  eventsPerSecond: {name: 'Events', text: rate, reported: true},
  stateBytes: {name: 'State', text: size},
  bins: {name: 'Bins', text: count},
  p99Us: {name: 'p99', text: micros, reported: true},
  lagMs: {name: 'Lag', text: millis, reported: true},
};
const TONES = {up: 'good', down: 'bad', stopping: 'warn', draining: 'warn', drained: 'warn'};
const MOST_TILES = 20;
const MOST_SQUARES = 200;
const byName = new Intl.Collator('en', {numeric: true});

// A worker keeps its cell between refreshes, so that focus and clicks are not lost.
let cells = new Map();
let workers = [];
let chosen = null;

export function drawWorkers(latest = workers) {
  workers = latest.toSorted((a, b) => byName.compare(a.name, b.name));
  if (workers.length !== cells.size || workers.some(worker => !cells.has(worker.name))) {
    cells = new Map(workers.map(({name}) => [name, html('button', {'data-worker': name})]));
    $('heat-map').replaceChildren(...cells.values());
  }
  const figure = $('measure').value;
  const top = MEASURES[figure].top ?? Math.max(0, ...workers.map(worker => worker[figure]));
  const form = workers.length <= MOST_TILES ? 'tiles' : workers.length <= MOST_SQUARES ? 'squares' : 'dots';
  $('heat-map').className = form;
  show($('scale-top'), MEASURES[figure].text(top));
  workers.forEach(worker => drawCell(worker, figure, top === 0 ? 0 : worker[figure] / top, form));
  drawChosen(workers.find(worker => worker.name === chosen));
}

function drawCell(worker, figure, heat, form) {
  const cell = cells.get(worker.name);
  const value = measured(worker, figure);
  const state = stateOf(worker);
  cell.style.setProperty('--heat', percent(heat));
  cell.className = TONES[state];
  cell.classList.toggle('dark', heat > 0.6);
  cell.classList.toggle('unwanted', !worker.name.includes($('find').value.trim()));
  cell.ariaPressed = worker.name === chosen;
  cell.title = `${worker.name}: ${value}, ${state}`;
  show(cell, ...(form !== 'tiles' ? [] : [
    html('span', {}, worker.name),
    html('strong', {}, value),
    html('small', {}, `${plural(worker.bins, 'bin')} · ${state === 'up' ? size(worker.stateBytes) : state}`),
  ]));
}

function drawChosen(worker) {
  $('worker').hidden = !worker;
  if (!worker) return;
  show($('worker-name'), worker.name);
  pill($('worker-state'), stateOf(worker), TONES[stateOf(worker)]);
  $('drain').hidden = worker.draining;
  $('undrain').hidden = !worker.draining;
  show($('worker-facts'), ...facts({
    ...Object.fromEntries(Object.entries(MEASURES).map(([figure, {name}]) => [name, measured(worker, figure)])),
    'Follows': plural(worker.followedBins, 'bin'),
    'Threads': count(worker.threads),
    'Copy limit': `${size(worker.copyBytesPerSecond)}/s`,
    ...worker.evicted && {'Last evicted': `${moment(worker.evicted.timeMs)}: ${worker.evicted.reason}`},
  }));
}

const measured = (worker, figure) => MEASURES[figure].reported && !worker.alive ? '–' : MEASURES[figure].text(worker[figure]);

function stateOf({alive, leaving, draining, bins}) {
  if (!alive) return 'down';
  if (leaving) return 'stopping';
  if (draining) return bins > 0 ? 'draining' : 'drained';
  return 'up';
}

function choose(name) {
  chosen = name;
  drawWorkers();
}

$('measure').append(...Object.entries(MEASURES).map(([figure, {name}]) => html('option', {value: figure}, name)));
$('measure').addEventListener('change', () => drawWorkers());
$('find').addEventListener('input', () => choose($('find').value.trim()));
$('heat-map').addEventListener('click', event => choose(event.target.closest('button')?.dataset.worker ?? chosen));
onCommand($('drain'), () => preview('drain', {worker: chosen}));
onCommand($('undrain'), async () => drawWorkers((await post('undrain', {worker: chosen})).workers));
