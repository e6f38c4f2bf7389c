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
  if (error !== null) show($('failure'), error.message);
}

// Unlike `disabled`, this leaves the focus where it is.
function setBusy(busy) {
  isBusy = busy;
  controls.forEach(control => control.ariaDisabled = busy);
}

export function onCommand(control, command) {
  controls.push(control);
  control.addEventListener('click', async event => {
    event.preventDefault();
    if (isBusy) return;
    setBusy(true);
    showFailure(null);
    changes++;
    const gap = new Promise(resolve => setTimeout(resolve, LEAST_GAP_MS));
    try {
      await command();
    } catch (error) {
      showFailure(error);
    }
    changes++;
    if (control.hidden) control.closest('.heading').querySelector('h3').focus();
    await gap;
    setBusy(false);
  });
}

$('failure').addEventListener('click', () => showFailure(null));
