import {offerBooks, showBook} from './book.js';
import {showNoTraffic, showTraffic} from './charts.js';
import {byId, setText} from './dom.js';
import {forgetNodes, showNodes} from './nodes.js';
import {offerSessionActions} from './sessions.js';
import {get, Sources} from './sources.js';
import {hasRole} from './survey.js';
import {showTimeline} from './timeline.js';

const SURVEY_INTERVAL_MS = 1000;
const BOOK_INTERVAL_MS = 500;
/** A survey waits up to 0.9 s for a silent node, so one that is this late is not just slow. */
const STALE_MS = 3000;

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
  } else {
    showUnknown();
  }
}

function showUnknown() {
  forgetNodes(`No node has answered for ${Math.round((performance.now() - surveyedAt) / 1000)} s`);
  showNoTraffic();
}

function showAddresses(others) {
  byId('addresses').replaceChildren(...others.map(({name, url}) =>
    Object.assign(document.createElement('a'), {href: `${url}/`, textContent: `${name} (${new URL(url).host})`})));
}

offerSessionActions();
offerBooks();
every(SURVEY_INTERVAL_MS, async () => performance.now() - surveyedAt > STALE_MS && showUnknown());
let nodes;
while (!(nodes = await get('/view/sources'))) {
  await pause(SURVEY_INTERVAL_MS);
}
// Through a tunnel or a proxy, the page's own address may be the only one within reach.
const own = {name: location.host, url: ''};
const tunnelled = !nodes.some(node => node.url === location.origin.replace('//localhost:', '//127.0.0.1:'));
showAddresses(nodes.filter(node => node.url !== location.origin));
const surveyors = new Sources(tunnelled ? [own] : nodes);
const marketData = new Sources(tunnelled ? [own] : nodes.filter(node => hasRole(node, 'marketdata')));
every(SURVEY_INTERVAL_MS, () => showCluster(surveyors));
every(BOOK_INTERVAL_MS, () => showBook(marketData));
