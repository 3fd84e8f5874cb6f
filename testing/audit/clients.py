"""Clients that follow the documents' advice on failing over. They judge nothing: the record is judged afterwards."""

import asyncio
import time

import fix
import record
import wire

ORDER_LIFETIME_NANOS = 1_500_000_000
INSTRUMENTS = (1, 2, 3, 4)
REFERENCE_PRICE = 10_000


class Link(asyncio.Protocol):
    """One recorded connection."""

    def __init__(self, client, node):
        self.client, self.node, self.unread = client, node, b""

    def connection_made(self, transport):
        self.transport = transport
        self.id = self.client.recorder.opened(role=self.node.role, node=self.node.name, session=self.client.session)
        self.heard = self.spoke = time.monotonic()
        self.open = True

    def send(self, data):
        if self.open and not self.transport.is_closing():
            self.client.recorder.add(record.SENT, self.id, data)
            self.transport.write(data)
            self.spoke = time.monotonic()

    def data_received(self, data):
        self.client.recorder.add(record.RECEIVED, self.id, data)
        self.heard = time.monotonic()
        packets, self.unread = self.client.split(self.unread + data)
        for packet in packets:
            self.client.on_packet(packet)

    def close(self):
        """What was written stays in the kernel, for a frozen gateway to find when it wakes."""
        self.end()
        self.transport.close()

    def end(self):
        if self.open:
            self.client.resting_since = time.time_ns()
        self.open = False

    def note(self, what):
        self.client.recorder.note(what, node=self.node.name, session=self.client.session)

    def connection_lost(self, error):
        if self.open:
            self.note("closed_by_venue")
        self.end()


class Client:
    """Stays connected to one of several nodes, and goes to the next when that one closes or falls silent."""

    split = staticmethod(wire.split_soup)

    def __init__(self, recorder, nodes, session, first_node):
        self.recorder, self.nodes, self.session, self.turn = recorder, nodes, session, first_node
        self.link, self.silences, self.resting_since = None, 0, time.time_ns()
        self.task = asyncio.create_task(self.run())

    async def run(self):
        while True:
            for _ in self.nodes:
                await self.visit(self.nodes[self.turn % len(self.nodes)])
                self.turn += 1
            await asyncio.sleep(0.1)

    async def visit(self, node):
        self.recorder.note("rested", role=node.role, session=self.session, since=self.resting_since)
        try:
            _, link = await asyncio.get_running_loop().create_connection(
                lambda: Link(self, node), "127.0.0.1", node.service_port)
        except OSError:
            self.resting_since = time.time_ns()
            return
        self.link = link
        try:
            self.log_in()
            while link.open:
                await asyncio.sleep(0.05)
                if self.has_lost_patience():
                    self.silences += 1
                    link.note("gave_up")
                    break
                if time.monotonic() - link.spoke > 1:
                    self.heartbeat()
        finally:
            link.close()

    def heartbeat(self):
        self.link.send(wire.soup(b"R"))


class Session(Client):
    """An order-entry session. Odd ones resend straight after Login Accepted, and even ones after their LoggedIn."""

    def __init__(self, recorder, gateways, session):
        super().__init__(recorder, gateways, session, session)
        self.next_id, self.next_response, self.rewind = 1, 1, 0
        self.pending, self.live, self.owed_since, self.last_outcome = {}, False, 0, None

    def log_in(self):
        self.live, self.epoch, self.owed_since = False, None, time.monotonic()
        self.link.send(wire.soup_login(self.session, max(1, self.next_response - self.rewind)))

    def has_lost_patience(self):
        if self.live and not self.pending:
            return time.monotonic() - self.link.heard > 2.5
        return time.monotonic() - max(self.link.heard, self.owed_since) > (0.7 if self.silences < 2 else 1.4)

    def submit(self, kind, *fields):
        data = wire.encode(kind(self.next_id, *fields))
        self.recorder.add(record.INTENT, self.session, data)
        if self.live and not self.pending:
            self.owed_since = time.monotonic()
        packet = self.pending[self.next_id] = wire.soup(b"U", data)
        self.next_id += 1
        if self.live:
            self.link.send(packet)
        return packet

    def on_packet(self, packet):
        kind, payload = packet[:1], packet[1:]
        if kind == b"A":
            self.number = int(payload[10:])
            if self.session % 2:
                self.go_live()
        elif kind == b"+" and payload.startswith(b"logged_in "):
            self.epoch = int(payload.split()[1])
        elif kind == b"S":
            response = wire.decode(payload)
            if self.number >= self.next_response:
                self.next_response = self.number + 1
                if self.pending.pop(response.clientOrderId, None):
                    self.silences, self.last_outcome = 0, response
                self.on_response(response)
            self.number += 1
            if type(response) is wire.LoggedIn and response.epoch == self.epoch and not self.live:
                self.go_live()

    def go_live(self):
        self.live, self.rewind = True, 0
        if self.pending:
            self.link.send(b"".join(self.pending.values()))

    def move(self, rewind):
        """Goes to another gateway, and asks it for that many responses again."""
        self.rewind = rewind
        if self.link:
            self.link.close()

    def on_response(self, response):
        pass


