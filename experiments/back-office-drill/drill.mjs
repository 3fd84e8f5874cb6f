// Drives the back office with a client that is made from its OpenAPI description, while processes are killed.
import assert from 'node:assert/strict';
import { execFile, spawn } from 'node:child_process';
import { once } from 'node:events';
import fs from 'node:fs';
import { createRequire } from 'node:module';
import { setTimeout as sleep } from 'node:timers/promises';
import { promisify } from 'node:util';

const require = createRequire(process.cwd() + '/');
const Swagger = require('swagger-client');
const Parser = require('@apidevtools/swagger-parser');
const Ajv = require('ajv');
const ccxt = require('ccxt');
const { MERIDIAN, MERIDIAN_CLUSTER: HOME } = process.env;
const meridian = async line => (await promisify(execFile)(MERIDIAN, line.split(' '))).stdout;
const password = id => fs.readFileSync(HOME + '/passwords', 'utf8').match(new RegExp(`^${id}=(.*)$`, 'm'))[1];
const atoms = text => BigInt(text.replace('.', ''));

const servers = [];
async function serve(index) {
  servers[index] = spawn(MERIDIAN, ['office', '--holding-account', '7', '--port', `${7710 + index}`], { stdio: ['ignore', 'pipe', 'inherit'] });
  await once(servers[index].stdout, 'data');
}
process.on('exit', () => servers.forEach(server => server.kill()));
await meridian('open-account 7');
await meridian('kill-switch 7');
for (const index of [0, 1]) {
  await meridian(`open-session ${40 + index} --kind operator --roles members,custody --orders-per-second 0`);
  await serve(index);
}
fs.writeFileSync('openapi.yaml', await (await fetch('http://127.0.0.1:7710/openapi.yaml')).text());
const description = await Parser.validate('openapi.yaml');
const operations = Object.fromEntries(Object.values(description.paths).flatMap(Object.values).map(o => [o.operationId, o]));
const ajv = new Ajv({ strict: false, validateFormats: false });
const clients = await Promise.all([0, 1].map(index => new Swagger({
  url: `http://127.0.0.1:${7710 + index}/openapi.yaml`,
  authorizations: { staff: { username: `${40 + index}`, password: password(40 + index) } },
})));

const seen = {};
async function call(operationId, parameters, requestBody) {
  for (;;) {
    const response = await clients[Math.random() < 0.5 ? 0 : 1].execute({ operationId, parameters, requestBody }).catch(e => e.response);
    const status = response?.status ?? 'no answer';
    seen[status] = (seen[status] ?? 0) + 1;
    assert.notEqual(status, 500);
    if (response && status !== 503 && status !== 429) {
      const { schema } = (operations[operationId].responses[status] ?? operations[operationId].responses.default).content['application/json'];
      assert(ajv.validate(schema, response.body), JSON.stringify([operationId, ajv.errors]));
      return { status, ...response.body };
    }
    await sleep(100);
  }
}
const key = name => ({ 'Idempotency-Key': name });
const usd = (account, amount) => ({ account, asset: 'USD', amount });
const twice = work => Promise.all([work(), work()]);
async function time(label, count, width, work) {
  const times = [];
  const start = performance.now();
  let next = 0;
  await Promise.all(Array.from({ length: width }, async () => {
    while (next < count) {
      const began = performance.now();
      assert((await work(`${label}-${width}-${next++}`)).status < 300);
      times.push(performance.now() - began);
    }
  }));
  times.sort((a, b) => a - b);
  console.log(`${label}, ${width} at once: ${Math.round(count * 1000 / (performance.now() - start))}/s, median ${times[count >> 1].toFixed(1)} ms`);
}

// A customer signs up, deposits, trades with leverage from ccxt, and is liquidated.
const trader = await call('openAccount', key('trader'), { rights: 'trade' });
await call('deposit', key('trader-in'), usd(trader.account, '1000'));
const web = 'http://127.0.0.1:7700';
const bot = new ccxt.bybit({ apiKey: trader.key, secret: trader.secret, urls: { api: { public: web, private: web } } });
await bot.createOrder('BTC/USD:USD', 'market', 'buy', 0.05);
console.log(JSON.stringify(await call('getAccount', { account: trader.account })));

for (const width of [1, 32]) {
  await time('deposit', 100 * width, width, name => call('deposit', key(name), usd(11, '1')));
  await time('sign-up', 50 + 10 * width, width, name => call('openAccount', key(name), {}));
  await time('hold', 50 + 10 * width, width, name => call('holdWithdrawal', key(name), usd(11, '0.01')));
}

