"""FIX 4.4, as docs/drop-copy.md describes it. A message is a dictionary from tag to text."""

import re
import time
from collections import namedtuple
from datetime import datetime

BODY_LENGTH, CHECKSUM, NUMBER, TYPE, POSSIBLE_DUPLICATE = "9", "10", "34", "35", "43"
SENDER, SENDING_TIME, TARGET = "49", "52", "56"
BEGIN_NUMBER, END_NUMBER, NEW_NUMBER = "7", "16", "36"
ENCRYPTION, HEARTBEAT_SECONDS, USERNAME, PASSWORD = "98", "108", "553", "554"
EXEC_ID, LAST_PRICE, TRANSACT_TIME = "17", "31", "60"

HEARTBEAT, RESEND_REQUEST, SEQUENCE_RESET, EXECUTION_REPORT, LOGON = "0", "2", "4", "8", "A"
REJECT = "3"

# The tags of an ExecutionReport that hold a ClearingFill's integers, by that message's names for them.
FILL_TAGS = {
    "sequence": "527", "orderId": "37", "orderRef": "11", "sessionId": "526", "accountId": "1", "instrumentId": "48",
    "side": "54", "liquidity": "851", "price": LAST_PRICE, "quantity": "32", "openQuantity": "151",
    "filledQuantity": "14", "filledValue": "381", "fee": "12", "reportNumber": "198",
}
Report = namedtuple("Report", ["exec_id", "millis", *FILL_TAGS])

END = re.compile(rb"\x0110=\d{3}\x01")
TRAILER_BYTES = len(b"10=000\x01")


def encode(kind, number, fields):
    now = time.strftime("%Y%m%d-%H:%M:%S", time.gmtime())
    header = {TYPE: kind, SENDER: "AUDIT", TARGET: "MERIDIAN", NUMBER: number, SENDING_TIME: now}
    body = "".join(f"{tag}={value}\x01" for tag, value in (header | fields).items())
    text = f"8=FIX.4.4\x019={len(body)}\x01{body}".encode()
    return text + b"10=%03d\x01" % (sum(text) % 256)


def split(data):
    """Returns the whole messages, and the bytes that remain."""
    messages, at = [], 0
    for end in END.finditer(data):
        text, at = data[at:end.end()], end.end()
        tags = dict(field.split("=", 1) for field in text[:-1].decode().split("\x01"))
        summed = text[:-TRAILER_BYTES]
        if int(tags[CHECKSUM]) != sum(summed) % 256 or int(tags[BODY_LENGTH]) != len(summed) - text.index(b"35="):
            raise ValueError(f"a wrong checksum or length: {text}")
        messages.append(tags)
    return messages, data[at:]


def number(tags):
    return int(tags[NUMBER])


def next_number(tags):
    """The number after this message, which for a gap fill is the one that it names."""
    return int(tags[NEW_NUMBER]) if tags[TYPE] == SEQUENCE_RESET else number(tags) + 1


def ends_connection(tags):
    """It has no number of the session."""
    return tags[TYPE] == REJECT and number(tags) == 0


def is_report(tags):
    return tags[TYPE] == EXECUTION_REPORT


def read_report(tags):
    day = tags[TRANSACT_TIME]
    millis = round(datetime.fromisoformat(f"{day[:4]}-{day[4:6]}-{day[6:8]}T{day[9:]}+00:00").timestamp() * 1000)
    without_timeline = "-".join(tags[EXEC_ID].split("-")[:2])
    return Report(without_timeline, millis, *(int(tags[tag].replace(".", "")) for tag in FILL_TAGS.values()))


def report_of(fill):
    return Report(f"{fill.executionId}-{fill.side}", fill.time // 10**6, *(getattr(fill, name) for name in FILL_TAGS))
