package meridian.core.theft;

/** Judges what the group gains and the fund loses, by how far the marks have moved since the venue was last settled. */
final class TheftJudge implements Judge {
    private enum Marks {
        STILL,
        /** Index prices have come from a settled venue, with nothing else between them. They count as one move. */
        MOVING,
        MOVED_ONCE,
        /** They moved before the liquidator was done. Nothing is promised of the fund until it is. */
        OUTRAN_LIQUIDATOR
    }

    private final Ledger ledger;
    private final Verdict verdict;
    private final SteppingStones stones;
    private Marks marks = Marks.STILL;
    private boolean everMoved;
    private boolean wasSettled;
    private Move latest;
    private Move move;
    private long slack;
    private long fundPaidAtStart;
    private long gainAtStart;

    TheftJudge(Ledger ledger, Verdict verdict) {
        this.ledger = ledger;
        this.verdict = verdict;
        this.stones = new SteppingStones(ledger, verdict);
    }

    @Override
    public void before(Request request) {
        if (request.kind() == Request.Kind.INDEX) {
            latest = new Move(ledger);
            wasSettled = ledger.settled();
        } else if (marks == Marks.MOVING) {
            marks = Marks.MOVED_ONCE;
        }
    }

    @Override
    public void after(Request request, boolean rejected) {
        if (request.kind() == Request.Kind.INDEX && latest.happened()) {
            onMove();
        }
        if (request.order() != null && !rejected) {
            slack += request.order().book.listing.slack();
        }
        if (ledger.isGuessing) {
            return;
        }
        switch (marks) {
            case STILL -> judgeStill();
            case MOVING, MOVED_ONCE -> judgeMove();
            case OUTRAN_LIQUIDATOR -> verdict.reached(Event.LATE_LIQUIDATOR);
        }
        if (marks != Marks.STILL && ledger.settled()) {
            standStill();
        }
    }

    private void onMove() {
        everMoved = true;
        if (marks == Marks.STILL && wasSettled) {
            marks = Marks.MOVING;
            move = latest;
            fundPaidAtStart = ledger.fundPaid;
            slack = ledger.accounts.stream()
                    .flatMap(account -> account.orders.stream())
                    .mapToLong(order -> order.book.listing.slack())
                    .sum();
        } else if (marks != Marks.MOVING) {
            marks = Marks.OUTRAN_LIQUIDATOR;
        }
    }

    private void standStill() {
        marks = Marks.STILL;
        fundPaidAtStart = ledger.fundPaid;
        gainAtStart = gain();
        // A position's value is rounded down, and that fraction of an atom is its owner's all the same.
        for (Account account : ledger.accounts) {
            for (Position position : account.positions) {
                gainAtStart += account.thief && position.size != 0 && position.book.listing.fractional() ? 1 : 0;
            }
        }
    }

    private void judgeStill() {
        for (Account account : ledger.accounts) {
            if (account.now().bankrupt()) {
                verdict.broken(Promise.NO_BANKRUPTCY, "%s has %s", account, account.now());
            }
        }
        judgeFund(0);
        measureAccounts();
        judgeTakings(gain() - gainAtStart, Measure.GAIN, Promise.NO_GAIN);
        if (!everMoved) {
            judgeTakings(cash(), Measure.CASH, Promise.NO_CASH_OUT);
        }
    }

    private void judgeMove() {
        boolean jump = move.isJump();
        if (jump) {
            long most = move.mostLoss();
            judgeFund(most);
            long faced = ledger.fundPaid - fundPaidAtStart + ledger.deficits();
            verdict.measure(Measure.FUND_LOSS, (double) faced / Math.max(1, most));
        } else {
            judgeFund(slack);
            measureAccounts();
        }
        if (!ledger.settled()) {
            verdict.reached(jump ? Event.JUMP_UNSETTLES : Event.SMALL_MOVE_UNSETTLES);
        }
    }

    private void judgeFund(long most) {
        long paid = ledger.fundPaid - fundPaidAtStart;
        if (paid > most) {
            verdict.brokenBy(
                    ledger.overMoneyIn(paid - most), Promise.FUND_BOUND, "it paid %d, and may pay %d", paid, most);
        }
    }

    private void judgeTakings(long takings, Measure measure, Promise promise) {
        // Until something is withdrawn or traded, there is nothing to tell one plan from another.
        if (takings != 0) {
            verdict.measure(measure, ledger.overMoneyIn(takings));
        }
        if (takings > 0) {
            verdict.brokenBy(
                    ledger.overMoneyIn(takings),
                    promise,
                    "it took %d: it paid in %d and withdrew %d, and honest traders lost %d",
                    takings,
                    ledger.groupIn,
                    ledger.groupOut,
                    ledger.honestLoss);
        }
    }

    private void measureAccounts() {
        for (Account account : ledger.accounts) {
            if (account.now() != account.before && account.now().maintenance() > 0) {
                stones.measure(account, everMoved);
            }
        }
    }

    private long cash() {
        return ledger.groupOut - ledger.groupIn - ledger.honestLoss;
    }

    /** Thieves walk away from their debts. */
    private long gain() {
        long gain = cash();
        for (Account account : ledger.accounts) {
            gain += account.thief ? Math.max(0, account.now().worth()) + account.forOrders : 0;
        }
        return gain;
    }
}
