package meridian.operator.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import meridian.operator.Main;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine.ParseResult;

class WholeNumbersTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            open-account 5 --max-open-orders 2.500                          | without a point or separators
            open-account 5 --max-open-orders 2.000                          | without a point or separators
            open-session 5 --burst 1,000                                    | without a point or separators
            list-instrument A --price 1 --tick 1 --lot 1 --band-bps 2.5     | without a point or separators
            list-instrument A --price 1 --tick 1 --lot 1 --band-bps 65537   | too large
            open-account 4294967301                                         | too large
            """)
    void aRefusalSaysWhatIsWrong(String command, String cause) {
        assertThatThrownBy(() -> parse(command.split(" ", -1))).hasMessageContaining(cause);
    }

    @Test
    void blanksAndLeadingZerosChangeNothing() {
        assertThat(parse("open-account", " 011\r").matchedPositionalValue(0, 0)).isEqualTo(11);
    }

    private static ParseResult parse(String... arguments) {
        return Main.commandLine(arguments).parseArgs(arguments).subcommand();
    }
}
