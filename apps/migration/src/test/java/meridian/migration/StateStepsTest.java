package meridian.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import meridian.core.Core;
import meridian.core.view.FeedView;
import meridian.core.view.InstrumentView;
import meridian.migration.format6.SnapshotContents;
import meridian.protocol.OutputHandler;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The snapshot is of the example venue under simulated traders, as release a8213a42 saved it. It is never recorded again. */
class StateStepsTest {
    private Tables state;

    @BeforeEach
    void applyTheSteps() throws IOException {
        try (InputStream snapshot = getClass().getResourceAsStream("format-6.snapshot")) {
            state = SnapshotContents.tables(snapshot);
        }
        StateSteps.apply(state);
    }

    @Test
    void theStepsLeadToExactlyTodaysTablesAndColumns() {
        Core core = Core.of(state, 17, OutputHandler.NOBODY);

        NewFiles.check(state, core);
        assertThat(core.openOrders())
                .isEqualTo(state.get("order").rows().size())
                .isGreaterThan(80);
        assertThat(core.accounts()).isEqualTo(5);
    }

    @Test
    void everyBookKeepsTheFeedThatTheVenueHad() {
        InstrumentView perpetual = Core.of(state, 0, OutputHandler.NOBODY).instrument(3);

        assertThat(perpetual.feeds()).containsExactly(new FeedView(2, false));
        assertThat(perpetual.quorum()).isEqualTo(1);
    }

    @Test
    void aColumnThatTheCoreHasGainedOrLostNeedsAStep() {
        state.get("order").addColumn("colour");
        assertThatThrownBy(() -> Core.of(state, 0, OutputHandler.NOBODY)).hasMessageContaining("'order.colour'");

        state.get("order").dropColumns("colour", "price");
        assertThatThrownBy(() -> Core.of(state, 0, OutputHandler.NOBODY)).hasMessageContaining("'order.price'");
    }

    @Test
    void theCheckFindsAValueThatDiffersAndMoneyThatDoesNotAddUp() {
        Core core = Core.of(state, 0, OutputHandler.NOBODY);
        Table.Row balance = state.get("balance").rows().get(0);
        balance.set("balance", balance.get("balance") + 1);

        assertThatThrownBy(() -> NewFiles.check(state, core)).hasMessageContaining("has another balance");
        assertThatThrownBy(() -> NewFiles.check(state, Core.of(state, 0, OutputHandler.NOBODY)))
                .hasMessageContaining("does not add up");
    }
}