const events = [];
let cursor;
async function readPage(limit, wait) {
  const page = await call('readEvents', { after: cursor, limit, wait });
  assert.equal(page.status, 200);
  events.push(...page.events);
  cursor = page.next;
}
let running = true;
const customers = [];
async function customer(name) {
  const [made, again] = await twice(() => call('openAccount', key(name), {}));
  assert(made.secret && made.secret === again.secret && made.account === again.account, JSON.stringify([made, again]));
  for (const answer of await twice(() => call('deposit', key(name + '-in'), usd(made.account, '100')))) assert(answer.status < 300, JSON.stringify(answer));
  for (const answer of await twice(() => call('holdWithdrawal', key(name), usd(made.account, '30')))) assert.equal(answer.state, 'held', JSON.stringify(answer));
  const decide = async operation => {
    for (let answer; ; await sleep(50)) if ((answer = await call(operation, { reference: name, ...key('x') })).status !== 404) return answer;
  };
  const late = work => sleep(Math.random() * 100).then(work);
  const [approval, cancel] = await Promise.all([late(() => decide('approveWithdrawal')), late(() => decide('cancelWithdrawal'))]);
  assert.deepEqual([approval.status, cancel.status].sort(), [200, 409], JSON.stringify([approval, cancel]));
  customers.push({ account: made.account, balance: approval.status === 200 ? '70.000000' : '100.000000' });
}
const work = [
  ...Array.from({ length: 8 }, async (_, lane) => { for (let n = 0; running; n++) await customer(`c-${lane}-x${n}`); }),
  (async () => { while (running) await readPage(50, 1); })(),
];

const rows = Array.from({ length: 100000 }, (_, n) => `deposit,12,0.01,USD,bulk-${n}\n`);
fs.writeFileSync('bulk.csv', 'kind,account,amount,asset,reference\n' + rows.join(''));
const loaded = meridian('load-transfers bulk.csv').catch(e => e.stdout + e.stderr);
async function kill(name) {
  console.log('killing', name, 'after', customers.length, 'customers');
  process.kill(JSON.parse(fs.readFileSync(`${HOME}/run/${name}.json`)).pid, 'SIGKILL');
  await sleep(3000);
}
const leader = (await meridian('status')).match(/(sequencer-\d).*leader/i)[1];
await sleep(2500);
await kill(leader);
await kill('frontend-1');
console.log('the load:', (await loaded).trim());
await kill('history-1');
for (const index of [0, 1]) {
  console.log('killing server', index, 'after', customers.length, 'customers');
  servers[index].kill('SIGKILL');
  await once(servers[index], 'exit');
  await serve(index);
  await sleep(2000);
}
await meridian('up');
await sleep(3000);
running = false;
await Promise.all(work);
console.log('the load again:', (await meridian('load-transfers bulk.csv')).trim());

// Its margin is raised until it is liquidated.
await call('holdWithdrawal', key('trader-out'), usd(trader.account, '600'));
for (const step of ['initial-margin-bps 4000', 'maintenance-margin-bps 1000', 'maintenance-margin-bps 2000']) await meridian('amend-instrument BTC-PERP --' + step);
await sleep(5000);

const last = await call('deposit', key('last'), usd(11, '1'));
while (!events.some((event, index) => index > events.length - 30000 && event.reference === last.reference)) await readPage(10000, 1);
const followed = events.splice(0);
cursor = undefined;
const began = performance.now();
while (events.length < followed.length) await readPage(10000, 1);
console.log(`read ${events.length} events again in ${Math.round(performance.now() - began)} ms`);
assert.deepEqual(events.slice(0, followed.length), followed);

const sums = new Map();
const add = (account, amount) => sums.set(account, (sums.get(account) ?? 0n) + amount);
const counts = {};
followed.forEach((event, index) => {
  const before = followed[index - 1] ?? { sequence: 0 };
  assert(event.sequence > before.sequence ? event.index === 0 : event.sequence === before.sequence && event.index === before.index + 1);
  counts[event.type] = (counts[event.type] ?? 0) + 1;
  if (event.asset !== 'USD') return;
  if (event.type === 'fill') add(event.account, atoms(event.proceeds) - atoms(event.funding) - atoms(event.fee));
  else add(event.to, atoms(event.amount)), add(event.from, -atoms(event.amount));
});
assert(counts.liquidation > 0);
assert.equal(new Set(customers.map(c => c.account)).size, customers.length);
assert.equal(followed.filter(event => event.reference?.startsWith('bulk-')).length, rows.length);
for (const { account, balance } of [...customers, { account: 7 }, { account: 11 }, { account: 12 }, { account: trader.account }]) {
  const held = (await call('getAccount', { account })).balances.find(b => b.asset === 'USD').balance;
  assert.equal(held, balance ?? held);
  assert.equal(sums.get(account), atoms(held), `account ${account}`);
}
console.log(customers.length, 'customers,', customers.filter(c => c.balance === '70.000000').length, 'approved;', counts, seen);
console.log(await meridian('reconcile'));
process.exit(0);
