package meridian.harness.traffic;

import meridian.harness.workload.Phase;
import meridian.harness.workload.Workload;

/** Whose orders one share's part of the books consists of. Makers own the part that they send, or they would have nothing to cancel. */
final class BookOwners {
    private final Workload workload;
    private final int makers;
    private final int others;
    private long makersTurns;
    private long othersTurns;

    BookOwners(Workload workload, Share share) {
        this.workload = workload;
        makers = share.size(workload.makers());
        others = share.size(workload.sessions()) - makers;
    }

    /** How many this share has while the books are full. */
    double orders(Phase phase) {
        return makersOrders(phase) + othersOrders(phase);
    }

    /** Who places the next batch of opening orders, counted within the share. */
    int nextToOpen() {
        Phase first = workload.phases().get(0);
        boolean makersAreBehind = makersTurns * othersOrders(first) < (othersTurns + 1) * makersOrders(first);
        return (int) (makersAreBehind ? makersTurns++ % makers : makers + othersTurns++ % others);
    }

    private double makersOrders(Phase phase) {
        return makers == 0 ? 0 : workload.restingOrders() * phase.makerShare() * makers / workload.makers();
    }

    private double othersOrders(Phase phase) {
        return workload.restingOrders() * (1 - phase.makerShare()) * others / (workload.sessions() - workload.makers());
    }
}
