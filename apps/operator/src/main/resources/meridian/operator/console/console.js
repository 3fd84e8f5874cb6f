import {showBook} from './book.js';
import {showTraffic} from './charts.js';
import {setText} from './dom.js';
import {hasRole, showNodes, showVerdict} from './nodes.js';
import {offerSessionActions} from './sessions.js';
import {get, Sources} from './sources.js';
import {showTimeline} from './timeline.js';

const SURVEY_INTERVAL_MS = 1000;
const BOOK_INTERVAL_MS = 500;
const STALE_MS = 6000;

const pause = millis => new Promise(resume => setTimeout(resume, millis));
let surveyedAt = performance.now();

async function every(intervalMillis, step) {
  for (;;) {
    await Promise.all([step().catch(console.error), pause(intervalMillis)]);
  }
}

async function showCluster(sources) {
  const reply = await sources.ask('/view/cluster');
  if (reply) {
    surveyedAt = performance.now();
    setText('cluster', reply.answer.name);
    setText('source', `as seen from ${reply.from}`);
    showNodes(reply.answer.nodes);
    showTraffic(reply.from, reply.answer);
    showTimeline(reply.answer);
  }
}

/** An old picture must never pass for a healthy cluster. */
async function markIfStale() {
  const silentMillis = performance.now() - surveyedAt;
  document.querySelector('main').classList.toggle('stale', silentMillis > STALE_MS);
  if (silentMillis > STALE_MS) {
    showVerdict('bad', `No node has answered for ${Math.round(silentMillis / 1000)} s`);
  }
}

offerSessionActions();
every(SURVEY_INTERVAL_MS, markIfStale);
let nodes;
while (!(nodes = await get('/view/sources'))) {
  await pause(SURVEY_INTERVAL_MS);
}
// Through a tunnel or a proxy, the page's own address may be the only one within reach.
const own = {name: location.host, url: ''};
const tunnelled = !nodes.some(node => node.url === location.origin.replace('//localhost:', '//127.0.0.1:'));
const surveyors = new Sources(tunnelled ? [own] : nodes);
const marketData = new Sources(tunnelled ? [own] : nodes.filter(node => hasRole(node, 'marketdata')));
every(SURVEY_INTERVAL_MS, () => showCluster(surveyors));
every(BOOK_INTERVAL_MS, () => showBook(marketData));
