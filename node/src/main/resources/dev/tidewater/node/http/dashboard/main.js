// Signs in, then redraws the page from the API every second.

import {Unauthorized, forgetToken, get, hasToken, keepToken, takeTokenFromLink} from './api.js';
import {drawChart} from './chart.js';
import {$, show} from './dom.js';
import './lookup.js';
import {drawOverview} from './overview.js';
import {drawPlans, fetchPlans} from './plans.js';
import {drawWorkers} from './workers.js';

const REFRESH_MS = 1000;

async function refresh() {
  try {
    const [status, samples, plans] = await Promise.all([get('status'), get('latency'), fetchPlans()]);
    if (!hasToken()) return;
    showCluster(true);
    drawOverview(status, samples.at(-1));
    drawChart(samples);
    drawWorkers(status.workers);
    drawPlans(plans);
    showOffline(null);
  } catch (error) {
    if (error instanceof Unauthorized) signOut(true);
    else showOffline(error);
  }
}

function showCluster(shown) {
  $('cluster').hidden = $('controls').hidden = !shown;
  $('sign-in').hidden = shown;
}

// Figures that are no longer fresh are dimmed, so that nobody takes them for the present.
function showOffline(error) {
  $('offline').hidden = error === null;
  $('cluster').classList.toggle('stale', error !== null);
  $('controls').classList.toggle('stale', error !== null);
  if (error !== null) show($('offline'), `No answer from the leading coordinator; trying again. ${error.message}`);
}

function signOut(refused) {
  forgetToken();
  showCluster(false);
  showOffline(null);
  $('refused').hidden = !refused;
}

$('sign-in').addEventListener('submit', event => {
  event.preventDefault();
  keepToken($('token').value.trim());
  $('token').value = '';
});
$('sign-out').addEventListener('click', () => signOut(false));
$('failure').addEventListener('click', () => $('failure').hidden = true);
addEventListener('hashchange', takeTokenFromLink);

takeTokenFromLink();
if (!hasToken()) signOut(false);
for (;;) {
  if (hasToken() && !document.hidden) await refresh();
  await new Promise(resolve => setTimeout(resolve, REFRESH_MS));
}
