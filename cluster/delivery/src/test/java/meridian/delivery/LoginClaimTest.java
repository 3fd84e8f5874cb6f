package meridian.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import meridian.protocol.Credential;
import org.junit.jupiter.api.Test;

class LoginClaimTest {
    /** A FIX message's text has that character for each byte above 127. */
    @Test
    void aLetterOutsideAsciiDoesNotBecomeAQuestionMarkOnItsWayToTheReplica() {
        byte[] credential = Credential.of("ab?cd");

        assertThat(Credential.matches(credential, asReceived("ab?cd"))).isTrue();
        assertThat(Credential.matches(credential, asReceived("ab\uFFFDcd"))).isFalse();
    }

    private static String asReceived(String password) {
        return LoginClaim.decode(new LoginClaim(2, password).encode()).password();
    }
}
