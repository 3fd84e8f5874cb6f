"""Honest clients. Each yields whenever it has been served, and is timed from one yield to the next."""

import itertools
import os
import time

import venue
import wire
from venue import Client

REST_SECONDS = 0.02


def order():
    trader = Client("orders", venue.STEADY)
    while True:
        yield trader.trade(lambda id: venue.bid(id, venue.QUIET_BOOK))


def burst():
    """A market maker that moves 200 quotes at once."""
    trader = Client("orders", venue.BURSTING)
    while True:
        yield trader.trade(lambda id: venue.bid(id, venue.QUIET_BOOK), 200)


def login():
    for session in itertools.cycle(venue.RETURNING):
        yield Client("orders", session).socket.close()


def resume():
    """From the archive, once there is history."""
    while True:
        client = Client("orders", venue.ARCHIVED, first=1)
        while client.number < 100:
            client.read()
        yield client.socket.close()


def feed():
    """From sending an order until it is seen in the feed."""
    maker, subscriber = Client("orders", venue.MAKER), Client("feeds", venue.READER)
    subscriber.socket.sendall(venue.request(wire.Subscribe(venue.QUIET_BOOK, 1, 0)))
    subscriber.await_message(venue.SNAPSHOT_END)
    while True:
        maker.trade(lambda id: venue.bid(id, venue.QUIET_BOOK, True))
        subscriber.await_message(wire.BookOrderAdded.template)
        subscriber.socket.sendall(wire.soup(b"R"))
        yield maker.socket.sendall(venue.request(venue.MassCancel(maker.next_id, venue.QUIET_BOOK)))
        maker.next_id += 1


def snapshot():
    while True:
        subscriber = Client("feeds", venue.READER)
        subscriber.socket.sendall(venue.request(wire.Subscribe(venue.QUIET_BOOK, 1, 0)))
        subscriber.await_message(venue.SNAPSHOT_END)
        yield subscriber.socket.close()


def query():
    client = Client("queries", venue.READER)
    while True:
        client.socket.sendall(venue.request(venue.AccountQuery(1, 0, 0)))
        yield client.await_message(venue.QUERY_ANSWERED)


ALL = (order, burst, login, resume, feed, snapshot, query)


def watch(victim, stop, results):
    """A client that is sent away comes back at once, and its wait goes on."""
    os.setsid()  # Where Linux shares processors among sessions, the attackers' load must not starve the clock that times them.
    waits, failures, steps = [], [], victim()
    while not stop.is_set():
        start = time.monotonic()
        while not stop.is_set():
            try:
                next(steps)
                break
            except OSError as error:
                failures.append(str(error) or repr(error))
                steps = victim()
                time.sleep(REST_SECONDS)
        waits.append((start, time.monotonic()))
        time.sleep(5 * REST_SECONDS if victim in (burst, resume) else REST_SECONDS)
    results.put((victim.__name__, waits, failures))
