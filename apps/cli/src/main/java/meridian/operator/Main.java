package meridian.operator;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import meridian.backup.BackupException;
import meridian.client.RejectedException;
import meridian.client.SessionException;
import meridian.client.dropcopy.ReportException;
import meridian.client.query.QueryException;
import meridian.operator.cli.Commands;
import meridian.operator.cli.nodes.Preloading;
import meridian.platform.Daemons;
import meridian.platform.config.ConfigException;
import meridian.platform.net.InsecureConnectionException;
import meridian.stream.log.SegmentReader;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

@Command(
        name = "meridian",
        description = "The core of an exchange that never closes.",
        synopsisSubcommandLabel = "COMMAND",
        usageHelpAutoWidth = true,
        versionProvider = Release.class,
        footer = {
            "",
            "A first trade:",
            "  ./meridian up",
            "  ./meridian order buy 0.01 BTC-USD",
            "",
            "'./meridian COMMAND --help' explains a command."
        })
public final class Main {
    /** Makes a process end when its standard input does, which is when its parent ends. */
    public static final String SUPERVISED_OPTION = "--supervised";

    /** Failures whose message says all there is to say. Any other is a bug, and gets its stack trace. */
    private static final List<Class<? extends Exception>> EXPECTED = List.of(
            SegmentReader.DamagedException.class,
            OperatorException.class,
            BackupException.class,
            ConfigException.class,
            InsecureConnectionException.class,
            UncheckedIOException.class,
            SessionException.class,
            RejectedException.class,
            QueryException.class,
            ReportException.class,
            IllegalArgumentException.class);

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean help;

    @Option(names = "--version", versionHelp = true, description = "Show the release and the build.")
    boolean version;

    public static void main(String[] arguments) {
        // Names of files, IDs and figures that programs read must not depend on the machine's language.
        Locale.setDefault(Locale.ROOT);
        if (arguments.length > 0 && arguments[0].equals("node")) {
            Preloading.start();
        }
        System.exit(commandLine(arguments).execute(arguments));
    }

    public static CommandLine commandLine(String... arguments) {
        CommandLine commandLine = new CommandLine(new Main());
        Commands.addTo(commandLine, arguments.length == 0 ? "" : arguments[0]);
        // Otherwise a reference such as @wire would mean whatever a file of that name holds.
        return commandLine
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionStrategy(Main::runAndCheckOutput)
                .setExecutionExceptionHandler(Main::explain);
    }

    /** A writer keeps its errors to itself, and so does the stream beneath it. */
    private static int runAndCheckOutput(CommandLine.ParseResult parsed) {
        refuseEmptyLists(parsed);
        int status = new CommandLine.RunLast().execute(parsed);
        List<CommandLine> commands = parsed.asCommandLineList();
        if (commands.stream().noneMatch(command -> command.getOut().checkError()) && !System.out.checkError()) {
            return status;
        }
        commands.get(0).getErr().println("meridian: the command has run, but its output could not all be written");
        return status == 0 ? 1 : status;
    }

    /** The command would take one for an option that was left out. */
    private static void refuseEmptyLists(CommandLine.ParseResult parsed) {
        for (CommandLine.Model.OptionSpec option : parsed.matchedOptions()) {
            if (!option.splitRegex().isEmpty()
                    && option.originalStringValues().stream().allMatch(list -> list.matches(",+"))) {
                String item = option.longestName().replaceAll("^--|s$", "");
                throw new CommandLine.ParameterException(
                        parsed.commandSpec().commandLine(), option.longestName() + " names no " + item);
            }
        }
        parsed.subcommands().forEach(Main::refuseEmptyLists);
    }

    @Option(names = SUPERVISED_OPTION, hidden = true, scope = ScopeType.INHERIT)
    void superviseThroughStandardInput(boolean supervised) {
        if (supervised) {
            new Daemons("supervised").newThread(Main::haltWhenInputEnds).start();
        }
    }

    private static void haltWhenInputEnds() {
        try {
            System.in.transferTo(OutputStream.nullOutputStream());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }

    private static int explain(Exception failure, CommandLine command, CommandLine.ParseResult parsed)
            throws Exception {
        if (EXPECTED.stream().anyMatch(type -> type.isInstance(failure))) {
            command.getErr().println("meridian: " + failure.getMessage());
            return failure instanceof ConfigException ? ConfigException.EXIT_STATUS : 1;
        }
        throw failure;
    }
}
