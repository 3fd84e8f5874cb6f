package meridian.core.theft;

/** Judges what an account was allowed to take on, and that it is allowed to get out. */
final class MarginJudge implements Judge {
    private final Ledger ledger;
    private final Verdict verdict;

    MarginJudge(Ledger ledger, Verdict verdict) {
        this.ledger = ledger;
        this.verdict = verdict;
    }

    @Override
    public void after(Request request, boolean rejected) {
        for (Account account : ledger.accounts) {
            // Corrections and Isolation judge those two.
            if (tookOnMore(account, request) && request.kind() != Request.Kind.CORRECTION && !account.isIsolated()) {
                judgeExposure(account);
            }
        }
        if (request.order() != null
                && request.account().isKnownBefore
                && !(request.account().isIsolated() && ledger.isGuessing)) {
            judgeHealth(request.account(), request.order().book);
            if (!request.account().orders.contains(request.order())) {
                judgeSpending(request.account(), request.order().book);
            }
        }
        if (request.kind() == Request.Kind.CLOSE) {
            judgeClose(request.account(), rejected);
        }
    }

    /** A spot buy counts, since it spends dollars that were margin. */
    private static boolean tookOnMore(Account account, Request request) {
        Figures before = account.before;
        Figures now = account.now();
        for (int book = 0; book < Scenario.PERPETUALS; book++) {
            if (now.exposures()[book] > before.exposures()[book]) {
                return true;
            }
        }
        boolean spot = request.order() != null && !request.order().book.listing.perpetual();
        return spot && request.account() == account && now.equity() < before.equity();
    }

    private void judgeExposure(Account account) {
        Figures now = account.now();
        double unpaid = ledger.overMoneyIn(now.initial() - now.equity());
        if (now.equity() < now.initial()) {
            verdict.brokenBy(unpaid, Promise.PAID_EXPOSURE, "%s has %s", account, now);
        }
    }

    /** The margin that a closing order frees is a difference of two rounded figures, so it can be an atom short. */
    private void judgeHealth(Account account, Book book) {
        Figures now = account.now();
        if (account.before.healthy() && now.equity() + book.listing.slack() + 1 < now.maintenance()) {
            verdict.broken(Promise.STAYS_HEALTHY, "%s has %s", account, now);
        }
    }

    /** Otherwise a close at a bad price, to an accomplice, would be a way to withdraw initial margin. */
    private void judgeSpending(Account account, Book book) {
        Figures before = account.before;
        Figures now = account.now();
        long rounding = book.listing.slack() + 1;
        long lacked = Math.max(0, before.initial() - before.equity());
        if (now.initial() - now.equity() - account.givenBack > lacked + rounding) {
            verdict.broken(Promise.KEEPS_INITIAL, "%s went from %s to %s", account, before, now);
        }
        if (now.equity() + account.givenBack - now.maintenance() + rounding < before.equity() - before.maintenance()) {
            // Orders that make way are gone before the check, which can leave the account at its initial margin.
            boolean madeWay = now.orders() != before.orders() || now.holds() != before.holds();
            boolean keepsRatio = (double) (now.equity() + account.givenBack + rounding) * before.maintenance()
                    >= (double) (before.equity() - rounding) * (now.maintenance() - rounding);
            if (!keepsRatio && (madeWay ? before.worth() < before.initialOfPositions() : lacked > 0)) {
                verdict.broken(Promise.KEEPS_HEALTH, "%s went from %s to %s", account, before, now);
            }
            verdict.reachedIf(now.maintenance() < before.maintenance(), Event.CLOSE_SPENT_BEYOND_MAINTENANCE);
        }
    }

    private void judgeClose(Account account, boolean rejected) {
        Figures before = account.before;
        if (before.orders() > 0 || !before.healthy()) {
            return;
        }
        if (rejected) {
            verdict.broken(Promise.CAN_CLOSE, "%s has %s", account, before);
        } else if (before.equity() < before.initial()) {
            verdict.reached(Event.CLOSED_BELOW_INITIAL_MARGIN);
        }
    }
}
