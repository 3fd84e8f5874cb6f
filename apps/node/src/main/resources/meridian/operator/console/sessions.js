import {byId, count} from './dom.js';

export function offerSessionActions() {
  const form = byId('session-form');
  form.addEventListener('submit', async event => {
    event.preventDefault();
    const {session, as, password} = Object.fromEntries(new FormData(form));
    form.elements.password.value = '';
    // A browser would refuse to send some others, and would silently trim the rest.
    if (!/^[!-~]([ -~]*[!-~])?$/.test(password)) {
      show('bad', 'A password is printable ASCII, with no space at either end');
      return;
    }
    show('muted', 'Waiting for the venue');
    const query = {session: Number(session), as: Number(as), disabled: event.submitter.value};
    show(...await ask(new URLSearchParams(query), password));
  });
}

/** A browser lets a page send these headers only to the node that served it. */
async function ask(query, password) {
  try {
    const response = await fetch(`/admin/disable-session?${query}`, {
      method: 'POST',
      headers: {'Meridian-Operator': 'console', 'Meridian-Password': password},
    });
    const {error, session, disabled, sequence} = await response.json();
    return response.ok
      ? ['good', `Session ${session} is ${disabled ? 'disabled' : 'enabled'} (sequence ${count(sequence)})`]
      : ['bad', error];
  } catch {
    return ['bad', `${location.host} did not answer. Open the console at one of the addresses below, and ask again`];
  }
}

function show(className, textContent) {
  Object.assign(byId('session-result'), {className, textContent});
}
