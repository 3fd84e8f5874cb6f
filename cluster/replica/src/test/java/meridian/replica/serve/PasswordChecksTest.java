package meridian.replica.serve;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import meridian.protocol.Credential;
import meridian.replica.serve.PasswordChecks.Result;
import org.junit.jupiter.api.Test;

class PasswordChecksTest {
    /** Of "right", made by another implementation from docs/protocol.md. */
    private static final byte[] SLOW = HexFormat.of()
            .parseHex(
                    "50424b4446323031323334353637383958b1c6a418863b0140eaf0b2414b4f6051a9b7cff79a4f652cc968b20b2403fb");

    private final Queue<Runnable> background = new ArrayDeque<>();
    private final PasswordChecks checks = new PasswordChecks(background::add, Runnable::run);
    private final List<String> verdicts = new ArrayList<>();

    @Test
    void slowHashesAreMadeInTheBackgroundOneAtATimeAndOnlyUntilTheRightPasswordIsKnown() {
        List.of("", "right", "second").forEach(password -> ask(SLOW, password));
        assertThat(verdicts).isEmpty();
        assertThat(background).hasSize(1);

        background.remove().run();
        background.remove().run();
        ask(SLOW, "third");

        assertThat(background).isEmpty();
        assertThat(verdicts).containsExactly(" WRONG", "right RIGHT", "second WRONG", "third WRONG");
    }

    @Test
    void whatIsKnownOfAnEarlierCredentialSaysNothingOfTheNext() {
        ask(SLOW, "right");
        background.remove().run();

        ask(Credential.slowOf("changed"), "right");
        background.remove().run();

        assertThat(verdicts).containsExactly("right RIGHT", "right WRONG");
    }

    private void ask(byte[] credential, String password) {
        Result result = checks.check(credential, password, () -> true, () -> ask(credential, password));
        if (result != Result.LATER) {
            verdicts.add(password + " " + result);
        }
    }
}
