// Like orders that are signed in one millisecond are one request, as docs/web.md says. Their sender must be able to tell, and to make both.
import assert from 'node:assert/strict';
import { newTrader, play } from './scenes.js';

await play(async function likeOrdersMakeOneOrderForEachAcceptance() {
  const [trader, now] = [await newTrader(551), Date.now()];
  trader.nonce = () => now;
  trader.options.recvWindow = 60_000;
  const bid = (params) => trader.createOrder('BTC/USD', 'limit', 'buy', 0.01, 59_000, params);

  const answers = await Promise.allSettled([bid(), bid()]);
  const accepted = answers.filter((answer) => answer.value).map((answer) => answer.value.id);
  assert.equal(accepted.length, 1);
  assert.match(answers.find((answer) => answer.reason).reason.message, new RegExp(`110072.*${accepted[0]}`));

  for (const clientOrderId of ['first', 'second']) accepted.push((await bid({ clientOrderId })).id);
  trader.nonce = () => now + 1;
  accepted.push((await bid()).id);
  assert.deepEqual((await trader.fetchOpenOrders('BTC/USD')).map((order) => order.id).sort(), accepted.sort());
});
