package meridian.operator.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.ServiceLoader;
import meridian.operator.Subcommand;
import meridian.operator.cli.backup.BackupCommand;
import meridian.operator.cli.backup.RestoreCommand;
import meridian.operator.cli.history.FillsCommand;
import meridian.operator.cli.history.HashesCommand;
import meridian.operator.cli.history.LostCommand;
import meridian.operator.cli.history.MendCommand;
import meridian.operator.cli.history.ReconcileCommand;
import meridian.operator.cli.history.RehearseCommand;
import meridian.operator.cli.history.ReplayCommand;
import meridian.operator.cli.history.StatementCommand;
import meridian.operator.cli.history.UpkeepCommands;
import meridian.operator.cli.nodes.AcceptStateCommand;
import meridian.operator.cli.nodes.CredentialCommand;
import meridian.operator.cli.nodes.DownCommand;
import meridian.operator.cli.nodes.FoundCommand;
import meridian.operator.cli.nodes.KeysCommand;
import meridian.operator.cli.nodes.MigrateCommand;
import meridian.operator.cli.nodes.MoveCommand;
import meridian.operator.cli.nodes.NodeCommand;
import meridian.operator.cli.nodes.PromoteCommand;
import meridian.operator.cli.nodes.ReaddressCommand;
import meridian.operator.cli.nodes.RecoverCommand;
import meridian.operator.cli.nodes.RejectRecordCommand;
import meridian.operator.cli.nodes.SequencerCommands;
import meridian.operator.cli.nodes.StatusCommand;
import meridian.operator.cli.nodes.UpCommand;
import meridian.operator.cli.nodes.UpgradeCommands;
import meridian.operator.cli.nodes.WebCommand;
import meridian.operator.cli.nodes.WitnessCommand;
import meridian.operator.cli.office.LoadCommands;
import meridian.operator.cli.office.OfficeCommand;
import meridian.operator.cli.trading.AccountCommand;
import meridian.operator.cli.trading.BookCommand;
import meridian.operator.cli.trading.CancelAfterCommand;
import meridian.operator.cli.trading.CancelCommand;
import meridian.operator.cli.trading.MoveFundsCommand;
import meridian.operator.cli.trading.OrderCommand;
import meridian.operator.cli.trading.OrdersCommand;
import meridian.operator.cli.trading.ProtectCommand;
import meridian.operator.cli.trading.QuoteCommand;
import meridian.operator.cli.trading.SimulateCommand;
import meridian.operator.cli.venue.AccountCommands;
import meridian.operator.cli.venue.AccountTermsCommands;
import meridian.operator.cli.venue.AmendInstrumentCommand;
import meridian.operator.cli.venue.AmendMemberCommands;
import meridian.operator.cli.venue.ApiKeyCommand;
import meridian.operator.cli.venue.AuctionCommand;
import meridian.operator.cli.venue.BackstopCommands;
import meridian.operator.cli.venue.ClearingCommands;
import meridian.operator.cli.venue.ClusterVersionCommand;
import meridian.operator.cli.venue.ConfirmAccessCommand;
import meridian.operator.cli.venue.DisableSessionCommand;
import meridian.operator.cli.venue.IndexFeedCommand;
import meridian.operator.cli.venue.ListingCommands;
import meridian.operator.cli.venue.MarketCommands;
import meridian.operator.cli.venue.MoneyCommands;
import meridian.operator.cli.venue.PriceFeedCommand;
import meridian.operator.cli.venue.RulesCommands;
import meridian.operator.cli.venue.SetCapacityCommand;
import meridian.operator.cli.venue.SetFeedsCommand;
import meridian.operator.cli.venue.SetIndexCommand;
import meridian.operator.cli.venue.SetLimitsCommand;
import meridian.operator.cli.venue.SetRetentionCommand;
import meridian.operator.cli.venue.SetRolesCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** Every command, under the heading that {@code --help} shows it. */
public final class Commands {
    private static final List<Group> GROUPS = List.of(
            new Group("Try it", List.of(DemoCommand.class, UpCommand.class, StatusCommand.class, DownCommand.class)),
            new Group(
                    "Trade",
                    List.of(
                            OrderCommand.class,
                            OrdersCommand.class,
                            CancelCommand.class,
                            QuoteCommand.class,
                            ProtectCommand.class,
                            CancelAfterCommand.class,
                            BookCommand.class,
                            AccountCommand.class,
                            MoveFundsCommand.class,
                            SimulateCommand.class)),
            new Group(
                    "Run the venue",
                    List.of(
                            ListingCommands.ListAsset.class,
                            ListingCommands.ListInstrument.class,
                            AccountCommands.OpenAccount.class,
                            AccountTermsCommands.OpenSubAccount.class,
                            AccountCommands.OpenSession.class,
                            ApiKeyCommand.class,
                            ClearingCommands.OpenSession.class,
                            ClearingCommands.SetSenderCompId.class,
                            ClearingCommands.Reports.class,
                            AccountCommands.ChangePassword.class,
                            DisableSessionCommand.class,
                            MoneyCommands.Deposit.class,
                            MoneyCommands.Withdraw.class,
                            MoneyCommands.FundInsurance.class,
                            LoadCommands.Accounts.class,
                            LoadCommands.Transfers.class,
                            MoneyCommands.Reference.class,
                            MoneyCommands.Treasury.class,
                            MoneyCommands.Freeze.class,
                            AccountCommands.KillSwitch.class,
                            MarketCommands.Halt.class,
                            MarketCommands.CancelOnly.class,
                            MarketCommands.Resume.class,
                            AuctionCommand.class,
                            MarketCommands.Delist.class,
                            SetCapacityCommand.class,
                            ConfirmAccessCommand.class,
                            SetRetentionCommand.class,
                            SetIndexCommand.class,
                            SetFeedsCommand.class,
                            SetLimitsCommand.class,
                            AmendInstrumentCommand.class,
                            AmendMemberCommands.AmendAccount.class,
                            AmendMemberCommands.AmendSession.class,
                            SetRolesCommand.class,
                            AccountTermsCommands.ShowFeeTiers.class,
                            AccountTermsCommands.SetFeeTier.class,
                            AccountTermsCommands.SetAccountTier.class,
                            AccountTermsCommands.SetPositionLimit.class,
                            BackstopCommands.Show.class,
                            BackstopCommands.Enrol.class,
                            BackstopCommands.SetFundCap.class,
                            PriceFeedCommand.class,
                            IndexFeedCommand.class)),
            new Group(
                    "Upgrade",
                    List.of(
                            UpgradeCommands.Upgrade.class,
                            UpgradeCommands.Drain.class,
                            UpgradeCommands.ReadyToStop.class,
                            UpgradeCommands.AwaitReady.class,
                            ClusterVersionCommand.class,
                            RehearseCommand.class,
                            RulesCommands.Activate.class,
                            RulesCommands.Rollback.class,
                            MigrateCommand.class)),
            new Group(
                    "Run the cluster",
                    List.of(
                            NodeCommand.class,
                            WebCommand.class,
                            OfficeCommand.class,
                            CredentialCommand.class,
                            FoundCommand.class,
                            KeysCommand.class,
                            ReaddressCommand.class,
                            UpgradeCommands.Snapshot.class,
                            WitnessCommand.class,
                            AcceptStateCommand.class,
                            RejectRecordCommand.class,
                            SequencerCommands.Transfer.class,
                            SequencerCommands.Members.class,
                            SequencerCommands.AcceptTime.class,
                            RecoverCommand.class,
                            SequencerCommands.PutBack.class,
                            SequencerCommands.OverrideGuard.class)),
            new Group("Change sites", List.of(MoveCommand.class, PromoteCommand.class, LostCommand.class)),
            new Group("Back up", List.of(BackupCommand.class, RestoreCommand.class)),
            new Group(
                    "Look back",
                    List.of(
                            FillsCommand.class,
                            StatementCommand.class,
                            ReconcileCommand.class,
                            MendCommand.class,
                            UpkeepCommands.PruneOrders.class,
                            UpkeepCommands.Rewind.class,
                            HashesCommand.class,
                            ReplayCommand.class)),
            new Group("Measure and check", fromOtherModules()));

