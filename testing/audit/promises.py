"""The checks. Each reads the evidence and yields (kind of violation, what happened)."""

import bisect
from collections import Counter, defaultdict

import fix
import wire
from clients import INSTRUMENTS
from layouts import SEQUENCERS, replicas_in

RECOVERY_NANOS = 15 * 10**9
PROMISED_WAIT_NANOS = 2 * 10**9
CLOCK_SLACK_NANOS = 10**9
FENCE_WITHIN_NANOS = 30 * 10**9
FINAL_NOTICES = ("gone", "in_the_future", "protocol_error", "skipped_id")


def on_a_majority_of_disks(evidence):
    for (session, identifier), (_, outcome) in evidence.outcomes.items():
        at = slice(outcome.sequence - 1, outcome.sequence)
        holders = [name for name, disk in evidence.disks.items() if disk[at] == evidence.records[at] != []]
        if len(holders) <= SEQUENCERS // 2:
            yield "not on a majority", f"request {identifier} of session {session} is only with {holders}"
    for name, disk in evidence.disks.items():
        for theirs, ours in zip(disk, evidence.records):
            if theirs != ours:
                yield "another history", f"{name} has {theirs}"
                break


def silent_without_a_majority(evidence):
    for note in evidence.noted("no_majority"):
        for key, (nanos, _) in evidence.outcomes.items():
            if nanos < note["nanos"] and evidence.intents[key].nanos > note["since"]:
                yield "answered alone", f"request {key} was answered with most {note['of']} frozen"


def sequenced_exactly_once(evidence):
    for number, line in enumerate(evidence.records, 1):
        if not line.startswith(f"{number} "):
            yield "sequence not dense", f"record {number} is {line}"
            break
    places, newest = {}, Counter()
    for sequence, _, session, request in evidence.requests:
        key = session, request.clientOrderId
        if key in places:
            yield "sequenced twice", f"request {key} is at {places[key]} and {sequence}"
        elif request.clientOrderId != newest[session] + 1:
            yield "out of order", f"request {key} follows {newest[session]}"
        places[key], newest[session] = sequence, request.clientOrderId
        meant = evidence.intents.get(key)
        if meant and type(request) is wire.Shed:
            if type(meant.message) not in (wire.NewOrder, wire.ReplaceOrder):
                yield "wrongly shed", f"{meant.message} of session {session} is shed at {sequence}"
        elif not meant or type(request) is not type(meant.message) or type(request) in wire.TRADING and request != meant.message:
            yield "never sent", f"{request} of session {session} is at {sequence}"
    for key, (_, outcome) in evidence.outcomes.items():
        if places.get(key) != outcome.sequence:
            yield "lost", f"request {key} was answered at {outcome.sequence}, and is at {places.get(key)}"


def one_outcome_each(evidence):
    newest = Counter()
    for (session, number), (_, response) in sorted(evidence.responses.items()):
        if response.clientOrderId not in (0, newest[session] + 1):
            yield "outcomes out of turn", f"session {session} #{number} {response} follows {newest[session]}"
        newest[session] = response.clientOrderId or newest[session]
        if type(response) is wire.LoggedIn and response.nextClientOrderId != newest[session] + 1:
            yield "login not final", f"session {session} #{number} {response} follows {newest[session]}"


def hashes_agree(evidence):
    values = defaultdict(dict)
    for at, replica, value in evidence.hashes:
        values[at][replica] = value
    for at, answers in values.items():
        if len(set(answers.values())) > 1:
            yield "hashes differ", f"at {at}: {answers}"
    replicas_and_replay = replicas_in(evidence.layout) + 1
    if len(values[evidence.drained]) != replicas_and_replay:
        yield "hashes missing", f"only {list(values[evidence.drained])} answered at the end"


def the_wrong_are_fenced(evidence):
    fences = {(note["node"], fence["at_ms"] * 10**6 + 999_999, fence["reason"])
              for note in evidence.noted("fences") for fence in note["fences"]}
    explained = set()
    for damage in evidence.noted("corrupt", "switch_offset"):
        found = {fence for fence in fences
                 if fence[0] == damage["node"] and 0 <= fence[1] - damage["nanos"] < FENCE_WITHIN_NANOS}
        if not found:
            yield "not fenced", f"{damage['node']} after {damage['what']}"
        explained |= found
    for fence in fences - explained:
        yield "fenced for nothing", str(fence)


def responses_match_the_replay(evidence):
    for connection in evidence.at("orders"):
        if connection.received and connection.first != connection.asked:
            yield "wrong start", f"{connection} asked for {connection.asked} and got {connection.first}"
        truth = evidence.streams.get(("responses", connection.session), [])
        for number, (_, response) in enumerate(connection.received, connection.first):
            if number > len(truth) or not wire.same(response, truth[number - 1]):
                yield "wrong response", f"{connection} #{number}: {response}, not {truth[number - 1:number]}"
                break
    for (channel, session), truth in evidence.streams.items():
        if channel == "responses":
            for number, response in enumerate(truth, 1):
                if response.sequence <= evidence.drained and (session, number) not in evidence.responses:
                    yield "response missing", f"session {session} never got #{number} {response}"
                    break


