package meridian.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class CredentialTest {
    @Test
    void noneIsMadeOfAPasswordThatALoginWouldChange() {
        for (String password : List.of("s\u00e9same", " sesame", "sesame ", "sesame\0")) {
            assertThatIllegalArgumentException().isThrownBy(() -> Credential.of(password));
            assertThatIllegalArgumentException().isThrownBy(() -> Credential.slowOf(password));
        }
    }

    @Test
    void norDoesSuchAPasswordMatchAnother() {
        assertThat(Credential.matches(Credential.of("s?same"), "s?same")).isTrue();
        assertThat(Credential.matches(Credential.of("s?same"), "s\u00e9same")).isFalse();
        assertThat(Credential.matches(Credential.slowOf("sesame"), "sesame\0")).isFalse();
    }

    @Test
    @ExpectedToFail(
            value = "X34: a trader's hash must be quick enough for a crowd's logins",
            withExceptions = AssertionError.class)
    void aThiefCannotTestAGuessAtATradersPasswordWithOneHash() throws NoSuchAlgorithmException {
        byte[] stolen = Credential.of("sesame");

        MessageDigest sha256 = MessageDigest.getInstance("SHA-256");
        sha256.update(stolen, 0, 16);

        assertThat(sha256.digest("sesame".getBytes(StandardCharsets.US_ASCII)))
                .isNotEqualTo(Arrays.copyOfRange(stolen, 16, stolen.length));
    }
}
