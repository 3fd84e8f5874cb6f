package meridian.client;

import static meridian.client.FieldValues.flag;
import static meridian.client.FieldValues.header;
import static meridian.client.FieldValues.int16;
import static meridian.client.FieldValues.uint8;
import static meridian.client.FieldValues.within;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import meridian.client.keys.ApiKey;
import meridian.client.query.FeeTier;
import meridian.client.query.ReferenceData;
import meridian.protocol.Credential;
import meridian.protocol.StaffRole;
import meridian.protocol.fix.Fix;
import meridian.protocol.sbe.ActivateEncoder;
import meridian.protocol.sbe.AmendAccountEncoder;
import meridian.protocol.sbe.AmendInstrumentEncoder;
import meridian.protocol.sbe.AmendSessionEncoder;
import meridian.protocol.sbe.BlockAccountEncoder;
import meridian.protocol.sbe.BustTradeEncoder;
import meridian.protocol.sbe.ChangeCredentialEncoder;
import meridian.protocol.sbe.ConfirmAccessEncoder;
import meridian.protocol.sbe.DepositEncoder;
import meridian.protocol.sbe.DisableSessionEncoder;
import meridian.protocol.sbe.FinaliseVersionEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.FreezeWithdrawalsEncoder;
import meridian.protocol.sbe.FundInsuranceEncoder;
import meridian.protocol.sbe.IndexPriceEncoder;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.ListAssetEncoder;
import meridian.protocol.sbe.ListInstrumentEncoder;
import meridian.protocol.sbe.OpenAccountEncoder;
import meridian.protocol.sbe.OpenClearingSessionEncoder;
import meridian.protocol.sbe.OpenSessionEncoder;
import meridian.protocol.sbe.OpenSubAccountEncoder;
import meridian.protocol.sbe.PrepareRollbackEncoder;
import meridian.protocol.sbe.ReverseDepositEncoder;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.SetAccountTierEncoder;
import meridian.protocol.sbe.SetBackstopEncoder;
import meridian.protocol.sbe.SetCapacityEncoder;
import meridian.protocol.sbe.SetFeeTierEncoder;
import meridian.protocol.sbe.SetFeedsEncoder;
import meridian.protocol.sbe.SetFundCapEncoder;
import meridian.protocol.sbe.SetInstrumentStatusEncoder;
import meridian.protocol.sbe.SetLimitsEncoder;
import meridian.protocol.sbe.SetPositionLimitEncoder;
import meridian.protocol.sbe.SetRetentionEncoder;
import meridian.protocol.sbe.SetRolesEncoder;
import meridian.protocol.sbe.SetSenderCompIdEncoder;
import meridian.protocol.sbe.SetVersionEncoder;
import meridian.protocol.sbe.SetWitnessEncoder;
import meridian.protocol.sbe.StartAuctionEncoder;
import meridian.protocol.sbe.WithdrawEncoder;
import org.agrona.concurrent.UnsafeBuffer;

/** What an operator or a price feed can ask for, whatever carries it to the venue. See {@link OperatorClient}. */
public abstract class OperatorRequests {
    public CompletableFuture<Response.Done> listAsset(int assetId, String symbol, int decimals) {
        return call(buffer -> new ListAssetEncoder()
                .wrapAndApplyHeader(buffer, 0, header())
                .assetId(int16(assetId))
                .symbol(symbol)
                .decimals(uint8(decimals)));
    }

    /** @param listing sets every field that is not 0, except the client order ID */
    public CompletableFuture<Response.Done> listInstrument(Consumer<ListInstrumentEncoder> listing) {
        return call(buffer -> listing.accept(new ListInstrumentEncoder().wrapAndApplyHeader(buffer, 0, header())));
    }

