// The calls on which trading bots depend, as the released ccxt makes them.
import assert from 'node:assert/strict';
import { newSpot, newTrader, place, play } from './scenes.js';
import { eventually, meridian, patiently, url } from './venue.js';

const [SPOT, PERPETUAL] = ['BTC/USD', 'BTC/USD:USD'];

/** A perpetual at 100 that nobody else trades on, and whose mark the test sets. @param {string} coin @param {string} terms @param {...object} clients */
async function newPerpetual(coin, terms, ...clients) {
  await meridian(`list-instrument ${coin}-PERP --price 100 --tick 0.01 --lot 1 --index-timeout-ms 600000 ${terms}`);
  const symbol = `${coin}/USD:USD`;
  for (const client of clients) await eventually(async () => assert.ok((await client.loadMarkets(true))[symbol]));
  await meridian(`mark ${coin}-PERP 100`);
  return symbol;
}

async function aBotLearnsItsLimitsFeesAndBalances() {
  const trader = await newTrader(171);
  const symbol = await newPerpetual('TIER', '--tier-quantity 10 --max-quantity 25 --taker-fee-bps 5.5', trader);
  const tiers = (await patiently(() => trader.fetchLeverageTiers()))[symbol];
  assert.deepEqual(
    tiers.map((tier) => [tier.maxNotional, tier.maxLeverage, tier.maintenanceMarginRate]),
    [[1000, 10, 0.05], [2000, 6.66, 0.075], [2500, 5, 0.1]],
  );

  await meridian('set-fee-tier 7 --maker-fee-bps -0.25 --taker-fee-bps 9');
  await meridian('set-account-tier 171 7');
  await eventually(async () => {
    const { maker, taker } = (await trader.fetchTradingFees())[symbol];
    assert.deepEqual([maker, taker], [-0.000025, 0.00055]);
  });

  await place(trader, PERPETUAL, 'buy', 0.01, 60_100, { position_idx: 0 });
  await patiently(() => trader.privatePostV5OrderCreate({ category: 'spot', symbol: 'BTC-USD', side: 'Buy', orderType: 'Market', qty: '0.001', marketUnit: 'baseCoin', price: '1' }));
  const { info, BTC } = await patiently(() => trader.fetchBalance());
  const usd = Object.fromEntries(Object.entries(info.result.list[0].coin[0]).map(([name, amount]) => [name, Math.round(amount * 1e6)]));
  assert.equal(BTC.total, 100.001);
  assert.ok(usd.totalPositionIM > usd.totalPositionMM && usd.totalPositionMM > 0);
  assert.equal(usd.walletBalance - usd.locked - usd.totalOrderIM - usd.totalPositionIM, usd.availableToWithdraw);
  assert.equal(usd.equity, usd.walletBalance + usd.unrealisedPnl);
  assert.equal(Number((await patiently(() => trader.privateGetV5AccountWithdrawal({ coinName: 'BTC,USD' }))).result.availableWithdrawal), 100.001);

  const { headers } = await fetch(`${url}/v5/market/time`);
  assert.ok(Number(headers.get('X-Bapi-Limit')) >= Number(headers.get('X-Bapi-Limit-Status') ?? NaN));
}

async function eachOrderOfABatchHasItsOwnOutcomeAndAReplayRepeatsNone() {
  const trader = await newTrader(172);
  const bid = (price, params = {}) => ({ symbol: SPOT, type: 'limit', side: 'buy', amount: 0.01, price, params });
  const prices = async () => (await patiently(() => trader.fetchOpenOrders(SPOT))).map(({ price }) => price).sort();
  await place(trader, SPOT, 'buy', 0.01, 58_000);

  const made = await trader.createOrders([bid(59_000), bid(1), bid(59_000), bid(59_100, { unheardOf: 1 })]);
  const copy = await fetch(trader.last_request_url, { method: 'POST', headers: trader.last_request_headers, body: trader.last_request_body });

  assert.deepEqual((await copy.json()).retExtInfo.list.map(({ code }) => code), [110072, 110094, 110072, 10001]);
  assert.deepEqual(await prices(), [58_000, 59_000, 59_000]);
  const ids = made.filter(({ status }) => status !== 'rejected').map(({ id }) => id);
  await trader.editOrders(ids.map((id, index) => ({ id, ...bid(58_500 + index) })));
  assert.deepEqual(await prices(), [58_000, 58_500, 58_501]);
  await trader.cancelOrders(ids, SPOT);
  assert.deepEqual(await prices(), [58_000]);
  await assert.rejects(trader.createOrders(Array(21).fill(bid(59_000))), /1 to 20/);

  await patiently(() => trader.cancelAllOrdersAfter(1000));
  await eventually(async () => assert.deepEqual(await prices(), []));
}

