package meridian.platform.config;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FreePortsTest {
    @Test
    void staysBelowThePortsThatOutgoingConnectionsTake() {
        assertThat(FreePorts.endPort("32768\t60999")).isEqualTo(32_768);
        assertThat(FreePorts.endPort("16384\t32767")).isEqualTo(16_384);
        assertThat(FreePorts.endPort("10000\t65535")).isEqualTo(9_984);
    }

    @Test
    void portsThatAreHeldAreNotHandedOutAgain() {
        int held = FreePorts.next();
        FreePorts.hold(held);
        try {
            for (int i = 0; i < 500; i++) {
                assertThat(FreePorts.next()).isNotEqualTo(held);
            }
        } finally {
            FreePorts.release(held);
        }
    }

    @Test
    void usesTheUsualPortsWhereTheRangeIsUnknownOrLeavesNoRoom() {
        assertThat(FreePorts.endPort("")).isEqualTo(32_768);
        assertThat(FreePorts.endPort("1024\t65535")).isEqualTo(32_768);
    }
}