    /** @param clearingSessionId 0 for none */
    public CompletableFuture<Response.Done> openAccount(
            int accountId, int clearingSessionId, int maxOpenOrders, int maxIcebergs) {
        return call(buffer -> new OpenAccountEncoder()
                .wrapAndApplyHeader(buffer, 0, header())
                .accountId(accountId)
                .clearingSessionId(clearingSessionId)
                .maxOpenOrders(maxOpenOrders)
                .maxIcebergs(maxIcebergs));
    }

    /** @param credential from {@link Credential#of}, so that the password itself is never sent */
    public CompletableFuture<Response.Done> openSession(
            int sessionId,
            SessionKind kind,
            int accountId,
            boolean cancelOnDisconnect,
            int ordersPerSecond,
            int burst,
            byte[] credential) {
        return openSession(sessionId, kind, accountId, cancelOnDisconnect, ordersPerSecond, burst, credential, 0);
    }

    /** @param firmBps the move of a mark for which its resting orders hold money, so that they do not lapse in it */
    public CompletableFuture<Response.Done> openSession(
            int sessionId,
            SessionKind kind,
            int accountId,
            boolean cancelOnDisconnect,
            int ordersPerSecond,
            int burst,
            byte[] credential,
            int firmBps) {
        return openSession(
                sessionId, kind, accountId, cancelOnDisconnect, ordersPerSecond, burst, credential, firmBps, false);
    }

    /**
     * Opens a session with all of its terms.
     *
     * @param ordersOnly it hears of its own orders and nothing about its account, so it is not one of the 64 that may
     */
    public CompletableFuture<Response.Done> openSession(
            int sessionId,
            SessionKind kind,
            int accountId,
            boolean cancelOnDisconnect,
            int ordersPerSecond,
            int burst,
            byte[] credential,
            int firmBps,
            boolean ordersOnly) {
        return call(buffer -> new OpenSessionEncoder()
                .wrapAndApplyHeader(buffer, 0, header())
                .sessionId(sessionId)
                .kind(kind)
                .accountId(accountId)
                .cancelOnDisconnect(flag(cancelOnDisconnect))
                .ordersPerSecond(ordersPerSecond)
                .burst(burst)
                .firmBps((short) Math.max(-1, Math.min(Short.MAX_VALUE, firmBps)))
                .ordersOnly(flag(ordersOnly))
                .putCredential(checked(credential), 0, Credential.LENGTH));
    }

    /**
     * Opens the session of one FIX engine.
     *
     * @param firmId any Clearing session of the firm whose reports it is to get, or 0 for a new firm
     * @param senderCompId the only one that may log on; if it is empty, the first Logon decides
     */
    public CompletableFuture<Response.Done> openClearingSession(
            int sessionId, int firmId, String senderCompId, byte[] credential) {
        return call(buffer -> new OpenClearingSessionEncoder()
                .wrapAndApplyHeader(buffer, 0, header())
                .sessionId(sessionId)
                .firmId(firmId)
                .senderCompId(Fix.checkCompId(senderCompId))
                .putCredential(checked(credential), 0, Credential.LENGTH));
    }

    /** Opens the session of a new API key. Only a salted hash of its password is sent. To revoke it, disable that session. */
    public CompletableFuture<Response.Done> openApiKey(
            ApiKey key, String secret, int accountId, boolean readOnly, int ordersPerSecond, int burst) {
        return call(buffer -> new OpenSessionEncoder()
                .wrapAndApplyHeader(buffer, 0, header())
                .sessionId(key.sessionId())
                .kind(SessionKind.Trader)
                .accountId(accountId)
                .ordersPerSecond(ordersPerSecond)
                .burst(burst)
                .readOnly(flag(readOnly))
                .keyNonce(key.nonce())
                .putCredential(Credential.of(ApiKey.password(secret)), 0, Credential.LENGTH));
    }

    /** It holds from the session's next Logon. */
    public CompletableFuture<Response.Done> setSenderCompId(int sessionId, String senderCompId) {
        return call(buffer -> new SetSenderCompIdEncoder()
                .wrapAndApplyHeader(buffer, 0, header())
                .sessionId(sessionId)
                .senderCompId(Fix.checkCompId(senderCompId)));
    }

