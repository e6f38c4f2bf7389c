// Rebalances that recur every day.

import {post} from './api.js';
import {onCommand} from './commands.js';
import {$, html, show} from './dom.js';

export function drawSchedules(schedules) {
  show($('schedules'), ...schedules.map(({at, zone}) => html('p', {class: 'heading'},
    `Rebalances every day at ${at} (${zone}).`, html('button', {'data-at': at, 'data-zone': zone}, 'Remove'))));
}

$('daily-zone').value = Intl.DateTimeFormat().resolvedOptions().timeZone;
onCommand($('daily-add'), async () => {
  if ($('daily-form').reportValidity()) drawSchedules(await post('schedule/add', {at: $('daily-at').value, zone: $('daily-zone').value}));
});
onCommand($('schedules'), async button => {
  drawSchedules(await post('schedule/remove', {...button.dataset}));
  $('plans-title').focus();
});
