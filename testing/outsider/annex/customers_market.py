"""The books, accounts and sessions of the annex's customers, who use what cluster version 6 has added. An account has the ID of its first session."""

from __future__ import annotations

import hashlib

import market
from codec import Message
from market import CASH, COIN, MARGIN, MID, PASSWORD

PERPETUALS, SHOP = (506, 507), 508
BOOKS = *PERPETUALS, SHOP
INITIAL_BPS, MAINTENANCE_BPS, MULTIPLIER = 500, 250, 100
# The fees on SHOP, in hundredths of a basis point.
FEES = {"Maker": 125, "Taker": 450}
PRICE_FEEDS, DEALER, FUND = (20_101, 20_103, 20_105), 20_102, 20_104
FIRMS, SPECULATORS = (20_106, 20_108), range(20_110, 20_126, 2)
REPEATERS, SUB_ACCOUNT = (20_140, 20_141), 20_142
SHOPPERS, HOLDING_ACCOUNT = range(20_150, 20_158, 2), 20_160
# The back office's servers, with the session that the clerks use at each.
OFFICES = (7710, 20_170), (7711, 20_171)
STAKE = 3_000_000


def opening() -> list[Message]:
    def session(number: int, kind: str, account: int = 0) -> Message:
        credential = bytes(16) + hashlib.sha256(bytes(16) + PASSWORD.encode()).digest()
        return {"is": "OpenSession", "sessionId": number, "kind": kind, "accountId": account, "burst": 1, "credential": credential.decode("latin-1")}

    requests = [*(session(number, "Operator") for _, number in OFFICES), *(session(feed, "PriceFeed") for feed in PRICE_FEEDS)]
    listing = {"is": "ListInstrument", "baseAssetId": COIN, "priceDecimals": 2, "quantityDecimals": 2, "referencePrice": MID}
    perpetual = market.terms(market.PERPETUAL) | {"kind": "Perpetual", "quoteAssetId": MARGIN, "indexTimeoutMillis": 3000, "liquidationFeeBps": 50,
                                                  "feeds": list(PRICE_FEEDS)}
    requests += [listing | perpetual | {"instrumentId": book, "symbol": f"LEVER{book}-PERP"} for book in PERPETUALS]
    requests.append(listing | market.terms(SHOP) | {"kind": "Spot", "quoteAssetId": CASH, "symbol": "SHOP", "feeds": list(PRICE_FEEDS),
                                                    "makerFeeDiscount": 75, "takerFeeDiscount": 50})
    for account in DEALER, FUND, *FIRMS, *SPECULATORS, REPEATERS[0], *SHOPPERS, HOLDING_ACCOUNT:
        requests += [{"is": "OpenAccount", "accountId": account, "maxOpenOrders": 10_000}, session(account, "Trader", account)]
    requests += [session(REPEATERS[1], "Trader", REPEATERS[0]), {"is": "OpenSubAccount", "accountId": SUB_ACCOUNT, "parentId": REPEATERS[0]},
                 {"is": "BlockAccount", "accountId": HOLDING_ACCOUNT, "blocked": "Yes"}]
    deposits = [(account, MARGIN) for account in (DEALER, *FIRMS)] + [(account, asset) for account in (0, DEALER, REPEATERS[0]) for asset in (CASH, COIN)]
    return requests + [{"is": "Deposit", "accountId": account, "assetId": asset, "amount": 10**12, "reference": 3 * 10**15 + 1000 * account + asset}
                       for account, asset in deposits]
