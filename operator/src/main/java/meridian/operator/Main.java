package meridian.operator;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.ServiceLoader;
import meridian.operator.cli.DownCommand;
import meridian.operator.cli.StatusCommand;
import meridian.platform.config.ConfigException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

@Command(
        name = "meridian",
        description = "The core of an exchange that never closes.",
        synopsisSubcommandLabel = "COMMAND",
        usageHelpAutoWidth = true,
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

    private static final List<Class<?>> COMMANDS = List.of(StatusCommand.class, DownCommand.class);

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean help;

    public static void main(String[] arguments) {
        System.exit(commandLine().execute(arguments));
    }

    public static CommandLine commandLine() {
        CommandLine commandLine = new CommandLine(new Main());
        COMMANDS.forEach(commandLine::addSubcommand);
        ServiceLoader.load(Subcommand.class).forEach(commandLine::addSubcommand);
        return commandLine.setCaseInsensitiveEnumValuesAllowed(true).setExecutionExceptionHandler(Main::explain);
    }

    @Option(names = SUPERVISED_OPTION, hidden = true, scope = ScopeType.INHERIT)
    void superviseThroughStandardInput(boolean supervised) {
        if (!supervised) {
            return;
        }
        Thread watcher = new Thread(Main::haltWhenInputEnds, "supervised");
        watcher.setDaemon(true);
        watcher.start();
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
        if (failure instanceof OperatorException
                || failure instanceof ConfigException
                || failure instanceof UncheckedIOException) {
            command.getErr().println("meridian: " + failure.getMessage());
            return 1;
        }
        throw failure;
    }
}
