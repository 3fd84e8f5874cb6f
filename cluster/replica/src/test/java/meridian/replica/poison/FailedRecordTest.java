package meridian.replica.poison;

import static org.assertj.core.api.Assertions.assertThat;

import meridian.protocol.RecordKind;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class FailedRecordTest {
    private static final int SESSION = 11;

    @Test
    @ExpectedToFail(
            value = "the sequencers have acted on a login, so a core may not pass over it",
            withExceptions = AssertionError.class)
    void anOperatorCanRejectEvenALogin() {
        var login = new FailedRecord(1, 0, RecordKind.LOGIN, SESSION, "", new ArithmeticException());

        assertThat(login.canBeRejected()).isTrue();
    }
}
