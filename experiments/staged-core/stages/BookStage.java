package meridian.core.stages;

import static meridian.core.store.Table.NONE;

import java.util.Arrays;
import java.util.stream.Stream;
import meridian.core.Requests;
import meridian.core.admin.Administration;
import meridian.core.state.BooksPrefetch;
import meridian.core.state.OrderStub;
import meridian.core.state.Owner;
import meridian.core.state.State;
import meridian.core.store.CannotStage;
import meridian.core.store.Numbers;
import meridian.core.store.Shards;
import meridian.core.trading.Trading;
import meridian.core.wire.Input;
import meridian.core.wire.Intent;
import meridian.core.wire.Output;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.RejectReason;

/** The second stage, by book. It applies each request with the ordinary rules, whose owners are {@link PostedOwner}s. */
final class BookStage {
    private static final int BATCH = 160;
    private static final int MAIL_BYTES = 1 << 21;
    /** Work is counted in bytes of output, to which a request adds this much of its own. */
    private static final int WORK_OF_A_REQUEST = 128;

    final BookOutputs outputs;
    final Output output;
    /** For each lane, the calls to its accounts. */
    final Mailbox[] mail;
    /** For each lane, the owners that it should fetch besides the senders: two words each. */
    final Mailbox[] hints;
    /** The requests of this run that were for this lane's books. */
    final Numbers indexes = new Numbers(Run.CAPACITY);

    final long[] workOnShards = new long[Shards.COUNT];

    // Of the present request.
    long guess;
    long clientOrderId;
    int namedRow;
    private int lanesPostedTo;

    private final Lane lane;
    private final Lane[] lanes;
    private final State original;
    private final State view;
    private final Run run;
    private final Input input = new Input();
    private final Trading trading;
    private final Requests requests;
    private final BooksPrefetch prefetch;
    private final Intent[] intents;
    /** For each index, the row of the order that it left resting. */
    private final int[] placedRows = new int[Run.CAPACITY];

    private int owners;

    BookStage(Lane lane, Lane[] lanes, State original, Run run) {
        this.lane = lane;
        this.lanes = lanes;
        this.original = original;
        this.view = lane.view;
        this.run = run;
        this.mail = mailboxes(MAIL_BYTES / lanes.length);
        this.hints = mailboxes(MAIL_BYTES / lanes.length / 8);
        this.outputs = new BookOutputs(lane.chain);
        this.output = new Output(view, outputs);
        this.trading = Trading.of(view, lane.margin, output, this::newOwner);
        Administration admin = Administration.of(view, lane.margin, trading, output);
        this.requests = new Requests(input, view, trading, admin, output.responses(), newOwner());
        this.prefetch = new BooksPrefetch(view, BATCH);
        this.intents =
                Arrays.stream(run.inboxes).map(inbox -> new Intent(inbox.slots)).toArray(Intent[]::new);
    }

    void run() {
        gather();
        outputs.clear();
        for (int other = 0; other < lanes.length; other++) {
            mail[other].clear();
            hints[other].clear();
        }
        trading.cancels().abandon();
        // The most that there can be at any point of the run. An order that fits beside these fits beside the true
        // ones.
        int more = run.to - run.from;
        view.openOrders.setCounts(original.openOrders.count() + more, original.openOrders.icebergs() + more);
        view.stock(indexes.size);
        view.store.takeHash();
        view.store.startRecording();

        // Of equal sizes, since a small last one would overlap few misses.
        int step = indexes.size / (indexes.size / BATCH + 1) + 1;

        for (int batch = 0; batch < indexes.size; batch += step) {
            int end = Math.min(indexes.size, batch + step);
            prefetch(batch, end);
            for (int next = batch; next < end; next++) {
                apply(indexes.values[next]);
            }
        }
    }

    int bytesWritten() {
        int bytes = outputs.items.end();
        for (Mailbox calls : mail) {
            bytes += calls.end();
        }
        return bytes;
    }

    Mailbox mailFor(int other) {
        if ((lanesPostedTo & 1 << other) == 0) {
            lanesPostedTo |= 1 << other;
            mail[other].add(Calls.of(Calls.RECORD, 0, lane.index, 0));
        }
        return mail[other];
    }

    void onPlaced(int row) {
        placedRows[lane.index] = row;
    }

    private void gather() {
        indexes.clear();
        for (int word = run.from / Long.SIZE; word * Long.SIZE < run.to; word++) {
            long ours = 0;
            for (Lane other : lanes) {
                ours |= other.guesses.routes[lane.number][word];
            }
            for (; ours != 0; ours &= ours - 1) {
                indexes.add(word * Long.SIZE + Long.numberOfTrailingZeros(ours));
            }
        }
    }

    private void prefetch(int first, int end) {
        long sum = 0;
        for (int next = first; next < end; next++) {
            Inbox inbox = run.inbox(indexes.values[next]);
            int place = run.place(indexes.values[next]);
            sum += inbox.touch(place) + inbox.clientOrderId(place) + inbox.guess(place);
        }
        lane.touched += sum;
        for (int next = first; next < end; next++) {
            int index = indexes.values[next];
            Inbox inbox = run.inbox(index);
            int place = run.place(index);
            Intent intent = intents[run.lane(index)].moveTo(Inbox.start(place));
            if (intent.isNewOrder()) {
                int account = Guess.account(inbox.guess(place));
                prefetch.expectOrder(
                        inbox.session(place),
                        account,
                        intent.instrument(),
                        intent.sells(),
                        intent.price(),
                        intent.quantity());
            } else if (!Guess.says(inbox.guess(place), Guess.PLACED_IN_RUN)) {
                prefetch.expectChange(OrderStub.row(inbox.stub(place)), intent.price());
            }
        }
        prefetch.run(true);
    }

    private void apply(int index) {
        Inbox inbox = run.inbox(index);
        int place = run.place(index);
        long stub = inbox.stub(place);
        int outputBefore = outputs.items.end();
        lane.index = index;
        lane.totals.clear();
        lanesPostedTo = 0;
        guess = inbox.guess(place);
        clientOrderId = inbox.clientOrderId(place);
        namedRow = Guess.says(guess, Guess.PLACED_IN_RUN) ? placedRows[OrderStub.row(stub)] : OrderStub.row(stub);
        placedRows[index] = NONE;

        view.venue.enterRecord(run.sequence(index), inbox.timeNanos(place));
        input.load(RecordKind.REQUEST, inbox.session(place), inbox.payloads, Inbox.start(place), inbox.length(place));
        input.begin(lane.chain);
        RejectReason refusal = requests.onRequest(inbox.session(place));
        if (refusal == RejectReason.VenueFull || refusal == RejectReason.TooManyIcebergs) {
            throw CannotStage.NEEDS_VENUE;
        }
        outputs.endRecord(index, inbox.timeNanos(place), lanesPostedTo, view.store.takeHash(), lane.totals);
        workOnShards[Shards.of(OrderStub.instrument(stub))] += WORK_OF_A_REQUEST + outputs.items.end() - outputBefore;
    }

    private Owner newOwner() {
        return new PostedOwner(this, owners++);
    }

    private Mailbox[] mailboxes(int bytes) {
        return Stream.generate(() -> new Mailbox(bytes)).limit(lanes.length).toArray(Mailbox[]::new);
    }
}
