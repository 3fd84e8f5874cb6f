package meridian.history;

import static meridian.history.LedgerTest.select;
import static meridian.history.LedgerTest.write;
import static meridian.history.LocalPostgres.execute;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import meridian.core.Core;
import meridian.history.read.AccountHistory;
import meridian.history.read.OrderState;
import meridian.history.read.Page;
import meridian.history.rows.OddEvents;
import meridian.history.rows.RecordOutput;
import meridian.history.rows.Recorder;
import meridian.history.rows.ReducedStop;
import meridian.history.sql.Database;
import meridian.history.sql.HistoryWriter;
import meridian.history.sql.Mending;
import meridian.history.sql.Progress;
import meridian.history.sql.Sql;
import meridian.history.sql.Upkeep;
import meridian.protocol.OutputHandler;
import meridian.reference.generate.Feature;
import meridian.reference.generate.SequenceGenerator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever is done to a packed database, its readers find what they would find in plain tables. */
@Tag("slow")
class PackedLayoutTest extends PackedScene {
    /** A generated account may have ten thousand orders. */
    private static final int MOST_PAGES = 8;

    private static final AccountHistory.Books BOOKS = new AccountHistory.Books(
            IntStream.rangeClosed(1, Core.MAX_INSTRUMENT_ID).boxed().collect(Collectors.toSet()));

    @Test
    void aDatabaseOfTheLastReleaseIsCarriedOverWithItsViewsAndGrants() throws SQLException {
        write(VENUE, asBefore(), 0, HALF / 2);
        execute(
                packed,
                "grant select on progress, timelines, order_events, fills, ledger to web",
                "create view report with (security_barrier) as select order_ref from order_events union all select order_ref from fills");
        writeBoth(RECORDS);

        assertThat(count("order_event_rows")).isPositive();
        assertThat(count("order_packs where tags is not null")).isPositive();
        assertThat(count("order_packs where block < 0")).isPositive();
        assertThat(count("only stored_fills")).isPositive().isLessThan(count("fills"));
        assertSameRows();
        assertThat(LedgerTest.differences(packed, VENUE.coreAt(RECORDS, OutputHandler.NOBODY)))
                .isEmpty();
        assertThat(count("report")).isEqualTo(count("order_events") + count("fills"));
        assertThat(count("pg_class where relname = 'report' and reloptions is not null"))
                .isOne();
        assertThat(answers(server.as("web", name))).isEqualTo(answers(plain));
    }

    @Test
    void nothingIsPackedWhileAWayLeadsBackToTheLastRelease() throws SQLException {
        write(new GeneratedVenue(SequenceGenerator.VERSION_FIVE + 2, 4_000, Feature.values()), packed, 0, 4_000);

        assertThat(count("pg_tables where tablename in ('fills', 'order_events')"))
                .isEqualTo(2);
    }

    @Test
    void aUserWhoMayNotReadOrdersFindsNoneAndIsToldSo() throws SQLException {
        write(VENUE, packed, 0, HALF);
        Database web = server.as("web", name);

        assertThat(select(web, "select 1 from keyed_order_events union all select 1 from order_pack_keys"))
                .isEmpty();
        try (Sql sql = web.connectToServe()) {
            assertThatThrownBy(() -> new AccountHistory(sql, 1).newestAcceptance(1))
                    .hasMessageContaining("permission denied");
        }
    }

    @Test
    void aDumpOrAMaterializedViewPutsThePackingOffAndTheRowsComeAllTheSame() throws SQLException {
        write(VENUE, asBefore(), 0, 3_000);
        try (Sql dump = packed.connectToMaintain()) {
            dump.update("lock table fills in access share mode");
            assertThat(setbacksUpTo(6_000)).singleElement().asString().contains("lock timeout");
            dump.commit();
        }
        execute(packed, "create materialized view daily as select count(*) from fills");
        assertThat(setbacksUpTo(9_000)).singleElement().asString().contains("materialized view daily");
        execute(packed, "drop materialized view daily");
        assertThat(setbacksUpTo(HALF)).isEmpty();

        write(VENUE, plain, 0, HALF);
        assertSameRows();
        assertThat(count("order_packs")).isPositive();
    }

