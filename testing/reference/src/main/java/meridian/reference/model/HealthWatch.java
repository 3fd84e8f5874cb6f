package meridian.reference.model;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import meridian.protocol.Channel;
import meridian.protocol.OutputHandler;
import meridian.protocol.sbe.DepositDecoder;
import meridian.protocol.sbe.ExtendedOrderAcceptedDecoder;
import meridian.protocol.sbe.InstrumentAmendedDecoder;
import meridian.protocol.sbe.InstrumentUpdateDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.OrderAcceptedDecoder;
import meridian.protocol.sbe.OrderCancelledDecoder;
import meridian.protocol.sbe.OrderFilledDecoder;
import meridian.protocol.sbe.OrderReplacedDecoder;
import meridian.protocol.sbe.QuoteAcceptedDecoder;
import meridian.protocol.sbe.RejectedDecoder;
import meridian.protocol.sbe.WithdrawDecoder;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongArrayList;

/**
 * For the checker: how long accounts are unhealthy before they are liquidated. It only reads the model, and is no part of the rules.
 * The model's output tells it which accounts a record has touched, and it looks at those once the record has been applied.
 */
public final class HealthWatch implements OutputHandler {
    private static final long NOT_WAITING = Long.MIN_VALUE;

    private final Venue venue;
    private final IntPredicate inSample;
    private final ById<Watched> accounts = new ById<>();
    private final ById<Holders> holdersByInstrument = new ById<>();
    private final List<Watched> touched = new ArrayList<>();
    private final LongArrayList waitsNanos = new LongArrayList();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final OrderAcceptedDecoder accepted = new OrderAcceptedDecoder();
    private final OrderReplacedDecoder replaced = new OrderReplacedDecoder();
    private final OrderFilledDecoder filled = new OrderFilledDecoder();

    /** An era ends when a mark has doubled in it, or funding has come to a quarter of a mark. */
    private long era = 1;

    private static final class Watched {
        final Account account;
        final BitSet instrumentIds = new BitSet();
        boolean healthy = true;
        long liquidations;
        long waitingSinceNanos = NOT_WAITING;
        long touchedIn;

        /** No price of that era can make it unhealthy, so a rich account is not summed up at every price. */
        long safeInEra;

        /** What it could lose besides, and still be safe. */
        double cushion;

        /** The most that one unit of anything that it has traded can be worth. */
        double unitWorth;

        Watched(Account account) {
            this.account = account;
        }

        /** An order's hold, loss, fee, margin and exposure to prices are together less than eight times its worth. */
        void risk(long quantity) {
            cushion -= 8 * unitWorth * quantity;
            safeInEra = cushion >= 0 ? safeInEra : 0;
        }
    }

    /** The sampled accounts that have ever had an order on one perpetual. */
    private static final class Holders {
        final Instrument instrument;
        final List<Watched> accounts = new ArrayList<>();
        long lowestMark;
        long firstFundingIndex;

        Holders(Instrument instrument) {
            this.instrument = instrument;
            beginEra();
        }

        void beginEra() {
            lowestMark = instrument.mark();
            firstFundingIndex = instrument.fundingIndex;
        }

        boolean endsEra() {
            lowestMark = Math.min(lowestMark, instrument.mark());
            long funding = Math.abs(instrument.fundingIndex - firstFundingIndex) / Numbers.MILLION;
            return instrument.mark() > 2 * lowestMark || funding >= lowestMark / 4;
        }
    }

    /** @param inSample by account ID */
    public HealthWatch(Exchange model, IntPredicate inSample) {
        this.inSample = inSample;
        venue = model.venue;
    }

