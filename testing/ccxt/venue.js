// What the tests share. WebTest runs each with the web server's address, and then the command that starts another such server. It does
// whatever a line "meridian ..." on standard output asks, and answers with one line on standard input.
import { spawn } from 'node:child_process';
import { createInterface } from 'node:readline';
import { setTimeout as sleep } from 'node:timers/promises';
import ccxt from 'ccxt';

export const [url, ...webCommand] = process.argv.slice(2);
const answers = createInterface({ input: process.stdin })[Symbol.asyncIterator]();

/** @param {string} command @returns {Promise<string>} its output */
export async function meridian(command) {
  console.log(`meridian ${command}`);
  return (await answers.next()).value;
}

/** @template T @param {() => T | Promise<T>} check @returns {Promise<T>} */
export async function eventually(check) {
  for (const deadline = Date.now() + 60_000; ; await sleep(100)) {
    try {
      return await check();
    } catch (failure) {
      if (Date.now() > deadline) throw failure;
    }
  }
}

/** @param {number} account @param {'read' | 'trade'} rights @returns {Promise<{key: string, secret: string, password: string}>} */
export async function createKey(account, rights) {
  return JSON.parse(await meridian(`api-key create ${account} --${rights} --json`));
}

/** @param {{key: string, secret: string}} credentials @param {string} server */
export async function connect({ key, secret }, server = url) {
  const ws = `${server.replace('http', 'ws')}/v5`;
  const exchange = new ccxt.pro.bybit({
    apiKey: key,
    secret,
    urls: { api: { public: server, private: server, ws: { private: { contract: `${ws}/private`, trade: `${ws}/trade` } } } },
    rateLimit: 2,
  });
  await exchange.loadHttpProxyAgent(); // ccxt needs it for a WebSocket without TLS.
  return exchange;
}

/** @param {string[]} command @returns {Promise<{url: string, kill: () => void}>} */
export async function startWebServer(command = webCommand, probe = '/v5/market/time') {
  const server = spawn(command[0], command.slice(1), { stdio: ['ignore', 'pipe', 'inherit'] });
  const kill = () => server.kill('SIGKILL');
  process.on('exit', kill);
  const address = await new Promise((resolve) =>
    createInterface({ input: server.stdout }).on('line', (line) => (line.startsWith('Serving ') ? resolve(line.split(' ')[1]) : console.log(line))),
  );
  await eventually(async () => (await fetch(address + probe)).json());
  return { url: address, kill };
}

/** Sends again whatever fails for the moment, as a trading program does. */
export async function patiently(request) {
  const { failure, result } = await eventually(() =>
    request().then(
      (result) => ({ result }),
      (failure) => (failure instanceof ccxt.NetworkError ? Promise.reject(failure) : { failure }),
    ),
  );
  if (failure) throw failure;
  return result;
}

export async function ready(key, server) {
  const client = await connect(key, server);
  await eventually(() => Promise.all([client.loadMarkets(true), client.isUnifiedEnabled()]));
  return client;
}
