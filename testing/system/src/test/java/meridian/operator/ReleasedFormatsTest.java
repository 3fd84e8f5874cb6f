package meridian.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import meridian.delivery.LoginVerdict;
import meridian.platform.NodeRole;
import meridian.protocol.Channel;
import meridian.protocol.RecordKind;
import meridian.sequencer.rejoin.Report;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Holds the checkout against the commit of each release in CHANGELOG.md, so naming a commit there is what freezes its formats. */
class ReleasedFormatsTest {
    private static final Path ROOT = Path.of("../..");
    private static final Pattern RELEASE = Pattern.compile("(?m)^## \\S+ \\(commit (\\p{XDigit}+)");
    private static final String SCHEMAS = "protocol/messages/src/main/resources/";

    /** Release 0.2.0, which had no cluster version. Its data is migrated, and the rules have changed in place since. */
    private static final String BEFORE_VERSIONS = "a8213a42";

    static List<String> commits() throws IOException {
        return RELEASE.matcher(Files.readString(ROOT.resolve("CHANGELOG.md")))
                .results()
                .map(match -> match.group(1))
                .toList();
    }

    @ParameterizedTest
    @MethodSource("commits")
    void theSchemasHaveOnlyBeenAppendedTo(String commit) throws IOException {
        for (String file :
                git("ls-tree", "--name-only", commit, SCHEMAS).lines().toList()) {
            Schema released = Schema.parse(git("show", commit + ":" + file));
            Schema present = Schema.parse(Files.readString(ROOT.resolve(file)));

            assertThat(present.changesTo(released)).as(file).isEmpty();
            if (file.endsWith("meridian.xml") && !commit.equals(BEFORE_VERSIONS)) {
                assertThat(present.addedWithinVersionOf(released))
                        .as("what needs the next cluster version")
                        .isEmpty();
            }
        }
    }

    @Test
    void aFieldThatIsMovedRetypedOrSlippedInIsNoticed() throws IOException {
        String text = Files.readString(ROOT.resolve(SCHEMAS + "meridian.xml"));
        Schema released = Schema.parse(text);
        String slippedIn = "<field name=\"extra\" id=\"99\" type=\"int8\"/>";

        assertThat(Stream.of(
                        text.replaceFirst("<field name=\"deadline\"", slippedIn + "$0"),
                        text.replaceFirst("(\"deadline\" id=\"\\d+\" type=\")int64", "$1int32"),
                        text.replaceFirst("length=\"16\"", "length=\"20\""),
                        text.replaceFirst("\"Sell\">2", "\"Sell\">3")))
                .noneMatch(changed -> Schema.parse(changed).changesTo(released).isEmpty());
        assertThat(Schema.parse(text.replaceFirst("</sbe:message>", slippedIn + "$0"))
                        .addedWithinVersionOf(released))
                .containsExactly("NewOrder.extra");
    }

    /** If this fails, put the file back. A change that needs a new recording needs a new version: see docs/versions.md. */
    @Test
    void noRecordingOfAReleaseHasBeenMadeAgain() throws IOException {
        for (String commit : commits()) {
            if (commit.equals(BEFORE_VERSIONS)) {
                assertThat(recordingsChangedSince(commit))
                        .as("those from before the rules were frozen")
                        .isNotEmpty();
            } else {
                assertThat(recordingsChangedSince(commit))
                        .as("the recordings that differ from " + commit)
                        .isEmpty();
            }
        }
    }

    @Test
    void whatTravelsByOrdinalKeepsItsOrder() {
        assertThat(namesOf(RecordKind.values())).startsWith("REQUEST LOGIN LOGOUT SERVICE TICK ");
        assertThat(namesOf(Channel.values())).startsWith("RESPONSE FEED CLEARING ");
        assertThat(namesOf(LoginVerdict.Access.values())).startsWith("ADMITTED WRONG_PASSWORD DISABLED ");
        assertThat(namesOf(NodeRole.values()))
                .startsWith(
                        "SEQUENCER RELAY MATCHING GATEWAY RISK MARKETDATA DROPCOPY SNAPSHOTTER ORDERS FEEDS QUERIES CLEARING HISTORY ");
        assertThat(namesOf(Report.Flag.values()))
                .startsWith(
                        "SURVEYED TRUSTED LOST_DATA LEADS LEADERLESS CURRENT BETTER_REACHED WELL_LINKED LED_SLOWLY DISK_STUCK "
                                + "TIME_AGREED TIME_FROM_LOG RELAYS_UNCHECKED RELAY_AHEAD IN_TIMELINE FOUNDER OVERRIDDEN COPIED ");
    }

    private static String namesOf(Enum<?>[] values) {
        return Stream.of(values).map(value -> value.name() + " ").reduce("", String::concat);
    }

    private static List<String> recordingsChangedSince(String commit) throws IOException {
        return git(
                        "diff",
                        "--name-only",
                        "--no-renames",
                        "--diff-filter=a",
                        commit,
                        "--",
                        "*/history-rules-*.gz",
                        "testing/upgrade/samples",
                        "roles/history/*.sql")
                .lines()
                .toList();
    }

    private static String git(String... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of("git", "-C", ROOT.toString()));
        command.addAll(List.of(arguments));
        Process git = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(git.getInputStream().readAllBytes(), UTF_8);
        assertThat(git.onExit().join().exitValue())
                .as("%s, which needs the repository's history: %s", command, output)
                .isZero();
        return output;
    }
}
