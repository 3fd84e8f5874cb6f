package meridian.operator.cli.venue;

import java.util.List;
import java.util.Map;
import java.util.Set;
import meridian.operator.OperatorException;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SetFeedsEncoder;
import picocli.CommandLine.Option;

/** What a listing and set-feeds have in common. */
final class QuorumOptions {
    static final Map<RejectReason, String> EXPLANATIONS = Map.of(
            RejectReason.UnknownSession,
            "each feed must be a session that was opened with --kind pricefeed",
            RejectReason.TooFewFeeds,
            "a perpetual needs three price feeds, so that two can outvote a wrong one. Open them with"
                    + " 'open-session ID --kind pricefeed'");

    @Option(
            names = "--quorum",
            paramLabel = "N",
            description = "How many feeds must bear a price out. Default: a majority.")
    private Integer quorum;

    /** Returns the quorum to send. The venue would say only {@code InvalidField}, whatever is wrong. */
    int checkedFor(List<Integer> feeds) {
        int most = SetFeedsEncoder.feedsLength();
        if (feeds.size() > most
                || Set.copyOf(feeds).size() < feeds.size()
                || feeds.stream().anyMatch(id -> id <= 0)) {
            throw new OperatorException("the feeds must be at most " + most + " different session IDs");
        }
        int highest = feeds.isEmpty() ? most : feeds.size();
        if (quorum != null && (quorum <= feeds.size() / 2 || quorum > highest)) {
            throw new OperatorException("--quorum must be more than half of the feeds, and at most all of them");
        }
        return quorum == null ? 0 : quorum;
    }
}
