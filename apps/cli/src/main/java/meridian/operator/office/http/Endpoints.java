package meridian.operator.office.http;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import meridian.client.Decimals;
import meridian.client.keys.ApiKey;
import meridian.client.query.AccountStatement;
import meridian.client.query.ReferenceData.Asset;
import meridian.client.query.ReferenceData.Instrument;
import meridian.client.query.Transfer;
import meridian.history.read.Execution;
import meridian.operator.office.Booking;
import meridian.operator.office.Corrections;
import meridian.operator.office.FinalRefusals;
import meridian.operator.office.Members;
import meridian.operator.office.NewAccount;
import meridian.operator.office.Refusal;
import meridian.operator.office.Withdrawals;
import meridian.operator.office.Withdrawals.Withdrawal;
import meridian.operator.venue.Catalogue;
import meridian.protocol.sbe.TransferKind;

/** What each path does. openapi.yaml describes them. */
record Endpoints(Members members, Withdrawals withdrawals, EventFeed feed) {
    private static final int USUAL_RATE = 1_000;
    private static final int HIGHEST_RATE = 1_000_000_000;
    private static final List<String> MONEY = List.of("account", "asset", "amount", "attempt");

    /** A deposit to an account that was lost is another request once it names the customer's new one. */
    private static final List<String> NAMING_FIELDS = List.of("account", "asset", "amount");

    record Route(String method, String path, Pattern pattern, List<String> fields, Function<Call, Reply> answer) {
        Route(String method, String path, List<String> fields, Function<Call, Reply> answer) {
            this(method, path, Pattern.compile(path.replaceAll("\\{\\w+}", "([^/]+)")), fields, answer);
        }
    }

    List<Route> routes() {
        return List.of(
                new Route(
                        "POST",
                        "/v1/accounts",
                        List.of("rights", "ordersPerSecond", "burst", "clearing", "maxOpenOrders", "maxIcebergs"),
                        this::openAccount),
                new Route("POST", "/v1/account-numbers", List.of("highest"), this::goOnAbove),
                new Route("GET", "/v1/accounts/{account}", List.of(), Endpoints::account),
                new Route(
                        "POST",
                        "/v1/accounts/{account}/keys",
                        List.of("rights", "ordersPerSecond", "burst"),
                        this::openKey),
                new Route("GET", "/v1/accounts/{account}/keys", List.of(), Endpoints::keys),
                new Route("DELETE", "/v1/keys/{key}", List.of(), Endpoints::revoke),
                new Route("POST", "/v1/deposits", MONEY, finalised("deposit", this::deposit)),
                new Route(
                        "POST",
                        "/v1/deposits/{reference}/reverse",
                        List.of("attempt"),
                        finalised("reverse", Endpoints::reverse)),
                new Route(
                        "POST",
                        "/v1/executions/{execution}/bust",
                        List.of("sequence", "account", "attempt"),
                        finalised("bust", this::bust)),
                new Route("POST", "/v1/withdrawals", MONEY, this::hold),
                new Route("GET", "/v1/withdrawals/{reference}", List.of(), Endpoints::withdrawal),
                new Route(
                        "POST",
                        "/v1/withdrawals/{reference}/approve",
                        List.of("attempt"),
                        finalised("approve", this::approve)),
                new Route(
                        "POST",
                        "/v1/withdrawals/{reference}/cancel",
                        List.of("unpaid", "attempt"),
                        finalised("cancel", this::cancel)),
                new Route("GET", EventFeed.PATH, List.of("after", "limit", "wait"), feed::read));
    }

    private static Function<Call, Reply> finalised(String kind, Function<Call, Reply> change) {
        return call -> FinalRefusals.of(
                call.errand(), kind + " " + call.identity(NAMING_FIELDS), Optional.empty(), () -> change.apply(call));
    }

    private Reply openAccount(Call call) {
        NewAccount account = new NewAccount(
                0,
                call.whole("clearing", 0, NewAccount.HIGHEST_ID, 0),
                call.whole("maxOpenOrders", 1, 1_000_000, NewAccount.USUAL_OPEN_ORDERS),
                call.whole("maxIcebergs", 0, 20_000, NewAccount.USUAL_ICEBERGS));
        Members.Terms terms = terms(call);
        return issued(members.openAccount(call.errand(), call.idempotencyKey(), account, terms), terms);
    }

