package meridian.platform.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DatabaseFileTest {
    private static final String SERVER =
            "host = \"localhost\"\ndatabase = \"books\"\nuser = \"meridian\"\npassword = \"90210\"\n";

    @TempDir
    Path directory;

    @Test
    void itIsReadAsNotepadSavesItAndNeverShowsItsPassword() throws IOException {
        DatabaseFile.Settings settings = read("\uFEFF" + SERVER.replace("\n", "\r\n"));

        assertThat(settings).isEqualTo(read(SERVER)).hasToString("postgresql://meridian@localhost:5432/books");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "\"90210\"|90210|'password' is missing, or is not in quotes",
                "\"90210\"|\"90210|is not valid TOML",
                "\"90210\"|x90210|is not valid TOML",
                "password|pasword|'pasword' is unknown",
                "localhost|postgresql://meridian:90210@localhost/books|'host' must be a name or an address alone",
                "localhost|db.example|only over TLS"
            })
    void aMistakeIsNamedWithoutThePassword(String right, String wrong, String cause) {
        assertThatThrownBy(() -> read(SERVER.replace(right, wrong)))
                .isInstanceOfSatisfying(
                        ConfigException.class,
                        refusal -> assertThat(refusal.getMessage().replace(directory.toString(), ""))
                                .contains(cause)
                                .doesNotContain("90210"));
    }

    @Test
    void ordersAreKeptForEverUnlessItGivesAPositiveNumberOfDays() throws IOException {
        Path file = directory.resolve("history.toml");
        read(SERVER);
        assertThat(DatabaseFile.retention(file)).isEmpty();
        read(SERVER + "keep_unfilled_orders_days = 90");
        assertThat(DatabaseFile.retention(file)).contains(Duration.ofDays(90));
        read("file = 'history.db'\nkeep_unfilled_orders_days = 0");
        assertThatThrownBy(() -> DatabaseFile.retention(file)).hasMessageContaining("a whole number from 1");
    }

    private DatabaseFile.Settings read(String text) throws IOException {
        return DatabaseFile.read(Files.writeString(directory.resolve("history.toml"), text));
    }
}
