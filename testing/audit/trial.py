"""One run: form a cluster, trade through the faults, drain, and collect the venue's own account of what happened."""

import asyncio
import random
import time

import wire
from clients import INSTRUMENTS, REFERENCE_PRICE, ClearingFirm, Session, Subscriber, Trader
from cluster import Cluster, Stuck, await_that, build
from compact_faults import CompactFaults
from faults import Faults
from record import Recorder

OPERATOR, CLEARING, IDLE, FIRST_TRADER = 1, 3, 100, 101
USD, COIN = 1, 2
SPOT, PERPETUAL = 1, 2
STANDBY_CLEARING = 99
TRADER_KIND, CLEARING_KIND = 1, 4
FAULTS = {"compact": CompactFaults, "spread": Faults}
RUSH_REQUESTS = 30_000


class Trial:
    def __init__(self, directory, options):
        self.directory, self.rate, self.chance = directory, options.rate, random.Random(options.seed)
        self.session_ids = range(FIRST_TRADER, FIRST_TRADER + options.sessions)
        self.recorder = Recorder(directory / "record")
        self.recorder.note("layout", name=options.layout)
        self.cluster = Cluster(build(), directory / "cluster", self.recorder, options.layout, options.base_port)
        self.faults = FAULTS[options.layout](self.cluster, self.activate, self.rush, directory)
        self.traders, self.readers = [], []

    def run(self):
        try:
            self.cluster.form()
            asyncio.run(self.trade())
            self.cluster.command(self.directory / "replay.txt", "replay", "--from", 1, "--outputs").wait()
        finally:
            self.recorder.file.close()
            self.cluster.stop()
        for command in [self.cluster.command(self.directory / f"{node.name}.txt", "replay", "--files", node.directory / "stream")
                        for node in self.cluster.of("sequencer")]:
            command.wait()

    async def trade(self):
        self.loop = asyncio.get_running_loop()
        self.loop.set_exception_handler(lambda _, context: self.recorder.note("stuck", why=repr(context)))
        gateways = self.cluster.of("orders")
        self.operator = Session(self.recorder, gateways, OPERATOR)
        self.open_the_venue()
        await self.until("the venue to open", lambda: len(self.operator.pending))
        self.traders = [Trader(self.recorder, gateways, session, self.chance) for session in self.session_ids]
        self.readers = [ClearingFirm(self.recorder, self.cluster.of("clearing"), CLEARING)]
        self.readers += [Subscriber(self.recorder, self.cluster.of("feeds"), FIRST_TRADER + n, n) for n in (0, 1)]
        self.wait_at_the_door()
        await self.until("the logins", lambda: sum(not trader.live for trader in self.traders))
        load = asyncio.create_task(self.offer_load())
        try:
            await asyncio.to_thread(self.faults.run)
            load.cancel()
            await self.drain()
        except (Stuck, OSError) as stuck:
            self.recorder.note("stuck", why=str(stuck))

    def open_the_venue(self):
        submit = self.operator.submit
        submit(wire.ListAsset, USD, 6, b"USD")
        submit(wire.ListAsset, COIN, 8, b"COIN")
        for instrument in INSTRUMENTS:
            kind, base = (PERPETUAL, 0) if instrument == INSTRUMENTS[-1] else (SPOT, COIN)
            submit(wire.ListInstrument, instrument, kind, b"BOOK-%d" % instrument, base, USD, 2, 4, 1, 1, 10**7, 10**7,
                   0, 10**14, REFERENCE_PRICE, 5000, 1, 2, 1000, 500, 50, 3600, 3_600_000, 250, 10**6, 10**9, 10**6,
                   0, b"", 0, 1)
        submit(wire.OpenSession, CLEARING, CLEARING_KIND, 0, 0, 0, 1, wire.credential(CLEARING), 0)
        submit(wire.OpenClearingSession, STANDBY_CLEARING, CLEARING, b"AUDIT", wire.credential(STANDBY_CLEARING))
        for session in self.session_ids:
            submit(wire.OpenAccount, session, CLEARING, 10_000, 10_000)
            submit(wire.OpenSession, session, TRADER_KIND, session, session % 10 == 0, 0, 1, wire.credential(session), 0)
            submit(wire.Deposit, session, USD, 10**13, 2 * session)
            submit(wire.Deposit, session, COIN, 10**13, 2 * session + 1)
        submit(wire.OpenSession, IDLE, TRADER_KIND, FIRST_TRADER, 0, 0, 1, wire.credential(IDLE), 0)

    def wait_at_the_door(self):
        """Clients that know only one front end each, and so log in as soon as it has restarted."""
        orders, feeds, clearing = ([node] for node in self.cluster.named("orders-1 feeds-1 clearing-1"))
        self.idle_session = Session(self.recorder, orders, IDLE)
        self.readers += [Subscriber(self.recorder, feeds, IDLE, 0, ()), ClearingFirm(self.recorder, clearing, STANDBY_CLEARING)]

    async def offer_load(self):
        """By the clock, whether or not the venue answers."""
        start, offered = time.monotonic(), 0
        while True:
            asleep = time.monotonic()
            await asyncio.sleep(0.005)
            if (late := time.monotonic() - asleep) > 0.2:
                self.recorder.note("starved", seconds=late)
            while offered < (time.monotonic() - start) * self.rate:
                self.chance.choice(self.traders).trade()
                offered += 1

    def activate(self, rules):
        """Called from the faults' thread. Returns the number of the switch."""
        async def switch():
            self.operator.submit(wire.Activate, rules, b"")
            await self.until("the switch", lambda: len(self.operator.pending))
            return self.operator.last_outcome.sequence

        return asyncio.run_coroutine_threadsafe(switch(), self.loop).result()

    def rush(self):
        """Called from the faults' thread. Offers many requests on top of the usual ones, as fast as it can."""
        async def offer():
            for offered in range(RUSH_REQUESTS):
                self.chance.choice(self.traders).trade()
                if offered % 100 == 0:
                    await asyncio.sleep(0)

        asyncio.run_coroutine_threadsafe(offer(), self.loop).result()

    async def drain(self):
        await self.until("every outcome", lambda: sum(len(trader.pending) for trader in self.traders))
        last = max(trader.last_outcome.sequence for trader in self.traders)
        self.recorder.note("drained", sequence=last)
        # History must still read the same, from nodes that have all been restarted since they made it.
        for trader in self.traders[1:20]:
            trader.move(rewind=trader.next_response)
        self.readers.append(Subscriber(self.recorder, self.cluster.of("feeds"), FIRST_TRADER + 2, 0, INSTRUMENTS[:1]))
        hashes = self.cluster.command(self.directory / "hashes-final.txt", "hashes", "--at", last, "--replay")
        progress = None
        while progress != (progress := [reader.progress() for reader in self.readers]):
            await asyncio.sleep(2)
        await asyncio.to_thread(hashes.wait)
        await asyncio.to_thread(self.cluster.await_ready)

    @staticmethod
    async def until(what, obstacle):
        await asyncio.to_thread(await_that, what, obstacle)
