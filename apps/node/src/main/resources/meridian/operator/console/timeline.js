import {count, row, setRows, timeOfDay} from './dom.js';
import {answered} from './survey.js';

const EVENTS_KEPT = 3000;
const LINES_SHOWN = 200;
const TOGETHER_MS = 10_000;
const NAMES_SHOWN = 2;
const TONES = [
  [/back$/, 'good'],
  [/fence|diverged|differ|cut_off|silent|no_majority|override|damage|failed|error|no_price_quorum|unre|unusable|forked|dissent/, 'bad'],
  [/throttled|slow_link|gap/, 'warn'],
  [/election|handover|switch|members/, 'accent'],
  [/live|snapshot|restored|repaired/, 'good'],
];

// A node forgets its events when it stops, so the page keeps what it has seen.
let events = new Map();
let lastSeen = new Map();
const fallen = new Set();

export function showTimeline({nodes, time_ms}) {
  for (const node of nodes) {
    for (const event of [...node.events ?? [], ...changes(node).map(change => ({time_ms, ...change}))]) {
      events.set([node.name, event.time_ms, event.kind, event.detail].join(), {...event, node: node.name});
    }
  }
  lastSeen = new Map(nodes.map(node => [node.name, node]));
  events = new Map([...events].sort(([, one], [, other]) => other.time_ms - one.time_ms).slice(0, EVENTS_KEPT));
  setRows('timeline', lines().map(lineRow));
}

/** What a node cannot report itself: that it has gone, and that it is back. */
function changes(node) {
  const before = lastSeen.get(node.name);
  if (!answered(node) || node.unvouched || (before && answered(before) && before.incarnation !== node.incarnation)) {
    fallen.add(node.name);
  }
  if (before && answered(before) && !answered(node)) {
    return [{kind: 'silent', detail: 'stopped answering'}];
  }
  return node.ready && fallen.delete(node.name) ? [{kind: 'back', detail: 'is ready again'}] : [];
}

/** Every replica reports a switch: that is one line. */
function lines() {
  const found = [];
  for (const event of events.values()) {
    const same = found.find(line => line.time_ms - event.time_ms < TOGETHER_MS
      && line.kind === event.kind
      && line.detail === event.detail
      && (line.sequence === event.sequence || event.kind === 'live'));
    if (same) {
      same.nodes.add(event.node);
    } else if (found.length < LINES_SHOWN) {
      found.push({...event, nodes: new Set([event.node])});
    } else {
      break;
    }
  }
  return found;
}

function lineRow({time_ms, kind, sequence, nodes, detail}) {
  const names = [...nodes].sort();
  const element = row(
    [`${new Date(time_ms).toISOString().slice(0, 10)} ${timeOfDay(time_ms)}`, 'muted'],
    [kind.replaceAll('_', ' '), TONES.find(([kinds]) => kinds.test(kind))?.[1]],
    [sequence ? count(sequence) : '', 'number'],
    names.length > NAMES_SHOWN ? `${names.length} nodes` : names.join(', '),
    [detail, 'muted']);
  element.title = names.join(', ');
  return element;
}
