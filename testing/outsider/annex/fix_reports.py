"""Holds the reports that reached FIX traders' applications against their requests, and against what the public feed shows of those orders."""

from __future__ import annotations

from collections import defaultdict, deque
from collections.abc import Sequence

from codec import Message
from market import FIX_SESSIONS, SERIAL_STEP
from once import Change, Once
from record import LIMIT, Record
from web_answers import integer

CHANGES = {"0": "entered", "F": "traded", "5": "replaced", "4": "cancelled"}
DIFFERING_IN_A_RESEND = {"9", "10", "43", "52", "122"}


def serial_of(message: Message) -> int:
    return int(message["11"].split("-")[1])


def description(change: Change) -> tuple[object, ...]:
    traded = (change.message["price"], change.message["quantity"]) if change.what == "traded" else (0, 0)
    return change.serial, str(change.order_id), change.what, change.filled, 0 if change.ends_it() else change.serial * SERIAL_STEP - change.filled, *traded


def told(report: Message) -> tuple[object, ...]:
    return serial_of(report), report["37"], CHANGES[report["150"]], *(integer(report.get(tag, "0")) for tag in ("14", "151", "31", "32"))


def check_fix(record: Record, once: Once) -> None:
    for entry in record.entries["fix admin"]:
        record.counts["FIX logons"] += entry["message"]["35"] == "A"
    for session in FIX_SESSIONS:
        requests = [{"at": entry["at"]} | entry["message"] for entry in record.entries["fix request"] if entry["who"] == session]
        reports = numbered(record, session)
        serials = set(map(serial_of, requests))
        truth = [description(change) for change in once.changes if change.serial in serials]
        heard = [told(report) for report in reports if report.get("150") in CHANGES]
        check_reports(record, session, heard, truth)
        check_answers(record, once, deque(requests), reports)


def check_reports(record: Record, session: int, heard: Sequence[object], truth: Sequence[object]) -> None:
    """An engine that left before the venue had caught up has heard too little, but nothing wrong."""
    differing = [pair for pair in zip(heard, [*truth, "nothing"]) if pair[0] != pair[1]]
    record.expect(heard == truth, "wrong-report" if differing else "reports-short", session, len(heard), "of", len(truth), differing[:1])


def numbered(record: Record, session: int) -> list[Message]:
    reports: list[Message] = []
    for entry in (entry for entry in record.entries["fix report"] if entry["who"] == session):
        report = {tag: value for tag, value in entry["message"].items() if tag not in DIFFERING_IN_A_RESEND}
        if (number := int(report["198"])) <= len(reports):
            repeat = {"34": report["34"], "97": "Y"} if "97" in report else {}  # It comes under a new number.
            record.expect(report == reports[number - 1] | repeat, "retracted", report, "was", reports[number - 1])
        else:
            record.expect(number == len(reports) + 1, "gap", record.where(entry["at"]), report)
            reports.append(report)
    return reports


def check_answers(record: Record, once: Once, unanswered: deque[Message], reports: list[Message]) -> None:
    """Each request has one answer, in order. One that changes nothing gives the order's status as it then is."""
    statuses: dict[int, str] = defaultdict(lambda: "8")
    for report in reports:
        serial, change = serial_of(report), CHANGES.get(report.get("150", ""))
        if change:
            statuses[serial] = report["39"]
        record.expect(report["35"] == "r" or report["39"] == statuses[serial], "false-rejection", report, "after the status", statuses[serial])
        if change == "traded" or change == "cancelled" and not report["11"].startswith("cancel"):
            continue
        request = unanswered.popleft() if unanswered else {}
        if request.get("11") != report["11"]:
            record.expect(False, "exactly-once", report, "answers", request, record.where(request.get("at", 0)))
            return
        once.note(serial, change or "refused", report)
        record.counts[f"FIX {request['35']} {change or report.get('58', 'answered').split()[0]}"] += 1
        if change == "entered" and serial in once.lives:
            waited = once.lives[serial][0].message["time"] - request["at"]
            record.expect(waited <= LIMIT, "executed-late", waited // 10**6, "ms,", record.where(request["at"]), request)
    record.expect(not unanswered, "unanswered", len(unanswered), "from", unanswered and unanswered[0])