    /** Disabling cancels the session's orders and ends its connections. An operator cannot name her own. */
    public CompletableFuture<Response.Done> disableSession(int sessionId, boolean disabled) {
        return call(buffer -> new DisableSessionEncoder()
                .wrapAndApplyHeader(buffer, 0, header())
                .sessionId(sessionId)
                .disabled(flag(disabled)));
    }

    /** Ends the session's connections. If it is this one, that follows the outcome, and the client then fails. */
    public CompletableFuture<Response.Done> changeCredential(int sessionId, byte[] credential) {
        return call(buffer -> new ChangeCredentialEncoder()
                .wrapAndApplyHeader(buffer, 0, header())
                .sessionId(sessionId)
                .putCredential(checked(credential), 0, Credential.LENGTH));
    }

    /**
     * It is safe to send again when in doubt. Of its rejections only {@code DuplicateReference} says that this very transfer has been carried out.
     *
     * @param reference the transfer's own, such as the bank's: see {@link References}
     */
    public CompletableFuture<Response.Done> deposit(int accountId, int assetId, long amount, String reference) {
        return deposit(accountId, assetId, amount, ReferenceFields.of(reference));
    }

    /** The same under a positive number, which the venue cannot check for a slip of the hand. */
    public CompletableFuture<Response.Done> deposit(int accountId, int assetId, long amount, long reference) {
        return deposit(accountId, assetId, amount, ReferenceFields.of(reference));
    }

    private CompletableFuture<Response.Done> deposit(
            int accountId, int assetId, long amount, ReferenceFields reference) {
        return call(buffer -> reference.leaveOutEmptyText(
                new DepositEncoder()
                        .wrapAndApplyHeader(buffer, 0, header())
                        .accountId(accountId)
                        .assetId(int16(assetId))
                        .amount(amount)
                        .reference(reference.number())
                        .referenceText(reference.text()),
                DepositEncoder.referenceTextEncodingOffset()));
    }

    /**
     * Debits an account, with a reference as for {@link #deposit(int, int, long, String)}.
     *
     * @param accountId 0 for the venue's fees
     */
    public CompletableFuture<Response.Done> withdraw(int accountId, int assetId, long amount, String reference) {
        return withdraw(accountId, assetId, amount, ReferenceFields.of(reference));
    }

    /** The same under a positive number. */
    public CompletableFuture<Response.Done> withdraw(int accountId, int assetId, long amount, long reference) {
        return withdraw(accountId, assetId, amount, ReferenceFields.of(reference));
    }

    private CompletableFuture<Response.Done> withdraw(
            int accountId, int assetId, long amount, ReferenceFields reference) {
        return call(buffer -> reference.leaveOutEmptyText(
                new WithdrawEncoder()
                        .wrapAndApplyHeader(buffer, 0, header())
                        .accountId(accountId)
                        .assetId(int16(assetId))
                        .amount(amount)
                        .reference(reference.number())
                        .referenceText(reference.text()),
                WithdrawEncoder.referenceTextEncodingOffset()));
    }

    /** Adds to the insurance fund, with a reference as for {@link #deposit(int, int, long, String)}. */
    public CompletableFuture<Response.Done> fundInsurance(long amount, String reference) {
        return fundInsurance(amount, ReferenceFields.of(reference));
    }

    /** The same under a positive number. */
    public CompletableFuture<Response.Done> fundInsurance(long amount, long reference) {
        return fundInsurance(amount, ReferenceFields.of(reference));
    }

    private CompletableFuture<Response.Done> fundInsurance(long amount, ReferenceFields reference) {
        return call(buffer -> reference.leaveOutEmptyText(
                new FundInsuranceEncoder()
                        .wrapAndApplyHeader(buffer, 0, header())
                        .amount(amount)
                        .reference(reference.number())
                        .referenceText(reference.text()),
                FundInsuranceEncoder.referenceTextEncodingOffset()));
    }

