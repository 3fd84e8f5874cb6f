package meridian.platform.net;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;

class PaddedRecordsTest {
    private static final int LONGEST_BYTES = 16 << 10;

    @Test
    void oneKeyUpdateMayHaveAnyPaddingButTheNextMustWaitForIt() {
        EmptyRecords allowance = new EmptyRecords();

        assertThatCode(() -> allowance.charge(LONGEST_BYTES, true)).doesNotThrowAnyException();
        assertThatThrownBy(() -> allowance.charge(LONGEST_BYTES, true)).isInstanceOf(SSLException.class);
    }
}
