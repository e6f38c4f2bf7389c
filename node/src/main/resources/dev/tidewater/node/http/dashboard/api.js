// Calls to the HTTP API. The token stays in this tab, and leaves it only in the Authorization header.

const TOKEN = 'token';
const READ_TIMEOUT_MS = 10_000;
const COMMAND_TIMEOUT_MS = 15_000;
const PEER_TIMEOUT_MS = 3000;

export class Unauthorized extends Error {}
export class Forbidden extends Error {}
export class Unanswered extends Error {}

export const hasToken = () => sessionStorage.getItem(TOKEN) !== null;
export const keepToken = token => sessionStorage.setItem(TOKEN, token);
export const forgetToken = () => sessionStorage.removeItem(TOKEN);

// Takes the token out of a link, so that it does not stay in the address bar.
export function takeTokenFromLink() {
  const token = new URLSearchParams(location.hash.slice(1)).get(TOKEN);
  if (token !== null) {
    keepToken(token);
    history.replaceState(null, '', location.pathname);
  }
}

export const get = (path, query = {}) => call('GET', path, query, AbortSignal.timeout(READ_TIMEOUT_MS)).catch(error => {
  throw error.name === 'TimeoutError' ? new Unanswered(`${location.host} does not answer.`) : error;
});

export const post = (path, query = {}) => call('POST', path, query, AbortSignal.timeout(COMMAND_TIMEOUT_MS)).catch(error => {
  throw error.name === 'TimeoutError' || error instanceof Unanswered ? new Error('The command got no answer. It may yet take effect, so look before you repeat it.') : error;
});

// A link that opens this page on another coordinator.
export const linkTo = address => new URL(`/#${new URLSearchParams({[TOKEN]: sessionStorage.getItem(TOKEN)})}`, address);

// The first of these links at which a coordinator answers that knows this page's address, or null. It sends no token.
export const firstPeer = links => Promise.any(links.map(async link => {
  const response = await fetch(new URL('/peer', link.origin), {redirect: 'error', signal: AbortSignal.timeout(PEER_TIMEOUT_MS)});
  if (await response.text() !== 'tidewater') throw new Error(`${link.host} is no coordinator.`);
  return link;
})).catch(() => null);

async function call(method, path, query, signal) {
  const token = sessionStorage.getItem(TOKEN) ?? '';
  if (!/^[!-~]+$/.test(token)) throw new Unauthorized();
  const headers = {Authorization: `Bearer ${token}`};
  const response = await fetch(`api/${path}?${new URLSearchParams(query)}`, {method, headers, signal}).catch(error => {
    throw error instanceof TypeError ? new Unanswered(`${location.host} cannot be reached.`) : error;
  });
  if (response.status === 401) throw new Unauthorized();
  const answer = await response.json();
  if (response.status === 403) throw new Forbidden(answer.error);
  if (!response.ok) throw new Error(answer.error);
  return answer;
}
