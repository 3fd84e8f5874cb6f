package meridian.harness.traffic;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import meridian.harness.workload.Mix;
import meridian.harness.workload.Phase;
import meridian.harness.workload.Workload;

/** How often, in one phase and one share, each trader, instrument and kind of request comes up. */
final class Odds {
    private static final Mix.Kind[] KINDS = Mix.Kind.values();

    private final double meanGapNanos;
    private final int makers;
    private final WeightedChoice traders;
    private final WeightedChoice instruments;
    private final WeightedChoice kinds;
    private final WeightedChoice makersKinds;
    private final WeightedChoice othersKinds;

    Odds(Workload workload, Phase phase, Share share) {
        double[] mix = phase.mix().shares();
        double[] ofMakers = new double[mix.length];
        double[] ofOthers = new double[mix.length];
        Arrays.setAll(ofMakers, kind -> KINDS[kind].isAggressive() ? 0 : mix[kind] * phase.makerShare());
        Arrays.setAll(ofOthers, kind -> mix[kind] - ofMakers[kind]);
        double[] everybody = weights(workload, phase);
        double[] own = IntStream.range(0, share.size(workload.sessions()))
                .mapToDouble(nth -> everybody[share.trader(nth)])
                .toArray();
        meanGapNanos = 1e9 / (phase.rate() * sum(own) / sum(everybody));
        makers = share.size(workload.makers());
        traders = new WeightedChoice(own);
        instruments = new WeightedChoice(WeightedChoice.zipf(workload.instruments(), phase.instrumentZipf()));
        kinds = new WeightedChoice(mix);
        makersKinds = new WeightedChoice(ofMakers);
        othersKinds = new WeightedChoice(ofOthers);
    }

    /** The makers come first. */
    private static double[] weights(Workload workload, Phase phase) {
        double makersPart = phase.makersPart();
        int makers = workload.makers();
        double[] others = WeightedChoice.zipf(workload.sessions() - makers, phase.sessionZipf());
        double total = sum(others);
        return IntStream.range(0, workload.sessions())
                .mapToDouble(trader ->
                        trader < makers ? total * makersPart / makers : others[trader - makers] * (1 - makersPart))
                .toArray();
    }

    private static double sum(double[] weights) {
        return Arrays.stream(weights).sum();
    }

    double gapNanos(SplittableRandom random) {
        return meanGapNanos * random.nextExponential();
    }

    int trader(SplittableRandom random) {
        return traders.draw(random);
    }

    int instrumentId(SplittableRandom random) {
        return instruments.draw(random) + 1;
    }

    /** Whoever sends it. */
    Mix.Kind kind(SplittableRandom random) {
        return KINDS[kinds.draw(random)];
    }

    /** @param trader counted within the share */
    Mix.Kind kind(SplittableRandom random, int trader) {
        return KINDS[(trader < makers ? makersKinds : othersKinds).draw(random)];
    }
}
