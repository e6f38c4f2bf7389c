// Plans: the preview before one starts, and the progress of the one that is chosen.

import {get, post} from './api.js';
import {onCommand} from './commands.js';
import {$, html, pill, show, table} from './dom.js';
import {count, date, millis, moment, percent, plural, size, word} from './format.js';

// The states in which each command makes sense.
const COMMANDS = {apply: ['SAVED'], pause: ['RUNNING'], resume: ['PAUSED'], cancel: ['SAVED', 'RUNNING', 'PAUSED']};
const TONES = {SAVED: '', RUNNING: 'busy', PAUSED: 'warn', CANCELLED: 'warn', FINISHED: 'good'};

// The panel changes to another plan only at the operator's word, so that a click never meets one that has just come.
let chosenId = null;
let shown = null;
let previewId = null;
let emptyWorkers = [];

export async function fetchPlans() {
  const all = (await get('plans')).toReversed();
  const wanted = all.find(plan => plan.id === chosenId) ?? all.find(isUnderWay) ?? all[0];
  return {all, askedId: chosenId, plan: wanted && await get('plan', {id: wanted.id})};
}

export function drawPlans({all, askedId, plan}, workers) {
  if (askedId !== chosenId) return;
  emptyWorkers = workers.filter(worker => worker.bins === 0).map(worker => worker.name);
  $('no-plans').hidden = Boolean(plan);
  $('plan').hidden = $('plan-choice').hidden = !plan;
  const others = all.filter(each => each.id !== plan?.id && isUnderWay(each));
  show($('other-plans'), ...(others.length === 0 ? [] : [`Also pending: ${others.map(nameOf).join('; ')}.`]));
  if (!plan) return;
  chosenId = plan.id;
  show($('plan-choice'), ...all.map(each => html('option', {value: each.id}, `${nameOf(each)}, ${stateOf(each)[0]}`)));
  $('plan-choice').value = plan.id;
  drawPlan(plan);
}

const isUnderWay = plan => plan.stepsPending > 0 && plan.state !== 'SAVED';
const isScheduled = plan => plan.state === 'RUNNING' && Math.max(plan.startAtMs, plan.plannedMs) > Date.now();

export function stateOf(plan) {
  if (isScheduled(plan)) return ['scheduled', ''];
  if (plan.state !== 'FINISHED' || plan.stepsRolledBack === 0) return [word(plan.state), TONES[plan.state]];
  const rolledBack = `${plural(plan.stepsRolledBack, 'step')} rolled back`;
  return plan.kind === 'DRAIN' && emptyWorkers.includes(plan.subject) ? [`${rolledBack}, but it is empty now`, ''] : [rolledBack, 'bad'];
}

// Until the plan has been fetched, there is none to give a command for.
function choose(id) {
  chosenId = id;
  $('plan').hidden = true;
}

function drawPlan(plan) {
  shown = plan;
  show($('plan-title'), nameOf(plan));
  pill($('plan-state'), ...stateOf(plan));
  Object.entries(COMMANDS).forEach(([command, states]) => $(command).hidden = !states.includes(plan.state));
  $('plan-progress').value = plan.stepsCompleted / Math.max(1, plan.steps.length);
  show($('plan-summary'), progress(plan));
  show($('plan-reason'), plan.reason ? `Why: ${plan.reason}.` : '');
  show($('plan-steps'), table(['From → to', 'Stage: bins', 'Status'], plan.steps.toSorted((a, b) => rank(a) - rank(b)), step => [
    `${step.from} → ${step.to}`,
    html('span', {class: 'bins', tabindex: 0}, `${step.stage}: ${step.bins}, ${size(step.bytes)}`),
    outcome(step),
  ]));
  show($('plan-warnings'), ...warnings(plan));
  show($('plan-loads'), loads(plan));
}

const title = ({kind, subject}) => `${kind[0]}${word(kind).slice(1)}${kind === 'MOVE' ? ' to' : ''} ${subject}`.trim();
export const nameOf = plan => `${plan.id}. ${title(plan)}`;

// Steps under way come first, and those that went well last.
const rank = step => ({PENDING: step.startedMs ? 0 : 2, ROLLED_BACK: 1, COMPLETED: 3})[step.state];

const progress = plan => [
  `${count(plan.stepsCompleted)} of ${plural(plan.steps.length, 'step')} done`,
  plan.stepsRolledBack > 0 && `${count(plan.stepsRolledBack)} rolled back`,
  `${plural(plan.bins, 'bin')}, ${size(plan.bytes)}`,
  isUnderWay(plan) && plan.startAtMs > 0 && `hands over from ${date(plan.startAtMs)}`,
  plan.stepsPending > 0 && plan.plannedMs > 0 && `hands over at ${date(plan.plannedMs)}`,
  plan.state === 'RUNNING' && !isScheduled(plan) && `about ${millis(plan.expectedMs)} left`,
].filter(Boolean).join(' · ');

function outcome(step) {
  if (step.state === 'PENDING') return html('span', {class: step.startedMs ? 'busy' : 'faint'}, step.detail);
  const doubt = step.certain ? '' : ' (unconfirmed)';
  if (step.state === 'ROLLED_BACK') return html('span', {class: 'bad'}, `rolled back: ${step.detail}${doubt}`);
  const when = step.cutMs ? ` at ${moment(step.cutMs)}` : '';
  return html('span', {class: 'good'}, `handed over${when}${step.fellBack ? ', not the agreed time' : ''}${doubt}`);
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
  $('preview-when').hidden = isEmpty || command === 'drain';
  $('preview-at').value = '';
  previewId = plan.preview;
  $('preview').showModal();
}

onCommand($('rebalance'), () => preview('rebalance', {}));
onCommand($('preview-start'), async () => {
  const at = $('preview-at').value;
  $('preview-at').setCustomValidity(at && new Date(at) < Date.now() ? 'That time has passed. Clear it to hand over at once.' : '');
  if (!$('preview-at').reportValidity()) return;
  $('preview').close();
  $('plans-title').focus();
  const plan = await post('plan/apply', {preview: previewId, ...at && {startAtMs: new Date(at).getTime()}});
  if (plan.id !== 0) choose(plan.id);
});
Object.keys(COMMANDS).forEach(command => onCommand($(command), async () => {
  const plan = shown;
  if (command === 'cancel' && !confirm(`Cancel plan ${nameOf(plan)}? That cannot be undone.`)) return;
  // The question may have been open for long, and a resize numbers plans anew.
  if (command === 'cancel' && (await get('plan', {id: plan.id})).createdMs !== plan.createdMs) {
    throw new Error(`Plan ${plan.id} is another plan now, so nothing was cancelled.`);
  }
  const changed = await post(`plan/${command}`, {id: plan.id});
  if (changed.id === chosenId) drawPlan(changed);
}));
$('plan-choice').addEventListener('change', () => choose(Number($('plan-choice').value)));