def feeds_match_the_replay(evidence):
    reached = Counter()
    for connection in evidence.at("feeds"):
        expected = {request.instrumentId: request.fromNumber for request in connection.sent}
        for _, update in connection.received:
            if type(update) is wire.SubscriptionRefused:
                yield "refused", f"{connection}: {update}"
            elif type(update) in wire.FEED_MESSAGES:
                number, truth = expected[update.instrumentId], evidence.streams["feed", update.instrumentId]
                if number > len(truth) or not wire.same(update, truth[number - 1]):
                    yield "wrong feed", f"{connection}: {update}, not {truth[number - 1:number]}"
                    break
                expected[update.instrumentId] += 1
        for instrument, number in expected.items():
            reached[connection.session, instrument] = max(reached[connection.session, instrument], number)
    for (session, instrument), number in reached.items():
        if any(update.sequence <= evidence.drained for update in evidence.streams["feed", instrument][number - 1:number]):
            yield "feed cut short", f"session {session} never got #{number} of instrument {instrument}"


def drop_copy_matches_the_replay(evidence):
    sessions = {key for channel, key in evidence.streams if channel == "clearing"}
    for session in sessions | {connection.session for connection in evidence.at("clearing")}:
        yield from session_matches_the_replay(evidence, session)


def session_matches_the_replay(evidence, session):
    truth = evidence.streams.get(("clearing", session), [])
    reported = set()
    for connection in (each for each in evidence.at("clearing") if each.session == session):
        expected = 0
        for _, tags in connection.received:
            if fix.ends_connection(tags):
                break
            number = fix.number(tags)
            if expected and (number > expected or number < expected and tags.get(fix.POSSIBLE_DUPLICATE) != "Y"):
                yield "drop copy out of order", f"{connection}: #{number} came when {expected} was next"
            expected = max(expected, fix.next_number(tags))
            covered = truth[number - 1:fix.next_number(tags) - 1]
            if fix.is_report(tags):
                reported.add(number)
                is_fill = covered and type(covered[0]) is wire.ClearingFill
                if not is_fill or fix.report_of(covered[0]) != fix.read_report(tags):
                    yield "wrong report", f"{connection}: {tags}, not {covered}"
            elif any(type(output) is wire.ClearingFill for output in covered):
                yield "report passed over", f"{connection}: {tags}"
    for number, output in enumerate(truth, 1):
        if type(output) is wire.ClearingFill and output.sequence <= evidence.drained and number not in reported:
            yield "report missing", f"#{number} {output}"


def all_tell_of_the_same_trades(evidence):
    """Without the replay, which runs the same core as the replicas do."""
    printed = {(trade.executionId, side, trade.price, trade.quantity)
               for connection in evidence.at("feeds") for _, trade in connection.received
               if type(trade) is wire.BookTrade and trade.sequence <= evidence.drained for side in (1, 2)}
    reports = [fix.read_report(tags) for connection in evidence.at("clearing") for _, tags in connection.received
               if fix.is_report(tags)]
    cleared = {(int(report.exec_id.split("-")[0]), report.side, report.price, report.quantity)
               for report in reports if report.sequence <= evidence.drained}
    filled = Counter((fill.executionId, fill.side, fill.price, fill.quantity) for _, fill in evidence.responses.values()
                     if type(fill) is wire.OrderFilled and fill.sequence <= evidence.drained)
    for trade in (printed ^ cleared) | (printed ^ filled.keys()) | {fill for fill, times in filled.items() if times > 1}:
        yield "trades differ", f"{trade}: printed {trade in printed}, cleared {trade in cleared}, filled {filled[trade]}"


def waits(evidence):
    """Yields (nanoseconds, request). A wait that touches an outage counts from the end of that."""
    outages = [(note["since"], note["nanos"]) for note in evidence.noted("outage")]
    for key, (answered, _) in evidence.outcomes.items():
        start = evidence.intents[key].nanos
        for since, until in outages:
            if start < until and answered > since and since - start <= PROMISED_WAIT_NANOS:
                start = until
        yield answered - start, key


def answered_in_time(evidence):
    """Stricter than the promise: a rejection must come within the two seconds too."""
    for wait, key in waits(evidence):
        if wait > PROMISED_WAIT_NANOS:
            acts = [note["name"] for note in evidence.noted("act") if note["nanos"] < evidence.intents[key].nanos]
            yield "late", f"request {key} waited {wait / 1e9:.2f} s in {acts[-1:]} for {evidence.outcomes[key].message}"
    for key in evidence.intents.keys() - evidence.outcomes.keys():
        yield "unanswered", f"request {key}"


def recoveries_are_short(evidence):
    """An outage with restarts is excused until the nodes are ready, so that may not take long."""
    for note in evidence.noted("recovery"):
        if note["nanos"] - note["since"] > RECOVERY_NANOS:
            yield "slow recovery", f"the nodes were ready {(note['nanos'] - note['since']) / 1e9:.1f} s after they were started"


