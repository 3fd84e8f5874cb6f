"""The annex's books, accounts and sessions, whose IDs lie beyond those of the main load."""

from __future__ import annotations

import hashlib

from codec import Message

SECOND = 10**9
PASSWORD = "outsider"
MARGIN, CASH, COIN = 1, 101, 102
MID, WALL, MOST_QUANTITY = 10_000, 10_500, 10**12
# Every order on TAGGED buys a quantity of its own, so the public feed shows how often each was entered. Only auctions trade on CALLED.
SPOT, PERPETUAL, CALLED, TAGGED, NARROW = BOOKS = 501, 502, 503, 504, 505
# The band of NARROW is less than its tick, so it has the least width.
NARROW_TICK, LEAST_BAND_TICKS = 10, 4
FOUNDER, OPERATOR, SELLER, WEB_SESSION = 20, 20_000, 20_002, 20_004
PRICE_FEEDS = 20_001, 20_003, 20_008
ADMINISTRATOR, STAFF, CUSTOMERS_ADMINISTRATOR = 20_005, 20_006, 20_007
# Two sessions in a row share an account, which has the even one's ID.
TRADERS, MAKERS, BIDDERS, TAGGERS = range(20_010, 20_016), range(20_020, 20_024), range(20_030, 20_034), range(20_040, 20_042)
WEB_ACCOUNTS, FIX_SESSIONS = range(20_050, 20_056, 2), range(20_060, 20_066, 2)
PARENT, CHILD = FAMILY = 20_070, 20_072
EDGERS = 20_080, 20_082
# The quantity of an order on TAGGED is its serial number times this, and less than this is ever filled of it in part.
SERIAL_STEP = 100
BINARY, WEB, FIX = KINDS_OF_CLIENT = range(3)


def account_of(session: int) -> int:
    return session & ~1


def book_set(*books: int) -> str:
    return sum(1 << book for book in books).to_bytes(128, "little").decode("latin-1")


def terms(book: int, tick: int = 1) -> Message:
    """The perpetual is free of fees, because the main load's checker accounts for all fees in the margin asset."""
    common = {"instrumentId": book, "tickSize": tick, "lotSize": 1, "maxPrice": 100_000, "maxQuantity": MOST_QUANTITY, "maxNotional": 10**17,
              "bandBps": 5000, "indexStepBps": 500}
    if book == NARROW:
        common |= {"tickSize": NARROW_TICK, "bandBps": 1}
    if book != PERPETUAL:
        return common | {"makerFeeBps": 2, "takerFeeBps": 5}
    return common | {"maxQuantity": 10**7, "initialMarginBps": 500, "maintenanceMarginBps": 250, "fundingIntervalSeconds": 28_800, "indexTimeoutMillis": 5000,
                     "tierQuantity": 10**7, "maxOpenInterest": 10**9, "impactNotional": 10**16}


def opening() -> list[Message]:
    def session(number: int, kind: str, account: int = 0) -> Message:
        credential = bytes(16) + hashlib.sha256(bytes(16) + PASSWORD.encode()).digest()
        return {"is": "OpenSession", "sessionId": number, "kind": kind, "accountId": account, "burst": 1, "credential": credential.decode("latin-1")}

    requests: list[Message] = [{"is": "ListAsset", "assetId": CASH, "decimals": 4, "symbol": "CASH"},
                               {"is": "ListAsset", "assetId": COIN, "decimals": 4, "symbol": "COIN"},
                               session(OPERATOR, "Operator"), *(session(feed, "PriceFeed") for feed in PRICE_FEEDS)]
    for book, symbol in zip(BOOKS, ["SPOT", "ANNEX-PERP", "CALLED", "TAGGED", "NARROW"]):
        listing = {"is": "ListInstrument", "kind": "Spot", "symbol": symbol, "baseAssetId": COIN, "quoteAssetId": CASH, "priceDecimals": 2,
                   "quantityDecimals": 2, "referencePrice": MID, "feeds": list(PRICE_FEEDS)} | terms(book)
        requests.append(listing | ({"kind": "Perpetual", "quoteAssetId": MARGIN} if book == PERPETUAL else {}))
    sessions = [SELLER, WEB_SESSION, *TRADERS, *MAKERS, *BIDDERS, *TAGGERS, *WEB_ACCOUNTS, *FIX_SESSIONS, *EDGERS]
    for account in sorted(set(map(account_of, sessions))):
        requests.append({"is": "OpenAccount", "accountId": account, "maxOpenOrders": 100_000})
        requests += [{"is": "Deposit", "accountId": account, "assetId": asset, "amount": 10**12 if asset == MARGIN else 10**16,
                      "reference": 10**15 + 1000 * account + asset} for asset in (MARGIN, CASH, COIN)]
    requests += [{"is": "OpenAccount", "accountId": PARENT, "maxOpenOrders": 1}, {"is": "OpenSubAccount", "accountId": CHILD, "parentId": PARENT},
                 session(ADMINISTRATOR, "Operator"), session(STAFF, "Operator"), session(CUSTOMERS_ADMINISTRATOR, "Operator")]
    return requests + [session(number, "Trader", account_of(number)) for number in [*sessions, *FAMILY]]
