package meridian.harness.workload;

import static meridian.harness.workload.WorkloadException.require;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;

/** A workload file. The keys are explained in {@code docs/bench.md}. */
public record Workload(
        String name,
        long seed,
        int sessions,
        int accounts,
        int instruments,
        double perpetualShare,
        long restingOrders,
        int bookLevels,
        int replicas,
        long historyMessages,
        int orderSubscribers,
        int levelSubscribers,
        int makers,
        int offlinePositions,
        double leveragedShare,
        double tagShare,
        int backstopFirms,
        Protocols protocols,
        @JsonProperty("pass") Marks marks,
        @JsonProperty("phase") List<Phase> phases,
        @JsonProperty("fault") List<Fault> faults) {
    private static final int MAX_SESSIONS = 990_000;
    private static final int MAX_INSTRUMENTS = 1_023;
    private static final int MAX_BOOK_LEVELS = 100_000;
    private static final int MAX_REPLICAS = 1_000;
    private static final int MAX_BACKSTOP_FIRMS = 16;

    public Workload {
        require(name != null, "name is missing");
        require(sessions >= 1 && sessions <= MAX_SESSIONS, "sessions must be from 1 to " + MAX_SESSIONS);
        require(accounts >= 1 && accounts <= MAX_SESSIONS, "accounts must be from 1 to " + MAX_SESSIONS);
        require(instruments >= 1 && instruments <= MAX_INSTRUMENTS, "instruments must be from 1 to " + MAX_INSTRUMENTS);
        require(perpetualShare >= 0 && perpetualShare <= 1, "perpetual_share must be from 0 to 1");
        require(restingOrders >= 0, "resting_orders cannot be negative");
        require(bookLevels >= 1 && bookLevels <= MAX_BOOK_LEVELS, "book_levels must be from 1 to " + MAX_BOOK_LEVELS);
        require(replicas >= 0 && replicas <= MAX_REPLICAS, "replicas must be from 0 to " + MAX_REPLICAS);
        require(historyMessages >= 0, "history_messages cannot be negative");
        require(
                orderSubscribers >= 0
                        && levelSubscribers >= 0
                        && (long) orderSubscribers + levelSubscribers <= MAX_SESSIONS,
                "order_subscribers and level_subscribers must add up to between 0 and " + MAX_SESSIONS);
        require(phases != null && !phases.isEmpty(), "there must be at least one [[phase]]");
        require(
                makers >= 0 && makers < Math.min(sessions, accounts),
                "makers must be from 0 to one less than sessions and accounts, since others send the aggressive orders");
        require(makers > 0 || phases.stream().allMatch(phase -> phase.makerShare() == 0), "maker_share needs makers");
        require(makers > 0 || phases.stream().allMatch(phase -> phase.mix().quote() == 0), "quote needs makers");
        long places = Math.max(0, accounts - sessions) / 2 * 2 * Math.round(instruments * perpetualShare);
        require(
                offlinePositions >= 0 && offlinePositions <= places,
                "offline_positions must be from 0 to " + places
                        + ": they need perpetuals, and pairs of accounts beyond those of the sessions");
        require(leveragedShare >= 0 && leveragedShare <= 1, "leveraged_share must be from 0 to 1");
        require(tagShare >= 0 && tagShare <= 1, "tag_share must be from 0 to 1");
        require(
                backstopFirms >= 0 && backstopFirms <= Math.min(makers, MAX_BACKSTOP_FIRMS),
                "backstop_firms must be from 0 to " + MAX_BACKSTOP_FIRMS + ", and no more than makers");
        marks = marks == null ? Marks.NONE : marks;
        faults = faults == null ? List.of() : faults;
        protocols = protocols == null ? Protocols.NONE : protocols;
    }

    /** The binary traders alone, who have so many of its sessions and such a share of its requests. */
    public Workload part(int ownSessions, double share) {
        return part(
                seed,
                ownSessions,
                makers,
                offlinePositions,
                phases.stream().map(phase -> phase.part(share, true)).toList());
    }

    /** The same for another protocol's traders, with other random numbers. */
    public Workload partWithoutMakers(int ownSessions, double share) {
        return part(
                seed + ownSessions + Double.hashCode(share),
                ownSessions,
                0,
                0,
                phases.stream().map(phase -> phase.part(share, false)).toList());
    }

    private Workload part(long ownSeed, int ownSessions, int ownMakers, int ownPositions, List<Phase> ownPhases) {
        return new Workload(
                name,
                ownSeed,
                ownSessions,
                accounts,
                instruments,
                perpetualShare,
                restingOrders,
                bookLevels,
                replicas,
                historyMessages,
                orderSubscribers,
                levelSubscribers,
                ownMakers,
                ownPositions,
                leveragedShare,
                tagShare,
                Math.min(backstopFirms, ownMakers),
                Protocols.NONE,
                marks,
                ownPhases,
                faults);
    }

    /** The subscribers besides those that follow every book. */
    public int audience() {
        return orderSubscribers + levelSubscribers;
    }

    /** The most that one maker has on all books together. They come on top of the resting orders. */
    public int quotesPerMaker() {
        return phases.stream().anyMatch(phase -> phase.mix().quote() > 0) ? 2 * Mix.QUOTED_LEVELS * instruments : 0;
    }

    public double seconds() {
        return phases.stream().mapToDouble(Phase::seconds).sum();
    }

    public double highestRate() {
        return phases.stream().mapToDouble(Phase::rate).max().orElseThrow();
    }

    public long phaseMessages() {
        return (long) phases.stream()
                .mapToDouble(phase -> phase.rate() * phase.seconds())
                .sum();
    }

    public boolean hasWithdrawals() {
        return phases.stream().anyMatch(phase -> phase.withdrawalsPerS() > 0);
    }

    public boolean has(Fault.Action action) {
        return faults.stream().anyMatch(fault -> fault.action() == action);
    }
}
