package meridian.history;

import static meridian.history.LedgerTest.differences;
import static meridian.history.LedgerTest.everyRow;
import static meridian.history.LedgerTest.select;
import static meridian.history.LedgerTest.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import meridian.core.Core;
import meridian.core.view.OwnOrders;
import meridian.history.rows.Batch;
import meridian.history.rows.Table;
import meridian.history.sql.Database;
import meridian.history.sql.Mending;
import meridian.history.sql.Progress;
import meridian.history.sql.Sql;
import meridian.platform.config.DatabaseFile;
import meridian.protocol.OutputHandler;
import meridian.protocol.RecordHandler;
import meridian.protocol.sbe.FixRequestDecoder;
import meridian.protocol.sbe.MassQuoteDecoder;
import meridian.protocol.sbe.MoveFundsDecoder;
import meridian.protocol.sbe.NewOrderDecoder;
import meridian.reference.generate.Feature;
import meridian.reference.generate.SequenceGenerator;
import meridian.stream.block.Timelines;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The history of venues that use every feature at once, and send every kind of request both bare and wrapped. */
@Tag("slow")
class EveryRequestTest {
    private static final int RECORDS = 30_000;
    private static final GeneratedVenue VENUE = new GeneratedVenue(1, RECORDS, true, Feature.values());

    @TempDir
    Path directory;

    @Test
    void theRowsAddUpToTheCoresBalancesPositionsAndOpenOrders() throws SQLException {
        Set<Integer> cargoes = new HashSet<>();
        Set<String> seen = new HashSet<>();
        int[] offsets = {
            0, SequenceGenerator.VERSION_FIVE, SequenceGenerator.VERSION_SIX, SequenceGenerator.VERSION_SEVEN
        };
        for (int seed = 1; seed <= 4 * offsets.length; seed++) {
            int offset = offsets[(seed - 1) / 4];
            GeneratedVenue venue = new GeneratedVenue(offset + seed, RECORDS, true, Feature.values());
            Database database = database("seed-" + seed);
            Core core = write(venue, database, 0, RECORDS);

            assertThat(differences(database, core)).as("seed " + seed).isEmpty();
            assertThat(new TreeSet<>(select(database, """
                            select session_id, order_ref from order_events where event = 'Accepted'
                            except select session_id, order_ref from order_events where event = 'Cancelled'
                            except select session_id, order_ref from fills where open_quantity = 0""")))
                    .as("the open orders of seed " + seed)
                    .isEqualTo(openOrders(core));
            assertThat(select(database, """
                            select session_id, order_ref from (
                                select session_id, order_ref, event from order_events
                                union all select session_id, order_ref, 'Filled' from fills where order_ref <> 0)
                            group by 1, 2 having sum(event = 'Accepted') <> 1 or sum(event = 'Cancelled') > 1"""))
                    .as("the orders of seed " + seed + " that do not begin once, or end twice")
                    .isEmpty();
            cargoes.addAll(venue.cargoes());
            seen.addAll(select(database, "select kind from transfers union select event from order_events"));
        }
        assertThat(cargoes)
                .contains(
                        NewOrderDecoder.TEMPLATE_ID,
                        MoveFundsDecoder.TEMPLATE_ID,
                        MassQuoteDecoder.TEMPLATE_ID,
                        FixRequestDecoder.TEMPLATE_ID);
        assertThat(seen)
                .contains(
                        "SubAccountTransfer",
                        "FundCap",
                        "DepositReversal",
                        "ReversalLoss",
                        "Bust",
                        "Triggered",
                        "Replaced");
    }

    @Test
    void mendingAddsWhatIsMissingAndSetsAsideWhatIsWrongOrDoubled() throws SQLException {
        write(VENUE, database("right"), 0, RECORDS - 500);
        Database database = damaged(
                "delete from transfers where kind = 'SubAccountTransfer'",
                "delete from order_events where order_ref % 7 = 0",
                "insert into transfers select * from transfers where kind = 'Deposit' limit 5",
                "update fills set fee = fee + 1 where rowid = 9");

        try (Sql sql = database.connectToRead();
                Mending mending = mending(database, sql)) {
            rerun(mending, VENUE.chainAt(RECORDS));
            assertThat(mending.added(Table.FILLS)).isOne();
        }

        assertThat(everyRow(database)).isEqualTo(everyRow(database("right")));
        assertThat(select(database, "select kind from abandoned_transfers"))
                .hasSize(5)
                .containsOnly("Deposit");
    }

    @Test
    void ofTwoMendingsAtOnceOnlyOneAddsTheRows() throws SQLException {
        Database database = damaged("delete from transfers");
        try (Sql one = database.connectToRead();
                Sql other = database.connectToRead();
                Mending first = mending(database, one);
                Mending second = mending(database, other)) {
            rerun(first, VENUE.chainAt(RECORDS));
            assertThatThrownBy(() -> rerun(second, VENUE.chainAt(RECORDS))).hasMessageContaining("another command");
        }
        assertThat(differences(database, VENUE.coreAt(RECORDS - 500, OutputHandler.NOBODY)))
                .isEmpty();
    }

    @Test
    void aMendingThatTheWitnessesContradictChangesNothing() throws SQLException {
        Database database = damaged("delete from transfers");
        try (Sql sql = database.connectToRead();
                Mending mending = mending(database, sql)) {
            assertThatThrownBy(() -> rerun(mending, VENUE.chainAt(RECORDS) + 1))
                    .hasMessageContaining("not that of the witnesses");
        }
        assertThat(select(database, "select * from transfers")).isEmpty();
    }

    private Database damaged(String... changes) throws SQLException {
        Database database = database("damaged");
        write(VENUE, database, 0, RECORDS - 500);
        try (Sql sql = database.connectToMaintain()) {
            for (String change : changes) {
                assertThat(sql.update(change)).as(change).isPositive();
            }
            sql.commit();
        }
        return database;
    }

    private static Mending mending(Database database, Sql sql) throws SQLException {
        return new Mending(database, sql, Progress.read(sql).orElseThrow());
    }

    private static void rerun(Mending mending, long attested) throws SQLException {
        Rerun.Records records = new Rerun.Records() {
            @Override
            public Core earliestCore(OutputHandler output) {
                return new Core(output);
            }

            @Override
            public Timelines timelines() {
                return Timelines.NONE;
            }

            @Override
            public void read(long from, long to, RecordHandler handler) {
                VENUE.play(from - 1, to, handler);
            }
        };
        Map<Integer, Long> chains = new HashMap<>();
        IntStream.of(VENUE.coreAt(RECORDS, OutputHandler.NOBODY).control().witnesses())
                .forEach(witness -> chains.put(witness, attested));
        List<Batch> batches = new ArrayList<>();
        Rerun.run(records, 0, RECORDS, chains, batches::add);
        for (Batch batch : batches) {
            mending.check(batch);
        }
    }

    private static Set<String> openOrders(Core core) {
        Set<String> open = new TreeSet<>();
        for (int place = 1; place <= core.accounts(); place++) {
            core.ownOrders()
                    .list(core.accountAt(place), 0, new OwnOrders.Place(0, 0, 0, 0), Integer.MAX_VALUE)
                    .forEach(order -> open.add(order.sessionId() + " " + order.orderRef()));
        }
        return open;
    }

    private Database database(String name) {
        return Database.of(new DatabaseFile.Embedded(directory.resolve(name + ".db")));
    }
}
