package meridian.harness.chaos;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import meridian.harness.workload.Fault;
import meridian.harness.workload.Fault.Action;
import meridian.harness.workload.Fault.Target;
import meridian.harness.workload.Marks;
import meridian.harness.workload.Mix;
import meridian.harness.workload.Phase;
import meridian.harness.workload.Protocols;
import meridian.harness.workload.Workload;

/**
 * Draws a small, awkward workload with overlapping faults. The same seed draws the same one, in every build, so that one which
 * failed can be run again. Any change to a list or a draw here would alter them all: give new faults draws of their own.
 */
final class ChaosPlan {
    private static final Mix MIX = new Mix(0.42, 0.33, 0.15, 0.06, 0.01, 0.02, 0.01);
    private static final List<Action> DISABLING = List.of(
            Action.KILL,
            Action.KILL,
            Action.PAUSE,
            Action.PAUSE,
            Action.ISOLATE,
            Action.ISOLATE,
            Action.WIPE,
            Action.STALE_DISK);
    /** Sequencers and order entry hold the promises most easily broken, so they come up most. */
    private static final List<Target> TARGETS = List.of(
            Target.LEADER,
            Target.LEADER,
            Target.LEADER,
            Target.LEADER,
            Target.LEADER,
            Target.FOLLOWER,
            Target.FOLLOWER,
            Target.FOLLOWER,
            Target.GATEWAY,
            Target.GATEWAY,
            Target.GATEWAY_REPLICA,
            Target.MATCHING,
            Target.MATCHING,
            Target.RELAY,
            Target.RELAY,
            Target.RISK,
            Target.MARKETDATA,
            Target.DROPCOPY,
            Target.FEEDS,
            Target.QUERIES,
            Target.CLEARING);

    private static final double CALM_SECONDS = 2;
    private static final double SECONDS_PER_FAULT = 2.5;

    private final long seed;
    private final SplittableRandom random;
    private final double stormSeconds;
    private final List<Fault> faults = new ArrayList<>();

    private ChaosPlan(long seed, double stormSeconds) {
        this.seed = seed;
        this.stormSeconds = stormSeconds;
        random = new SplittableRandom(seed);
    }

    static Workload draw(long seed, double stormSeconds, double rate) {
        return new ChaosPlan(seed, stormSeconds).workload(rate);
    }

    private Workload workload(double rate) {
        List<Phase> phases = List.of(
                phase(CALM_SECONDS, rate, 0, 0),
                phase(stormSeconds, rate, random.nextDouble(-10, 10), random.nextBoolean() ? 0.05 : 0),
                phase(CALM_SECONDS, rate, 0, 0));
        int wanted = 1 + (int) (stormSeconds / SECONDS_PER_FAULT * random.nextDouble(0.5, 1.5));
        while (faults.size() < wanted) {
            drawFault();
        }
        if (random.nextInt(4) == 0) {
            double atS = moment();
            faults.add(new Fault(atS, Action.UPGRADE, Target.MATCHING, null));
            faults.add(new Fault(tenths(atS + random.nextDouble(0.5, 3)), Action.ROLLBACK, Target.MATCHING, null));
        }
        faults.sort(Comparator.comparingDouble(Fault::atS));
        return new Workload(
                "chaos-" + seed,
                seed,
                200,
                80,
                12,
                0.5,
                4_000,
                40,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                Protocols.NONE,
                Marks.NONE,
                phases,
                faults);
    }

    private Phase phase(double seconds, double rate, double priceMovePct, double slowReaderShare) {
        Phase.Arrivals arrivals = random.nextInt(4) == 0 ? Phase.Arrivals.BURSTS : Phase.Arrivals.POISSON;
        return new Phase(
                seconds,
                rate,
                true,
                arrivals,
                200,
                20,
                1.1,
                0.8,
                MIX,
                2,
                priceMovePct,
                0.02,
                0.01,
                10,
                slowReaderShare,
                0,
                1.0,
                null,
                0,
                0);
    }

    private void drawFault() {
        Target target = pick(TARGETS);
        Fault fault = switch (random.nextInt(20)) {
            case 0 -> new Fault(moment(), Action.TRANSFER, Target.LEADER, null);
            case 1 -> new Fault(moment(), random.nextBoolean() ? Action.KILL : Action.PAUSE, Target.ALL, duration());
            case 2, 3, 4 ->
                new Fault(moment(), Action.CORRUPT_STATE, target.canBeCorrupted() ? target : Target.GATEWAY, null);
            default -> new Fault(moment(), pick(DISABLING), target, duration());
        };
        // Nobody knows how long a rebuild will take, so only one sequencer in a whole run loses its data.
        if (!fault.losesSequencerData() || faults.stream().noneMatch(Fault::losesSequencerData)) {
            faults.add(fault);
        }
    }

    /** Half of the faults come hard on the heels of another. */
    private double moment() {
        return tenths(
                faults.isEmpty() || random.nextBoolean()
                        ? CALM_SECONDS + random.nextDouble(stormSeconds * 0.8)
                        : Math.min(CALM_SECONDS + stormSeconds, pick(faults).atS() + random.nextDouble(1.5)));
    }

    private double duration() {
        return tenths(random.nextDouble(0.2, 4));
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static double tenths(double seconds) {
        return Math.round(seconds * 10) / 10.0;
    }
}