    @Override
    public void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
        int template = header.wrap(message, offset).templateId();
        if (template == InstrumentUpdateDecoder.TEMPLATE_ID && holdersByInstrument.containsKey(key)) {
            onPrice(holdersByInstrument.get(key));
        } else if (template == InstrumentAmendedDecoder.TEMPLATE_ID && holdersByInstrument.containsKey(key)) {
            holdersByInstrument.get(key).accounts.forEach(this::touch);
        }
        Watched watched = channel == Channel.RESPONSE ? watched(venue.sessions.get(key).account) : null;
        if (watched == null) {
            return;
        }
        switch (template) {
            case OrderAcceptedDecoder.TEMPLATE_ID -> {
                accepted.wrapAndApplyHeader(message, offset, header);
                follow(watched, venue.instruments.get(accepted.instrumentId()));
                watched.risk(accepted.quantity());
            }
            case ExtendedOrderAcceptedDecoder.TEMPLATE_ID, QuoteAcceptedDecoder.TEMPLATE_ID -> {
                // Both begin as an OrderAccepted does.
                accepted.wrap(message, offset + header.encodedLength(), header.blockLength(), header.version());
                follow(watched, venue.instruments.get(accepted.instrumentId()));
                touch(watched);
            }
            case OrderReplacedDecoder.TEMPLATE_ID -> {
                replaced.wrapAndApplyHeader(message, offset, header);
                follow(watched, venue.sessions.get(key).ordersByRef.get(replaced.orderRef()).instrument);
                watched.risk(replaced.quantity());
            }
            case OrderFilledDecoder.TEMPLATE_ID -> {
                watched.risk(filled.wrapAndApplyHeader(message, offset, header).quantity());
                touchUnlessSafe(watched);
            }
            case OrderCancelledDecoder.TEMPLATE_ID, RejectedDecoder.TEMPLATE_ID -> {}
            default -> touch(watched);
        }
        // Risk accepts no order that would make an account unhealthy, but a cancel or a replace can make it healthy.
        if (!watched.healthy) {
            touch(watched);
        }
    }

    /** Takes the payload of the record that the model has just applied. */
    public void afterRecord(DirectBuffer record, int offset, int length) {
        int template = length < MessageHeaderDecoder.ENCODED_LENGTH
                ? 0
                : header.wrap(record, offset).templateId();
        if (template == DepositDecoder.TEMPLATE_ID || template == WithdrawDecoder.TEMPLATE_ID) {
            int at = MessageHeaderDecoder.ENCODED_LENGTH + DepositDecoder.accountIdEncodingOffset();
            touch(length < at + Integer.BYTES ? null : accounts.get(record.getInt(offset + at)));
        }
        for (int index = 0; index < touched.size(); index++) {
            review(touched.get(index));
        }
        touched.clear();
    }

    /** One for each time that an account became unhealthy and stayed so. One that still waits counts until the newest record. */
    public LongStream waitsNanos() {
        LongStream unfinished = accounts.values().stream()
                .filter(watched -> watched.waitingSinceNanos != NOT_WAITING)
                .mapToLong(watched -> venue.nowNanos - watched.waitingSinceNanos);
        return LongStream.concat(waitsNanos.longStream(), unfinished);
    }

    /** Null for no account, and for one outside the sample. */
    private Watched watched(Account account) {
        if (account == null || !inSample.test(account.id)) {
            return null;
        }
        if (!accounts.containsKey(account.id)) {
            accounts.put(account.id, new Watched(account));
        }
        return accounts.get(account.id);
    }

    private void follow(Watched watched, Instrument instrument) {
        long unitWorth = instrument.up(instrument.maxPrice, 1) + instrument.baseAtoms(1) + instrument.slack();
        watched.unitWorth = Math.max(watched.unitWorth, (double) unitWorth);
        if (instrument.perpetual && !watched.instrumentIds.get(instrument.id)) {
            watched.instrumentIds.set(instrument.id);
            if (!holdersByInstrument.containsKey(instrument.id)) {
                holdersByInstrument.put(instrument.id, new Holders(instrument));
            }
            holdersByInstrument.get(instrument.id).accounts.add(watched);
        }
    }

    private void onPrice(Holders holders) {
        if (holders.endsEra()) {
            era++;
            holdersByInstrument.values().forEach(Holders::beginEra);
        }
        holders.accounts.forEach(this::touchUnlessSafe);
    }

    private void touchUnlessSafe(Watched watched) {
        if (watched.safeInEra != era) {
            touch(watched);
        }
    }

    private void touch(Watched watched) {
        if (watched != null && watched.touchedIn != venue.sequence) {
            watched.touchedIn = venue.sequence;
            touched.add(watched);
        }
    }

    private void review(Watched watched) {
        Account account = watched.account;
        long spare = account.equity() - account.maintenance();
        boolean liquidated = account.cross.liquidations != watched.liquidations;
        if (liquidated && watched.waitingSinceNanos != NOT_WAITING) {
            waitsNanos.addLong(venue.nowNanos - watched.waitingSinceNanos);
        }
        if (liquidated || spare >= 0) {
            watched.waitingSinceNanos = NOT_WAITING;
        } else if (watched.healthy) {
            watched.waitingSinceNanos = venue.nowNanos;
        }
        watched.healthy = spare >= 0;
        watched.liquidations = account.cross.liquidations;
        // In one era, prices can cost it all of its notional, and funding and more margin half of that each.
        watched.cushion = spare - 3_000.0 * account.perpetuals.notionalThousands();
        watched.safeInEra = watched.cushion >= 0 ? era : 0;
    }
}