    private Commands() {}

    /** Picocli takes a while to inspect each command, so a call that names one gets only that one. */
    public static void addTo(CommandLine meridian, String firstArgument) {
        List<Class<?>> all =
                GROUPS.stream().flatMap(group -> group.commands().stream()).toList();
        List<Class<?>> named = all.stream()
                .filter(type -> describe(type).name().equals(firstArgument))
                .toList();
        (named.isEmpty() ? all : named).forEach(meridian::addSubcommand);
        WholeNumbers.addTo(meridian);
        meridian.getHelpSectionMap().remove(CommandLine.Model.UsageMessageSpec.SECTION_KEY_COMMAND_LIST_HEADING);
        meridian.getHelpSectionMap()
                .put(CommandLine.Model.UsageMessageSpec.SECTION_KEY_COMMAND_LIST, help -> overview());
    }

    private static String overview() {
        StringBuilder text = new StringBuilder();
        for (Group group : GROUPS) {
            text.append(group.commands().isEmpty() ? "" : "%n%s%n".formatted(group.heading()));
            for (Class<?> type : group.commands()) {
                text.append("  %-16s %s%n"
                        .formatted(describe(type).name(), describe(type).description()[0]));
            }
        }
        return text.toString();
    }

    private static Command describe(Class<?> type) {
        return type.getAnnotation(Command.class);
    }

    private static List<Class<?>> fromOtherModules() {
        List<Class<?>> types = new ArrayList<>();
        ServiceLoader.load(Subcommand.class).stream().forEach(provider -> types.add(provider.type()));
        return types;
    }

    private record Group(String heading, List<Class<?>> commands) {}
}
