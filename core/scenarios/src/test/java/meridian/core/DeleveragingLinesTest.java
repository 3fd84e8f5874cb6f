package meridian.core;

import static meridian.core.fixture.Exchange.PERPETUAL;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.protocol.sbe.LiquidateEncoder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeleveragingLinesTest {
    private final Exchange exchange = new Exchange(2);
    private final Sender send = exchange.send;
    private final Trader bankrupt = exchange.trader(PERPETUAL, 200);
    private final Trader whale = exchange.trader(PERPETUAL, 1_000_000);
    private final Trader first = exchange.trader(PERPETUAL, 10_000);
    private final Trader second = exchange.trader(PERPETUAL, 10_000);
    private final Trader third = exchange.trader(PERPETUAL, 10_000);

    @BeforeEach
    void twoShortsAreNamedInProposalsThatTheCoreIgnores() throws IOException {
        List.of(first, second, third).forEach(each -> each.sells(6).at(100));
        bankrupt.buys(10).at(100);
        whale.buys(8).at(100);
        for (long price = 95; price >= 75; price -= 5) {
            send.index(PERPETUAL, price);
        }
        propose(whale, 7, first, 1);
        propose(whale, 7, second, 1);
        exchange.goOnBesideACopy();
    }

    @Test
    void theyComeBeforeTheNamesOfALaterProposal() {
        propose(bankrupt, 7, third, 1);

        assertThat(List.of(first.size(), second.size(), third.size())).containsExactly(0L, -2L, -6L);
    }

    @Test
    void aNameThatRanksAheadOfThemDoesNotWait() {
        propose(whale, 8, first, 1);
        propose(whale, 8, third, 1);

        propose(bankrupt, 8, second, 1);

        assertThat(List.of(first.size(), second.size(), third.size())).containsExactly(0L, -2L, -6L);
    }

    @Test
    void aProposalOfAnotherLineLeavesThemAlone() {
        propose(bankrupt, 8, third, 1);

        assertThat(List.of(first.size(), second.size(), third.size())).containsExactly(-6L, -6L, 0L);
    }

    @ParameterizedTest
    @CsvSource({"32766, 0", "32767, -6"})
    void theOldestNameMakesRoom(int otherNames, long leftToTheFirst) {
        for (int left = otherNames; left > 0; left -= Integer.SIZE) {
            propose(whale, 100 + left, third, Math.min(left, Integer.SIZE));
        }

        propose(bankrupt, 7, third, 1);

        assertThat(first.size()).isEqualTo(leftToTheFirst);
        assertThat(bankrupt.size()).isZero();
    }

    @Test
    void itIsTheOldestThatGoesEvenIfANewerNameIsAheadOfIt() {
        propose(whale, 8, second, 1);
        propose(whale, 8, first, 1);
        // These displace the two names of line 7, and one more.
        for (int left = 32_767; left > 0; left -= Integer.SIZE) {
            propose(whale, 100 + left, third, Math.min(left, Integer.SIZE));
        }

        propose(bankrupt, 8, third, 1);

        assertThat(List.of(first.size(), second.size(), third.size())).containsExactly(0L, -6L, -2L);
    }

    /** Holders rank by their IDs. */
    private void propose(Trader account, long line, Trader named, int times) {
        LiquidateEncoder proposal = send.write(new LiquidateEncoder()::wrapAndApplyHeader)
                .accountId(account.account())
                .instrumentId((short) PERPETUAL)
                .line(line)
                .joining(-1);
        for (int index = 0; index < times; index++) {
            proposal.counterparties(index, named.account()).places(index, named.account());
        }
        send.service(Sender.NODE);
    }
}
