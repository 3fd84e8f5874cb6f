"""SoupBinTCP and SBE, as docs/protocol.md and market-data.md describe them."""

import hashlib
import os
import struct
from collections import namedtuple

SCHEMA_ID, SCHEMA_VERSION = 7, 2
HEADER = struct.Struct("<4H")
BY_TEMPLATE, BY_NAME = {}, {}


def enumeration(names, first=1):
    return {name: value for value, name in enumerate(names.split(), first)}


FLAG = enumeration("No Yes", 0)
REJECT = enumeration("""UnknownRequest Malformed NotPermitted FeatureNotActive InvalidField DeadlinePassed RateLimit
    AccountBlocked UnknownInstrument InstrumentNotOpen InvalidPrice InvalidQuantity NotionalTooSmall NotionalTooLarge
    OutsidePriceBand TooManyOpenOrders InsufficientFunds InsufficientMargin PositionLimit WouldNotReduce StaleIndex
    WouldTake WouldNotFill UnknownOrder InvalidDisplayQuantity TooManyIcebergs UnknownAsset UnknownAccount
    UnknownSession AlreadyExists SupplyLimit ReplicaLacksRules OpenInterestLimit SuspectIndex DuplicateReference
    DuplicateSymbol SessionDisabled LoginEnded VenueFull VenueShortfall CancelUnfinished Overloaded""")
REJECT |= enumeration("NoPriceQuorum NoRiskReplica TooFewFeeds UndeclaredFeed QuorumAlive", 51)
REJECT |= enumeration("VenueRestarted", 101)
CANCEL = enumeration("""Requested MassCancel Disconnected Unfilled SelfTrade MatchLimit ReduceOnly AccountBlocked
    Liquidation Deleveraging Delisted RulesChanged MarkMoved SessionDisabled""")
ENUMERATIONS = {
    "side": enumeration("Buy Sell"),
    "orderType": enumeration("Limit Market"),
    "timeInForce": enumeration("GoodTillCancel ImmediateOrCancel FillOrKill PostOnly"),
    "selfTradeRule": enumeration("CancelResting CancelIncoming CancelBoth", 0),
    "liquidity": enumeration("Maker Taker Liquidation Deleveraging Settlement"),
    "status": enumeration("Open CancelOnly Halted Delisted"),
    "reduceOnly": FLAG,
    "keptPlace": FLAG,
}


def message(template, name, fields, **enumerations):
    """Declares a message. A field is `name:struct code`, and an i64 if it has no code."""
    names, codes = zip(*((field + ":q").split(":")[:2] for field in fields.split()))
    kind = namedtuple(name, names)
    kind.template, kind.block = template, struct.Struct("<" + "".join(codes))
    known = ENUMERATIONS | enumerations
    kind.readers = [known[field].__getitem__ if field in known else int for field in names]
    BY_TEMPLATE[template] = BY_NAME[name] = kind
    return kind


NewOrder = message(1, "NewOrder", """clientOrderId deadline instrumentId:h side:B orderType:B timeInForce:B
    selfTradeRule:B reduceOnly:B price quantity displayQuantity""")
CancelOrder = message(2, "CancelOrder", "clientOrderId orderRef")
ReplaceOrder = message(3, "ReplaceOrder", "clientOrderId deadline orderRef price quantity")
Shed = message(5, "Shed", "clientOrderId")
ListAsset = message(20, "ListAsset", "clientOrderId assetId:h decimals:B symbol:16s")
ListInstrument = message(21, "ListInstrument", """clientOrderId instrumentId:h kind:B symbol:16s baseAssetId:h
    quoteAssetId:h priceDecimals:B quantityDecimals:B tickSize lotSize maxPrice maxQuantity minNotional maxNotional
    referencePrice bandBps:h makerFeeBps:h takerFeeBps:h initialMarginBps:h maintenanceMarginBps:h liquidationFeeBps:h
    fundingIntervalSeconds:i indexTimeoutMillis:i indexStepBps:h tierQuantity maxOpenInterest impactNotional
    observedAt feeds:28s quorum:B allowFewerFeeds:B""")
OpenClearingSession = message(36, "OpenClearingSession", "clientOrderId sessionId:i firmId:i senderCompId:64s credential:48s")
OpenAccount = message(22, "OpenAccount", "clientOrderId accountId:i clearingSessionId:i maxOpenOrders:i maxIcebergs:i")
OpenSession = message(23, "OpenSession", """clientOrderId sessionId:i kind:B accountId:i cancelOnDisconnect:B
    ordersPerSecond:i burst:i credential:48s firmBps:h""")
