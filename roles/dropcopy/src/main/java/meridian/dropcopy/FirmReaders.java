package meridian.dropcopy;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import meridian.core.view.FirmView;
import meridian.delivery.Question;
import meridian.delivery.topics.ReportCount;
import meridian.replica.serve.PacedLooks;

/** Only the stream of a firm's first session has all its reports, so the password of any of the firm's sessions opens that too. */
final class FirmReaders {
    private static final int LOOK_MICROS = 2;

    private final PacedLooks looks;

    /** Those that have asked for a count. A session never changes its firm. */
    private final Map<Integer, Set<Integer>> sessionsByFirm = new HashMap<>();

    FirmReaders(PacedLooks looks) {
        this.looks = looks;
    }

    void count(Question question) {
        int sessionId = ReportCount.sessionId(question);
        boolean mayKnow = question.followsPassword(sessionId);
        looks.add(
                question,
                LOOK_MICROS,
                core -> mayKnow ? countOf(core.firmOf(sessionId)) : ReportCount.UNKNOWN,
                count -> {
                    if (count.firmId() != 0) {
                        sessionsByFirm
                                .computeIfAbsent(count.firmId(), any -> new HashSet<>())
                                .add(sessionId);
                    }
                    return count.encode();
                });
    }

    boolean mayRead(Question question, int stream) {
        return question.followsPassword(stream)
                || sessionsByFirm.getOrDefault(stream, Set.of()).stream().anyMatch(question::followsPassword);
    }

    private static ReportCount countOf(FirmView firm) {
        return firm == null
                ? ReportCount.UNKNOWN
                : new ReportCount(
                        firm.id(),
                        firm.lastReportNumber(),
                        firm.lastNumber(),
                        firm.firstLostReport(),
                        firm.programsTold());
    }
}
