package meridian.operator.cli.trading;

import static meridian.operator.venue.Catalogue.MARGIN_ASSET;

import meridian.client.query.AccountStatement;
import meridian.client.query.ReferenceData.Instrument;
import meridian.operator.cli.Table;
import meridian.operator.cli.venue.AccountTermsCommands;
import meridian.operator.venue.Catalogue;
import meridian.protocol.sbe.MarginMode;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "account", description = "Show an account's balances, positions and margin.")
public final class AccountCommand extends TraderCommand {
    @Parameters(
            arity = "0..1",
            paramLabel = "ACCOUNT",
            description = "Default: the session's own. Another needs an operator's session.")
    private int accountId;

    @Override
    public Integer call() {
        return venue().query(client -> {
            AccountStatement account = client.account(accountId);
            print(account, new Catalogue(client.reference()));
            return 0;
        });
    }

    private void print(AccountStatement account, Catalogue catalogue) {
        out().printf(
                        "Account %d%s%s, %d open orders, as of sequence %d%n%n",
                        account.accountId(),
                        account.blocked() ? " (BLOCKED)" : "",
                        account.withdrawalsFrozen() ? " (WITHDRAWALS FROZEN)" : "",
                        account.openOrders(),
                        account.sequence());
        Table balances = new Table(">BALANCE", ">HELD FOR ORDERS");
        account.balances()
                .forEach(balance -> balances.row(
                        catalogue.money(balance.assetId(), balance.balance()),
                        catalogue.money(balance.assetId(), balance.holds())));
        balances.print(out());
        account.feeTier().ifPresent(tier -> out().printf("%nIt is in %s.%n", AccountTermsCommands.describe(tier)));
        for (AccountStatement.Leverage choice : account.leverages()) {
            if (choice.positionLimit() >= 0) {
                Instrument book =
                        catalogue.reference().instrument(choice.instrumentId()).orElseThrow();
                out().printf(
                                "%nThe position limit on %s is %s.%n",
                                book.symbol(), Catalogue.quantity(book, choice.positionLimit()));
            }
        }
        if (account.parentId() != 0) {
            out().printf("%nIt is a sub-account of account %d.%n", account.parentId());
        } else if (!account.subAccountIds().isEmpty()) {
            out().printf("%nIts sub-accounts are %s.%n", account.subAccountIds());
        }
        if (!account.positions().isEmpty()) {
            out().println();
            printPositions(account, catalogue);
        }
    }

    private void printPositions(AccountStatement account, Catalogue catalogue) {
        Table positions = new Table("POSITION", ">SIZE", ">COST", ">UNREALISED");
        for (var position : account.positions()) {
            Instrument instrument =
                    catalogue.reference().instrument(position.instrumentId()).orElseThrow();
            positions.row(
                    instrument.symbol(),
                    Catalogue.quantity(instrument, position.size()),
                    catalogue.money(MARGIN_ASSET, position.cost()),
                    catalogue.money(MARGIN_ASSET, position.unrealised()));
        }
        positions.print(out());
        for (AccountStatement.Leverage choice : account.leverages()) {
            if (choice.mode() == MarginMode.Isolated && choice.initialMargin() != 0) {
                out().printf(
                                "%n%s is isolated, and counts in none of the figures below. Its margin is %s, its equity %s and its maintenance margin %s.%n",
                                catalogue
                                        .reference()
                                        .instrument(choice.instrumentId())
                                        .orElseThrow()
                                        .symbol(),
                                catalogue.money(MARGIN_ASSET, choice.margin()),
                                catalogue.money(MARGIN_ASSET, choice.equity()),
                                catalogue.money(MARGIN_ASSET, choice.maintenanceMargin()));
            }
        }
        out().printf(
                        "%nEquity %s, initial margin %s, maintenance margin %s, free %s%n",
                        catalogue.money(MARGIN_ASSET, account.equity()),
                        catalogue.money(MARGIN_ASSET, account.initialMargin()),
                        catalogue.money(MARGIN_ASSET, account.maintenanceMargin()),
                        catalogue.money(MARGIN_ASSET, account.free()));
    }
}
