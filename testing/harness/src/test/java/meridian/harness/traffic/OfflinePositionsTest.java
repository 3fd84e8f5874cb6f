package meridian.harness.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import meridian.harness.traffic.OfflinePositions.Holder;
import meridian.harness.traffic.OfflinePositions.Position;
import meridian.harness.workload.Miniatures;
import meridian.harness.workload.WorkloadFile;
import org.junit.jupiter.api.Test;

class OfflinePositionsTest {
    @Test
    void theyBalanceAndFollowTheSkewAndTheShareOfLeverage() throws IOException {
        List<Holder> holders = holders(Miniatures.toml("target"));

        assertThat(holders)
                .hasSize(5_000)
                .allMatch(holder -> holder.positions().size() == 1 && holder.accountId() > 1_200);
        assertThat(holders)
                .filteredOn(holder -> holder.marginBps() >= 550 && holder.marginBps() <= 800)
                .hasSize(2_000);
        assertThat(holders)
                .filteredOn(holder -> holder.marginBps() >= 1_000 && holder.marginBps() <= 10_000)
                .hasSize(3_000);
        for (int number = 0; number < holders.size(); number += 2) {
            assertThat(holders.get(number).positions())
                    .isEqualTo(holders.get(number + 1).positions());
            assertThat(holders.get(number).side())
                    .isNotEqualTo(holders.get(number + 1).side());
        }
        // Those are the first two perpetuals.
        assertThat(holdersOf(1, holders) / holdersOf(3, holders)).isCloseTo(Math.pow(2, 1.1), withinPercentage(15));
    }

    @Test
    void fewAccountsHoldSeveralEach() throws IOException {
        List<Holder> holders = holders(Miniatures.toml("target").replace("accounts = 9900", "accounts = 1400"));

        assertThat(holders)
                .hasSize(200)
                .allSatisfy(holder -> assertThat(holder.positions())
                        .extracting(Position::instrumentId)
                        .doesNotHaveDuplicates());
        assertThat(holders).flatExtracting(Holder::positions).hasSize(5_000);
    }

    private static double holdersOf(int instrumentId, List<Holder> holders) {
        return (double) holders.stream()
                .filter(holder -> holder.positions().get(0).instrumentId() == instrumentId)
                .count();
    }

    private static List<Holder> holders(String toml) {
        OfflinePositions positions = new OfflinePositions(WorkloadFile.parse(toml));
        return IntStream.range(0, positions.holders())
                .mapToObj(positions::holder)
                .toList();
    }
}
