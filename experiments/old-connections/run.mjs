// Stock ccxt programs live through a restore. It counts how often each is told of the loss. See README.md.
import { execFile } from 'node:child_process';
import { mkdtempSync, readdirSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { setTimeout as sleep } from 'node:timers/promises';
import { pathToFileURL } from 'node:url';
import { promisify } from 'node:util';

const ccxt = (await import(pathToFileURL('testing/ccxt/node_modules/ccxt/js/ccxt.js'))).default;
const home = mkdtempSync(`${tmpdir()}/old-connections-`);
const meridian = async (line) => (await promisify(execFile)('./meridian', [...line.split(' '), '-c', `${home}/venue`])).stdout;
const url = /web +(\S+)/.exec(await meridian('up --nodes relay=1,matching=1,risk=1'))[1];
const newKey = async () => JSON.parse(await meridian('api-key create 11 --trade --json'));
const [busy, quiet, pooled] = [await newKey(), await newKey(), await newKey()];
const told = {};
let isRestored = false;

async function program(name, { key, secret }, { atOnce = 1, restsInTheOutage = false }) {
  const venue = new ccxt.bybit({ apiKey: key, secret, enableRateLimit: false, urls: { api: { public: url, private: url } } });
  told[name] = 0;
  const read = () => venue.privateGetV5AccountWalletBalance({}).catch((failure) => (told[name] += /10016/.test(failure.message)));
  await read();
  for (; ; await sleep(1000)) if (isRestored || !restsInTheOutage) await Promise.all(Array.from({ length: atOnce }, read));
}

for (const name of ['first', 'second']) {
  program(`${name} of a key, which polls`, busy, {});
  program(`${name} of a key, which rests`, quiet, { restsInTheOutage: true });
}
program('alone, with eight reads at once', pooled, { atOnce: 8 });
await sleep(5000);
await meridian(`backup --to ${home}/place`);
for (const node of JSON.parse(await meridian('status --json'))) process.kill(node.pid, 'SIGKILL');
await sleep(2000);
readdirSync(`${home}/venue`).filter((name) => /-\d$/.test(name)).forEach((name) => rmSync(`${home}/venue/${name}`, { recursive: true }));
await meridian(`restore --from ${home}/place`);
await meridian('up');
isRestored = true;
await sleep(25_000);
console.log(told);
await meridian('down');
rmSync(home, { recursive: true });
process.exit();
