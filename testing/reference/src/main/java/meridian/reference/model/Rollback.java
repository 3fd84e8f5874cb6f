package meridian.reference.model;

import static meridian.reference.model.Rejection.require;

import meridian.protocol.sbe.RejectReason;

/** The way back from a cluster version (section 10). */
final class Rollback {
    private final Venue venue;
    private final FollowUp followUp;
    private final Protections protections;
    private final Timers timers;

    Rollback(Venue venue, FollowUp followUp, Protections protections, Timers timers) {
        this.venue = venue;
        this.followUp = followUp;
        this.protections = protections;
        this.timers = timers;
    }

    void prepare() {
        require(venue.finalVersion == Governance.FIRST_VERSION, RejectReason.VersionOutOfReach);
        venue.rollingBack = true;
    }

    /** Throws unless only passing state is left, which it clears. */
    void finish(int earlierVersion) {
        if (earlierVersion == Governance.FIRST_VERSION) {
            leaveVersionFour();
        } else if (earlierVersion == 4) {
            venue.instruments.values().stream()
                    .filter(book -> book.auction != null && book.auction.count != null)
                    .forEach(book -> book.auction.count.forgetWhatIsHidden());
            venue.accounts.values().forEach(account -> account.blockedWithParent = false);
            venue.sessions.values().forEach(session -> {
                session.firstLostReport = 0;
                session.logonSendingTime = 0;
                session.overtakenLag = 0;
            });
        } else if (earlierVersion == 5) {
            leaveVersionSix();
        } else {
            leaveVersionSeven();
        }
    }

    /** The rest of its state is worked out afresh when it becomes active again. */
    private void leaveVersionSeven() {
        require(
                venue.instruments.values().stream().noneMatch(book -> book.waiting.hasFixed()),
                RejectReason.VersionInUse);
        venue.rollCallsStoppedUntilNanos = 0;
        for (Instrument book : venue.instruments.values()) {
            book.hasTooFewFeeds = false;
            book.clearedThroughId = 0;
        }
        venue.everyAccount.forEach(account -> account.sparedUntilNanos = 0);
        venue.bustDebts.forget();
        venue.earmarks.forget();
    }

    private void leaveVersionSix() {
        venue.count(Case.ROLLED_BACK_FROM_SIX);
        venue.sessions.values().forEach(session -> {
            session.firstUnconfirmed = 0;
            session.resetAt = 0;
            session.lastRepeat = 0;
        });
    }

    private void leaveVersionFour() {
        require(
                venue.waitingOrders == 0 && venue.quotes == 0 && venue.expiring.isEmpty() && timers.areAllOff(),
                RejectReason.VersionInUse);
        venue.count(Case.ROLLED_BACK);
        venue.instruments.values().forEach(book -> book.lastTrade = 0);
        venue.memory.forgetPassingState();
        followUp.forget();
        protections.forget();
    }
}
