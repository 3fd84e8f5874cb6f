package meridian.sequencer.consensus;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.protocol.sbe.DiskLevel;
import meridian.sequencer.rejoin.Report;

/**
 * What the venue's disk level would become with other voters, or with the lead at the other site. The disks of nodes that stand by limit
 * nothing, so they may be full while all is well. Once they count, a low level refuses orders and a full one cancels them all.
 *
 * @param own the leader's report
 */
record DiskOutlook(ClusterConfig cluster, Report own, List<Report> inTouch) {

    /** Why the voters must not become these. If the leader is not among them, the lead goes to their site. */
    Optional<String> whyWorseWith(List<Integer> voters) {
        if (isWorse(levelOf(voters), present())) {
            return Optional.of(dependenceOn(reportsOf(voters)
                    .filter(voter -> isWorse(voter.ownDisk(), present()))
                    .map(voter -> nodeOf(voter).name())
                    .collect(Collectors.joining(", "))));
        }
        boolean staysHere = reportsOf(voters).anyMatch(voter -> nodeOf(voter).sharesASiteWith(nodeOf(own)));
        return staysHere
                ? Optional.empty()
                : reportsOf(voters)
                        .flatMap(voter -> whyWorseUnder(voter).stream())
                        .findFirst();
    }

    /** Why the lead must not go to that member. */
    Optional<String> whyWorseUnder(Report successor) {
        NodeConfig node = nodeOf(successor);
        return !node.sharesASiteWith(nodeOf(own)) && isWorse(successor.relaysDisks(), present())
                ? Optional.of(dependenceOn("the relays of " + node.site()))
                : Optional.empty();
    }

    /** The same IDs, with the roomiest disk first. If newcomers join in that order, no step is worse than the last. */
    List<Integer> roomiestFirst(List<Integer> ids) {
        return ids.stream()
                .sorted(Comparator.comparing(id -> levelOf(List.of(id))))
                .toList();
    }

    private DiskLevel present() {
        DiskLevel voters = levelOf(own.membership().voters());
        return isWorse(own.relaysDisks(), voters) ? own.relaysDisks() : voters;
    }

    /** That of the worst in the roomiest majority, as far as they answer. */
    private DiskLevel levelOf(List<Integer> voters) {
        return reportsOf(voters)
                .map(Report::ownDisk)
                .sorted()
                .limit(voters.size() / 2 + 1)
                .max(Comparator.naturalOrder())
                .orElse(DiskLevel.Ample);
    }

    private Stream<Report> reportsOf(List<Integer> ids) {
        return Stream.concat(Stream.of(own), inTouch.stream()).filter(report -> ids.contains(report.id()));
    }

    private NodeConfig nodeOf(Report report) {
        return cluster.node(report.id()).orElseThrow();
    }

    private static boolean isWorse(DiskLevel level, DiskLevel than) {
        return level.value() > than.value();
    }

    private static String dependenceOn(String nodes) {
        return "the venue would depend on nodes that are short of disk: " + nodes;
    }
}
