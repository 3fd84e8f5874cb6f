// Whatever the nodes say is set as text, never as markup.

export const byId = id => document.getElementById(id);

export function setText(id, text) {
  byId(id).textContent = text;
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

export const timeOfDay = epochMillis => new Date(epochMillis).toISOString().slice(11, 19);