def the_rejected_never_execute(evidence):
    for (session, _), (_, response) in evidence.responses.items():
        if type(response) is wire.OrderFilled:
            outcome = evidence.outcomes.get((session, response.orderRef))
            if not outcome or type(outcome.message) is not wire.OrderAccepted:
                yield "executed unaccepted", f"session {session}: {response} after {outcome}"
    shed = {(session, request.clientOrderId) for _, _, session, request in evidence.requests if type(request) is wire.Shed}
    for key, (_, outcome) in evidence.outcomes.items():
        deadline = 0 if key in shed else getattr(evidence.intents[key].message, "deadline", 0)
        if (key in shed) != is_rejected(outcome, "Overloaded"):
            yield "shedding ignored", f"request {key}, {'' if key in shed else 'not '}shed: {outcome}"
        if (0 < deadline < outcome.time) != is_rejected(outcome, "DeadlinePassed"):
            yield "deadline ignored", f"request {key} with deadline {deadline}: {outcome}"


def is_rejected(outcome, reason):
    return type(outcome) is wire.Rejected and outcome.reason == wire.REJECT[reason]


def switches(evidence):
    return sorted((outcome.sequence, evidence.intents[key].message.rules) for key, (_, outcome) in evidence.outcomes.items()
                  if type(evidence.intents[key].message) is wire.Activate and type(outcome) is wire.Done)


def rules_switch_at_one_number(evidence):
    points = switches(evidence)
    announced = {(update.sequence, update.rules, update.instrumentId) for connection in evidence.at("feeds")
                 for _, update in connection.received if type(update) is wire.InstrumentUpdate}
    for sequence, rules in points:
        for instrument in INSTRUMENTS:
            if (sequence, rules, instrument) not in announced:
                yield "switch unannounced", f"instrument {instrument} at {sequence}"
    for key, (_, outcome) in evidence.outcomes.items():
        shown = rules_shown(evidence.intents[key].message, outcome)
        if shown and shown != ([(0, 1)] + points)[bisect.bisect(points, (outcome.sequence,))][1]:
            yield "wrong rules", f"request {key} was treated by rules {shown}: {outcome}"


def rules_shown(request, outcome):
    if type(outcome) is wire.OrderReplaced:
        return 2 if outcome.keptPlace else 1
    if getattr(request, "displayQuantity", 0):
        return 2 if type(outcome) is wire.OrderAccepted else 1 if is_rejected(outcome, "FeatureNotActive") else None
    return None


def recovers_by_itself(evidence):
    for note in evidence.noted("stuck", "exited"):
        yield note["what"], str(note)
    for connection in evidence.connections:
        for notice in connection.notices:
            if notice.startswith(FINAL_NOTICES):
                yield "turned away", f"{connection}: {notice}"


def venue_time_is_sane(evidence):
    for earlier, later in zip(evidence.requests, evidence.requests[1:]):
        if later.time < earlier.time:
            yield "time ran back", f"at {later.sequence}"
    for key, (answered, outcome) in evidence.outcomes.items():
        if not evidence.intents[key].nanos - CLOCK_SLACK_NANOS < outcome.time < answered + CLOCK_SLACK_NANOS:
            yield "wild time", f"request {key}: {outcome}"


def the_run_had_substance(evidence):
    """So that a run in which nothing happened cannot pass."""
    responses = [response for _, response in evidence.responses.values()]
    wanted = {
        "a drain": evidence.drained,
        "a switch and a rollback": [rules for _, rules in switches(evidence)] == [2, 1],
        "hashes at both": {found.at for found in evidence.hashes} >= {at for at, _ in switches(evidence)},
        "both kinds of replace": len({each.keptPlace for each in responses if type(each) is wire.OrderReplaced}) == 2,
        "an iceberg cancelled by the rollback": any(
            type(each) is wire.OrderCancelled and each.reason == wire.CANCEL["RulesChanged"] for each in responses),
        "a fill": any(type(each) is wire.OrderFilled for each in responses),
        "a request sent twice": sum(len(each.sent) for each in evidence.at("orders")) > len(evidence.intents),
        "a shed order": evidence.layout == "spread" or any(is_rejected(each, "Overloaded") for each in responses),
    }
    for what, happened in wanted.items():
        if not happened:
            yield "vacuous", f"the run lacks {what}"


PROMISES = {
    "1 Acknowledged only by a majority": (on_a_majority_of_disks, silent_without_a_majority),
    "2 Exactly once": (sequenced_exactly_once, one_outcome_each),
    "3 One state, or fenced": (hashes_agree, the_wrong_are_fenced),
    "4 In order, no gap, no retraction": (responses_match_the_replay, feeds_match_the_replay,
                                          drop_copy_matches_the_replay, all_tell_of_the_same_trades),
    "5 Two seconds, or rejected for good": (answered_in_time, recoveries_are_short, the_rejected_never_execute),
    "6 Rules switch at one number": (rules_switch_at_one_number,),
    "7 Faults cost only time": (recovers_by_itself, venue_time_is_sane, the_run_had_substance),
}