    private Reply goOnAbove(Call call) {
        int highest = call.whole("highest", 0, NewAccount.HIGHEST_ID - 1);
        members.goOnAbove(call.errand(), highest);
        return Reply.ok(Reply.object().put("highest", highest));
    }

    private Reply openKey(Call call) {
        int accountId = accountNamedBy(call);
        withdrawals.requireCustomer(accountId);
        Members.Terms terms = terms(call);
        return issued(members.openKey(call.errand(), call.idempotencyKey(), accountId, terms), terms);
    }

    private static Members.Terms terms(Call call) {
        String rights = call.fields().has("rights") ? call.text("rights") : "read";
        if (!rights.equals("read") && !rights.equals("trade")) {
            throw Refusal.invalid("give 'rights' as \"read\" or \"trade\"");
        }
        return new Members.Terms(
                rights.equals("read"),
                call.whole("ordersPerSecond", 0, HIGHEST_RATE, USUAL_RATE),
                call.whole("burst", 1, HIGHEST_RATE, USUAL_RATE));
    }

    private static Reply issued(Members.Issued issued, Members.Terms terms) {
        ObjectNode body = Members.toJson(issued.key(), issued.accountId(), terms.readOnly())
                .put("revoked", issued.isRevoked());
        if (!issued.isRevoked()) {
            body.put("secret", issued.secret()).put("password", ApiKey.password(issued.secret()));
        }
        return Reply.created(issued.isNew(), body);
    }

    private static Reply keys(Call call) {
        int accountId = accountNamedBy(call);
        ObjectNode body = Reply.object();
        body.set("keys", Members.toJson(call.errand().query(client -> client.apiKeys(accountId))));
        return Reply.ok(body);
    }

    private static Reply revoke(Call call) {
        ApiKey key = ApiKey.parse(call.name());
        Members.revoke(call.errand(), key);
        return Reply.ok(Reply.object().put("key", key.toString()).put("revoked", true));
    }

    private static Reply account(Call call) {
        int accountId = accountNamedBy(call);
        AccountStatement account = call.errand().query(client -> client.account(accountId));
        ObjectNode body = Reply.object()
                .put("account", accountId)
                .put("sequence", account.sequence())
                .put("blocked", account.blocked())
                .put("withdrawalsFrozen", account.withdrawalsFrozen());
        ArrayNode balances = body.putArray("balances");
        for (AccountStatement.Balance balance : account.balances()) {
            Asset asset = call.errand().asset(balance.assetId());
            balances.addObject()
                    .put("asset", asset.symbol())
                    .put("balance", Decimals.format(balance.balance(), asset.decimals()))
                    .put("holds", Decimals.format(balance.holds(), asset.decimals()));
        }
        ArrayNode positions = body.putArray("positions");
        for (AccountStatement.Position position : account.positions()) {
            Instrument book =
                    call.errand().lookUp(listed -> listed.instrument(Integer.toString(position.instrumentId())));
            positions
                    .addObject()
                    .put("instrument", book.symbol())
                    .put("size", Catalogue.quantity(book, position.size()));
        }
        return Reply.ok(body);
    }

    private static int accountNamedBy(Call call) {
        if (!call.name().matches("[1-9][0-9]{0,5}")) {
            throw Refusal.notFound("an account is a number from 1 to " + NewAccount.HIGHEST_ID);
        }
        return Integer.parseInt(call.name());
    }

    private Reply deposit(Call call) {
        int accountId = call.whole("account", 0, NewAccount.HIGHEST_ID) == 0 ? 0 : customerIn(call);
        Asset asset = call.errand().asset(call.text("asset"));
        Booking deposit = new Booking(
                TransferKind.Deposit,
                accountId,
                asset,
                call.atomsOf(asset),
                Withdrawals.requireNotReserved(call.idempotencyKey()));
        return Reply.created(
                call.errand().decide(deposit), money(deposit.reference(), accountId, asset, deposit.atoms()));
    }

