package meridian.operator.venue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PasswordsTest {
    private Passwords passwords;

    @BeforeEach
    void chooseAFile(@TempDir Path directory) {
        passwords = new Passwords(directory.resolve("passwords"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"a\\nb", "ends\\", "a=b #c", "=:!", "\"quoted\""})
    void aPasswordReadsBackAsItWasWritten(String password) {
        passwords.put(1, password);
        passwords.put(2, "next");

        assertThat(passwords.of(1)).isEqualTo(password);
        assertThat(passwords.of(2)).isEqualTo("next");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\uFEFF1=secret",
                "1=secret \r\n",
                "1\u00A0=\u00A0secret\u00A0\n",
                "\n # note\n 1 = secret",
                "1=old\n11=other\n1=secret"
            })
    void aFileAsPeopleSaveItGivesTheSamePassword(String content) throws IOException {
        Files.writeString(passwords.file(), content);

        assertThat(passwords.of(1)).isEqualTo("secret");
    }

    @ParameterizedTest
    @ValueSource(strings = {"1=\"secret1234\"", "1=secret1234 # mine"})
    void quotesOrACommentAreNamedAsTheCause(String line) throws IOException {
        Files.writeString(passwords.file(), "2=other\n" + line);

        assertThatThrownBy(() -> passwords.of(1))
                .hasMessageContainingAll("line 2", "quotes", "comment")
                .hasMessageNotContaining("secret");
    }

    @Test
    void quotesThatMayBeAPartOfThePasswordAreNamedOnlyIfTheVenueRefusesIt() throws IOException {
        Files.writeString(passwords.file(), "1=\"short\"\n2=short");

        assertThat(passwords.hintFor(1)).contains("quotes").doesNotContain("short");
        assertThat(passwords.hintFor(2)).isEmpty();
    }

    @Test
    void aLetterThatNoPasswordHasIsNamedByItsLine() throws IOException {
        Files.writeString(passwords.file(), "2=other\n1=\u201Csecret\u201D");

        assertThatThrownBy(() -> passwords.of(1)).hasMessageContainingAll("line 2", "ASCII");
        assertThat(passwords.of(2)).isEqualTo("other");
    }

    @Test
    void aMistypedLineIsNamedButNotShown() throws IOException {
        Files.writeString(passwords.file(), "1=old\nsession 1=secret\n");

        assertThatThrownBy(() -> passwords.of(1)).hasMessageContaining("line 2").hasMessageNotContaining("secret");
    }
}
