package meridian.operator.demo;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import meridian.client.Decimals;
import meridian.client.Response;
import meridian.client.query.AccountStatement;
import meridian.client.query.ReferenceData.Instrument;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.Cluster;
import meridian.operator.cluster.NodeStatus;
import meridian.operator.local.LocalCluster;
import meridian.operator.venue.Catalogue;
import meridian.operator.venue.ExampleVenue;
import meridian.operator.venue.Venue;
import meridian.platform.NodeConfig;

/** The main job, told as a story: trade, lose the leader in mid-burst, and account for every order. */
public final class Demo {
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final String MARKET = "BTC-USD";
    private static final String PRICE = "60000.00";
    private static final String QUANTITY = "0.0010";
    private static final String NOTIONAL = "60";

    private final LocalCluster local;
    private final Cluster cluster;
    private final Venue venue;
    private final PrintWriter out;
    private final Burst burst = new Burst();
    private boolean allHeld = true;

    public Demo(LocalCluster local, PrintWriter out) {
        this.local = local;
        this.cluster = local.cluster();
        this.venue = local.venue();
        this.out = out;
    }

    /** Whether every check held. */
    public boolean run() {
        out.printf(
                "1. Starting %d processes: sequencers, relays, replicas and front ends.%n",
                local.config().nodes().size());
        local.form(Set.of());
        local.awaitReady(PATIENCE);
        ExampleVenue.seed(venue);
        Catalogue catalogue = Catalogue.of(venue);
        Instrument market = catalogue.instrument(MARKET);
        Holdings before = holdings(0);

        NodeStatus leader = cluster.awaitLeader(PATIENCE);
        out.printf(
                "2. Alice sells and Bob buys %s %s at %s, %,d times each.%n",
                QUANTITY, MARKET, PRICE, Burst.ORDERS_EACH);
        long end = burst.run(
                venue,
                market.id(),
                Decimals.parse(PRICE, market.priceDecimals()),
                Decimals.parse(QUANTITY, market.quantityDecimals()),
                () -> kill(leader));
        NodeStatus successor = cluster.awaitLeader(PATIENCE);
        out.printf(
                "   %s took over. The longest wait for an outcome was %d ms.%n",
                successor.name(), burst.worstWait().toMillis());

        out.println("4. Was anything lost or doubled?");
        checkOutcomes();
        checkMoney(catalogue, market, before, holdings(end));
        checkAgreement(end);

        out.printf("5. Restarting %s.%n", leader.name());
        local.start(leader.name());
        local.awaitReady(PATIENCE);
        check(cluster.status(leader.node()).sequence() >= end, "it caught up before it rejoined");
        return allHeld;
    }

    private void kill(NodeStatus leader) {
        local.process(leader.name()).handle().ifPresent(ProcessHandle::destroyForcibly);
        out.printf("3. Halfway through: kill -9 the leader, %s.%n", leader.name());
    }

    private void checkOutcomes() {
        int sells = burst.seller.all(Response.OrderAccepted.class).size();
        int buys = burst.buyer.all(Response.OrderAccepted.class).size();
        int requestsEach = Burst.ORDERS_EACH + 1; // And a mass cancel.
        check(
                burst.seller.hasOneOutcomeEach(requestsEach) && burst.buyer.hasOneOutcomeEach(requestsEach),
                "each order has exactly one outcome: %,d accepted, %,d rejected%s"
                        .formatted(
                                sells + buys,
                                2 * Burst.ORDERS_EACH - sells - buys,
                                Tally.whyRejected(burst.seller, burst.buyer)));
        if (sells + buys < Burst.ORDERS_EACH) {
            check(
                    false,
                    "most orders were rejected, so this run shows little. The processors or the disk are too busy");
        }
        List<Long> executions = burst.seller.executionIds();
        check(
                !executions.isEmpty()
                        && executions.equals(burst.buyer.executionIds())
                        && new HashSet<>(executions).size() == Math.min(sells, buys)
                        && executions.size() == Math.min(sells, buys),
                "both saw the same %,d executions, once each and in the same order".formatted(executions.size()));
    }

    private void checkMoney(Catalogue catalogue, Instrument market, Holdings before, Holdings after) {
        int base = market.baseAssetId();
        int quote = market.quoteAssetId();
        long executions = burst.seller.executionIds().size();
        long coins = executions
                * Decimals.parse(
                        QUANTITY,
                        catalogue.reference().asset(base).orElseThrow().decimals());
        long dollars = executions
                * Decimals.parse(
                        NOTIONAL,
                        catalogue.reference().asset(quote).orElseThrow().decimals());
        check(
                gain(before.alice(), after.alice(), base) == -coins
                        && gain(before.bob(), after.bob(), base) == coins
                        && gain(before.alice(), after.alice(), quote) == dollars - burst.seller.feesPaid()
                        && gain(before.bob(), after.bob(), quote) == -dollars - burst.buyer.feesPaid(),
                "a risk replica's balances moved by exactly " + catalogue.money(base, coins) + " against "
                        + catalogue.money(quote, dollars) + " and fees");
    }

    private void checkAgreement(long sequence) {
        List<NodeConfig> replicas = local.config().replicas();
        Await.until(
                "every replica",
                PATIENCE,
                () -> Await.unless(
                        cluster.statuses(replicas).stream().allMatch(status -> status.number("certified") >= sequence),
                        "one is behind"));
        Set<String> hashes = replicas.stream()
                .map(replica -> cluster.action(replica, "hash", Map.of("at", sequence))
                        .get("chain")
                        .asText())
                .collect(Collectors.toSet());
        check(
                hashes.size() == 1,
                "all %d replicas have the hash %s at sequence %,d"
                        .formatted(replicas.size(), String.join(" or ", hashes), sequence));
    }

    private Holdings holdings(long atLeastSequence) {
        return venue.query(client -> new Holdings(
                client.atLeast(atLeastSequence).account(ExampleVenue.ALICE), client.account(ExampleVenue.BOB)));
    }

    private static long gain(AccountStatement before, AccountStatement after, int assetId) {
        return balance(after, assetId) - balance(before, assetId);
    }

    private static long balance(AccountStatement account, int assetId) {
        return account.balances().stream()
                .filter(held -> held.assetId() == assetId)
                .mapToLong(AccountStatement.Balance::balance)
                .sum();
    }

    private void check(boolean held, String claim) {
        out.printf("   %s %s%n", held ? "ok:" : "FAILED:", claim);
        allHeld &= held;
    }

    private record Holdings(AccountStatement alice, AccountStatement bob) {}
}