Deposit = message(25, "Deposit", "clientOrderId accountId:i assetId:h amount reference")
Activate = message(30, "Activate", "clientOrderId rules:B books:128s")
TRADING = (NewOrder, CancelOrder, ReplaceOrder)

RESPONSE = "sequence time clientOrderId "
LoggedIn = message(100, "LoggedIn", RESPONSE + "nextClientOrderId accountId:i epoch:i token")
LoggedOut = message(101, "LoggedOut", RESPONSE + "epoch:i")
Rejected = message(102, "Rejected", RESPONSE + "reason:B detail", reason=REJECT)
OrderAccepted = message(103, "OrderAccepted", RESPONSE + "instrumentId:h side:B price quantity")
OrderFilled = message(104, "OrderFilled", RESPONSE + """orderRef executionId instrumentId:h side:B liquidity:B price
    quantity openQuantity fee""")
OrderCancelled = message(105, "OrderCancelled", RESPONSE + "orderRef quantity reason:B", reason=CANCEL)
OrderReplaced = message(106, "OrderReplaced", RESPONSE + "orderRef price quantity openQuantity keptPlace:B")
Done = message(108, "Done", RESPONSE)
CAUSE = enumeration("Statement Deposit Withdrawal LiquidationPenalty InsurancePayment")
BalanceChanged = message(112, "BalanceChanged", RESPONSE + "assetId:h cause:B isCopy:B amount balance reference", cause=CAUSE, isCopy=FLAG)
StatementStart = message(114, "StatementStart", RESPONSE + "balances:h positions:h")

FEED = "sequence time instrumentId:h number "
BOOK = FEED + "orderId side:B price quantity levelQuantity "
InstrumentUpdate = message(150, "InstrumentUpdate", FEED + "status:B rules:B indexPrice markPrice fundingIndex")
BookOrderAdded = message(151, "BookOrderAdded", BOOK)
BookOrderReduced = message(152, "BookOrderReduced", BOOK)
BookTrade = message(153, "BookTrade", BOOK + "executionId")
Subscribe = message(200, "Subscribe", "instrumentId:h view:B fromNumber")
Subscribed = message(210, "Subscribed", "instrumentId:h view:B fromNumber")
SubscriptionRefused = message(211, "SubscriptionRefused", "instrumentId:h reason:B oldestNumber")
FEED_MESSAGES = (InstrumentUpdate, BookOrderAdded, BookOrderReduced, BookTrade)

# These two never travel as SBE. They are here to read `meridian replay`.
ClearingFill = message(180, "ClearingFill", """sequence time executionId accountId sessionId orderId orderRef
    instrumentId side liquidity price quantity openQuantity filledQuantity filledValue fee sinceLastReport
    reportNumber""")
ClearingBalanceChanged = message(186, "ClearingBalanceChanged", "sequence time accountId assetId cause amount balance", cause=CAUSE)
ClearingNumberReserved = message(181, "ClearingNumberReserved", "sequence time token sinceLastReport reportNumber")
ClearingLogonAnswered = message(182, "ClearingLogonAnswered", "sequence time token sinceLastReport reportNumber")


def encode(value):
    return HEADER.pack(value.block.size, value.template, SCHEMA_ID, SCHEMA_VERSION) + value.block.pack(*value)


def decode(data):
    length, template, schema, _ = HEADER.unpack_from(data)
    if schema != SCHEMA_ID or length != len(data) - HEADER.size or template not in BY_TEMPLATE:
        raise ValueError(f"not a message of the schema: {data.hex()}")
    kind = BY_TEMPLATE[template]
    return kind._make(kind.block.unpack_from(data, HEADER.size))


def same(one, other):
    """Named tuples of different types compare equal if their values do."""
    return type(one) is type(other) and one == other


def password(session):
    return f"pw{session}"


def credential(session):
    salt = os.urandom(16)
    return salt + hashlib.sha256(salt + password(session).encode()).digest()


def soup(kind, payload=b""):
    return (len(payload) + 1).to_bytes(2, "big") + kind + payload


def soup_login(session, first_wanted):
    return soup(b"L", f"{session:<6}{password(session):<10}{'':>10}{first_wanted:>20}".encode())


def split_soup(data):
    """Returns the whole packets, each without its length, and the bytes that remain."""
    packets, at = [], 0
    while len(data) - at >= 2 and (end := at + 2 + (data[at] << 8 | data[at + 1])) <= len(data):
        packets.append(data[at + 2:end])
        at = end
    return packets, data[at:]
