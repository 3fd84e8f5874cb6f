package meridian.operator.cli.office;

import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import meridian.history.sql.Database;
import meridian.operator.OperatorException;
import meridian.operator.cli.ClusterCommand;
import meridian.operator.cli.ListeningOptions;
import meridian.operator.office.NewAccount;
import meridian.operator.office.http.OfficeServer;
import meridian.operator.venue.MasterKeyFile;
import meridian.platform.config.DatabaseFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "office",
        description = "Serve the back office's HTTP API.",
        footer = {
            "",
            "  ./meridian open-account 7",
            "  ./meridian kill-switch 7",
            "  ./meridian office --holding-account 7"
        })
public final class OfficeCommand extends ClusterCommand {
    @Mixin
    private ListeningOptions listening = new ListeningOptions(7710);

    @Option(
            names = "--holding-account",
            paramLabel = "ID",
            required = true,
            description = "A blocked account of the venue's, in which withdrawals wait for approval.")
    private int holdingAccountId;

    @Override
    public Integer call() throws InterruptedException {
        if (holdingAccountId < 1 || holdingAccountId > NewAccount.HIGHEST_ID) {
            throw new OperatorException("--holding-account must be from 1 to " + NewAccount.HIGHEST_ID);
        }
        InetSocketAddress address = listening.address();
        try (OfficeServer server = new OfficeServer(
                target.cluster(),
                MasterKeyFile.beside(target.file()).read(),
                holdingAccountId,
                Optional.of(DatabaseFile.beside(target.file()))
                        .filter(Files::exists)
                        .map(file -> Database.of(DatabaseFile.read(file))))) {
            out().println("Serving " + listening.url(server.start(address, listening.identity())));
            new CountDownLatch(1).await();
            return 0;
        } catch (IllegalArgumentException e) {
            throw new OperatorException(e.getMessage(), e);
        } catch (CompletionException e) {
            throw new OperatorException(
                    "the back office cannot listen on " + listening + ": "
                            + e.getCause().getMessage(),
                    e);
        }
    }
}
