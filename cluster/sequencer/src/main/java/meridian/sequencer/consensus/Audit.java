package meridian.sequencer.consensus;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import meridian.sequencer.apply.Fingerprints;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.rejoin.Report;

/** Puts one recent fingerprint after another to the peers. They are chained, so a verdict covers all before it. */
final class Audit {
    /** A question that no majority has answered is replaced after this long. */
    private static final long QUESTION_NANOS = 500_000_000;

    private final int self;
    private final Fingerprints fingerprints;
    private long index = Fingerprints.NO_INDEX;
    private long own = Report.NO_FINGERPRINT;
    private long posedNanos;

    Audit(int self, Fingerprints fingerprints) {
        this.self = self;
        this.fingerprints = fingerprints;
    }

    /** Weighs the answers so far, and returns the index to ask about next. */
    long review(Survey survey, Membership membership, long nowNanos) {
        if (own == Report.NO_FINGERPRINT || reachesVerdict(survey, membership, nowNanos)) {
            index = fingerprints.lastIndex();
            own = fingerprints.at(index);
            posedNanos = nowNanos;
        }
        return index;
    }

    private boolean reachesVerdict(Survey survey, Membership membership, long nowNanos) {
        Map<Long, List<Integer>> holders = new HashMap<>();
        holders.put(own, new ArrayList<>(List.of(self)));
        for (Survey.Heard heard : survey.since(posedNanos)) {
            Report report = heard.report();
            if (heard.index() == index
                    && report.fingerprint() != Report.NO_FINGERPRINT
                    && membership.contains(report.id())) {
                holders.computeIfAbsent(report.fingerprint(), unused -> new ArrayList<>())
                        .add(report.id());
            }
        }
        if (membership.isMajority(holders.get(own))) {
            fingerprints.confirm(index, own);
        } else if (holders.values().stream().anyMatch(membership::isMajority)) {
            fingerprints.doubt(index, own, true);
        } else if (nowNanos - posedNanos < QUESTION_NANOS) {
            if (holders.size() > 1) {
                fingerprints.dispute();
            }
            return false;
        } else if (holders.size() > 1) {
            fingerprints.doubt(index, own, false);
        }
        return true;
    }
}