    @Test
    void anyValueComesBackAsItWentInAndEachMonthHasItsOwnTables() throws SQLException {
        for (Database database : List.of(packed, plain)) {
            Core core = write(VENUE, database, 0, 3_000);
            try (HistoryWriter writer = new HistoryWriter(database, LedgerTest.CLUSTER)) {
                for (var batch : OddEvents.after(core)) {
                    assertThat(writer.append(batch)).isTrue();
                }
            }
        }

        assertSameRows();
        assertThat(select(packed, "select distinct tableoid from order_packs")).hasSizeGreaterThan(3);
        assertThat(count("order_packs p, events_of(p) where sequence > 3000")).isGreaterThan(10_000);
        assertThat(count("order_event_rows where sequence > 3000")).isPositive();
    }

    @Test
    void anOrderEndsAsTheLastOfOneRecordsEventsLeftIt() throws SQLException {
        for (Database database : List.of(packed, plain)) {
            Core core = write(VENUE, database, 0, 3_000);
            try (HistoryWriter writer = new HistoryWriter(database, LedgerTest.CLUSTER)) {
                assertThat(writer.append(ReducedStop.after(core))).isTrue();
            }
            try (Sql sql = database.connectToServe()) {
                OrderState stop = new AccountHistory(sql, ReducedStop.ACCOUNT)
                        .order(new OrderState.Id(ReducedStop.SESSION, ReducedStop.ORDER_REF))
                        .orElseThrow();

                assertThat(stop.quantity()).isOne();
                assertThat(stop.isCancelled()).isTrue();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"repeatable read", "serializable"})
    void itIsWrittenWhateverTheServersDefaultIsolation(String level) throws SQLException {
        execute(packed, "alter database " + name + " set default_transaction_isolation = '" + level + "'");

        writeBoth(6_000);

        assertSameRows();
        assertThat(count("order_packs")).isPositive();
    }

    @Test
    void aRewindIntoTheMiddleOfABatchLeavesTheEventsBeforeIt() throws SQLException {
        writeBoth(RECORDS);
        for (Database database : List.of(packed, plain)) {
            try (HistoryWriter writer = new HistoryWriter(database, LedgerTest.CLUSTER);
                    Sql sql = database.connectToMaintain()) {
                writer.markAbandoned(writer.progress().orElseThrow(), HALF + 1_500);
                Upkeep.rewind(sql, LedgerTest.CLUSTER);
            }
        }

        assertSameRows();
        for (String table : List.of("abandoned_order_events", "abandoned_fills", "progress")) {
            assertThat(sorted(packed, "select * from " + table))
                    .isNotEmpty()
                    .isEqualTo(sorted(plain, "select * from " + table));
        }
        writeBoth(RECORDS);
        assertSameRows();
    }

    @Test
    void pruningDeletesTheSameEventsAndMendingBringsThemBack() throws SQLException {
        write(VENUE, asBefore(), 0, 3_000);
        writeBoth(RECORDS);
        List<String> whole = rows(packed);
        long nanos = VENUE.coreAt(HALF + 1_500, OutputHandler.NOBODY).timeNanos();

        assertThat(prune(packed, 7_500, nanos)).isPositive().isEqualTo(prune(plain, 7_500, nanos));
        assertSameRows();
        assertThat(prune(packed, RECORDS, nanos)).isPositive().isEqualTo(prune(plain, RECORDS, nanos));
        assertSameRows();
        assertThat(prune(packed, RECORDS, Long.MAX_VALUE))
                .isPositive()
                .isEqualTo(prune(plain, RECORDS, Long.MAX_VALUE));
        assertSameRows();
        assertThat(count("order_packs")).isEqualTo(count("only order_packs"));
        assertThat(answers(packed)).isEqualTo(answers(plain));

        execute(
                packed,
                "update progress set singleton = 1",
                "insert into order_packs select * from order_packs order by length(bits) desc limit 3",
                "insert into fills select * from fills order by sequence desc limit 2",
                "update fills set fee = fee + 1 where execution_id % 50 = 0");
        try (Sql sql = packed.connectToRead();
                Mending mending = new Mending(packed, sql, Progress.read(sql).orElseThrow())) {
            RecordOutput output = new RecordOutput();
            Recorder recorder = new Recorder(new Core(output), output, 0);
            VENUE.play(0, RECORDS, recorder);
            mending.check(recorder.cut());
        }
        assertThat(rows(packed)).isEqualTo(whole);
    }

    @Test
    void aDumpIsLoadedWholeOrNotAtAll() throws Exception {
        write(VENUE, asBefore(), 0, 3_000);
        server.client("pg_dump", name, "-Fc", "-f", "earlier");
        execute(packed, "lock table fills, order_events"); // The dump's connection may take a moment to end.
        Core core = write(VENUE, packed, 0, HALF);
        try (HistoryWriter writer = new HistoryWriter(packed, LedgerTest.CLUSTER)) {
            for (var batch : OddEvents.after(core)) {
                writer.append(batch);
            }
        }
        server.client("pg_dump", name, "-f", "dump.sql");

        String empty = server.create();
        server.client("psql", empty, "-v", "ON_ERROR_STOP=1", "-f", "dump.sql");
        assertThat(rows(server.as("meridian", empty))).isEqualTo(rows(packed));

        String begun = server.create();
        write(VENUE, server.as("meridian", begun), 0, RECORDS);
        server.client("psql", begun, "-f", "dump.sql");
        write(VENUE, plain, 0, RECORDS);
        assertThat(rows(server.as("meridian", begun))).isEqualTo(rows(plain));

        assertThatThrownBy(() -> server.client("pg_restore", name, "--clean", "earlier"))
                .hasMessageContaining("errors ignored");
        assertThatThrownBy(packed::connectToRead).hasMessageContaining("a dump has not been loaded to its end");
    }

    private List<String> setbacksUpTo(long through) throws SQLException {
        List<String> setbacks = new ArrayList<>();
        try (HistoryWriter writer = new HistoryWriter(packed, LedgerTest.CLUSTER, setbacks::add)) {
            long after = writer.progress().orElseThrow().sequence();
            RecordOutput output = new RecordOutput();
            Recorder recorder = new Recorder(new Core(output), output, after);
            VENUE.play(0, through, recorder);
            assertThat(writer.append(recorder.cut())).isTrue();
        }
        return setbacks;
    }

    private static long prune(Database database, long through, long beforeNanos) throws SQLException {
        try (Sql sql = database.connectToMaintain()) {
            return Upkeep.pruneOrders(sql, through, beforeNanos);
        }
    }

    /** What a web server would be told of some accounts. */
    private List<String> answers(Database database) throws SQLException {
        List<String> answers = new ArrayList<>();
        try (Sql sql = database.connectToServe()) {
            for (String account : select(
                    plain, "select account_id from order_events group by 1 order by count(tag) desc, 1 limit 2")) {
                AccountHistory history = new AccountHistory(sql, Integer.parseInt(account));
                for (boolean plainToo : List.of(true, false)) {
                    var endings = new AccountHistory.Endings(true, true, plainToo, true);
                    Optional<Page> page = Optional.of(new Page(0, Long.MAX_VALUE, 0, 30));
                    for (int pages = 0; pages < MOST_PAGES && page.isPresent(); pages++) {
                        List<OrderState> orders = history.endedOrders(BOOKS, endings, page.get());
                        for (OrderState order : orders) {
                            answers.add(List.of(
                                            order.id(),
                                            order.terms(),
                                            order.changedNanos(),
                                            order.price(),
                                            order.quantity(),
                                            order.filledQuantity(),
                                            history.acceptedNanos(order.id()))
                                    .toString());
                        }
                        page = page.get().after(orders, OrderState::changedNanos);
                    }
                }
                answers.add(history.fills(BOOKS, null, new Page(0, Long.MAX_VALUE, 0, 200))
                        .toString());
                answers.add(history.ledger(0, RECORDS, new Page(0, Long.MAX_VALUE, 0, 200))
                        .toString());
                String ofAccount = " from order_events where account_id = " + account;
                for (String tag :
                        select(plain, "select distinct tag" + ofAccount + " and tag is not null order by 1 limit 30")) {
                    answers.add(tag + history.newestWithTag(tag, BOOKS).orElseThrow());
                }
                for (String session : sorted(
                        plain,
                        "select distinct session_id" + ofAccount
                                + " and order_ref < 1e14 except select session_id from order_events where order_ref > 1e14")) {
                    answers.add(session + " " + history.newestAcceptance(Integer.parseInt(session)));
                }
            }
        }
        assertThat(answers).hasSizeGreaterThan(50);
        return answers;
    }
}
