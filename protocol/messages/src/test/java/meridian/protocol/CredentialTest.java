package meridian.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.junit.jupiter.api.Test;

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
}
