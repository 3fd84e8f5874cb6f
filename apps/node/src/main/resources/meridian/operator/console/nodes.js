import {count, plural, row, setRows, setText} from './dom.js';
import {answered} from './survey.js';
import {showVerdict, verdict} from './verdict.js';

let known = [];

export function showNodes(nodes) {
  const head = Math.max(0, ...nodes.map(node => node.sequence ?? 0));
  // A deposed leader may not know it yet, so the claim with the highest term counts.
  const leader = nodes.filter(node => node.leader).sort((one, other) => other.term - one.term)[0];
  const sessions = nodes.reduce((sum, node) => sum + (node.sessions ?? 0), 0);
  setText('leader', leader?.name ?? 'none');
  setText('term', leader ? `term ${leader.term}, ${plural(leader.members.length, 'member')}` : '');
  setText('sequence', count(head));
  setText('sessions', `${plural(sessions, 'session')} logged in`);
  showVerdict(...verdict(nodes, leader));
  setRows('nodes', nodes.map(node => nodeRow(node, head, leader)));
  known = nodes;
}

/** An old picture must never pass for a healthy cluster. */
export function forgetNodes(why) {
  showVerdict('bad', `Unknown. ${why}`);
  ['leader', 'sequence'].forEach(id => setText(id, '–'));
  ['term', 'sessions', 'source'].forEach(id => setText(id, ''));
  setRows('nodes', known.map(node => row(node.name, roleOf(node), ['unknown', 'dot muted'], '', '', '', '')));
}

const roleOf = node => [node.role.replaceAll('+', ', '), 'muted'];

function nodeRow(node, head, leader) {
  const role = roleOf(node);
  if (!answered(node)) {
    return row(node.name, role, ['down', 'dot bad'], '', '', '', [node.not_ready.join(', '), 'bad']);
  }
  return row(
    node.name,
    role,
    node.ready ? ['ready', 'dot good'] : ['not ready', 'dot warn'],
    ['sequence' in node ? count(head - node.sequence) : '', 'number'],
    agreement(node),
    [node.build ?? '', 'code muted'],
    [notes(node, leader).join(', '), node === leader ? 'accent' : node.ready ? 'muted' : 'warn']);
}

/** A replica is live only while a majority of witnesses attests its own hash. */
function agreement(node) {
  if (node.state === 'fenced' || node.copies_differed) {
    return ['differs', 'bad'];
  }
  if (node.uncertified || node.unvouched) {
    return ['no majority', 'bad'];
  }
  if (node.state === 'live') {
    return [`agrees at ${count(node.certified)}`, 'good'];
  }
  return node.state ? ['not yet checked', 'warn'] : '';
}

function notes(node, leader) {
  return [
    node === leader && 'leader',
    node.witness && 'witness',
    'sessions' in node && plural(node.sessions, 'session'),
    node.served_by && `served by ${plural(new Set(Object.values(node.served_by).flat()).size, 'replica')}`,
    node.rules && `rules ${node.rules} of ${node.rules_max}`,
    node.fences?.length && `fenced ${node.fences.length}×`,
    node.disk_full && 'disk full',
    ...node.not_ready,
  ].filter(Boolean);
}
