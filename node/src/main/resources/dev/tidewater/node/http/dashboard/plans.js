// Plans: the preview before one starts, and the progress of the one that is chosen.

import {get, post} from './api.js';
import {$, html, onCommand, pill, show, table} from './dom.js';
import {clock, count, millis, percent, plural, size, word} from './format.js';

// The states in which each command makes sense.
const COMMANDS = {apply: ['SAVED'], pause: ['RUNNING'], resume: ['PAUSED'], cancel: ['SAVED', 'RUNNING', 'PAUSED']};
const TONES = {SAVED: '', RUNNING: 'busy', PAUSED: 'warn', CANCELLED: 'warn', FINISHED: 'good'};

// The page follows the newest plan that is under way until the operator chooses one.
let chosenId = null;
let shownId = null;
let previewId = null;

export async function fetchPlans() {
  const all = (await get('plans')).toReversed();
  const wanted = all.find(plan => plan.id === chosenId)
    ?? all.find(plan => plan.stepsPending > 0 && plan.state !== 'SAVED')
    ?? all[0];
  return {all, plan: wanted && await get('plan', {id: wanted.id})};
}

export function drawPlans({all, plan}) {
  $('no-plans').hidden = Boolean(plan);
  $('plan').hidden = $('plan-choice').hidden = !plan;
  if (!plan) return;
  show($('plan-choice'),
    html('option', {value: ''}, 'Latest'),
    ...all.map(each => html('option', {value: each.id}, `${each.id}. ${title(each)}, ${word(each.state)}`)));
  $('plan-choice').value = all.some(each => each.id === chosenId) ? chosenId : '';
  drawPlan(plan);
}

function drawPlan(plan) {
  shownId = plan.id;
  show($('plan-title'), title(plan));
  pill($('plan-state'), word(plan.state), TONES[plan.state]);
  Object.entries(COMMANDS).forEach(([command, states]) => $(command).hidden = !states.includes(plan.state));
  $('plan-progress').value = plan.stepsCompleted / Math.max(1, plan.steps.length);
  show($('plan-summary'), progress(plan));
  show($('plan-steps'), table(['From → to', 'Stage: bins', 'Status'], plan.steps.toSorted((a, b) => rank(a) - rank(b)), step => [
    `${step.from} → ${step.to}`,
    html('span', {class: 'bins', title: `Bins ${step.bins}, ${size(step.bytes)}`}, `${step.stage}: ${step.bins}`),
    outcome(step),
  ]));
  show($('plan-warnings'), ...warnings(plan));
  show($('plan-loads'), loads(plan));
}

const title = ({kind, subject}) => `${kind[0]}${word(kind).slice(1)}${kind === 'MOVE' ? ' to' : ''} ${subject}`.trim();

// Steps under way come first, and those that went well last.
const rank = step => ({PENDING: step.startedMs ? 0 : 2, ROLLED_BACK: 1, COMPLETED: 3})[step.state];

const progress = plan => [
  `${count(plan.stepsCompleted)} of ${plural(plan.steps.length, 'step')} done`,
  plan.stepsRolledBack > 0 && `${count(plan.stepsRolledBack)} rolled back`,
  `${plural(plan.bins, 'bin')}, ${size(plan.bytes)}`,
  plan.startAtMs > 0 && `hands over from ${new Date(plan.startAtMs).toLocaleString('en-GB', {timeZoneName: 'short'})}`,
  plan.state === 'RUNNING' && plan.startAtMs <= Date.now() && `about ${millis(plan.expectedMs)} left`,
].filter(Boolean).join(' · ');

function outcome(step) {
  if (step.state === 'PENDING') return html('span', {class: step.startedMs ? 'busy' : 'faint'}, step.detail);
  if (step.state === 'ROLLED_BACK') return html('span', {class: 'bad'}, `rolled back: ${step.detail}`);
  const when = step.cutMs ? ` at ${clock(step.cutMs)}` : '';
  return html('span', {class: 'good'}, `handed over${when}${step.fellBack ? ', not the agreed time' : ''}`);
}

const loads = plan => table(['Worker', 'Bins', 'State', 'Busy'], plan.loads, ({worker, before, after}) => [
  worker,
  `${count(before.bins)} → ${count(after.bins)}`,
  `${size(before.stateBytes)} → ${size(after.stateBytes)}`,
  `${percent(before.busy)} → ${percent(after.busy)}`,
]);

const warnings = plan => plan.warnings.map(text => html('p', {class: 'warn'}, `Warning: ${text}.`));

// Shows a command's dry run, and lets the operator start that very plan. A drain with nothing to move still keeps a worker empty.
export async function preview(command, query) {
  const plan = await post(command, {...query, dryRun: true});
  const isEmpty = plan.steps.length === 0;
  show($('preview-title'), title(plan));
  show($('preview-summary'), isEmpty ? 'No bin would move.'
    : `Moves ${plural(plan.bins, 'bin')} with ${size(plan.bytes)} of state in ${plural(plan.steps.length, 'step')},`
      + ` in about ${millis(plan.expectedMs)}.`
      + (plan.copyBytes < plan.bytes ? ` Standbys have some already, which leaves ${size(plan.copyBytes)} to copy.` : ''));
  show($('preview-warnings'), ...warnings(plan));
  show($('preview-loads'), isEmpty ? '' : loads(plan));
  $('preview-start').hidden = isEmpty && command !== 'drain';
  previewId = plan.preview;
  $('preview').showModal();
}

onCommand($('rebalance'), () => preview('rebalance', {}));
onCommand($('preview-start'), () => {
  $('preview').close();
  chosenId = null;
  return post('plan/apply', {preview: previewId});
});
Object.keys(COMMANDS).forEach(command =>
  onCommand($(command), async () => drawPlan(await post(`plan/${command}`, {id: shownId}))));
$('plan-choice').addEventListener('change', () => chosenId = Number($('plan-choice').value) || null);