    /** Takes back the deposit with that reference, once. The venue's fee balance pays what the account no longer has free. */
    public CompletableFuture<Response.Done> reverseDeposit(String reference) {
        ReferenceFields fields = ReferenceFields.of(reference);
        return call(buffer -> new ReverseDepositEncoder()
                .wrapAndApplyHeader(buffer, 0, header())
                .reference(fields.number())
                .referenceText(fields.text()));
    }

    /**
     * Sends deposits, withdrawals and corrections that the venue refuses once this number has been closed, by a withdrawal of 0 under it. It
     * needs cluster version 7.
     */
    public OperatorRequests unless(long closedNumber) {
        return new ConditionalRequests(this, closedNumber);
    }

    /** Undoes an execution, once. The venue cannot check its terms, so take every field from the two fills. */
    public CompletableFuture<Response.Done> bustTrade(Consumer<BustTradeEncoder> terms) {
        return call(buffer -> terms.accept(new BustTradeEncoder().wrapAndApplyHeader(buffer, 0, header())));
    }

    /**
     * Has withdrawals rejected, or allows them again. Trading and deposits go on.
     *
     * @param accountId 0 for the whole venue, whose freeze is apart from those of accounts
     */
    public CompletableFuture<Response.Done> freezeWithdrawals(int accountId, boolean frozen) {
        return call(buffer -> new FreezeWithdrawalsEncoder()
                .wrapAndApplyHeader(buffer, 0, header())
                .accountId(accountId)
                .frozen(flag(frozen)));
    }

    /** Sets how many orders may be open on the whole venue. It cancels none. */
    public CompletableFuture<Response.Done> setCapacity(int maxOpenOrders) {
        return call(buffer ->
                new SetCapacityEncoder().wrapAndApplyHeader(buffer, 0, header()).maxOpenOrders(maxOpenOrders));
    }

    /** Sets for how long the sequence, responses and reports are kept. What is older may be deleted at once. */
    public CompletableFuture<Response.Done> setRetention(int seconds) {
        return call(buffer -> new SetRetentionEncoder()
                .wrapAndApplyHeader(buffer, 0, header())
                .seconds(seconds));
    }

    /** After a loss of records, says that every lost revocation, change of password and block has been repeated. It opens no book. */
    public CompletableFuture<Response.Done> confirmAccess() {
        return call(buffer -> new ConfirmAccessEncoder().wrapAndApplyHeader(buffer, 0, header()));
    }

    public CompletableFuture<Response.Done> setInstrumentStatus(int instrumentId, InstrumentStatus status) {
        return changeStatus(instrumentId, status, (short) 0);
    }

    /** Is rejected with {@code StaleAmendment} unless the book has the expected status. It needs cluster version 5. */
    public CompletableFuture<Response.Done> setInstrumentStatus(
            int instrumentId, InstrumentStatus status, InstrumentStatus expected) {
        return changeStatus(instrumentId, status, expected.value());
    }

    private CompletableFuture<Response.Done> changeStatus(int instrumentId, InstrumentStatus status, short expected) {
        return call(buffer -> new SetInstrumentStatusEncoder()
                .wrapAndApplyHeader(buffer, 0, header())
                .instrumentId(int16(instrumentId))
                .status(status)
                .expectedStatus(expected));
    }

