package meridian.history;

import static meridian.reference.generate.SequenceGenerator.VERSION_FOUR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.core.Core;
import meridian.history.read.AccountHistory;
import meridian.history.read.Fills;
import meridian.history.read.HistoryReader;
import meridian.history.read.OrderState;
import meridian.history.read.Page;
import meridian.history.read.Reconciliation;
import meridian.history.read.Statement;
import meridian.history.rows.Batch;
import meridian.history.rows.RecordOutput;
import meridian.history.rows.Recorder;
import meridian.history.rows.StateRows;
import meridian.history.rows.Table;
import meridian.history.sql.Database;
import meridian.history.sql.HistoryWriter;
import meridian.history.sql.Progress;
import meridian.history.sql.Sql;
import meridian.history.sql.Upkeep;
import meridian.platform.config.DatabaseFile;
import meridian.protocol.Quotes;
import meridian.protocol.sbe.InstrumentKind;
import meridian.reference.generate.Feature;
import meridian.stream.block.Timelines;
import org.flywaydb.core.Flyway;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class LedgerTest {
    private static final int RECORDS = 40_000;
    private static final int HALF = RECORDS / 2;
    static final long CLUSTER = 7;
    private static final GeneratedVenue VENUE = new GeneratedVenue(1, RECORDS);

    @TempDir
    Path directory;

    @Test
    void everyKindOfMovementIsBookedToTheAtom() throws SQLException {
        Set<String> seen = new HashSet<>();
        for (int seed :
                new int[] {1, 2, 3, 4, 5, 6, 7, 8, VERSION_FOUR, VERSION_FOUR + 1, VERSION_FOUR + 2, VERSION_FOUR + 5
                }) {
            GeneratedVenue venue = new GeneratedVenue(seed, RECORDS);
            Database database = database("seed-" + seed);
            Core core = write(venue, database, 0, RECORDS);

            assertThat(differences(database, core)).as("seed " + seed).isEmpty();
            seen.addAll(select(
                    database,
                    "select kind from ledger union select liquidity from fills"
                            + " union select 'fees taken out' from transfers where from_account_id = 0"));
            for (String row :
                    select(database, "select instrument_id, sum(change) from fundings group by instrument_id")) {
                int instrumentId = Integer.parseInt(row.substring(0, row.indexOf(' ')));
                assertThat(row)
                        .isEqualTo(instrumentId + " "
                                + core.instrument(instrumentId).fundingIndex());
                seen.add("a funding time");
            }
        }
        assertThat(seen)
                .contains(
                        "Trade",
                        "RealisedProfit",
                        "Funding",
                        "Fee",
                        "Deposit",
                        "Withdrawal",
                        "FundInsurance",
                        "LiquidationPenalty",
                        "InsurancePayment",
                        "Liquidation",
                        "Deleveraging",
                        "Settlement",
                        "fees taken out",
                        "a funding time");
    }

    /** Otherwise the running balance would show a debt that never was. */
    @Test
    void whatTheVenuePaysForABustComesBeforeTheFillsOfItsRecord() throws SQLException {
        Database database = database("bust");
        write(VENUE, database, 0, HALF);
        long[] fill = Stream.of(select(
                                database,
                                "select sequence, time_nanos, account_id from ledger"
                                        + " where execution_id is not null and account_id > 0 order by 1, 3 limit 1")
                        .get(0)
                        .split(" ", -1))
                .mapToLong(Long::parseLong)
                .toArray();
        try (Sql sql = database.connectToMaintain()) {
            sql.update("insert into transfers values (?, ?, 'Bust', 0, ?, 1, 5, '1')", fill[0], fill[1], fill[2]);
            sql.commit();
            List<Statement.Line> lines = new ArrayList<>();
            new Statement((int) fill[2], 0, Long.MAX_VALUE).forEach(new HistoryReader(sql, CLUSTER), lines::add);
            AccountHistory history = new AccountHistory(sql, (int) fill[2]);

            assertThat(lines)
                    .filteredOn(line -> Long.valueOf(fill[0]).equals(line.sequence()))
                    .hasSizeGreaterThan(1)
                    .extracting(Statement.Line::kind)
                    .startsWith("Bust");
            assertThat(history.ledger(0, fill[0], new Page(fill[1], fill[1], 0, 1_000)))
                    .filteredOn(entry -> entry.sequence() == fill[0])
                    .extracting(AccountHistory.Entry::kind)
                    .endsWith("Bust");
        }
    }

    /** The database adds all that came in before any that went out. */
    @Test
    void moneyCanGoRoundUntilItsTurnoverOverflows() throws SQLException {
        Database database = database("turnover");
        Core core = write(VENUE, database, 0, 1_000);
        try (Sql sql = database.connectToMaintain()) {
            for (int round = 0; round < 20; round++) {
                sql.update(
                        "insert into transfers values (1, 1, 'Deposit', -2, 999, 1, ?1, null), (1, 1, 'Withdrawal', 999, -2, 1, ?1, null)",
                        999_999_999_999_999_999L);
            }
            sql.commit();
            List<Statement.Line> lines = new ArrayList<>();
            new Statement(999, 2, 3).forEach(new HistoryReader(sql, CLUSTER), lines::add);
            assertThat(lines)
                    .hasSize(2)
                    .allSatisfy(line -> assertThat(line.balance()).isZero());
            assertThat(new AccountHistory(sql, 999).changes(0, 1)).containsEntry(1, 0L);
        }
        assertThat(differences(database, core)).isEmpty();
    }

    @Test
    void theEventsOfQuotesAddUpToThoseThatAreOpen() throws SQLException {
        Set<String> seen = new HashSet<>();
        for (int seed = 1; seed <= 4; seed++) {
            Database database = database("quotes-" + seed);
            Core core = write(new GeneratedVenue(seed, HALF, Feature.QUOTES), database, 0, HALF);
            String ofQuotes = " from order_events where order_ref > " + Quotes.orderRef(0, 1);
            List<String> open = new ArrayList<>();
            for (String sessionId : select(database, "select distinct session_id" + ofQuotes)) {
                for (int book = 1; book <= Core.MAX_INSTRUMENT_ID; book++) {
                    core.ownOrders()
                            .quotes(Integer.parseInt(sessionId), book)
                            .forEach(quote -> open.add(sessionId + " " + quote.orderRef() + " " + quote.quantity()));
                }
            }

            assertThat(select(
                            database,
                            "select session_id, order_ref, min(quantity)" + ofQuotes
                                    + " and (session_id, order_ref) not in (select session_id, order_ref from fills where open_quantity = 0)"
                                    + " group by 1, 2 having sum(event = 'Cancelled') = 0"))
                    .containsExactlyInAnyOrderElementsOf(open);
            seen.addAll(select(database, "select distinct event" + ofQuotes));
            seen.add(open.isEmpty() ? "none open" : "some open");
        }
        assertThat(seen).contains("Accepted", "Replaced", "Cancelled", "some open");
    }

    @Test
    void ordersAndFillsHaveTheNamesThatFixEnginesAndClearingFirmsWereGiven() throws SQLException {
        int fillsAfterRenaming = 0;
        for (int seed = 1; seed <= 4; seed++) {
            GeneratedVenue venue = new GeneratedVenue(seed, HALF, Feature.FIX);
            Database database = database("names-" + seed);
            Core core = write(venue, database, 0, HALF);
            GivenNames given = new GivenNames();
            venue.coreAt(HALF, given);
            try (Sql sql = database.connectToRead()) {
                for (OrderState.Id id : given.renamed) {
                    AccountHistory history =
                            new AccountHistory(sql, core.session(id.sessionId()).accountId());
                    OrderState order = history.order(id).orElseThrow();
                    assertThat(order.terms().tag()).isEqualTo(given.lastReplaces.get(id));
                    var books = new AccountHistory.Books(Set.of(order.terms().instrumentId()));
                    assertThat(history.newestWithTag(order.terms().tag(), books))
                            .isPresent();
                    for (AccountHistory.Fill fill : history.fills(books, id, new Page(0, Long.MAX_VALUE, 0, HALF))) {
                        String execId = fill.executionId() + "-" + fill.side();
                        assertThat(fill.tag())
                                .isEqualTo(given.toEngines.get(execId))
                                .isEqualTo(given.toFirms.getOrDefault(execId, fill.tag()));
                        fillsAfterRenaming +=
                                fill.tag().equals(order.terms().tag()) && given.toFirms.containsKey(execId) ? 1 : 0;
                    }
                }
            }
        }
        assertThat(fillsAfterRenaming).isPositive();
    }

    @Test
    void candlesSumUpTheirTrades() throws SQLException {
        write(VENUE, database("candles"), 0, HALF);

        assertThat(
                        select(
                                database("candles"),
                                "select instrument_id, time_nanos, open, high, low, close, volume, trades from candles order by 1, 2"))
                .isNotEmpty()
                .isEqualTo(select(database("candles"), """
                        select distinct instrument_id, minute, first_value(price) over w, max(price) over w, min(price) over w,
                            last_value(price) over w, sum(quantity) over w, count(*) over w
                        from (select *, time_nanos - time_nanos % 60000000000 as minute from trades)
                        window w as (partition by instrument_id, minute order by execution_id rows between unbounded preceding and unbounded following)
                        order by 1, 2"""));
    }

    @Test
    void aDatabaseThatBeginsLateHasOpeningBalancesAndPositions() throws SQLException {
        Database database = database("late");
        Core core = write(VENUE, database, HALF, RECORDS);

        assertThat(select(database, "select * from opening_positions")).isNotEmpty();
        assertThat(differences(database, core)).isEmpty();
    }

    @Test
    void aRestartFromAnOlderStateLosesAndRepeatsNothing() throws SQLException {
        write(VENUE, database("whole"), 0, RECORDS);
        write(VENUE, database("restarted"), 0, HALF + 1);
        write(VENUE, database("restarted"), HALF / 2, RECORDS);

        assertThat(everyRow(database("restarted"))).isEqualTo(everyRow(database("whole")));
    }

    @Test
    void aBatchGoesInOnceAndOnlyAtItsPlaceInItsOwnClustersDatabase() throws SQLException {
        RecordOutput output = new RecordOutput();
        Core core = new Core(output);
        Batch opening = StateRows.opening(core);
        Recorder recorder = new Recorder(core, output, 0);
        VENUE.play(0, 2_000, recorder);
        Batch first = recorder.cut();
        VENUE.play(2_000, 4_000, recorder);
        Batch second = recorder.cut();

        try (HistoryWriter writer = new HistoryWriter(database("one"), CLUSTER);
                HistoryWriter foreign = new HistoryWriter(database("one"), CLUSTER + 1)) {
            assertThat(writer.append(opening)).isTrue();
            assertThat(writer.append(second)).isFalse();
            assertThatThrownBy(() -> foreign.append(first)).hasMessageContaining("history of cluster 0000000000000007");
            assertThat(writer.append(first)).isTrue();
            assertThat(writer.append(first)).as("the last batch again").isTrue();
            assertThat(writer.append(second)).isTrue();
            assertThat(writer.append(first)).isFalse();
        }
        assertThat(differences(database("one"), core)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "update fills set fee = fee + 1 where rowid = 1",
                "delete from fills where execution_id = (select min(execution_id) from fills where base_asset_id is null)",
                "update fills set quantity = quantity + 1 where rowid = (select min(rowid) from fills where base_asset_id is null)",
                "insert into transfers select * from transfers limit 1",
                "insert into transfers values (1, 1, 'Deposit', 0, -1, 1, 1, null)",
                "insert into transfers values (1, 1, 'Deposit', 777777, 777778, 999, 1, null)"
            })
    void aPlantedDifferenceIsFound(String plant) throws SQLException {
        Core core = write(VENUE, database("planted"), 0, 5_000);
        try (Sql sql = database("planted").connectToMaintain()) {
            assertThat(sql.update(plant)).isPositive();
            sql.commit();
        }

        assertThat(differences(database("planted"), core)).isNotEmpty();
    }

    @Test
    void aRewindLeavesWhatWouldHaveBeenWrittenAndKeepsTheRest() throws SQLException {
        Database rewound = database("rewound");
        Core core = write(VENUE, rewound, 0, RECORDS);
        long last = Long.parseLong(select(rewound, "select sequence - 1 from candles order by trades desc limit 1")
                .get(0));
        write(VENUE, database("short"), 0, last);
        List<String> laterFills = select(rewound, "select count(*) from fills where sequence > " + last);
        try (HistoryWriter writer = new HistoryWriter(rewound, CLUSTER)) {
            writer.markAbandoned(writer.progress().orElseThrow(), last);
        }
        assertThatThrownBy(() -> differences(rewound, core)).hasMessageContaining("rewind-history");

        try (Sql sql = rewound.connectToMaintain()) {
            Upkeep.rewind(sql, CLUSTER);
        }

        assertThat(everyRow(rewound)).isEqualTo(everyRow(database("short")));
        assertThat(select(rewound, "select count(*) from abandoned_fills")).isEqualTo(laterFills);
        long trueNanos = Long.parseLong(
                select(database("short"), "select time_nanos from progress").get(0));
        long lastFillNanos = Long.parseLong(
                select(rewound, "select max(time_nanos) from fills").get(0));
        assertThat(Long.parseLong(
                        select(rewound, "select time_nanos from progress").get(0)))
                .isBetween(lastFillNanos, trueNanos);
    }

    @Test
    void aDatabaseSharesTheVenuesRecordsUntilEitherBeginsATimelineOfItsOwn() {
        Timelines first = Timelines.NONE.then(0xA, 1, 0);
        Timelines own = first.then(0xB, 50, 0);
        Progress progress = new Progress(CLUSTER, 0, 0, 100, 0, OptionalLong.empty(), own);

        assertThat(progress.sharedThrough(own.then(0xC, 101, 0))).isEqualTo(100);
        assertThat(progress.sharedThrough(own.then(0xC, 100, 0))).isEqualTo(99);
        assertThat(progress.sharedThrough(first.then(0xC, 20, 0))).isEqualTo(19);
        assertThat(progress.sharedThrough(first.then(0xC, 500, 0))).isEqualTo(49);
    }

    @Test
    void pagesOfFillsJoinUpAndStatementsEndInTheBalances() throws SQLException {
        Core core = write(VENUE, database("read"), 0, HALF);
        int accountId = Integer.parseInt(
                select(database("read"), "select account_id from fills group by 1 order by count(*) desc limit 1")
                        .get(0));
        try (Sql sql = database("read").connectToRead()) {
            HistoryReader history = new HistoryReader(sql, CLUSTER);
            List<Fills.Place> places = new ArrayList<>(List.of(new Fills.Place(Long.MAX_VALUE, 0)));
            for (int before = 0; before < places.size(); ) {
                before = places.size();
                new Fills(accountId, 0, 0, places.get(before - 1), 7)
                        .forEach(history, fill -> places.add(fill.place()));
            }
            assertThat(places.stream()
                            .skip(1)
                            .map(place -> Long.toString(place.executionId()))
                            .toList())
                    .isEqualTo(select(
                            database("read"),
                            "select execution_id from fills where account_id = " + accountId + " order by 1 desc"));

            Map<String, Long> closing = new HashMap<>();
            new Statement(accountId, places.get(places.size() / 2).timeNanos(), Long.MAX_VALUE)
                    .forEach(
                            history,
                            line -> closing.put(
                                    line.asset(), line.balance().unscaledValue().longValueExact()));
            assertThat(core.account(accountId).balances())
                    .isNotEmpty()
                    .allSatisfy(held -> assertThat(closing)
                            .containsEntry(core.asset(held.assetId()).symbol(), held.balance()));
        }
    }

    @Test
    void pagesOfAnAccountsOrdersFillsAndLedgerJoinUp() throws SQLException {
        Database database = database("account");
        Core core = write(VENUE, database, 0, HALF);
        int accountId = Integer.parseInt(
                select(database, "select account_id from fills group by 1 order by count(*) desc limit 1")
                        .get(0));
        List<String> orders = new ArrayList<>();
        List<String> fills = new ArrayList<>();
        Map<Integer, Long> balances = new HashMap<>();
        try (Sql sql = database.connectToRead()) {
            AccountHistory history = new AccountHistory(sql, accountId);
            var anyEnding = new AccountHistory.Endings(true, true, true, true);
            for (InstrumentKind kind : List.of(InstrumentKind.Spot, InstrumentKind.Perpetual)) {
                var books = new AccountHistory.Books(
                        select(database, "select instrument_id from instruments where kind = '" + kind + "'").stream()
                                .map(Integer::valueOf)
                                .collect(Collectors.toSet()));
                everyPage(page -> history.endedOrders(books, anyEnding, page), OrderState::changedNanos)
                        .forEach(order -> orders.add("%d %d %d %d %d"
                                .formatted(
                                        order.id().sessionId(),
                                        order.id().orderRef(),
                                        order.filledQuantity(),
                                        order.fees(),
                                        order.openQuantity())));
                everyPage(page -> history.fills(books, null, page), AccountHistory.Fill::timeNanos)
                        .forEach(fill -> fills.add(Long.toString(fill.executionId())));
            }
            everyPage(page -> history.ledger(0, HALF, page), AccountHistory.Entry::timeNanos)
                    .forEach(entry -> balances.merge(entry.assetId(), entry.amount(), Long::sum));
        }

        assertThat(orders).hasSizeGreaterThan(50).containsExactlyInAnyOrderElementsOf(select(database, """
                select a.session_id, a.order_ref, coalesce(sum(f.quantity), 0), coalesce(sum(f.fee), 0), 0
                from order_events a left join fills f using (account_id, session_id, order_ref)
                where a.event = 'Accepted' and a.account_id = %d group by 1, 2
                having min(f.open_quantity) = 0
                    or (a.session_id, a.order_ref) in (select session_id, order_ref from order_events where event = 'Cancelled')""".formatted(
                        accountId)));
        assertThat(fills)
                .containsExactlyInAnyOrderElementsOf(
                        select(database, "select execution_id from fills where account_id = " + accountId));
        assertThat(core.account(accountId).balances())
                .allSatisfy(held -> assertThat(balances).containsEntry(held.assetId(), held.balance()));
    }

    @Test
    void aDatabaseOfTheFirstSchemaKeepsItsOrdersAndCanStillBeRewound() throws SQLException {
        Path file = directory.resolve("first.db");
        Flyway.configure()
                .dataSource("jdbc:sqlite:" + file, "", "")
                .locations("meridian/history/migrations/common")
                .target("1")
                .load()
                .migrate();
        Database database = Database.of(new DatabaseFile.Embedded(file));
        try (Sql sql = database.connectToMaintain()) {
            sql.update(
                    "insert into order_events values (5, 50, 11, 12, 3, 100, 7, 1, 'Accepted', 'Buy', 'Limit', 'PostOnly', null)");
            sql.update(
                    "create table abandoned_order_events as select cast(1 as bigint) as abandoned_timeline_id, * from order_events");
            sql.commit();
        }

        database.migrate();

        try (Sql sql = database.connectToMaintain()) {
            OrderState order =
                    new AccountHistory(sql, 11).order(new OrderState.Id(12, 3)).orElseThrow();
            assertThat(List.of(order.quantity(), order.price())).containsExactly(100L, 7L);
            assertThat(order.terms().isReduceOnly()).isNull();
            assertThat(sql.update("insert into abandoned_order_events select 2, * from order_events"))
                    .isOne();
        }
    }

    private interface Paged<T> {
        List<T> read(Page page) throws SQLException;
    }

    private static <T> List<T> everyPage(Paged<T> paged, ToLongFunction<T> timeNanos) throws SQLException {
        List<T> all = new ArrayList<>();
        for (Optional<Page> page = Optional.of(new Page(0, Long.MAX_VALUE, 0, 3)); page.isPresent(); ) {
            List<T> rows = paged.read(page.get());
            all.addAll(rows);
            page = page.get().after(rows, timeNanos);
        }
        return all;
    }

    @Test
    void pruningTakesOnlyOrdersThatEndedWithoutAFill() throws SQLException {
        Database database = database("pruned");
        write(VENUE, database, 0, HALF);
        String traded = "(session_id, order_ref) in (select session_id, order_ref from fills)";
        String open =
                "(session_id, order_ref) not in (select session_id, order_ref from order_events where event = 'Cancelled')";
        List<String> before = select(database, "select * from order_events where " + traded + " or " + open);

        try (Sql sql = database.connectToMaintain()) {
            assertThat(Upkeep.pruneOrders(sql, HALF, 0)).isZero();
            assertThat(Upkeep.pruneOrders(sql, 0, Long.MAX_VALUE)).isZero();
            assertThat(Upkeep.pruneOrders(sql, HALF, Long.MAX_VALUE)).isPositive();
        }

        assertThat(select(database, "select * from order_events")).isEqualTo(before);
    }

    @Test
    void pruningKeepsAnOrderThatTradedBeforeTheDatabaseBegan() throws SQLException {
        Database whole = database("from-the-start");
        write(VENUE, whole, 0, HALF);
        long cancel = Long.parseLong(select(
                        whole,
                        "select min(e.sequence) from order_events e where event = 'Cancelled' and e.sequence > (select max(f.sequence)"
                                + " from fills f where (f.account_id, f.session_id, f.order_ref) = (e.account_id, e.session_id, e.order_ref))")
                .get(0));
        Database late = database("pruned-late");
        write(VENUE, late, cancel - 1, cancel);
        List<String> before = select(late, "select * from order_events");

        try (Sql sql = late.connectToMaintain()) {
            Upkeep.pruneOrders(sql, cancel, Long.MAX_VALUE);
        }

        assertThat(select(late, "select * from order_events")).isNotEmpty().isEqualTo(before);
    }

    private Database database(String name) {
        return Database.of(new DatabaseFile.Embedded(directory.resolve(name + " ?#%.db")));
    }

    static Core write(GeneratedVenue venue, Database database, long coreStart, long through) throws SQLException {
        RecordOutput output = new RecordOutput();
        Core core = venue.coreAt(coreStart, output);
        try (HistoryWriter writer = new HistoryWriter(database, CLUSTER)) {
            if (writer.progress().isEmpty()) {
                writer.append(StateRows.opening(core));
            }
            Recorder recorder =
                    new Recorder(core, output, writer.progress().orElseThrow().sequence());
            while (core.sequence() < through) {
                venue.play(core.sequence(), Math.min(through, core.sequence() + 3_001), recorder);
                assertThat(writer.append(recorder.cut())).isTrue();
            }
        }
        return core;
    }

    static List<Reconciliation.Difference> differences(Database database, Core core) throws SQLException {
        try (Sql sql = database.connectToRead()) {
            return new Reconciliation(new HistoryReader(sql, CLUSTER), core).differences();
        }
    }

    static List<String> everyRow(Database database) throws SQLException {
        List<String> rows = select(database, "select * from candles");
        for (Table table : Table.values()) {
            rows.addAll(select(database, "select * from " + table.label()));
        }
        Collections.sort(rows);
        return rows;
    }

    static List<String> select(Database database, String query) throws SQLException {
        try (Sql sql = database.connectToRead()) {
            return sql.list(query, row -> {
                List<String> cells = new ArrayList<>();
                for (int column = 1; column <= row.getMetaData().getColumnCount(); column++) {
                    cells.add(row.getString(column));
                }
                return String.join(" ", cells);
            });
        }
    }
}
