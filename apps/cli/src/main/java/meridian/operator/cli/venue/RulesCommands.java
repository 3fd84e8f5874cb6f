package meridian.operator.cli.venue;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import meridian.client.RejectedException;
import meridian.client.query.QueryClient;
import meridian.client.query.ReferenceData.Instrument;
import meridian.operator.OperatorException;
import meridian.operator.cli.OperatorCommand;
import meridian.operator.venue.Catalogue;
import meridian.platform.NodeConfig;
import meridian.protocol.sbe.RejectReason;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Switching the matching rules at one sequence number. */
public final class RulesCommands {
    private RulesCommands() {}

    abstract static class Switch extends OperatorCommand {
        @Option(
                names = "--books",
                split = ",",
                paramLabel = "INSTRUMENT",
                description = "Only these. Default: all, and future listings.")
        private List<String> named;

        /** Empty for all. A script whose list came out empty must not switch the whole venue. */
        List<String> books() {
            if (named != null && named.isEmpty()) {
                throw new OperatorException("--books names no book; leave it out to switch them all");
            }
            return named == null ? List.of() : named;
        }

        int[] bookIds() {
            return books().stream()
                    .mapToInt(book -> Catalogue.instrumentId(venue(), book))
                    .toArray();
        }

        int switchTo(int rules) {
            int[] ids = bookIds();
            String which = books().isEmpty() ? "All books" : String.join(", ", books());
            try {
                return request(
                        which + " switched to rules " + rules,
                        operator -> operator.activate(rules, ids),
                        Map.of(
                                RejectReason.FeatureNotActive,
                                "rules " + rules + " need a later cluster version; see 'meridian cluster-version'"));
            } catch (RejectedException e) {
                if (e.rejection().reason() != RejectReason.ReplicaLacksRules) {
                    throw e;
                }
                throw new OperatorException("refused at sequence "
                        + e.rejection().sequence() + ": these replicas lack rules " + rules + ": "
                        + replicasLacking(rules, (int) e.rejection().detail()) + ". Run 'meridian upgrade' first");
            }
        }

        /** The one that the core named may be a witness that is down. */
        private String replicasLacking(int rules, int named) {
            IntStream live = venue().query(QueryClient::venue).nodes().stream()
                    .filter(node -> node.live() && (rules < node.oldestRules() || rules > node.newestRules()))
                    .mapToInt(node -> node.id());
            return IntStream.concat(IntStream.of(named), live)
                    .distinct()
                    .mapToObj(id -> venue().cluster()
                            .config()
                            .node(id)
                            .map(NodeConfig::name)
                            .orElse("node " + id))
                    .collect(Collectors.joining(", "));
        }
    }

    @Command(
            name = "activate",
            description = "Switch books to a rule version. Refused while a witness or a live replica lacks it.")
    public static final class Activate extends Switch {
        @Parameters(paramLabel = "VERSION", description = "See docs/rules.md.")
        private int rules;

        @Override
        public Integer call() {
            return switchTo(rules);
        }
    }

    @Command(
            name = "rollback",
            description = "Switch books back to an older rule version. Going back to 1 cancels icebergs.")
    public static final class Rollback extends Switch {
        @Parameters(arity = "0..1", paramLabel = "VERSION", description = "Default: the one before the newest in use.")
        private Integer rules;

        @Override
        public Integer call() {
            return switchTo(rules == null ? newestInUse() - 1 : rules);
        }

        /** A front end that is behind would not know of a switch that has just been confirmed. */
        private int newestInUse() {
            List<String> books = books();
            long now = venue().presentSequence();
            Catalogue catalogue =
                    new Catalogue(venue().query(client -> client.atLeast(now).reference()));
            List<Instrument> chosen = books.isEmpty()
                    ? catalogue.reference().instruments()
                    : books.stream().map(catalogue::instrument).toList();
            int forNewListings = books.isEmpty()
                    ? venue().query(client -> client.atLeast(now).venue()).rules()
                    : 1;
            int newest = chosen.stream().mapToInt(Instrument::rules).reduce(forNewListings, Math::max);
            if (newest <= 1) {
                throw new OperatorException("these books are on the first rules; there is nothing to roll back");
            }
            return newest;
        }
    }
}
