package meridian.harness.differential;

import static meridian.reference.generate.SequenceGenerator.VERSION_FOUR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import meridian.client.Response;
import meridian.client.Responses;
import meridian.core.Core;
import meridian.core.view.AccountView;
import meridian.core.view.Listing;
import meridian.protocol.Channel;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.ClearingBalanceChangedDecoder;
import meridian.protocol.sbe.ClearingFillDecoder;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.Side;
import meridian.reference.generate.SequenceGenerator;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Rebuilds every account from nothing but what the venue has said about it, and the listings. */
@Tag("slow")
class ReconciliationTest {
    private static final int SEEDS = 24;
    private static final int RECORDS_PER_SEED = 100_000;
    private static final int RECORDS_BETWEEN_AUDITS = 2_000;

    @Test
    void everyAccountReconcilesToTheAtom() {
        Set<String> seen = LongStream.concat(
                        LongStream.rangeClosed(1, SEEDS), LongStream.range(VERSION_FOUR, VERSION_FOUR + SEEDS / 2))
                .parallel()
                .mapToObj(seed -> new Audit(seed).run())
                .flatMap(Set::stream)
                .collect(Collectors.toSet());

        assertThat(seen)
                .as("what moved money")
                .contains(
                        "Maker",
                        "Taker",
                        "Liquidation",
                        "Deleveraging",
                        "Settlement",
                        "funding",
                        "Statement",
                        "Deposit",
                        "Withdrawal",
                        "LiquidationPenalty",
                        "InsurancePayment",
                        "reported Deposit",
                        "reported Withdrawal",
                        "reported LiquidationPenalty",
                        "reported InsurancePayment");
    }

    private record Output(Channel channel, int key, long number, DirectBuffer message) {}

    private static final class Audit {
        private final long seed;
        private final List<Output> outputs = new ArrayList<>();
        private final Core core = new Core(this::onOutput);
        private final SequenceGenerator generator;
        private final Map<Integer, Ledger> fromResponses = new HashMap<>();
        private final Map<Integer, Ledger> fromReports = new HashMap<>();
        private final Set<String> seen = new HashSet<>();
        /** How many balances of an account's very first statement are to come. Only those are taken on trust. */
        private int openingBalances;

        Audit(long seed) {
            this.seed = seed;
            generator = new SequenceGenerator(seed, seed % 2 == 0, this::onRecord);
        }

        Set<String> run() {
            for (int records = RECORDS_BETWEEN_AUDITS; records <= RECORDS_PER_SEED; records += RECORDS_BETWEEN_AUDITS) {
                generator.generateUpTo(records);
                for (int place = 1; place <= core.accounts(); place++) {
                    compare(core.account(core.accountAt(place)));
                }
            }
            return seen;
        }

        private void compare(AccountView account) {
            Ledger truth = new Ledger();
            account.balances().forEach(balance -> truth.credit(balance.assetId(), balance.balance()));
            account.positions().forEach(position -> truth.move(position.instrumentId(), position.size()));
            if (account.clearingSessionId() != 0) {
                expect(truth, fromReports.getOrDefault(account.id(), new Ledger()), account);
            }
            if (account.firstSessionId() != 0) {
                expect(truth, fromResponses.getOrDefault(account.id(), new Ledger()), account);
            }
        }

        private void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
            byte[] bytes = new byte[length];
            message.getBytes(offset, bytes);
            outputs.add(new Output(channel, key, number, new UnsafeBuffer(bytes)));
            generator.onOutput(channel, key, number, message, offset, length);
        }

        private void onRecord(
                long sequence,
                long timeNanos,
                RecordKind kind,
                int writerId,
                DirectBuffer payload,
                int offset,
                int length) {
            outputs.clear();
            core.onRecord(sequence, timeNanos, kind, writerId, payload, offset, length);
            for (Output output : outputs) {
                if (output.channel == Channel.RESPONSE) {
                    onResponse(output.key, Responses.decode(output.number, output.message, 0));
                } else if (output.channel == Channel.CLEARING) {
                    onReport(output.key, output.message);
                }
            }
        }

        private void onResponse(int sessionId, Response response) {
            if (response instanceof Response.StatementStart statement) {
                openingBalances =
                        fromResponses.containsKey(core.session(sessionId).accountId()) ? 0 : statement.balances();
                expect(statement.balances(), owner(sessionId).balances().size() + openingBalances, response);
                expect(statement.positions(), owner(sessionId).positions().size(), response);
            } else if (response instanceof Response.BalanceChanged opening && openingBalances > 0) {
                openingBalances--;
                owner(sessionId).credit(opening.assetId(), opening.balance());
            } else if (response instanceof Response.BalanceChanged change) {
                seen.add(change.cause().name());
                expect(
                        change.balance(),
                        owner(sessionId).credit(change.assetId(), change.isCopy() ? 0 : change.amount()),
                        response);
            } else if (response instanceof Response.PositionChanged position) {
                expect(position.size(), owner(sessionId).move(position.instrumentId(), 0), response);
            } else if (response instanceof Response.OrderFilled fill) {
                seen.add(fill.funding() == 0 ? fill.liquidity().name() : "funding");
                long net = fill.proceeds() - fill.funding() - fill.fee();
                expect(
                        fill.balance(),
                        fill(owner(sessionId), fill.instrumentId(), fill.side(), fill.quantity(), net),
                        response);
            }
        }

        private void onReport(int sessionId, DirectBuffer report) {
            MessageHeaderDecoder header = new MessageHeaderDecoder().wrap(report, 0);
            if (header.templateId() == ClearingFillDecoder.TEMPLATE_ID) {
                ClearingFillDecoder fill = new ClearingFillDecoder().wrapAndApplyHeader(report, 0, header);
                long net = fill.proceeds() - fill.funding() - fill.fee();
                firm(sessionId, fill.accountId())
                        .ifPresent(ledger -> expect(
                                fill.balance(),
                                fill(ledger, fill.instrumentId(), fill.side(), fill.quantity(), net),
                                fill));
            } else if (header.templateId() == ClearingBalanceChangedDecoder.TEMPLATE_ID) {
                var change = new ClearingBalanceChangedDecoder().wrapAndApplyHeader(report, 0, header);
                seen.add("reported " + change.cause());
                firm(sessionId, change.accountId())
                        .ifPresent(ledger ->
                                expect(change.balance(), ledger.credit(change.assetId(), change.amount()), change));
            }
        }

        /** Each of a firm's sessions gets every report, and those of its first are added up. */
        private Optional<Ledger> firm(int sessionId, int accountId) {
            return core.account(accountId).clearingSessionId() == sessionId
                    ? Optional.of(fromReports.computeIfAbsent(accountId, unused -> new Ledger()))
                    : Optional.empty();
        }

        private Ledger owner(int sessionId) {
            return fromResponses.computeIfAbsent(core.session(sessionId).accountId(), unused -> new Ledger());
        }

        private long fill(Ledger ledger, int instrumentId, Side side, long quantity, long netMoney) {
            Listing book = core.instrument(instrumentId).listing();
            int baseDecimals = book.kind() == InstrumentKind.Spot
                    ? core.asset(book.baseAssetId()).decimals()
                    : 0;
            return ledger.fill(book, baseDecimals, side, quantity, netMoney);
        }

        private <T> void expect(T stated, T addedUp, Object subject) {
            assertEquals(stated, addedUp, () -> "seed " + seed + ", record " + core.sequence() + ": " + subject);
        }
    }
}
