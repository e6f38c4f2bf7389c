// Runs an operator's commands one at a time, and shows why one has failed.

import {$, show} from './dom.js';

// A command's opposite may take its place on the page, where the second half of a double click would land.
const LEAST_GAP_MS = 600;

const controls = [];
let isBusy = false;
let changes = 0;

// Differs whenever a command has begun or ended. An answer that was asked for before that may be out of date.
export const epoch = () => changes;

export function showFailure(error) {
  $('failure').hidden = error === null;
  if (error !== null) show($('failure-text'), error.message);
}

// Unlike `disabled`, this leaves the focus where it is.
function setBusy(busy) {
  isBusy = busy;
  controls.forEach(control => control.ariaDisabled = busy);
}

// The control is a button, or holds some. The command is given the one that was pressed.
export function onCommand(control, command) {
  controls.push(control);
  control.addEventListener('click', async event => {
    const button = event.target.closest('button');
    event.preventDefault();
    if (isBusy || !button || event.detail > 1) return;
    setBusy(true);
    showFailure(null);
    changes++;
    const gap = new Promise(resolve => setTimeout(resolve, LEAST_GAP_MS));
    try {
      await command(button);
    } catch (error) {
      showFailure(error);
    }
    changes++;
    if (control.hidden) control.closest('.heading').querySelector('h3').focus();
    if (!$('preview').open) await gap;
    setBusy(false);
  });
}

$('dismiss').addEventListener('click', () => showFailure(null));