class Trader(Session):
    def __init__(self, recorder, gateways, session, chance):
        super().__init__(recorder, gateways, session)
        self.chance, self.orders, self.sent = chance, {}, []

    def trade(self):
        roll = self.chance.random()
        self.sent.append(self.amend() if self.orders and roll < 0.45 else self.place())
        mischief = self.chance.random()
        if mischief < 0.01 and self.live:
            self.link.send(self.chance.choice(self.sent[-3:] + self.sent[:1]))
        elif mischief > 0.997 and self.live and len(self.pending) == 1:
            self.move(rewind=self.chance.randrange(50))  # The request just sent races the next login.

    def place(self):
        pick = self.chance.randrange
        side, quantity = pick(1, 3), pick(4, 100)
        price = REFERENCE_PRICE + pick(-3, 12) * (-1 if side == 1 else 1)
        iceberg, immediate = pick(20) == 0, pick(10) == 0
        return self.submit(wire.NewOrder, time.time_ns() + ORDER_LIFETIME_NANOS, self.chance.choice(INSTRUMENTS), side, 1,
                           2 if immediate and not iceberg else 1, 0, 0, price, quantity, quantity // 4 if iceberg else 0)

    def amend(self):
        """A replace always lowers the quantity at the same price, which is where the rule versions differ."""
        reference = self.chance.choice(list(self.orders))
        price, quantity = self.orders.pop(reference)
        if quantity < 2 or self.chance.random() < 0.7:
            return self.submit(wire.CancelOrder, reference)
        self.orders[reference] = price, quantity - 1
        return self.submit(wire.ReplaceOrder, time.time_ns() + ORDER_LIFETIME_NANOS, reference, price, quantity - 1)

    def on_response(self, response):
        kind = type(response)
        if kind is wire.OrderAccepted:
            self.orders[response.clientOrderId] = response.price, response.quantity
        elif kind is wire.OrderCancelled or kind is wire.OrderFilled and response.openQuantity == 0:
            self.orders.pop(response.orderRef, None)


class Subscriber(Client):
    def __init__(self, recorder, replicas, session, first_node, instruments=INSTRUMENTS):
        super().__init__(recorder, replicas, session, first_node)
        self.next_number = dict.fromkeys(instruments, 1)

    def log_in(self):
        self.link.send(wire.soup_login(self.session, 0))

    def has_lost_patience(self):
        return time.monotonic() - self.link.heard > 1.2

    def on_packet(self, packet):
        if packet[:1] == b"A":
            for instrument, number in self.next_number.items():
                self.link.send(wire.soup(b"U", wire.encode(wire.Subscribe(instrument, 1, number))))
        elif packet[:1] == b"S" and type(update := wire.decode(packet[1:])) in wire.FEED_MESSAGES:
            self.next_number[update.instrumentId] = update.number + 1

    def progress(self):
        return sum(self.next_number.values())


class ClearingFirm(Client):
    split = staticmethod(fix.split)

    def __init__(self, recorder, replicas, session):
        super().__init__(recorder, replicas, session, 0)
        self.expected, self.reports, self.sent = 1, 0, 0

    def send(self, kind, fields):
        self.sent += 1
        self.link.send(fix.encode(kind, self.sent, fields))

    def log_in(self):
        self.logged_on = False
        self.send(fix.LOGON, {fix.ENCRYPTION: 0, fix.HEARTBEAT_SECONDS: 2,
                              fix.USERNAME: self.session, fix.PASSWORD: wire.password(self.session)})

    def heartbeat(self):
        if self.logged_on:
            self.send(fix.HEARTBEAT, {})

    def has_lost_patience(self):
        return time.monotonic() - self.link.heard > 3

    def on_packet(self, tags):
        if fix.ends_connection(tags):
            self.link.close()
        if fix.number(tags) <= self.expected < fix.next_number(tags):
            self.expected = fix.next_number(tags)
            self.reports += fix.is_report(tags)
        if tags[fix.TYPE] == fix.LOGON:
            self.logged_on = True
            if fix.number(tags) > self.expected:
                self.send(fix.RESEND_REQUEST, {fix.BEGIN_NUMBER: self.expected, fix.END_NUMBER: 0})

    def progress(self):
        return self.reports
