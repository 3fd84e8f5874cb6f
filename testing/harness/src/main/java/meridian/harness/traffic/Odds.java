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
    private final WeightedChoice traders;
    private final WeightedChoice instruments;
    private final WeightedChoice kinds;

    Odds(Workload workload, Phase phase, Share share) {
        double[] everybody = WeightedChoice.zipf(workload.sessions(), phase.sessionZipf());
        double[] own = IntStream.range(0, share.size(workload.sessions()))
                .mapToDouble(nth -> everybody[share.trader(nth)])
                .toArray();
        meanGapNanos = 1e9
                / (phase.rate()
                        * Arrays.stream(own).sum()
                        / Arrays.stream(everybody).sum());
        traders = new WeightedChoice(own);
        instruments = new WeightedChoice(WeightedChoice.zipf(workload.instruments(), phase.instrumentZipf()));
        kinds = new WeightedChoice(phase.mix().shares());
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

    Mix.Kind kind(SplittableRandom random) {
        return KINDS[kinds.draw(random)];
    }
}
