package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** The manual names only pages, headings, commands and options that exist. */
@Tag("quick")
class ManualTest {
    private static final Path ROOT = Path.of("../..");
    private static final Path DOCS = ROOT.resolve("docs");
    private static final Pattern LINK = Pattern.compile("]\\(([^):#\\s]*)(?:#([^)]+))?\\)");
    private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)");

    /** In a code span or at the start of an indented line, up to the end of that or of the command. */
    private static final Pattern COMMAND = Pattern.compile("(?m)(?:`|^ {4,})(?:\\./)?meridian ([a-z][^`#&|\\n]*)");

    @Test
    void everyLinkLeadsSomewhere() throws IOException {
        List<String> broken = new ArrayList<>();
        for (Path page : pages()) {
            for (MatchResult link : find(LINK, page)) {
                Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
                if (!Files.exists(target)
                        || (link.group(2) != null && !anchors(target).contains(link.group(2)))) {
                    broken.add(page + ": " + link.group());
                }
            }
        }
        assertThat(broken).isEmpty();
    }

    @Test
    void everyPageIsInTheIndexOfItsFolder() throws IOException {
        assertThat(pages())
                .filteredOn(page -> page.startsWith(DOCS) && !page.endsWith("README.md"))
                .isNotEmpty()
                .allMatch(page -> find(LINK, page.resolveSibling("README.md")).stream()
                        .anyMatch(
                                link -> link.group(1).equals(page.getFileName().toString())));
    }

    @Test
    void everyCommandAndOptionExists() throws IOException {
        List<String> ofTheTestTools = List.of("bench", "chaos", "compare", "load");
        List<String> unknown = new ArrayList<>();
        for (Path page : pages()) {
            for (MatchResult line : find(COMMAND, page)) {
                String[] words = line.group(1).strip().split(" +", -1);
                if (!ofTheTestTools.contains(words[0]) && !exists(words)) {
                    unknown.add(page + ": " + line.group(1));
                }
            }
        }
        assertThat(unknown).isEmpty();
    }

    private static boolean exists(String[] words) {
        CommandLine command = Main.commandLine(words[0]).getSubcommands().get(words[0]);
        if (command == null) {
            return false;
        }
        var options = command.getSubcommands()
                .getOrDefault(words[Math.min(1, words.length - 1)], command)
                .getCommandSpec();
        return Stream.of(words)
                .filter(word -> word.matches("--?[a-z].*"))
                .allMatch(word -> options.optionsMap().containsKey(word)
                        || options.negatedOptionsMap().containsKey(word));
    }

    private static List<Path> pages() throws IOException {
        try (Stream<Path> files = Files.walk(DOCS)) {
            return Stream.concat(
                            files.filter(file -> file.toString().endsWith(".md")),
                            Stream.of(
                                            "README.md",
                                            "ARCHITECTURE.md",
                                            "CONTRIBUTING.md",
                                            "CHANGELOG.md",
                                            "clients/java/README.md")
                                    .map(ROOT::resolve))
                    .toList();
        }
    }

    private static List<String> anchors(Path page) {
        return find(HEADING, page).stream()
                .map(heading -> heading.group(1)
                        .toLowerCase(Locale.ROOT)
                        .replaceAll("[^\\w -]", "")
                        .replace(' ', '-'))
                .toList();
    }

    private static List<MatchResult> find(Pattern pattern, Path page) {
        try {
            return pattern.matcher(Files.readString(page)).results().toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