    /**
     * Replaces a book's price feeds. A perpetual needs three or more, since fewer cannot outvote a wrong one. With none, an operator sets its index, and it takes only closing orders.
     *
     * @param quorum more than half of them, or 0 for the least such number
     */
    public CompletableFuture<Response.Done> setFeeds(int instrumentId, List<Integer> sessionIds, int quorum) {
        if (sessionIds.size() > SetFeedsEncoder.feedsLength()) {
            throw new IllegalArgumentException("a book has at most " + SetFeedsEncoder.feedsLength() + " feeds");
        }
        return call(buffer -> {
            SetFeedsEncoder request = new SetFeedsEncoder()
                    .wrapAndApplyHeader(buffer, 0, header())
                    .instrumentId(int16(instrumentId))
                    .quorum(uint8(quorum))
                    .allowFewerFeeds(flag(sessionIds.isEmpty()));
            for (int place = 0; place < sessionIds.size(); place++) {
                request.feeds(place, sessionIds.get(place));
            }
        });
    }

    /** Raises a book's price ceiling, and changes its other limits either way. A limit of 0 stays as it is. */
    public CompletableFuture<Response.Done> setLimits(
            int instrumentId, long maxPrice, long maxQuantity, long maxOpenInterest) {
        return setLimits(instrumentId, maxPrice, maxQuantity, maxOpenInterest, false);
    }

    /** The same, but the largest quantity can be told only to fall. That needs cluster version 5. */
    public CompletableFuture<Response.Done> setLimits(
            int instrumentId, long maxPrice, long maxQuantity, long maxOpenInterest, boolean keepsLowerQuantity) {
        return call(buffer -> new SetLimitsEncoder()
                .wrapAndApplyHeader(buffer, 0, header())
                .instrumentId(int16(instrumentId))
                .maxPrice(maxPrice)
                .maxQuantity(maxQuantity)
                .maxOpenInterest(maxOpenInterest)
                .keepsLowerQuantity(keepsLowerQuantity ? Flag.Yes : Flag.No));
    }

    /**
     * Changes a book's terms while it trades. It is rejected with {@code StaleAmendment} if the book has been amended since it was looked up.
     *
     * @param change sets the terms that are to differ
     */
    public CompletableFuture<Response.Done> amendInstrument(
            ReferenceData.Instrument book, Consumer<AmendInstrumentEncoder> change) {
        return amendInstrument(terms -> change.accept(book.presentTerms(terms)));
    }

    /** The same, for a caller that sets every field but the client order ID. */
    public CompletableFuture<Response.Done> amendInstrument(Consumer<AmendInstrumentEncoder> terms) {
        return call(buffer -> terms.accept(new AmendInstrumentEncoder().wrapAndApplyHeader(buffer, 0, header())));
    }

    /** Limits another Operator session to these roles. With none it is an administrator. */
    public CompletableFuture<Response.Done> setRoles(int sessionId, Set<StaffRole> roles) {
        return call(buffer -> new SetRolesEncoder()
                .wrapAndApplyHeader(buffer, 0, header())
                .sessionId(sessionId)
                .roles(StaffRole.bits(roles)));
    }

    /** The rates hold at once for the tier's accounts, and for their open orders too. */
    public CompletableFuture<Response.Done> setFeeTier(FeeTier tier) {
        return call(buffer -> new SetFeeTierEncoder()
                .wrapAndApplyHeader(buffer, 0, header())
                .tier(uint8(tier.tier()))
                .spotMakerBps(tier.spotMakerBps())
                .spotTakerBps(tier.spotTakerBps())
                .perpetualMakerBps(tier.perpetualMakerBps())
                .perpetualTakerBps(tier.perpetualTakerBps())
                .spotMakerDiscount(tier.spotMakerDiscount())
                .spotTakerDiscount(tier.spotTakerDiscount())
                .perpetualMakerDiscount(tier.perpetualMakerDiscount())
                .perpetualTakerDiscount(tier.perpetualTakerDiscount()));
    }

    /** Tier 0 pays each instrument's own rates. */
    public CompletableFuture<Response.Done> setAccountTier(int accountId, int tier) {
        return call(buffer -> new SetAccountTierEncoder()
                .wrapAndApplyHeader(buffer, 0, header())
                .accountId(accountId)
                .tier(uint8(tier)));
    }

