package meridian.operator.cli.venue;

import java.util.Map;
import meridian.client.dropcopy.ReportClient;
import meridian.operator.OperatorException;
import meridian.operator.cli.ClusterCommand;
import meridian.operator.cli.OperatorCommand;
import meridian.operator.venue.NewPassword;
import meridian.protocol.Credential;
import meridian.protocol.MessageText;
import meridian.protocol.fix.Fix;
import meridian.protocol.sbe.RejectReason;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Clearing firms, their FIX engines and their reports. */
public final class ClearingCommands {
    private ClearingCommands() {}

    /** A blank at either end is a slip that no engine's settings could match. */
    private static String compId(String typed) {
        return Fix.checkCompId(typed.strip());
    }

    @Command(
            name = "open-clearing-session",
            description = "Open a session for one FIX engine, and add its new password to the passwords file.")
    public static final class OpenSession extends OperatorCommand {
        @Parameters(paramLabel = "SESSION", description = "An unused number.")
        private int newSessionId;

        @Option(
                names = "--firm",
                paramLabel = "SESSION",
                description = "Any session of the firm whose reports it gets, which may have 8. Default: a new firm.")
        private int firmId;

        @Option(
                names = "--sender-comp-id",
                paramLabel = "NAME",
                description = "The engine's. Default: that of its first Logon.")
        private String senderCompId = "";

        @Override
        public Integer call() {
            String name = compId(senderCompId);
            String password = Credential.newPassword();
            String outcome = new NewPassword(venue(), newSessionId, password)
                    .request(operator ->
                            operator.openClearingSession(newSessionId, firmId, name, Credential.of(password)));
            out().printf(
                            "Opened session %d; its password is in %s (%s).%n",
                            newSessionId, venue().passwords().file(), outcome);
            return 0;
        }
    }

    @Command(name = "set-sender-comp-id", description = "Say which FIX engine may log on to a clearing session.")
    public static final class SetSenderCompId extends OperatorCommand {
        @Parameters(index = "0", paramLabel = "SESSION", description = "A clearing session.")
        private int clearingSessionId;

        @Parameters(
                index = "1",
                paramLabel = "NAME",
                description = "Its SenderCompID. If it is empty, the next Logon decides.")
        private String senderCompId;

        @Override
        public Integer call() {
            String name = compId(senderCompId);
            return request(
                    "Session " + clearingSessionId + (name.isEmpty() ? " has no SenderCompID" : " belongs to " + name),
                    operator -> operator.setSenderCompId(clearingSessionId, name),
                    Map.of(RejectReason.UnknownSession, "there is no clearing session " + clearingSessionId));
        }
    }

    @Command(name = "reports", description = "Show a clearing firm's highest report number, or a range of its reports.")
    public static final class Reports extends ClusterCommand {
        @Parameters(paramLabel = "SESSION", description = "Any of the firm's sessions. Its engine is not disturbed.")
        private int clearingSessionId;

        @Option(names = "--from", paramLabel = "N", description = "The first report number to show.")
        private Long from;

        @Option(names = "--to", paramLabel = "N", description = "The last. Default: the highest.")
        private Long to;

        @Override
        public Integer call() {
            if (from == null && to != null) {
                throw new OperatorException("--to needs --from");
            }
            target.venue(clearingSessionId).reports(this::show);
            return 0;
        }

        private void show(ReportClient firm) {
            ReportClient.Receiver print = (number, report, offset, length) ->
                    out().println(number + "  " + MessageText.describe(report, offset, length));
            if (from == null) {
                out().printf("The firm's highest report number is %d.%n", firm.highestReportNumber());
            } else if (to == null) {
                firm.fetchFrom(from, print);
            } else {
                firm.fetch(from, to, print);
            }
        }
    }
}