async function aResentBatchCallsNoAcceptedOrderRejected() {
  const trader = await newTrader(178);
  const bid = (clientOrderId, price, type = 'limit') => ({ symbol: PERPETUAL, type, side: 'buy', amount: 0.01, price, params: { clientOrderId } });
  const send = (...bids) => patiently(() => trader.createOrders(bids));
  const batch = [bid('rests', 59_000), bid('fills', 60_100), bid('takes', undefined, 'market'), bid('wrong', 1), bid('rests', 59_000)];
  const outcomes = (orders) => orders.map(({ id, status, clientOrderId }) => `${clientOrderId} ${status === 'rejected' ? status : id}`).sort();

  const first = outcomes(await send(...batch));

  assert.deepEqual(first.filter((outcome) => outcome.endsWith('rejected')), ['rests rejected', 'wrong rejected']);
  assert.deepEqual(outcomes(await send(...batch)), first);
  assert.deepEqual((await send(bid('rests', 58_000))).map(({ info }) => Number(info.code)), [110072]);

  const exit = (clientOrderId, amount, price, params) => ({ symbol: PERPETUAL, type: price ? 'limit' : 'market', side: 'sell', amount, price, params: { clientOrderId, reduceOnly: true, ...params } });
  const codes = async (...orders) => (await send(...orders)).map(({ info }) => Number(info.code ?? 0));
  const exits = [exit('exit', 0.005, 61_000), exit('close', 0.005), exit('guard', 0.005, undefined, { triggerPrice: 50_000, triggerDirection: 'below' })];
  assert.deepEqual([await codes(...exits), await codes(...exits)], [[0, 0, 0], [0, 0, 0]]);
  const others = [exit('exit', 0.01, 61_000), { ...exits[2], params: { ...exits[2].params, clientOrderId: 'close' } }, exit('guard', 0.005), { ...batch[0], params: { clientOrderId: 'rests', postOnly: true } }];
  assert.deepEqual(await codes(...others), [110072, 110072, 110072, 110072]);

  const guarded = (triggerPrice) => ({ ...bid('guarded', 58_000), params: { clientOrderId: 'guarded', stopLoss: { triggerPrice }, takeProfit: { triggerPrice: 70_000 } } });
  const byAmount = (cost) => ({ symbol: 'BTC/USD', type: 'market', side: 'buy', amount: cost, params: { clientOrderId: 'amount', cost } });
  assert.deepEqual([await codes(guarded(50_000)), await codes(byAmount(100))], [[0], [0]]);
  await patiently(() => trader.editOrder(undefined, PERPETUAL, 'limit', 'buy', 0.02, 58_500, { clientOrderId: 'rests' }));
  await patiently(() => trader.cancelOrder(undefined, PERPETUAL, { orderLinkId: 'guard' }));
  assert.deepEqual([await codes(batch[0], guarded(50_000), exits[2]), await codes(byAmount(100))], [[0, 0, 0], [0]]);
  assert.deepEqual([await codes(guarded(51_000)), await codes(byAmount(200))], [[110072], [110072]]);
}

