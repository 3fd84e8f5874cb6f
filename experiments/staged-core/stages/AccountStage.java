package meridian.core.stages;

import static meridian.core.store.Invariant.invariant;

import java.util.Arrays;
import meridian.core.state.OwnersPrefetch;
import meridian.core.state.State;
import meridian.core.store.CannotStage;
import meridian.core.store.Numbers;
import meridian.core.trading.DirectOwner;
import meridian.core.wire.Outlet;
import meridian.core.wire.Responses;
import meridian.protocol.Channel;

/**
 * The third stage, by account. It makes the calls that the books posted, in the order of the sequence, so each account goes
 * through the states that it would on one thread. Each question thus gets its true answer, and if every guess of every lane
 * is borne out, the books have done what they would on one thread too.
 */
final class AccountStage {
    private static final int BATCH = 128;
    private static final int OUTPUT_BYTES = 1 << 20;

    /**
     * For each record: a length and a message for each response, a clearing session or 0 for each report, and then this
     * lane's shares of the state hash, of the contents and of what is overdrawn.
     */
    final Mailbox outputs = new Mailbox(OUTPUT_BYTES);

    private final Lane lane;
    private final Lane[] lanes;
    private final State view;
    private final Run run;
    private final Inbox inbox;
    private final DirectOwner[] owners = new DirectOwner[Calls.MOST_OWNERS];
    private final OwnersPrefetch prefetch;
    private final long[] executionsBefore = new long[Run.CAPACITY];
    // For each lane: its calls to this one, how far they have been read, and the index of the record that comes next.
    private final Mailbox[] mail;
    private final int[] read;
    private final int[] nextIndexes;

    private long guess;

    AccountStage(Lane lane, Lane[] lanes, Run run, Responses responses) {
        this.lane = lane;
        this.lanes = lanes;
        this.view = lane.view;
        this.run = run;
        this.inbox = run.inboxes[lane.number];
        this.prefetch = new OwnersPrefetch(view, BATCH);
        this.mail = new Mailbox[lanes.length];
        this.read = new int[lanes.length];
        this.nextIndexes = new int[lanes.length];
        Arrays.setAll(owners, number -> new DirectOwner(view, lane.margin, responses));
    }

    void run() {
        outputs.clear();
        view.openOrders.setCounts(0, 0);
        lane.margin.beginSettling();
        countExecutions();
        lane.books.outputs.numberExecutions(executionsBefore);
        for (int other = 0; other < lanes.length; other++) {
            mail[other] = lanes[other].books.mail[lane.number];
            lane.touched += mail[other].touch();
            prefetch(lanes[other].books.hints[lane.number]);
            advance(other, 0);
        }
        lane.guesses.prefetchSenders();
        for (int other = earliest(); nextIndexes[other] < run.to; other = earliest()) {
            lane.index = nextIndexes[other];
            lane.totals.clear();
            lane.chain.begin();
            advance(other, makeCalls(mail[other], read[other]));
            outputs.add(view.store.takeHash(), lane.chain.contents());
            outputs.add(lane.totals.overdrawn);
        }
    }

    private void countExecutions() {
        Arrays.fill(executionsBefore, run.from, run.to, 0);
        for (Lane other : lanes) {
            Numbers executions = other.books.outputs.executions;
            for (int next = 0; next < executions.size; next += 2) {
                executionsBefore[executions.values[next]] = executions.values[next + 1];
            }
        }
        long before = view.venue.lastExecutionId();
        for (int index = run.from; index < run.to; index++) {
            long own = executionsBefore[index];
            executionsBefore[index] = before;
            before += own;
        }
    }

    private void prefetch(Mailbox hints) {
        for (int at = 0; at < hints.end(); ) {
            for (int count = 0; count < BATCH && at < hints.end(); count++, at += 2 * Long.BYTES) {
                long hint = hints.get(at);
                prefetch.expect(Calls.first(hint), hints.get(at + Long.BYTES));
                prefetch.expectTrade(Calls.second(hint), view.instruments.outline((short) hint));
            }
            prefetch.fetchOwners();
            prefetch.fetchBalances();
        }
    }

