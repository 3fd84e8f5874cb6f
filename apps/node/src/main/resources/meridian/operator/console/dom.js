// Whatever the nodes say is set as text, never as markup.

const NAMES_LISTED = 8;

export const byId = id => document.getElementById(id);

/** Text that has not changed is left alone, and so stays selected. */
export function setText(id, text) {
  if (byId(id).textContent !== text) {
    byId(id).textContent = text;
  }
}

/** Likewise, a row that is already shown stays in its place. */
export function setRows(id, rows) {
  const body = byId(id);
  const wanted = rows.map(element => element.outerHTML);
  const kept = new Set(wanted);
  [...body.rows].filter(shown => !kept.has(shown.outerHTML)).forEach(shown => shown.remove());
  let next = body.firstElementChild;
  rows.forEach((element, index) => {
    if (next?.outerHTML === wanted[index]) {
      next = next.nextElementSibling;
    } else {
      body.insertBefore(element, next);
    }
  });
  [...body.rows].slice(rows.length).forEach(shown => shown.remove());
}

/** A table row. Each cell is its text, or [text, classes]. */
export function row(...cells) {
  const element = document.createElement('tr');
  for (const cell of cells) {
    const [text, className = ''] = Array.isArray(cell) ? cell : [cell];
    Object.assign(element.insertCell(), {textContent: text, className});
  }
  return element;
}

export const count = number => Math.round(number).toLocaleString('en-US');

export const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? '' : 's'}`;

/** "a, b and c", with a count in place of a long list's end. */
export function listOf(names, conjunction) {
  const shown = names.length > NAMES_LISTED ? [...names.slice(0, NAMES_LISTED - 1), `${names.length - NAMES_LISTED + 1} others`] : names;
  return shown.length > 1 ? `${shown.slice(0, -1).join(', ')} ${conjunction} ${shown.at(-1)}` : shown.join('');
}

export const timeOfDay = epochMillis => new Date(epochMillis).toISOString().slice(11, 19);
