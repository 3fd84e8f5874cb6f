"""Responses and feeds: every copy of a number is the same, none is missing, and each request has one outcome in time."""

from __future__ import annotations

from collections import defaultdict

from codec import Message
from record import Record


class Streams:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.requests = {(entry["who"], entry["message"]["clientOrderId"]): entry["message"] | {"at": entry["at"]} for entry in record.entries["request"]}
        self.responses, self.feeds = self.merged("response"), self.merged("feed")
        for entry in record.entries["turned away"]:
            record.expect(False, "turned-away", entry)
        for entry in record.entries["feed"]:
            record.expect(entry["number"] == entry["message"]["number"], "gap", entry)
        self.check_outcomes()

    def merged(self, kind: str) -> dict[int, list[Message]]:
        """Each message gains its session or book as `who`, and the time at which it first came as `at`."""
        streams: dict[int, list[Message]] = defaultdict(list)
        for entry in self.record.entries[kind]:
            stream = streams[entry["who"]]
            if entry["number"] <= len(stream):
                self.record.expect(entry["message"].items() <= stream[entry["number"] - 1].items(), "retracted", entry, "was", stream[entry["number"] - 1])
            else:
                self.record.expect(entry["number"] == len(stream) + 1, "gap", entry)
                stream.append(entry["message"] | {"who": entry["who"], "at": entry["at"]})
        return streams

    def request_of(self, response: Message) -> Message:
        return self.requests.get((response["who"], response["clientOrderId"]), {"is": ""})

    def check_outcomes(self) -> None:
        record, unanswered = self.record, set(self.requests)
        for session, stream in self.responses.items():
            for number, outcome in enumerate((response for response in stream if response["clientOrderId"]), 1):
                unanswered.discard((session, outcome["clientOrderId"]))
                request = self.request_of(outcome)
                record.expect(outcome["clientOrderId"] == number and request["is"], "exactly-once", outcome)
                sent = request.get("at", 0)
                record.expect(not record.is_late(sent, outcome["at"]), "late", (outcome["at"] - sent) // 10**6, "ms,", record.where(sent), request)
                record.expect(outcome["is"] == "Rejected" or outcome["time"] <= (request.get("deadline") or outcome["time"]), "wrong-deadline", outcome)
                record.counts[f"{request['is']} {outcome['reason']}" if outcome["is"] == "Rejected" else request["is"]] += 1
        record.expect(not unanswered, "unanswered", len(unanswered), "such as", min(unanswered, default=0))
