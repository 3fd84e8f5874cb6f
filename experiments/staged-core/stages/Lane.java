package meridian.core.stages;

import meridian.core.state.State;
import meridian.core.wire.Chain;

/**
 * One thread's share of a run: some of the accounts, some of the books, and a view of the state through which to work on
 * them. In the first stage it changes only rows of its accounts, their orders and positions included; in the second only rows
 * of its books, again with their orders and positions; and in the third only its accounts' sessions, balances and indexes.
 */
final class Lane {
    final int number;
    final CollectedTotals totals = new CollectedTotals();
    /** Only sums the contents of one record at a time. */
    final Chain chain = new Chain(0);

    final State view;
    final RunMargin margin;
    final BookStage books;
    final GuessStage guesses;
    final AccountStage accounts;

    /** Of the record in hand, or after a failure of the one that failed. */
    int index;

    RuntimeException failure;
    /** Keeps the compiler from dropping loads that only fill the cache. */
    long touched;

    private final Run run;

    Lane(int number, Lane[] lanes, State original, Run run, BookLanes bookLanes) {
        this.number = number;
        this.run = run;
        this.view = original.view(totals);
        this.margin = new RunMargin(view);
        this.books = new BookStage(this, lanes, original, run);
        this.guesses = new GuessStage(this, run, bookLanes, books.output.responses());
        this.accounts = new AccountStage(this, lanes, run, books.output.responses());
    }

    void guess() {
        view.store.stopRecording(true); // The last run stood, or it would have been taken back.
        index = run.from;
        try {
            guesses.run();
        } catch (RuntimeException e) {
            failure = e;
        }
    }

    void match() {
        index = run.from;
        try {
            books.run();
        } catch (RuntimeException e) {
            failure = e;
        }
    }

    void settle() {
        index = run.from;
        try {
            accounts.run();
        } catch (RuntimeException e) {
            failure = e;
        }
    }

    void takeBack() {
        view.store.stopRecording(false);
        failure = null;
    }
}
