package meridian.stream;

import java.util.Optional;
import java.util.function.Consumer;
import meridian.stream.block.Block;
import meridian.stream.block.Timelines;
import meridian.stream.relay.LocalRelay;

/**
 * What a replica makes of the tables of its machine's relays. Any relay can add timelines. A table on another branch opens a dispute,
 * since nothing in two such tables says which was given up, and a relay goes on calling itself current for a moment after its
 * sequencers have gone. No block is admitted until one branch has been the only current one for longer than that.
 */
final class KnownTimelines {
    /**
     * At least 2 s, where a relay's claim outlives its sequencers by 1.2 s. Counted in looks, since a pause of this thread would pass
     * for time in which nobody objected.
     */
    private static final int LOOKS_TO_SETTLE = 80;

    private final LocalRelay[] relays;
    /** For each relay, the newest timeline of the table with which it lost a dispute. */
    private final long[] overruled;

    private final Consumer<Timelines> onWord;
    private Timelines timelines = Timelines.NONE;
    private boolean disputed;
    private Timelines favourite = Timelines.NONE;
    private int unopposedLooks;

    /** @param onWord hears each table by which records that were admitted earlier may have been given up */
    KnownTimelines(LocalRelay[] relays, Consumer<Timelines> onWord) {
        this.relays = relays;
        this.overruled = new long[relays.length];
        this.onWord = onWord;
    }

    Timelines get() {
        return timelines;
    }

    /** Empty unless a relay has the sequencers' word for it now. */
    Optional<Timelines> current() {
        learn();
        for (LocalRelay relay : relays) {
            if (!disputed && relay.isCurrent() && !isOutdated(relay)) {
                return Optional.of(timelines);
            }
        }
        return Optional.empty();
    }

    boolean admits(Block block) {
        learn(); // Another relay may just have heard that this block was given up.
        return !disputed && timelines.admits(block);
    }

    /** Whether another relay knows of a later timeline. This one's last records may then have been given up. */
    boolean isOutdated(LocalRelay relay) {
        return relay.isConfirmed() && relay.timelines().currentId() != timelines.currentId();
    }

    /** Call after each {@link LocalRelay#upkeep}, and at most every 25 ms. */
    void look() {
        learn();
        if (disputed) {
            hearClaims();
        }
        if (unopposedLooks >= LOOKS_TO_SETTLE) {
            settle();
        }
    }

    private void learn() {
        for (int i = 0; i < relays.length; i++) {
            if (isOutdated(relays[i]) && isHeard(i)) {
                Timelines told = relays[i].timelines();
                if (told.continues(timelines)) {
                    timelines = told;
                    onWord.accept(told);
                } else if (!timelines.continues(told)) {
                    disputed = true;
                    if (relays[i].isCurrent()) {
                        onWord.accept(told);
                    }
                }
            }
        }
    }

    private boolean isHeard(int relay) {
        return relays[relay].timelines().currentId() != overruled[relay];
    }

    private void hearClaims() {
        boolean claimed = false;
        boolean opposed = false;
        for (int i = 0; i < relays.length; i++) {
            if (relays[i].isCurrent() && isHeard(i)) {
                Timelines told = relays[i].timelines();
                claimed = true;
                opposed |= !favourite.continues(told);
                favourite = favourite.continues(told) ? favourite : told;
            }
        }
        unopposedLooks = opposed ? 0 : unopposedLooks + (claimed ? 1 : 0);
    }

    private void settle() {
        timelines = favourite;
        for (int i = 0; i < relays.length; i++) {
            overruled[i] = isOutdated(relays[i]) && !relays[i].timelines().continues(timelines)
                    ? relays[i].timelines().currentId()
                    : Timelines.NO_ID;
        }
        disputed = false;
        favourite = Timelines.NONE;
        unopposedLooks = 0;
        onWord.accept(timelines);
    }
}
