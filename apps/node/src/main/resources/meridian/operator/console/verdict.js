// The banner: what the venue would do with an order, which nodes it lacks, and whether it could lose another.
import {byId, listOf, setText} from './dom.js';
import {answered, hasRole} from './survey.js';

/** By the names in a replica's fact `books`. */
const LIMITS = {
  Unpriced: 'Only closing orders, for want of a trusted index price',
  CancelOnly: 'Only cancels',
  Halted: 'Halted',
  Auction: 'In an auction',
  Uncrossing: 'Ending an auction',
};
const TAKING_NO_ORDERS = ['CancelOnly', 'Halted', 'Uncrossing'];

export function showVerdict(className, text) {
  byId('verdict').className = className;
  setText('verdict', text);
}

/** Returns the tone and the text. */
export function verdict(nodes, leader) {
  const ready = nodes.filter(node => node.ready);
  const books = furthest(ready.map(node => node.books).filter(fact => fact?.sequence), 'sequence');
  const replica = furthest(ready.filter(node => 'certified' in node), 'certified');
  const missing = nodes.filter(node => !node.ready).map(node => node.name);
  const census = missing.length
    ? `${ready.length} of ${nodes.length} nodes are ready, but not ${listOf(missing, 'or')}`
    : `all ${nodes.length} nodes are ready`;
  const stopped = whyNoOrders(nodes, leader, replica, books);
  if (stopped) {
    const disks = nodes.some(node => node.disk_full) ? ', and a disk is full' : '';
    return ['bad', sentences(`Not trading: ${stopped}${disks}`, ...bookLimits(books), missing.length && census)];
  }
  const reserve = missing.length && whatElseMayFail(nodes, leader, replica);
  const limits = [!replica.risk_current && books?.perpetuals !== 0
    && 'Perpetuals take only closing orders: no risk replica is current', ...bookLimits(books)].filter(Boolean);
  if (replica.venue_disk_level > 0) {
    return ['bad', sentences('Closing orders only: the disks are low', ...limits, missing.length && census, reserve)];
  }
  if (limits.length) {
    return ['warn', sentences('Trading in part', ...limits, missing.length && census, reserve)];
  }
  const unknown = !books && 'No replica says which books are open';
  return [missing.length || unknown ? 'warn' : 'good', sentences(`Trading: ${census}`, reserve, unknown)];
}

const sentences = (...all) => all.filter(Boolean).join('. ');
const furthest = (all, key) => [...all].sort((one, other) => other[key] - one[key])[0];
const isGateway = node => node.ready && !node.standby && hasRole(node, 'gateway');
// A front end is not ready while any of its ports is not, although orders may still pass.
const takesOrders = node => !node.standby && hasRole(node, 'orders') && (node.takes_orders ?? node.ready);
const haveAMajority = (nodes, key, voters) => 2 * nodes.filter(node => voters.includes(node[key])).length > voters.length;

function bookLimits(books) {
  return Object.entries(books?.limits ?? {}).map(([limit, symbols]) => `${LIMITS[limit] ?? limit}: ${listOf(symbols, 'and')}`);
}

/** The cause that lies furthest upstream, if there is any. */
function whyNoOrders(nodes, leader, replica, books) {
  if (!leader || !haveAMajority(nodes.filter(answered), 'name', leader.members)) {
    return 'no sequencer leads a majority';
  }
  if (!nodes.some(isGateway) || !nodes.some(takesOrders)) {
    return [
      nodes.some(node => node.unvouched) && 'relays have no majority of sequencers',
      nodes.some(node => node.uncertified) && 'no majority of witnesses agrees',
      nodes.some(isGateway) ? 'no front end takes orders' : 'no gateway replica is ready',
    ].find(Boolean);
  }
  if (replica.venue_disk_level > 1) {
    return 'the disks are full';
  }
  const closed = TAKING_NO_ORDERS.flatMap(limit => books?.limits[limit] ?? []);
  return closed.length === books?.listed && 'no book is open';
}

function whatElseMayFail(nodes, leader, replica) {
  const needed = nodes.filter(node => node.ready || takesOrders(node)).filter(node => {
    const left = survivors(nodes, node);
    const ready = left.filter(other => other.ready);
    return (leader.members.includes(node.name) && !haveAMajority(ready, 'name', leader.members))
      || (nodes.some(other => !left.includes(other) && replica.witnesses.includes(other.id))
        && !haveAMajority(ready, 'id', replica.witnesses))
      || !left.some(isGateway)
      || !left.some(takesOrders);
  });
  if (needed.length) {
    return `Losing ${listOf(needed.map(node => node.name), 'or')} would stop trading`;
  }
  const risk = nodes.filter(node => node.ready && !node.standby && hasRole(node, 'risk'));
  return risk.length === 1
    ? `Losing ${risk[0].name} would leave perpetuals only closing orders`
    : 'Trading would outlast the loss of one more node';
}

/** The last working relay of a machine takes that machine's replicas with it. */
function survivors(nodes, lost) {
  const others = nodes.filter(node => node !== lost);
  const isNeighbour = node => node.machine === lost.machine;
  const lastRelay = hasRole(lost, 'relay') && !others.some(node => isNeighbour(node) && node.ready && hasRole(node, 'relay'));
  return others.filter(node => !(lastRelay && isNeighbour(node) && 'certified' in node));
}