    /**
     * Limits an account's position and orders on each side of a perpetual. It closes and cancels nothing, and needs cluster version 6 to be final.
     *
     * @param maxQuantity 0 allows only closing orders, and -1 lifts the limit
     */
    public CompletableFuture<Response.Done> setPositionLimit(int accountId, int instrumentId, long maxQuantity) {
        return call(buffer -> new SetPositionLimitEncoder()
                .wrapAndApplyHeader(buffer, 0, header())
                .accountId(accountId)
                .instrumentId(int16(instrumentId))
                .maxQuantity(maxQuantity));
    }

    /**
     * Enrols an account as a firm of the backstop, which takes over positions that the book will not take.
     *
     * @param maxNotional what it may hold on one side of each perpetual, in atoms of the margin asset; 0 ends its enrolment
     */
    public CompletableFuture<Response.Done> setBackstop(int accountId, long maxNotional) {
        return call(buffer -> new SetBackstopEncoder()
                .wrapAndApplyHeader(buffer, 0, header())
                .accountId(accountId)
                .maxNotional(maxNotional));
    }

    /** Brings the equity of the account with which the insurance fund takes over positions to so many atoms, out of the fund or back into it. */
    public CompletableFuture<Response.Done> setFundCap(int accountId, long cap) {
        return call(buffer -> new SetFundCapEncoder()
                .wrapAndApplyHeader(buffer, 0, header())
                .accountId(accountId)
                .fundCap(cap));
    }

    /** It begins with its parent's clearing firm, limits and fee tier. */
    public CompletableFuture<Response.Done> openSubAccount(int accountId, int parentId) {
        return call(buffer -> new OpenSubAccountEncoder()
                .wrapAndApplyHeader(buffer, 0, header())
                .accountId(accountId)
                .parentId(parentId));
    }

    /** It cancels no order, even if the account has more. */
    public CompletableFuture<Response.Done> amendAccount(int accountId, int maxOpenOrders, int maxIcebergs) {
        return amendAccount(accountId, maxOpenOrders, maxIcebergs, (short) 0);
    }

    /** Leaves the terms that are {@link meridian.protocol.Unchanged} as they then are. That needs cluster version 5. */
    public CompletableFuture<Response.Done> amendAccount(
            int accountId, int maxOpenOrders, int maxIcebergs, short unchanged) {
        return call(buffer -> new AmendAccountEncoder()
                .wrapAndApplyHeader(buffer, 0, header())
                .accountId(accountId)
                .maxOpenOrders(maxOpenOrders)
                .maxIcebergs(maxIcebergs)
                .unchanged(unchanged));
    }

    /** The session stays logged in, and has its whole burst again. */
    public CompletableFuture<Response.Done> amendSession(
            int sessionId, boolean cancelOnDisconnect, int ordersPerSecond, int burst, int firmBps) {
        return amendSession(sessionId, cancelOnDisconnect, ordersPerSecond, burst, firmBps, (short) 0);
    }

    /** Leaves the terms that are {@link meridian.protocol.Unchanged} as they then are. That needs cluster version 5. */
    public CompletableFuture<Response.Done> amendSession(
            int sessionId, boolean cancelOnDisconnect, int ordersPerSecond, int burst, int firmBps, short unchanged) {
        return call(buffer -> new AmendSessionEncoder()
                .wrapAndApplyHeader(buffer, 0, header())
                .sessionId(sessionId)
                .cancelOnDisconnect(flag(cancelOnDisconnect))
                .ordersPerSecond(ordersPerSecond)
                .burst(burst)
                .firmBps(int16(firmBps))
                .unchanged(unchanged));
    }

    public CompletableFuture<Response.Done> blockAccount(int accountId, boolean blocked) {
        return call(buffer -> new BlockAccountEncoder()
                .wrapAndApplyHeader(buffer, 0, header())
                .accountId(accountId)
                .blocked(flag(blocked)));
    }