    private static Reply reverse(Call call) {
        Corrections.Reversal reversal = Corrections.reverse(call.errand(), call.name());
        Transfer deposit = reversal.deposit();
        Asset asset = call.errand().asset(deposit.assetId());
        return Reply.ok(money(call.name(), deposit.accountId(), asset, deposit.amount())
                .put("venueLoss", Decimals.format(reversal.lossAtoms(), asset.decimals()))
                .put("repeated", !reversal.isNew()));
    }

    /** Its record and an account must fit too, so that neither a slip nor a number that was used again after a loss busts another. */
    private Reply bust(Call call) {
        long sequence = call.recordNumber("sequence");
        int accountId = call.whole("account", 1, NewAccount.HIGHEST_ID);
        Execution trade = Optional.of(call.name())
                .filter(id -> id.matches("[1-9][0-9]{0,17}"))
                .flatMap(id -> feed.execution(call, sequence, Long.parseLong(id)))
                .filter(found ->
                        found.buyer().accountId() == accountId || found.seller().accountId() == accountId)
                .orElseThrow(() -> Refusal.notFound("record " + sequence + " has no such execution between account "
                        + accountId + " and another. A settlement or a bust cannot be busted"));
        boolean isNew = Corrections.bust(call.errand(), trade);
        Instrument book = call.errand().lookUp(listed -> listed.instrument(Integer.toString(trade.instrumentId())));
        return Reply.ok(Reply.object()
                .put("execution", Long.toString(trade.id()))
                .put("instrument", book.symbol())
                .put("price", Catalogue.price(book, trade.price()))
                .put("quantity", Catalogue.quantity(book, trade.quantity()))
                .put("buyer", trade.buyer().accountId())
                .put("seller", trade.seller().accountId())
                .put("repeated", !isNew));
    }

    private Reply hold(Call call) {
        if (call.idempotencyKey().length() > Withdrawals.LONGEST_REFERENCE
                || call.idempotencyKey().matches("\\.\\.?")) {
            throw Refusal.invalid("a withdrawal's Idempotency-Key can have at most " + Withdrawals.LONGEST_REFERENCE
                    + " characters, and must be fit for a path");
        }
        String reference = Withdrawals.requireNotReserved(call.idempotencyKey());
        return FinalRefusals.of(call.errand(), "hold " + call.identity(List.of()), Optional.of(reference), () -> {
            int accountId = customerIn(call);
            Asset asset = call.errand().asset(call.text("asset"));
            Withdrawal withdrawal = new Withdrawal(reference, accountId, asset, call.atomsOf(asset));
            return Reply.created(withdrawals.hold(call.errand(), withdrawal), describe(call, withdrawal));
        });
    }

    private static Reply withdrawal(Call call) {
        return Reply.ok(describe(call, Withdrawals.named(call.errand(), call.name())));
    }

    private Reply approve(Call call) {
        Withdrawal withdrawal = Withdrawals.named(call.errand(), call.name());
        boolean isNew = withdrawals.approve(call.errand(), withdrawal);
        return Reply.ok(describe(call, withdrawal).put("repeated", !isNew));
    }

    private Reply cancel(Call call) {
        Withdrawal withdrawal = Withdrawals.named(call.errand(), call.name());
        if (!call.isTrue("unpaid")) {
            Withdrawals.requireNoApprovalLost(call.errand(), withdrawal);
        }
        boolean isNew = withdrawals.cancel(call.errand(), withdrawal);
        return Reply.ok(describe(call, withdrawal).put("repeated", !isNew));
    }

    private int customerIn(Call call) {
        int accountId = call.whole("account", 1, NewAccount.HIGHEST_ID);
        withdrawals.requireCustomer(accountId);
        return accountId;
    }

    private static ObjectNode describe(Call call, Withdrawal withdrawal) {
        return money(withdrawal.reference(), withdrawal.accountId(), withdrawal.asset(), withdrawal.atoms())
                .put(
                        "state",
                        call.errand()
                                .query(client -> Withdrawals.stateOf(client, withdrawal))
                                .label());
    }

    private static ObjectNode money(String reference, int accountId, Asset asset, long atoms) {
        return Reply.object()
                .put("reference", reference)
                .put("account", accountId)
                .put("asset", asset.symbol())
                .put("amount", Decimals.format(atoms, asset.decimals()));
    }
}
