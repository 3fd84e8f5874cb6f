package meridian.frontend.web;

import static org.assertj.core.api.Assertions.assertThat;

import meridian.protocol.sbe.Liquidity;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class AccountDocumentsTest {
    @ParameterizedTest
    @EnumSource
    void everyKindOfFillIsStreamedUnderATypeThatCcxtKeeps(Liquidity liquidity) {
        assertThat(AccountDocuments.streamedType(liquidity)).isIn("Trade", "AdlTrade", "BustTrade", "Settle");
    }
}
