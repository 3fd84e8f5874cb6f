package meridian.migration;

import java.util.List;
import java.util.stream.IntStream;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.version.ClusterVersions;

/**
 * What has changed in the core's tables since format 6: one method for each change. A table or column that no step names is
 * carried over as it is, and one that the core has gained or lost without a step stops the migration, and {@code StateStepsTest}.
 */
final class StateSteps {
    private StateSteps() {}

    static void apply(Tables state) {
        addTimelines(state);
        addStorage(state);
        addClusterVersion(state);
        addClearingSessions(state);
        addTransferContents(state);
        addFreezesAndOrdersOnly(state);
        declareFeeds(state);
        addStreamEnds(state);
        state.add("rejectedRecord", "sequence");
        state.add("riskWatch", "seenNanos", "calledAccounts", "roundBeganNanos");
    }

    /** Format 6 kept only the reference. A kind of 0 says so, and such a reference stays used. */
    private static void addTransferContents(Tables state) {
        for (String column : List.of("kind", "accountId", "assetId", "sessionId", "amount", "sequence", "timeNanos")) {
            state.get("transfer").addColumn(column);
        }
        state.add("similarTransfer", "digest", "reference");
    }

    private static void addFreezesAndOrdersOnly(Tables state) {
        state.get("venue").addColumn("withdrawalsFrozen");
        state.get("account").addColumn("withdrawalsFrozen");
        state.get("session").addColumn("ordersOnly");
    }

    /** Each book gets the enabled feeds, as many as there are places for, and a majority of them for a quorum. None has spoken yet. */
    private static void declareFeeds(Tables state) {
        int places = 7;
        long[] feeds = state.get("session").rows().stream()
                .filter(session -> session.get("kind") == SessionKind.PriceFeed.value() && session.get("disabled") == 0)
                .mapToLong(Table.Row::key)
                .limit(places)
                .toArray();
        state.drop("feedPrices");
        state.add("declaredFeeds", "quorum");
        Table declared = state.get("declaredFeeds");
        for (String column : List.of("price", "sessionId", "observedNanos", "arrivedNanos")) {
            IntStream.range(0, places).forEach(place -> declared.addColumn(column + place));
        }
        for (Table.Row book : state.get("instrument").rows()) {
            for (int place = 0; place < feeds.length; place++) {
                declared.row(book.key()).set("sessionId" + place, feeds[place]).set("quorum", feeds.length / 2 + 1);
            }
        }
    }

    /** Without a row a Clearing session is a firm of its own, has no SenderCompID yet, and numbers its next report 1. */
    private static void addClearingSessions(Tables state) {
        state.add(
                "clearingSession",
                "firmId",
                "nextSessionId",
                "reports",
                "logon",
                "received",
                "resumeLimit",
                "reportsKept");
        for (int word = 0; word < 8; word++) {
            state.get("clearingSession").addColumn("senderCompId" + word);
        }
    }

    /** The old nodes had none. Each says which it has when it starts on this release. */
    private static void addClusterVersion(Tables state) {
        state.get("node").addColumn("newestVersion");
        state.add("version", "active", "finalised", "changedAt", "refusedRecords", "lastRefusedRecord")
                .row(1)
                .set("active", ClusterVersions.FIRST)
                .set("finalised", ClusterVersions.FIRST);
    }

    /** A first response of 0 says that any may have been sent, so the first timeline records where each stream ended. */
    private static void addStreamEnds(Tables state) {
        state.get("session").addColumn("outdated");
        state.get("login").addColumn("firstSentInTimeline");
        state.get("login").addColumn("firstInDoubt");
        for (String table : new String[] {"responseEnds", "feedEnds"}) {
            state.add(
                    table,
                    "beforeTimeline0",
                    "beforeTimeline1",
                    "beforeTimeline2",
                    "beforeTimeline3",
                    "lastNumber0",
                    "lastNumber1",
                    "lastNumber2",
                    "lastNumber3");
        }
    }

    /** The first leader after the migration begins the first one. */
    private static void addTimelines(Tables state) {
        state.add("timeline", "timelineId", "cause", "firstSequence", "startedNanos");
    }

    /** No outage has been counted, so running time goes on from the last record's. */
    private static void addStorage(Tables state) {
        state.add("storage", "outageNanos", "retentionSeconds", "diskLevel");
        state.add("diskReport", "runningNanos", "sequencer", "quorum", "level");
    }

    /** In place of the genesis of a new cluster. */
    static void setRetention(Tables state, long seconds) {
        state.get("storage").row(1).set("retentionSeconds", seconds);
    }
}
