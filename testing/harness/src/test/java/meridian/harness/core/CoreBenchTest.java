package meridian.harness.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import meridian.harness.workload.Miniatures;
import meridian.harness.workload.Workload;
import meridian.harness.workload.WorkloadFile;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class CoreBenchTest {
    private static final Workload FALL = WorkloadFile.parse("""
            name = "fall"
            seed = 1
            sessions = 200
            accounts = 100
            instruments = 4
            perpetual_share = 0.5
            resting_orders = 4000
            book_levels = 50
            [[phase]]
            seconds = 2
            rate = 2000
            measured = false
            mix = { limit = 0.5, cancel = 0.5 }
            [[phase]]
            seconds = 10
            rate = 2000
            mix = { limit = 0.5, cancel = 0.3, replace = 0.14, ioc = 0.06 }
            sweep_levels = 2
            price_move_pct = -10
            reconnects_per_s = 2
            """);

    private final CoreBench bench = new CoreBench(FALL, List.of(), System.out);

    @TempDir
    Path data;

    @Test
    void timesTheMeasuredPhasesOfAFallingMarketThreeTimes() throws Exception {
        CoreBench.Report report = bench.run(List.of(1), data, false);

        assertThat(report.requests()).isBetween(19_000L, 21_000L);
        assertThat(report.rejections().values().stream()
                        .mapToLong(Long::longValue)
                        .sum())
                .isLessThan(report.requests() / 10);
        assertThat(report.liquidations()).isPositive();
        CoreBench.Row row = report.core().get(0);
        assertThat(row.nsPerRequest()).hasSize(3).allMatch(nanos -> nanos > 0);
        assertThat(row.fills()).isPositive();
        assertThat(data).isEmptyDirectory();
        assertThat(HexFormat.fromHexDigitsToLong(row.chain()))
                .isEqualTo(Traffic.record(FALL, data).chain());
    }

    @Test
    void listsTheDearestRecordsOfEachKindWithTheWithdrawalsAmongThem() throws Exception {
        String toml = Miniatures.toml("withdrawals").replace("rate = 6000", "rate = 600");

        Traffic.Summary traffic = Traffic.record(WorkloadFile.parse(toml), data);

        // 19 s at 100 a second, and 5 s at 10.
        assertThat(DearestRecords.of(data))
                .containsPattern("(?m)^Withdraw +(1,[89]|2,0)\\d\\d .* ms at .* s$")
                .contains("Tick", "Liquidate", HexFormat.of().toHexDigits(traffic.chain()));
    }

    @ParameterizedTest
    @CsvSource({"cascade, 10", "makers, 0", "twice-the-peak, 150", "target, 900"})
    void aMiniatureOfEachLargeWorkloadIsValidTraffic(String name, long leastLiquidations) throws Exception {
        Traffic.Summary traffic = Traffic.record(WorkloadFile.parse(Miniatures.toml(name)), data);

        assertThat(traffic.shed()).isZero();
        assertThat(traffic.rejections().values().stream()
                        .mapToLong(Long::longValue)
                        .sum())
                .isLessThan(traffic.requests() / 10);
        assertThat(traffic.liquidations()).isGreaterThanOrEqualTo(leastLiquidations);
    }

    @Test
    void anAccountMayHaveAnyNumberOfSessions() throws Exception {
        Workload workload = WorkloadFile.parse(Miniatures.toml("cascade").replace("accounts = 400", "accounts = 2"));

        assertThat(Traffic.record(workload, data).restingOrders()).isPositive();
    }

    @Test
    void theBooksAreHeldNearTheirShare() throws Exception {
        Workload workload = WorkloadFile.parse(Miniatures.toml("makers") + "resting_share = 0.1");

        assertThat(Traffic.record(workload, data).restingOrders()).isBetween(400L, 520L);
    }

    @Test
    void theCoreAloneMissesAMarkIfItSheds() throws Exception {
        Workload overTheRateLimit = WorkloadFile.parse("""
                name = "flood"
                sessions = 1
                accounts = 1
                instruments = 1
                book_levels = 1
                pass = { max_shed = 0, max_p99_ms = 0 }
                phase = [{ seconds = 0.01, rate = 210e6, mix = { ioc = 1 } }]
                """);

        CoreBench.Report report = new CoreBench(overTheRateLimit, List.of(), System.out).run(List.of(1), data, false);

        assertThat(report.missed()).containsExactly("max_shed");
        assertThat(report.shed())
                .isEqualTo(report.rejections().get("RateLimit"))
                .isEqualTo(report.requests() - report.executed());
    }

    @Test
    void refusesThreadsThatTheCoreDoesNotHave() {
        assertThatThrownBy(() -> bench.run(List.of(1, 4), data, false)).hasMessageContaining("cannot be 4");
    }
}
