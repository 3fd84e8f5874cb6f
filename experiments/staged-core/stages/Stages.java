package meridian.core.stages;

import java.util.Arrays;
import java.util.function.IntConsumer;
import meridian.core.DamagedStateException;
import meridian.core.Intake;
import meridian.core.state.State;
import meridian.core.store.CannotStage;
import meridian.core.wire.Chain;
import meridian.protocol.OutputHandler;
import meridian.protocol.RecordKind;
import org.agrona.DirectBuffer;

/**
 * Applies runs of traders' requests on several threads, with the outputs, the state and the chain that one would give.
 *
 * <p>A run goes through {@link GuessStage}, {@link BookStage} and {@link AccountStage}, each on all lanes at once, and then
 * through {@link HandOver}. If a guess was wrong, the run is taken back before anybody has heard of it, and is made again on
 * either side of that request. That request, every other kind of record, and runs too short to be worth sharing go to
 * the caller, who applies them in the ordinary way. So prices, liquidations and withdrawals see all earlier records settled.
 */
public final class Stages implements Intake {
    private static final int RUNS_BETWEEN_REBALANCES = 64;
    private static final int MOST_BYTES_IN_A_RUN = 3 << 19;

    /** Both methods are called on the thread that gives the records, in the order of the sequence. */
    public interface Caller {
        /** Follows the request's outputs. The core's chain is the one after it, but its state may be ahead until the run ends. */
        void onStagedRequest(long sequence);

        /** If not, records go to the ordinary handler, which may decline them. */
        boolean wantsRun();

        Caller INDIFFERENT = new Caller() {
            @Override
            public void onStagedRequest(long sequence) {}

            @Override
            public boolean wantsRun() {
                return true;
            }
        };
    }

    private final State state;
    private final Staging staging;
    private final Intake alone;
    private final Caller caller;
    private final Run run;
    private final Lane[] lanes;
    private final BookLanes bookLanes;
    private final HandOver handOver;
    private final Crew crew;
    private final Patience patience = new Patience();
    private final Traders traders;
    private final IntConsumer guess;
    private final IntConsumer match;
    private final IntConsumer settle;
    private final IntConsumer takeBack;
    private final StagingCounts counts = new StagingCounts();

    /** @param alone the way to the core's ordinary {@code onRecord} */
    public Stages(State state, Chain chain, OutputHandler handler, Staging staging, Intake alone, Caller caller) {
        this.state = state;
        this.staging = staging;
        this.alone = alone;
        this.caller = caller;
        this.traders = new Traders(state, staging.threads());
        this.run = new Run(staging.threads());
        this.bookLanes = new BookLanes(staging.threads());
        this.crew = new Crew(staging.threads());
        this.lanes = new Lane[staging.threads()];
        Arrays.setAll(lanes, number -> new Lane(number, lanes, state, run, bookLanes));
        this.handOver = new HandOver(state, chain, handler, caller, run, lanes);
        this.guess = lane -> lanes[lane].guess();
        this.match = lane -> lanes[lane].match();
        this.settle = lane -> lanes[lane].settle();
        this.takeBack = lane -> lanes[lane].takeBack();
    }

    @Override
    public void onRecord(
            long sequence,
            long timeNanos,
            RecordKind kind,
            int writerId,
            DirectBuffer payload,
            int offset,
            int length) {
        int lane =
                kind == RecordKind.REQUEST ? traders.laneIfStaged(writerId, payload, offset, length) : Traders.NO_LANE;
        if (lane == Traders.NO_LANE || run.size() > 0 && sequence != run.sequence(run.size())) {
            applyRun();
            alone.onRecord(sequence, timeNanos, kind, writerId, payload, offset, length);
            return;
        }
        run.add(sequence, timeNanos, writerId, lane, payload, offset, length);
        if (run.size() == staging.longestRun()) {
            applyRun();
        } else if (run.size() == staging.shortestRun() && mayAttempt()) {
            crew.wake();
        }
    }

    @Override
    public void flush() {
        applyRun();
        crew.rest();
        alone.flush();
    }

    public StagingCounts counts() {
        return counts;
    }

    private void applyRun() {
        if (run.size() == 0) {
            return;
        }
        try {
            for (int from = 0; from < run.size(); ) {
                from = applyUpToAFailure(from);
            }
        } finally {
            run.clear();
        }
    }

    /** Returns the first index that is still to be applied. */
    private int applyUpToAFailure(int from) {
        int to = run.size();
        while (to - from >= staging.shortestRun() && mayAttempt() && isNext(from)) {
            int failed = attempt(from, to);
            if (failed == to) {
                return applyAlone(to, Math.min(to + 1, run.size()));
            }
            to = failed;
        }
        return applyAlone(from, Math.min(to + 1, run.size()));
    }

    private boolean mayAttempt() {

        return !(staging.givesUp() && patience.isExhausted());
    }

    private boolean isNext(int index) {
        alone.flush();
        return run.sequence(index) == state.venue.lastSequence() + 1 && caller.wantsRun();
    }

    private int applyAlone(int from, int to) {
        for (int index = from; index < to; index++) {
            run.replay(index, alone);
        }
        patience.onAlone(to - from);

        return to;
    }

    /** Returns {@code to} if it has applied them all. Otherwise it has applied none, and returns the first that failed. */
    private int attempt(int from, int to) {
        run.from = from;
        run.to = to;
        Lane failed = runStage(guess);
        failed = failed != null ? failed : runStage(match);
        failed = failed != null ? failed : limitOutput();
        failed = failed != null ? failed : runStage(settle);
        if (failed != null) {
            counts.onFailure(failed.failure, to - from);
            crew.run(takeBack);
            patience.onWasted(to - from);
            return failed.index;
        }
        handOver();
        patience.onStaged(to - from);
        counts.onRun(to - from);
        if (counts.runs() % RUNS_BETWEEN_REBALANCES == 0) {
            rebalance();
        }
        return to;
    }

    private void handOver() {
        try {
            handOver.run();
        } catch (DamagedStateException e) {
            throw e;
        } catch (RuntimeException e) {
            // Part of the run has been heard of, so there is no taking it back.
            throw new DamagedStateException("the core failed after " + state.venue.lastSequence() + ": " + e);
        }
    }

    /** Returns the lane that failed earliest in the run, or null. */
    private Lane runStage(IntConsumer stage) {
        crew.run(stage);
        Lane earliest = null;
        for (Lane lane : lanes) {
            if (lane.failure != null && (earliest == null || lane.index < earliest.index)) {
                earliest = lane;
            }
        }
        return earliest;
    }

    /** A caller can stop only between runs, so none may make much more output than the largest single record. */
    private Lane limitOutput() {
        int bytes = 0;
        for (Lane lane : lanes) {
            bytes += lane.books.bytesWritten();
        }
        if (bytes <= MOST_BYTES_IN_A_RUN) {
            return null;
        }
        lanes[0].index = (run.from + run.to) / 2;
        lanes[0].failure = CannotStage.TOO_LARGE;
        return lanes[0];
    }

    private void rebalance() {
        for (Lane lane : lanes) {
            bookLanes.collect(lane.books.workOnShards);
        }
        bookLanes.rebalance();
    }
}
