// The heat map, and the worker that is chosen in it.

import {post} from './api.js';
import {onCommand} from './commands.js';
import {$, facts, html, pill, show, table} from './dom.js';
import {count, micros, millis, moment, percent, plural, rate, size, word} from './format.js';
import {preview} from './plans.js';

const hasReported = worker => worker.alive && Boolean(worker.account);

// A measure without a `top` is scaled to the highest worker.
const MEASURES = {
  busy: {name: 'Busy', text: percent, top: 1, isKnown: hasReported},
  eventsPerSecond: {name: 'Events', text: rate, isKnown: hasReported},
  stateBytes: {name: 'State', text: size},
  bins: {name: 'Bins', text: count},
  p99Us: {name: 'p99', text: micros, isKnown: worker => hasReported(worker) && worker.p99Us > 0},
  lagMs: {name: 'Lag', text: millis, isKnown: worker => worker.alive && !worker.lagUnknown},
};
const TONES = {up: 'good', down: 'bad', hot: 'hot', slow: 'warn', stopping: 'warn', draining: 'warn', drained: 'warn'};
const MOST_TILES = 20;
const MOST_SQUARES = 200;
const RANKED = 5;
const byName = new Intl.Collator('en', {numeric: true});

// A worker keeps its cell between refreshes, so that focus and clicks are not lost.
let cells = new Map();
let workers = [];
let chosen = null;

export function drawWorkers({workers: latest, control}) {
  const pins = Map.groupBy(control.pins, pin => pin.worker);
  workers = latest.map(worker => ({...worker, isHot: Object.hasOwn(control.hot, worker.name), pins: pins.get(worker.name)}))
    .toSorted((a, b) => byName.compare(a.name, b.name));
  redraw();
}

function redraw() {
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
  show($('ranking'), ...(form === 'tiles' ? [] : [ranking(figure)]));
  $('no-worker').hidden = workers.length === 0 || workers.some(isWanted);
  drawChosen(workers.find(worker => worker.name === chosen));
}

const isWanted = ({name}) => name.toLowerCase().includes(wanted());
const wanted = () => $('find').value.trim().toLowerCase();

// Small cells have no names, so this lists the workers that are hot or slow, and those with the highest figures.
function ranking(figure) {
  const listed = workers.filter(isWanted).toSorted((a, b) => b[figure] - a[figure]).filter((worker, rank) => rank < RANKED || worker.demoted || worker.isHot);
  return table(['Worker', MEASURES[figure].name, 'State'], listed, worker => [worker.name, measured(worker, figure), stateOf(worker)]);
}

function drawCell(worker, figure, heat, form) {
  const cell = cells.get(worker.name);
  const value = measured(worker, figure);
  const state = stateOf(worker);
  cell.style.setProperty('--heat', percent(heat));
  cell.className = TONES[state];
  cell.classList.toggle('dark', heat > 0.6);
  cell.classList.toggle('unwanted', !isWanted(worker));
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
    ...hasReported(worker) && {'Its slowest thread spends its time on': shares(worker.account.spentUs)},
    ...worker.alive && worker.demoted && {'Slow because': worker.demoted},
    ...worker.pins && {'Pinned': worker.pins.map(pin => `stage ${pin.stage}: ${pin.bins}`).join('; ')},
    ...worker.evicted && {'Last evicted': `${moment(worker.evicted.timeMs)}: ${worker.evicted.reason}`},
  }));
}

// From the microseconds of one second.
const shares = spentUs => Object.entries(spentUs)
  .filter(([, us]) => us >= 1e4)
  .toSorted(([, a], [, b]) => b - a)
  .map(([activity, us]) => `${word(activity)} ${percent(us / 1e6)}`)
  .join(', ');

const measured = (worker, figure) => MEASURES[figure].isKnown?.(worker) === false ? '–' : MEASURES[figure].text(worker[figure]);

function stateOf({alive, leaving, draining, demoted, isHot, bins}) {
  if (!alive) return 'down';
  if (leaving) return 'stopping';
  if (draining) return bins > 0 ? 'draining' : 'drained';
  return demoted ? 'slow' : isHot ? 'hot' : 'up';
}

function choose(name) {
  chosen = name;
  redraw();
}

$('measure').append(...Object.entries(MEASURES).map(([figure, {name}]) => html('option', {value: figure}, name)));
$('measure').addEventListener('change', redraw);
$('find').addEventListener('input', () => choose(workers.find(({name}) => name.toLowerCase() === wanted())?.name));
$('heat-map').addEventListener('click', event => choose(event.target.closest('button')?.dataset.worker ?? chosen));
onCommand($('drain'), () => preview('drain', {worker: chosen}));
onCommand($('undrain'), async () => drawWorkers(await post('undrain', {worker: chosen})));
