// The figures that a bot reads of its positions and fills, and a balancer of the server.
import assert from 'node:assert/strict';
import { newTrader, place, play } from './scenes.js';
import { eventually, meridian, patiently, url } from './venue.js';

const PERPETUAL = 'BTC/USD:USD';
const position = (client) => patiently(() => client.fetchPosition(PERPETUAL));

async function openOrdersDoNotMoveALiquidationPrice() {
  for (const [account, mode] of [[701, 'isolated'], [702, 'cross']]) {
    const trader = await newTrader(account);
    await meridian(`withdraw ${account} 999700 USD --reference most-of-${account}`);
    await patiently(() => trader.setMarginMode(mode, PERPETUAL));
    await place(trader, PERPETUAL, 'buy', 0.01, 60_100);
    const alone = await position(trader);
    await place(trader, PERPETUAL, 'buy', 0.03, 59_000);
    const withBids = await position(trader);

    const moved = (withBids.liquidationPrice ?? 0) - alone.liquidationPrice;
    assert.ok(alone.liquidationPrice < alone.markPrice);
    assert.ok(mode === 'cross' ? Math.abs(moved) < 1 : moved < 1, `${mode}: ${moved}`);
  }
}

async function aReversalChargesItsCloseOnlyThatPartOfItsFee() {
  const [trader, maker] = [await newTrader(703), await newTrader(704)];
  await place(trader, PERPETUAL, 'buy', 0.01, 60_100);
  await place(maker, PERPETUAL, 'buy', 0.04, 60_000);
  await place(trader, PERPETUAL, 'sell', 0.04, 60_000);

  const fill = (await patiently(() => trader.fetchMyTrades(PERPETUAL))).at(-1);
  const [close] = await patiently(() => trader.fetchPositionsHistory([PERPETUAL]));
  assert.ok(fill.amount === 0.04 && fill.fee.cost > 0);
  assert.ok(Math.abs(close.info.closeFee - fill.fee.cost / 4) < 1e-6, close.info.closeFee);
}

async function aBalancerMayAskByAnyMethodThatChangesNothing() {
  for (const method of ['GET', 'HEAD', 'OPTIONS', 'GET']) await eventually(async () => assert.equal((await fetch(`${url}/health`, { method })).status, 200));
}

await play(openOrdersDoNotMoveALiquidationPrice, aReversalChargesItsCloseOnlyThatPartOfItsFee, aBalancerMayAskByAnyMethodThatChangesNothing);
