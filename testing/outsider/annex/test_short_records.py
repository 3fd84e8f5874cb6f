"""A record that is right but ends early fails under a name of its own, and a wrong one still fails as wrong."""

import tempfile
import unittest
from pathlib import Path
from types import SimpleNamespace

from fix_reports import check_reports
from market import TAGGED
from once import Once
from record import Record
from web_answers import WebAnswers

TRUTH = ["entered", "traded", "replaced", "cancelled"]
WRONG = {
    "one differs": ["entered", "other", "replaced", "cancelled"],
    "one differs, and it ends early": ["entered", "other"],
    "one is missing": ["entered", "replaced", "cancelled"],
    "one is missing, and it ends early": ["entered", "replaced"],
    "the first is missing": TRUTH[1:],
    "two are swapped": ["entered", "replaced", "traded", "cancelled"],
    "one comes twice": ["entered", "traded", "traded"],
    "one more follows": [*TRUTH, "traded"],
}


def empty_record():
    with tempfile.TemporaryDirectory() as directory:
        for name in "windows", "options":
            Path(directory, name).touch()
        return Record(Path(directory))


def verdict_on_reports(heard):
    check_reports(record := empty_record(), 1, heard, TRUTH)
    return list(record.broken)


def verdict_on_stream(heard, last_message=None):
    entries = [{"at": 0, "number": 1, "who": 1, "message": last_message or {}}]
    changes = [SimpleNamespace(message={"time": 1}) for _ in TRUTH]
    WebAnswers(record := empty_record(), None).check_topic(entries, changes, TRUTH, [(1, item) for item in heard])
    return list(record.broken)


def verdict_on_an_order_that_rests(*claims):
    added = {"is": "BookOrderAdded", "side": "Buy", "orderId": 9, "quantity": 100}
    once = Once(record := empty_record(), SimpleNamespace(feeds={TAGGED: [added]}))
    for claim in claims:
        once.note(1, claim, "")
    once.check()
    return list(record.broken)


class ShortRecords(unittest.TestCase):
    def test_a_whole_record_passes(self):
        self.assertEqual(verdict_on_reports(TRUTH), [])
        self.assertEqual(verdict_on_stream(TRUTH), [])

    def test_one_that_ends_early_fails_as_short(self):
        for count in range(len(TRUTH)):
            with self.subTest(count):
                self.assertEqual(verdict_on_reports(TRUTH[:count]), ["reports-short"])
                self.assertEqual(verdict_on_stream(TRUTH[:count]), ["stream-short"])

    def test_a_stream_that_was_closed_may_end_early(self):
        self.assertEqual(verdict_on_stream(TRUTH[:2], {"closed": {}}), [])

    def test_an_order_whose_owner_heard_nothing_was_not_rejected(self):
        self.assertEqual(verdict_on_an_order_that_rests("entered"), [])
        self.assertEqual(verdict_on_an_order_that_rests(), ["executed-untold"])
        self.assertEqual(verdict_on_an_order_that_rests("refused"), ["rejected-executed"])

    def test_a_wrong_one_fails_as_wrong(self):
        for fault, heard in WRONG.items():
            with self.subTest(fault):
                self.assertEqual(verdict_on_reports(heard), ["wrong-report"])
                self.assertEqual(verdict_on_stream(heard), ["stream-gap"])
                self.assertEqual(verdict_on_stream(heard, {"closed": {}}), ["stream-gap"])