async function fundingAndClosedProfitAreThoseOfTheLedger() {
  const [alice, bob] = [await newTrader(173), await newTrader(174)];
  const symbol = await newPerpetual('FUND', '--funding-interval-s 1 --impact-notional 100 --maker-fee-bps 0 --taker-fee-bps 0', alice, bob);
  const trade = async (side, amount, price) => {
    await place(bob, symbol, side === 'buy' ? 'sell' : 'buy', amount, price);
    await place(alice, symbol, side, amount, price);
  };
  await trade('buy', 1000, 100);
  await place(bob, symbol, 'buy', 200, 101);
  await place(bob, symbol, 'sell', 200, 103);
  await eventually(async () => {
    await meridian('mark FUND-PERP 100');
    // Interest alone gives less, and may have been paid before the position was opened.
    assert.ok((await alice.fetchFundingRateHistory(symbol)).some(({ fundingRate }) => fundingRate > 1e-8));
  });
  await patiently(() => bob.cancelAllOrders(symbol));
  await trade('sell', 400, 102);
  await trade('sell', 700, 100);

  const closes = await patiently(() => alice.fetchPositionsHistory([symbol]));
  assert.deepEqual(closes.map((close) => [close.side, close.contracts, close.entryPrice, close.lastPrice]).sort(), [['long', 400, 100, 102], ['long', 600, 100, 100]]);
  const page = (cursor) => patiently(() => alice.privateGetV5PositionClosedPnl({ category: 'linear', limit: 1, ...cursor }));
  const second = await page({ cursor: (await page()).result.nextPageCursor });
  assert.deepEqual(second.result.list.map(({ closedSize }) => closedSize), ['400']);

  const atoms = (rows, field) => rows.reduce((sum, { info }) => sum + Math.round(info[field] * 1e6), 0);
  const funding = await patiently(() => alice.fetchFundingHistory(symbol));
  const entries = await patiently(() => alice.fetchLedger(undefined, undefined, undefined, { type: 'SETTLEMENT' }));
  const ledger = await patiently(() => alice.fetchLedger());
  assert.ok(funding.some(({ info }) => info.execQty === '1000' && info.execFee > 0), JSON.stringify(funding));
  assert.equal(-atoms(funding, 'execFee'), atoms(ledger.filter(({ info }) => info.type === 'SETTLEMENT'), 'change'));
  assert.equal(-atoms(funding, 'execFee'), atoms(entries, 'funding'));
  assert.equal(atoms(closes, 'closedPnl'), 800e6 - atoms(funding, 'execFee'));
}

async function streamedCandlesAreThoseThatCanBeFetched() {
  const [seller, buyer] = [await newTrader(175), await newTrader(176)];
  const symbol = await newSpot('WICK', 175, seller, buyer);
  buyer.urls.api.ws.public = { spot: `${url.replace('http', 'ws')}/v5/public/spot` };
  const trade = async (amount, price) => {
    await place(seller, symbol, 'sell', amount, price);
    await place(buyer, symbol, 'buy', amount, price);
  };
  const streamed = () => [...buyer.ohlcvs[symbol]['1M']].map((candle) => [...candle]);
  await trade(2, 10);
  await eventually(() => buyer.watchOHLCV(symbol, '1M'));
  await trade(3, 10.5);
  await trade(4, 9.9);

  await eventually(async () => assert.deepEqual(streamed(), await buyer.fetchOHLCV(symbol, '1M')));
  await eventually(() => assert.deepEqual(streamed()[0].slice(1), [10, 10.5, 9.9, 9.9, 9]));
}

async function candlesOfTheMarkNeedNoTrade() {
  const trader = await newTrader(177);
  const symbol = await newPerpetual('MARK', '--index-step-bps 500', trader);
  for (const price of [102, 99, 101]) await meridian(`mark MARK-PERP ${price}`);

  await eventually(async () => assert.deepEqual((await trader.fetchMarkOHLCV(symbol, '1M')).map((candle) => candle.slice(1, 5)), [[100, 102, 99, 101]]));
  assert.deepEqual(await patiently(() => trader.fetchOHLCV(symbol, '1M')), []);
}

await play(
  candlesOfTheMarkNeedNoTrade,
  aBotLearnsItsLimitsFeesAndBalances,
  eachOrderOfABatchHasItsOwnOutcomeAndAReplayRepeatsNone,
  aResentBatchCallsNoAcceptedOrderRejected,
  fundingAndClosedProfitAreThoseOfTheLedger,
  streamedCandlesAreThoseThatCanBeFetched,
);
