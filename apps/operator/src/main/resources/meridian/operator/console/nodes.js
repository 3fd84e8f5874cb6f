import {byId, count, plural, row, setText} from './dom.js';

export const answered = node => 'pid' in node;
export const hasRole = (node, role) => node.role.split('+').includes(role);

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
  byId('nodes').replaceChildren(...nodes.map(node => nodeRow(node, head, leader)));
}

export function showVerdict(className, textContent) {
  Object.assign(byId('verdict'), {className, textContent});
}

function verdict(nodes, leader) {
  const ready = nodes.filter(node => node.ready);
  const disks = nodes.some(node => node.disk_full) ? ', and a disk is full' : '';
  if (!leader) {
    return ['bad', `Not trading: no sequencer leads${disks}`];
  }
  if (!['gateway', 'orders'].every(role => ready.some(node => hasRole(node, role)))) {
    return ['bad', `Not trading: ${whyNoOrders(nodes, ready)}${disks}`];
  }
  const diskLevel = Math.max(...ready.map(node => node.venue_disk_level ?? 0));
  if (diskLevel > 0) {
    return ['bad', diskLevel > 1 ? 'Not trading: the disks are full' : 'Closing orders only: the disks are low'];
  }
  return ready.length === nodes.length
    ? ['good', `Trading: all ${nodes.length} nodes are ready`]
    : ['warn', `Trading: ${ready.length} of ${nodes.length} nodes are ready`];
}

/** The cause that lies furthest upstream. */
function whyNoOrders(nodes, ready) {
  if (nodes.some(node => node.unvouched)) {
    return 'relays have no majority of sequencers';
  }
  if (nodes.some(node => node.uncertified)) {
    return 'no majority of witnesses agrees';
  }
  return ready.some(node => hasRole(node, 'gateway')) ? 'no front end takes orders' : 'no gateway replica is ready';
}

function nodeRow(node, head, leader) {
  const role = [node.role.replaceAll('+', ', '), 'muted'];
  if (!answered(node)) {
    return row(node.name, role, ['down', 'dot bad'], '', '', '', ['does not answer', 'bad']);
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