    /** Moves past the word that begins a record, if there is one at this place. */
    private void advance(int other, int at) {
        nextIndexes[other] = at < mail[other].end() ? (int) Calls.argument(mail[other].get(at)) : run.to;
        read[other] = at + Long.BYTES;
    }

    private int earliest() {
        int least = Integer.MAX_VALUE;
        for (int other = 0; other < nextIndexes.length; other++) {
            least = Math.min(least, nextIndexes[other] << Byte.SIZE | other);
        }
        return least & 0xFF;
    }

    /** Returns where the next record's calls begin. */
    private int makeCalls(Mailbox calls, int from) {
        int at = from;
        while (at < calls.end() && Calls.kind(calls.get(at)) != Calls.RECORD) {
            long call = calls.get(at);
            make(call, calls, at + Long.BYTES);
            at += Calls.length(call);
        }
        return at;
    }

    private void make(long call, Mailbox calls, int at) {
        DirectOwner owner = owners[Calls.owner(call)];
        long argument = Calls.argument(call);
        switch (Calls.kind(call)) {
            case Calls.MOVE_TO_SENDER -> moveToSender(owner);
            case Calls.MOVE_TO -> owner.moveTo(Calls.first(call), Calls.second(call));
            case Calls.QUESTION -> confirm(owner, Calls.second(call), Calls.first(call), calls.get(at));
            case Calls.CHARGE -> owner.charge((int) argument);
            case Calls.CHARGE_UP_TO_BURST -> owner.chargeUpToBurst((int) argument);
            case Calls.COUNT_REQUEST -> owner.countRequest();
            case Calls.ENROL -> owner.enrol(calls.get(at), argument);
            case Calls.STRIKE_OFF -> owner.strikeOff(calls.get(at), argument);
            case Calls.HOLD -> owner.hold((int) argument, calls.get(at));
            case Calls.CREDIT -> owner.credit((int) argument, calls.get(at));
            case Calls.ADD_REQUIREMENT -> owner.addRequirement(calls.get(at), calls.get(at + Long.BYTES));
            case Calls.COVER_SHORTFALL -> owner.coverShortfall((int) argument);
            case Calls.TELL -> tell(owner, calls.bytes, at, Calls.second(call), Calls.first(call));
            case Calls.REPORT -> outputs.add(owner.account.clearingSession());
            default -> throw new IllegalStateException("there is no call " + Calls.kind(call));
        }
    }

    private void moveToSender(DirectOwner sender) {
        int place = run.place(lane.index);
        guess = inbox.guess(place);
        view.venue.enterRecord(run.sequence(lane.index), inbox.timeNanos(place));
        sender.moveTo(inbox.session(place), Guess.account(guess));
        invariant(sender.nextClientOrderId() == inbox.clientOrderId(place), "requests are counted once");
        if (sender.whyBarred() != Guess.whyBarred(guess)) {
            throw CannotStage.WRONG_GUESS;
        }
    }

    private void confirm(DirectOwner sender, int question, int asset, long amount) {
        boolean answer = switch (question) {
            case Guess.ROOM_FOR_ORDER -> sender.hasRoomForOrder();
            case Guess.ROOM_FOR_ICEBERG -> sender.hasRoomForIceberg();
            case Guess.LARGE -> sender.isLarge();
            case Guess.FREE -> sender.hasFree(asset, amount);
            case Guess.INITIAL -> sender.meetsInitial(amount);
            case Guess.MAINTENANCE -> sender.meetsMaintenance(amount);
            default -> throw new IllegalStateException("there is no question " + question);
        };
        if (answer != Guess.says(guess, question)) {
            throw CannotStage.WRONG_GUESS;
        }
    }

    private void tell(DirectOwner owner, byte[] bytes, int from, int length, int executionIdAt) {
        int at = outputs.add(length, bytes, from, length);
        Outlet.address(outputs.bytes, at, Channel.RESPONSE, owner.sessionId(), owner.session.nextResponseNumber());
        if (executionIdAt != 0) {
            outputs.set(at + executionIdAt, outputs.get(at + executionIdAt) + executionsBefore[lane.index]);
        }
        lane.chain.cover(outputs.bytes, at, length);
    }
}
