package meridian.core.stages;

import java.util.Arrays;
import meridian.core.state.Assets;
import meridian.core.state.OpenOrders;
import meridian.core.state.State;
import meridian.core.store.Numbers;
import meridian.core.wire.Chain;
import meridian.core.wire.Outlet;
import meridian.protocol.Channel;
import meridian.protocol.OutputHandler;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Ends a run whose guesses were all right, on the caller's thread. Record by record it passes the lanes' outputs to the
 * handler, numbers the clearing reports, adds up the lanes' shares of the totals and the hashes, and extends the chain.
 */
final class HandOver {
    private static final int LONGEST_REPORT_BYTES = 256;

    private final State state;
    private final Chain chain;
    private final OutputHandler handler;
    private final Stages.Caller caller;
    private final Run run;
    private final Lane[] lanes;
    private final Reader[] books;
    private final Reader[] accounts;
    private final byte[] bookLanes = new byte[Run.CAPACITY];
    private final UnsafeBuffer report = new UnsafeBuffer(new byte[LONGEST_REPORT_BYTES]);

    private static final class Reader {
        final Mailbox mailbox;
        final UnsafeBuffer buffer;
        int at;

        Reader(Mailbox mailbox) {
            this.mailbox = mailbox;
            this.buffer = new UnsafeBuffer(mailbox.bytes);
        }

        long next() {
            return mailbox.get(skip(Long.BYTES));
        }

        /** Returns where it was. */
        int skip(int length) {
            int start = at;
            at = start + Mailbox.padded(length);
            return start;
        }
    }

    HandOver(State state, Chain chain, OutputHandler handler, Stages.Caller caller, Run run, Lane[] lanes) {
        this.state = state;
        this.chain = chain;
        this.handler = handler;
        this.caller = caller;
        this.run = run;
        this.lanes = lanes;
        this.books = Arrays.stream(lanes)
                .map(lane -> new Reader(lane.books.outputs.items))
                .toArray(Reader[]::new);
        this.accounts = Arrays.stream(lanes)
                .map(lane -> new Reader(lane.accounts.outputs))
                .toArray(Reader[]::new);
    }

    void run() {
        OpenOrders open = state.openOrders;
        for (Lane lane : lanes) {
            Numbers indexes = lane.books.indexes;
            for (int next = 0; next < indexes.size; next++) {
                bookLanes[indexes.values[next]] = (byte) lane.number;
            }
            books[lane.number].at = 0;
            accounts[lane.number].at = 0;

            OpenOrders changes = lane.view.openOrders;
            open.setCounts(open.count() + changes.count(), open.icebergs() + changes.icebergs());
        }
        state.venue.checked();
        for (int index = run.from; index < run.to; index++) {
            handOver(run.sequence(index), books[bookLanes[index]]);
        }
    }

    private void handOver(long sequence, Reader book) {
        chain.begin();
        long item = book.next();
        for (; BookOutputs.kind(item) < BookOutputs.END; item = book.next()) {
            switch (BookOutputs.kind(item)) {
                case BookOutputs.FEED -> pass(Channel.FEED, book, BookOutputs.length(item));
                case BookOutputs.RESPONSE -> {
                    Reader account = accounts[BookOutputs.lane(item)];
                    pass(Channel.RESPONSE, account, (int) account.next());
                }
                default -> report((int) accounts[BookOutputs.lane(item)].next(), book, BookOutputs.length(item));
            }
        }
        state.venue.enterRecord(sequence, book.next());
        addShares(book);
        if (BookOutputs.kind(item) == BookOutputs.END_WITH_EXECUTIONS) {
            addExecutions(book);
        }
        for (int left = BookOutputs.lane(item); left != 0; left &= left - 1) {
            Reader account = accounts[Integer.numberOfTrailingZeros(left)];
            addShares(account);
            long overdrawn = account.next();
            if (overdrawn != 0) {
                state.totals.addOverdrawn(Assets.MARGIN_ASSET, overdrawn);
            }
        }
        state.venue.finishRecord();
        chain.extend(state.store.hash());
        caller.onStagedRequest(sequence);
    }

    private void pass(Channel channel, Reader reader, int length) {
        send(channel, reader.buffer, reader.skip(length), length);
    }

    private void report(int clearingSession, Reader book, int length) {
        int from = book.skip(length);
        if (clearingSession != 0) {
            byte[] bytes = report.byteArray();
            System.arraycopy(book.mailbox.bytes, from, bytes, 0, length);
            Outlet.address(bytes, 0, Channel.CLEARING, clearingSession, state.logins.nextReportNumber(clearingSession));
            chain.cover(bytes, 0, length);
            send(Channel.CLEARING, report, 0, length);
        }
    }

    private void send(Channel channel, UnsafeBuffer buffer, int at, int length) {
        byte[] bytes = buffer.byteArray();
        handler.onOutput(
                channel,
                Outlet.key(bytes, at),
                Outlet.number(bytes, at),
                buffer,
                at + Outlet.MESSAGE,
                length - Outlet.MESSAGE);
    }

    private void addShares(Reader reader) {
        state.store.addHash(reader.next());
        chain.addContents(reader.next());
    }

    private void addExecutions(Reader book) {
        long assetAndCount = book.next();
        state.venue.countExecutions((int) assetAndCount);
        state.totals.addFees((int) (assetAndCount >>> Integer.SIZE), book.next());
        state.totals.addUnmatched(book.next());
    }
}