    /** Reopens these books through an auction, or with none named, all that are halted or take only cancels. */
    public CompletableFuture<Response.Done> startAuction(Duration length, int... instrumentIds) {
        return call(buffer -> new StartAuctionEncoder()
                .wrapAndApplyHeader(buffer, 0, header())
                .millis(length.toMillis())
                .putBooks(bookSet(instrumentIds), 0, StartAuctionEncoder.booksLength()));
    }

    /** Switches the rules of these books, or with none named, of the whole venue. */
    public CompletableFuture<Response.Done> activate(int rules, int... instrumentIds) {
        return call(buffer -> new ActivateEncoder()
                .wrapAndApplyHeader(buffer, 0, header())
                .rules(uint8(rules))
                .putBooks(bookSet(instrumentIds), 0, ActivateEncoder.booksLength()));
    }

    /** Moves the whole cluster to the version after the final one, or back to the final one. Only the command {@code cluster-version} goes back to 3. */
    public CompletableFuture<Response.Done> setVersion(int clusterVersion) {
        return call(buffer ->
                new SetVersionEncoder().wrapAndApplyHeader(buffer, 0, header()).clusterVersion(int16(clusterVersion)));
    }

    /** Until the next {@link #setVersion}, the venue refuses what only cluster version 4 has, and cancels such orders. */
    public CompletableFuture<Response.Done> prepareRollback() {
        return call(buffer -> new PrepareRollbackEncoder().wrapAndApplyHeader(buffer, 0, header()));
    }

    /** Rules out a return to the version before this one, which must be active. */
    public CompletableFuture<Response.Done> finaliseVersion(int clusterVersion) {
        return call(buffer -> new FinaliseVersionEncoder()
                .wrapAndApplyHeader(buffer, 0, header())
                .clusterVersion(int16(clusterVersion)));
    }

    public CompletableFuture<Response.Done> setWitness(int nodeId, boolean witness) {
        return setWitness(nodeId, witness, 0);
    }

    /** @param expectedCount it is refused unless there are this many witnesses before it; 0 is any number */
    public CompletableFuture<Response.Done> setWitness(int nodeId, boolean witness, int expectedCount) {
        return call(buffer -> new SetWitnessEncoder()
                .wrapAndApplyHeader(buffer, 0, header())
                .nodeId(int16(nodeId))
                .witness(flag(witness))
                .expectedCount(uint8(expectedCount)));
    }

    /**
     * The one request that a price feed's session may make. A price far from the index is rejected with {@code SuspectIndex}
     * until a quorum of the book's feeds confirms the jump, so a feed should just carry on. The price counts as observed at this call, and is rejected with
     * {@code StaleIndex} if it then waits for over 5 s. So make the call as soon as you have the price.
     * While over a thousand requests have no outcome, the oldest for 2 s, the library refuses it as {@code Overloaded}.
     */
    public CompletableFuture<Response.Done> indexPrice(int instrumentId, long price) {
        return call(buffer -> new IndexPriceEncoder()
                .wrapAndApplyHeader(buffer, 0, header())
                .instrumentId(int16(instrumentId))
                .price(price));
    }

    /** Waits until every request made so far has an outcome, be it a rejection. */
    public abstract void awaitOutcomes(Duration timeout);

    /** @param encode writes a header and request at the start of a zeroed buffer */
    protected abstract CompletableFuture<Response.Done> call(Consumer<UnsafeBuffer> encode);

    private static byte[] checked(byte[] credential) {
        if (credential.length != Credential.LENGTH) {
            throw new IllegalArgumentException("a credential has " + Credential.LENGTH + " bytes: use Credential.of");
        }
        return credential;
    }

    private static byte[] bookSet(int[] instrumentIds) {
        byte[] books = new byte[ActivateEncoder.booksLength()];
        for (int id : instrumentIds) {
            books[within(id, books.length * Byte.SIZE - 1) / Byte.SIZE] |= (byte) (1 << (id % Byte.SIZE));
        }
        return books;
    }
}
