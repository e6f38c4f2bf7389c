// Signs in, then redraws the page from the API every second.

import {Forbidden, Unanswered, Unauthorized, firstPeer, forgetToken, get, hasToken, keepToken, linkTo, takeTokenFromLink} from './api.js';
import {drawChart} from './chart.js';
import {epoch, showFailure} from './commands.js';
import {$, html, show} from './dom.js';
import {drawGlance} from './glance.js';
import {drawInputs} from './inputs.js';
import {drawLoad} from './load.js';
import './lookup.js';
import {drawOverview} from './overview.js';
import {drawPlans, fetchPlans} from './plans.js';
import {drawSavepoints} from './savepoints.js';
import {drawSchedules} from './schedules.js';
import {drawWorkers} from './workers.js';

const REFRESH_MS = 1000;
// Figures are marked stale after this, whatever the calls for newer ones are doing.
const FRESH_MS = 3000;

let coordinators = [];
// The other coordinator that answered when they were last asked.
let peer = null;
let lastError = null;

async function refresh() {
  const before = epoch();
  const late = setTimeout(() => showOffline(new Error('It is slow to answer.')), FRESH_MS - REFRESH_MS);
  try {
    const [leader, status, top, samples, schedules, plans] =
      await Promise.all([get('leader'), get('status'), get('top'), get('latency'), get('schedules'), fetchPlans()]);
    if (!hasToken() || epoch() !== before) return;
    coordinators = leader.addresses;
    showCluster(true);
    drawOverview(status, samples.at(-1));
    drawLoad(top, status, samples.at(-1));
    drawInputs(status);
    drawSavepoints(status.savepoints);
    drawChart(samples);
    drawWorkers(status);
    drawSchedules(schedules);
    drawPlans(plans, status.workers);
    drawGlance(status, top, plans.all, samples.at(-1));
    showOffline(null);
  } catch (error) {
    if (error instanceof Unauthorized) signOut(true);
    else showOffline(error);
    if (error instanceof Unanswered) await leaveForPeer();
  } finally {
    clearTimeout(late);
  }
}

// The first may be a shared address, which a frozen coordinator can hold.
const otherLinks = () => coordinators.toReversed().map(linkTo).filter(link => link.origin !== location.origin);

const findPeer = async () => peer = await firstPeer(otherLinks());

// The page stays while it shows a command's error, which the operator has yet to read.
async function leaveForPeer() {
  const link = await findPeer();
  if (link && hasToken() && $('failure').hidden) location.assign(link);
}

function showCluster(shown) {
  $('cluster').hidden = $('controls').hidden = !shown;
  $('sign-in').hidden = shown;
}

// Figures that are no longer fresh are dimmed, so that nobody takes them for the present.
function showOffline(error) {
  lastError = error;
  $('offline').hidden = error === null;
  $('cluster').classList.toggle('stale', error !== null);
  $('controls').classList.toggle('stale', error !== null);
  if (error === null) return;
  if (error instanceof Forbidden) return show($('offline'), error.message);
  drawOffline(error);
  findPeer().then(() => lastError === error && drawOffline(error));
}

function drawOffline(error) {
  const others = peer ? [peer] : otherLinks();
  show($('offline'), `No answer from the leading coordinator; trying again. ${error.message}`,
    ...others.flatMap((link, index) => [index === 0 ? ' Or go to ' : ', ', html('a', {href: link}, link.host)]));
}

function signOut(refused) {
  forgetToken();
  showCluster(false);
  showOffline(null);
  showFailure(null);
  $('refused').hidden = !refused;
}

$('sign-in').addEventListener('submit', event => {
  event.preventDefault();
  keepToken($('token').value.trim());
  $('token').value = '';
});
$('sign-out').addEventListener('click', () => signOut(false));
addEventListener('hashchange', takeTokenFromLink);

takeTokenFromLink();
if (!hasToken()) signOut(false);
for (;;) {
  if (hasToken() && !document.hidden) await refresh();
  await new Promise(resolve => setTimeout(resolve, REFRESH_MS));
}
