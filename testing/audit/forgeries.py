"""Doctored copies of a run's evidence. Every run tries them all, so a check that has gone blind fails the audit."""

from dataclasses import replace

import fix
import front_ends
import promises
import wire
from evidence import Timed


def doctor(evidence, role, wanted, change):
    """Puts `change(timed)`, a list, in place of the first message received that is wanted."""
    for place, connection in enumerate(evidence.connections):
        for index, timed in enumerate(connection.received if connection.role == role else ()):
            if wanted(timed):
                forged = replace(connection, received=splice(connection.received, index, change(timed)))
                return replace(evidence, connections=splice(evidence.connections, place, [forged]))
    return evidence


def splice(items, index, replacement):
    return items[:index] + replacement + items[index + 1:]


def a(kind):
    return lambda timed: type(timed.message) is kind


def mispriced(timed):
    return [Timed(timed.nanos, timed.message | {fix.LAST_PRICE: "0.01"})]


def a_report(timed):
    return fix.is_report(timed.message)


def with_fields(**fields):
    return lambda timed: [Timed(timed.nanos, timed.message._replace(**fields))]


def dropped(_):
    return []


def answer_without_a_majority(evidence):
    window = evidence.noted("no_majority")[0]
    held = next(evidence.outcomes[key] for key, intent in evidence.intents.items() if intent.nanos > window["since"])
    return doctor(evidence, "orders", lambda timed: timed is held, lambda _: [Timed(window["nanos"] - 1, held.message)])


def reject_a_filled_order(evidence):
    accepted = next(evidence.outcomes[session, fill.orderRef] for (session, _), (_, fill) in evidence.responses.items()
                    if type(fill) is wire.OrderFilled)
    rejected = wire.Rejected(*accepted.message[:3], wire.REJECT["RateLimit"], 0)
    return doctor(evidence, "orders", lambda timed: timed is accepted, lambda _: [Timed(accepted.nanos, rejected)])


def shed_a(kind):
    def forge(evidence):
        index, request = next((index, each) for index, each in enumerate(evidence.requests) if type(each.message) is kind)
        shed = request._replace(message=wire.Shed(request.message.clientOrderId))
        return replace(evidence, requests=splice(evidence.requests, index, [shed]))
    return forge


def cut_two_disks_short(evidence):
    short = {name: evidence.disks[name][:evidence.drained - 1] for name in list(evidence.disks)[:2]}
    return replace(evidence, disks=evidence.disks | short)


def without_notes(evidence, what):
    return replace(evidence, notes=[note for note in evidence.notes if note["what"] != what])


def delay_in_a_replicas_fault(evidence):
    since = evidence.noted("unnoticed")[0]["since"]
    held = next(evidence.outcomes[key] for key, intent in evidence.intents.items() if intent.nanos > since + 10**9)
    calm, faults = front_ends.worst_waits(evidence)
    delay = max(calm + front_ends.ADDED_WAIT_NANOS, faults[evidence.noted("unnoticed")[0]["fault"]] + 10**6)  # The least that must show.
    return doctor(evidence, "orders", lambda timed: timed is held, lambda _: [held._replace(nanos=held.nanos + delay)])


def close_in_a_replicas_fault(evidence):
    return replace(evidence, notes=evidence.notes + [{"what": "closed_by_venue", "nanos": evidence.noted("unnoticed")[0]["nanos"]}])


def recovery_began_earlier(evidence):
    recovery = evidence.noted("recovery")[0]
    return replace(evidence, notes=evidence.notes + [recovery | {"since": recovery["since"] - promises.RECOVERY_NANOS}])


def restart_earlier(evidence):
    restart = evidence.noted("restart")[0]
    return replace(evidence, notes=evidence.notes + [restart | {"nanos": restart["nanos"] - front_ends.FIRST_LOGIN_NANOS}])


# The check, the violation that it must find, and the forgery.
FORGERIES = (
    (promises.on_a_majority_of_disks, "not on a majority", cut_two_disks_short),
    (promises.silent_without_a_majority, "answered alone", answer_without_a_majority),
    (promises.sequenced_exactly_once, "lost", lambda real: replace(real, requests=real.requests[:-1])),
    (promises.sequenced_exactly_once, "sequenced twice", lambda real: replace(real, requests=real.requests[:1] + real.requests)),
    (promises.sequenced_exactly_once, "wrongly shed", shed_a(wire.CancelOrder)),
    (promises.recoveries_are_short, "slow recovery", recovery_began_earlier),
    (promises.the_rejected_never_execute, "shedding ignored", shed_a(wire.NewOrder)),
    (promises.one_outcome_each, "login not final",
     lambda real: doctor(real, "orders", a(wire.LoggedIn), with_fields(nextClientOrderId=2))),
    (promises.hashes_agree, "hashes differ",
     lambda real: replace(real, hashes=splice(real.hashes, 0, [real.hashes[0]._replace(value="0" * 16)]))),
    (promises.the_wrong_are_fenced, "not fenced", lambda real: without_notes(real, "fences")),
    (promises.responses_match_the_replay, "wrong response",
     lambda real: doctor(real, "orders", a(wire.OrderFilled), with_fields(fee=-1))),
    (promises.responses_match_the_replay, "wrong response",
     lambda real: doctor(real, "orders", a(wire.OrderAccepted), lambda timed: [timed, timed])),
    (promises.feeds_match_the_replay, "wrong feed", lambda real: doctor(real, "feeds", a(wire.BookOrderAdded), dropped)),
    (promises.drop_copy_matches_the_replay, "drop copy out of order", lambda real: doctor(real, "clearing", a_report, dropped)),
    (promises.drop_copy_matches_the_replay, "wrong report",
     lambda real: doctor(real, "clearing", a_report, mispriced)),
    (promises.all_tell_of_the_same_trades, "trades differ",
     lambda real: doctor(real, "feeds", a(wire.BookTrade), with_fields(price=1))),
    (promises.answered_in_time, "late", lambda real: doctor(
        real, "orders", a(wire.OrderAccepted), lambda timed: [timed._replace(nanos=timed.nanos + 2 * 10**9)])),
    (promises.the_rejected_never_execute, "executed unaccepted", reject_a_filled_order),
    (promises.rules_switch_at_one_number, "wrong rules",
     lambda real: doctor(real, "orders", a(wire.OrderReplaced), with_fields(keptPlace=1))),
    (promises.venue_time_is_sane, "wild time", lambda real: doctor(real, "orders", a(wire.Done), with_fields(time=0))),
)
COMPACT_FORGERIES = (
    (front_ends.a_replica_is_not_missed, "delayed", delay_in_a_replicas_fault),
    (front_ends.a_replica_is_not_missed, "disconnected", close_in_a_replicas_fault),
    (front_ends.a_front_end_starts_quickly, "slow start", restart_earlier),
)
