package meridian.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;

class ReferencesTest {
    @Test
    void aPlainNumberStandsForItself() {
        assertThat(References.of("77")).isEqualTo(77);
        assertThat(References.of("077")).isNotEqualTo(77);
    }

    /** The published SHA-256 of "abc" begins ba7816bf8f01cfea. If this mapping changed, a repeat could be paid twice. */
    @Test
    void otherTextIsHashedAsTheProtocolSays() {
        assertThat(References.of("abc")).isEqualTo(0x3a7816bf8f01cfeaL);
        assertThat(References.of("9".repeat(19))).isPositive();
        assertThat(References.of("-1")).isPositive();
    }

    @Test
    void aBlankAtEitherEndIsRefusedAndNotTrimmed() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> References.of("77 "))
                .withMessageContaining("blank");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> References.of(" WIRE 77"))
                .withMessageContaining("blank");
    }

    @Test
    void aTextThatTheVenueCouldNotCompareIsRefusedWithItsNumber() {
        String longest = "wire-" + "a".repeat(123);
        assertThat(ReferenceFields.of(longest).text()).isEqualTo(longest);

        assertThatIllegalArgumentException()
                .isThrownBy(() -> ReferenceFields.of(longest + "a"))
                .withMessageContainingAll("at most 128", " " + References.of(longest + "a") + " ");
    }

    /** A number of 19 digits that is given as a text counts as another reference, and would be paid again. */
    @Test
    void andTheAdviceIsToLookThatNumberUp() {
        String text = "wire-" + "a".repeat(124);

        assertThatIllegalArgumentException()
                .isThrownBy(() -> ReferenceFields.of(text))
                .withMessageContaining("meridian reference --number " + References.of(text));
    }

    /** As from a script's unset variable. */
    @Test
    void blankTextIsRefused() {
        assertThatIllegalArgumentException().isThrownBy(() -> References.of(""));
    }
}
