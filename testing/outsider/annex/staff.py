"""The annex's back office: an operator whose roles keep changing, and a family of accounts that moves money about."""

from __future__ import annotations

import random

from codec import Message
from market import CASH, FAMILY, MAKERS, STAFF, TRADERS, account_of
from wire import Session

TIERS = 3


class Administrator(Session):
    def work(self) -> None:
        self.send({"is": "SetRoles", "sessionId": STAFF, "roles": random.randrange(32)})


class Staff(Session):
    """Tries the requests of every role. Those that would disturb the run are faulty, so they fail a later check if they are permitted."""

    def work(self) -> None:
        transfer = {"accountId": random.choice(FAMILY), "assetId": CASH, "amount": random.randint(1, 1000), "reference": 2 * 10**15 + self.next_id}
        taker = random.randint(0, 7)
        requests: list[Message] = [
            {"is": "Deposit"} | transfer,
            {"is": "Withdraw"} | transfer,
            {"is": "Withdraw"} | transfer | {"accountId": 0, "amount": 0},
            {"is": "SetFeeTier", "tier": random.randint(1, TIERS), "spotMakerBps": random.randint(-6, taker), "spotTakerBps": taker, "perpetualMakerBps": -1},
            {"is": "SetAccountTier", "accountId": account_of(random.choice([*TRADERS, *MAKERS])), "tier": random.randint(0, TIERS)},
            {"is": "FreezeWithdrawals", "accountId": random.choice(FAMILY), "frozen": random.choice(["Yes", "No", "No", "No"])},
            {"is": "SetInstrumentStatus", "instrumentId": 0, "status": random.choice(["Halted", "Delisted"])},
            {"is": "SetWitness", "nodeId": 0},
            {"is": "SetRoles", "sessionId": STAFF, "roles": 0}]
        self.send(random.choice(requests))


class Relative(Session):
    def work(self) -> None:
        source, target = random.sample(FAMILY, 2) if random.randrange(10) else random.sample([self.session, TRADERS[0]], 2)
        self.send({"is": "MoveFunds", "fromAccountId": source, "toAccountId": target, "assetId": CASH, "amount": random.randint(1, 1000)})
