"""A web API that only ever turns its clients away fails, and so does one that carries out an order that it has rejected."""

import unittest
from types import SimpleNamespace

from market import SECOND, TAGGED, WEB_ACCOUNTS
from once import Once
from test_short_records import empty_record
from web_answers import WebAnswers, check_settled, check_streams_are_back

UNAVAILABLE, REJECTED, DONE = {"status": 503}, {"status": 200, "retCode": 170_131}, {"status": 200, "retCode": 0}


def answer(second, outcome):
    return {"at": second * SECOND, "who": 1, "message": {"verb": "create", "serial": 1, "server": 0, "sent": second * SECOND} | outcome}


def verdict_on_answers(*answers, outages=()):
    record = empty_record()
    record.windows = [("act", 0, 100 * SECOND, "a fault"), *(("outage", start * SECOND, end * SECOND, "") for start, end in outages)]
    record.entries["answer"] = list(answers)
    check_settled(record)
    return list(record.broken)


def verdict_on_streams(closed):
    record = empty_record()
    for number, account in enumerate([*WEB_ACCOUNTS] * 2):
        messages = [{"op": "subscribe"}, *[{"closed": {}}] * (number < closed)]
        record.entries["stream"] += [{"who": account, "number": number, "message": message} for message in messages]
    check_streams_are_back(record)
    return list(record.broken)


def verdict_on_a_replayed_rejection(is_on_the_book):
    added = {"is": "BookOrderAdded", "side": "Buy", "orderId": 9, "quantity": 100, "at": 5 * SECOND}
    once = Once(record := empty_record(), SimpleNamespace(feeds={TAGGED: [added] * is_on_the_book}))
    record.entries["answer"] = [answer(1, {"status": 504, "retCode": 170_007}), answer(2, REJECTED)]
    record.entries["replay"] = [answer(3, REJECTED | {"first": REJECTED["retCode"]})]
    WebAnswers(record, once).check()
    once.check()
    return sorted(record.broken)


class WebAnswersTest(unittest.TestCase):
    def test_an_order_needs_a_definite_answer(self):
        self.assertEqual(verdict_on_answers(answer(1, UNAVAILABLE), answer(2, DONE)), [])
        self.assertEqual(verdict_on_answers(answer(1, UNAVAILABLE), answer(2, REJECTED)), [])
        for other in UNAVAILABLE, {"retCode": 170_007}, {"retCode": 10_006}, {"failure": "silence"}:
            with self.subTest(other):
                self.assertEqual(verdict_on_answers(answer(1, UNAVAILABLE), answer(2, other)), ["web-unanswered"])

    def test_only_an_outage_excuses_a_long_wait_for_it(self):
        answers = answer(1, UNAVAILABLE), answer(30, DONE)
        self.assertEqual(verdict_on_answers(*answers), ["web-unsettled"])
        self.assertEqual(verdict_on_answers(*answers, outages=[(0, 25)]), [])
        self.assertEqual(verdict_on_answers(*answers, outages=[(0, 15)]), ["web-unsettled"])

    def test_every_private_stream_comes_back(self):
        self.assertEqual(verdict_on_streams(closed=0), [])
        self.assertEqual(verdict_on_streams(closed=1), ["stream-lost"])

    def test_a_rejection_is_no_proof_that_a_replay_did_nothing(self):
        self.assertEqual(verdict_on_a_replayed_rejection(is_on_the_book=False), [])
        self.assertEqual(verdict_on_a_replayed_rejection(is_on_the_book=True), ["rejected-executed", "replay-acted"])
