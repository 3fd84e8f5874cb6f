package meridian.reference.generate;

import java.util.Arrays;
import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.ActivateEncoder;
import meridian.protocol.sbe.FixRequestEncoder;
import meridian.protocol.sbe.LiquidateEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.NodeAliveEncoder;
import meridian.protocol.sbe.SetVersionEncoder;
import meridian.protocol.version.ClusterVersions;
import meridian.protocol.version.KnownVersions;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Numbers and times the records, and now and then damages one on its way out. */
final class Tape {
    static final long MILLISECOND = 1_000_000;

    private static final int HEADER = MessageHeaderEncoder.ENCODED_LENGTH;
    private static final int ACTIVATE_RULES = HEADER + ActivateEncoder.rulesEncodingOffset();
    private static final int LIQUIDATE_ACCOUNT = HEADER + LiquidateEncoder.accountIdEncodingOffset();

    private final Dice dice;
    private final World world;
    private final RecordHandler handler;
    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[1_024]);
    private final UnsafeBuffer spare = new UnsafeBuffer(new byte[32]);
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private int unusedBytes;
    /** The session that sends what is meant to come from the operator. */
    int operator = World.OPERATOR;

    /** So many more ticks say that the clocks have not set venue time. */
    int unmeasuredTicks;

    long sequence;
    long nowNanos = 1_800_000_000_000L * MILLISECOND;

    Tape(Dice dice, World world, RecordHandler handler) {
        this.dice = dice;
        this.world = world;
        this.handler = handler;
    }

    /** Starts the next message with every field 0. */
    <T extends MessageEncoderFlyweight> T start(T encoder) {
        buffer.setMemory(0, buffer.capacity(), (byte) 0);
        unusedBytes = 0;
        return start(encoder, buffer);
    }

    /** Turns the message that has been started into a longer one, which begins as it does. */
    <T extends MessageEncoderFlyweight> T extend(T encoder) {
        return start(encoder, buffer);
    }

    FixRequestEncoder carry(MessageEncoderFlyweight cargo) {
        return carry(cargo, new FixRequestEncoder());
    }

    /** Makes the message that has been started the cargo of a new one. */
    <T extends MessageEncoderFlyweight> T carry(MessageEncoderFlyweight cargo, T carrier) {
        int length = HEADER + cargo.encodedLength();
        byte[] bytes = Arrays.copyOf(buffer.byteArray(), dice.spoils() ? spoil(length) : length);
        T request = start(carrier);
        buffer.putBytes(HEADER + carrier.sbeBlockLength(), bytes);
        leaveOff(-bytes.length);
        return request;
    }

    /** The next message goes without its last bytes. */
    void leaveOff(int bytes) {
        unusedBytes = bytes;
    }

    /** Returns whether the request passed. */
    boolean request(int sessionId, MessageEncoderFlyweight message) {
        if (world.unopenedSessions.contains(sessionId) && !dice.spoils()) {
            return false; // No sound sequencer would number it.
        }
        int writerId = dice.spoils() ? dice.between(0, 12) : sessionId == World.OPERATOR ? operator : sessionId;
        buffer.putLong(HEADER, world.requestsBySession.get(writerId) + 1L);
        world.lastRequestPassed = false;
        send(RecordKind.REQUEST, writerId, message);
        return world.lastRequestPassed;
    }

    void send(RecordKind kind, int writerId, MessageEncoderFlyweight message) {
        int known = KnownVersions.ALL.blockLength(
                Math.max(ClusterVersions.FIRST, world.newestVersion()), message.sbeTemplateId());
        int length = reframe(HEADER + Math.min(known, message.encodedLength()) - unusedBytes);
        length = dice.spoils() ? spoil(length) : length;
        int template = buffer.getShort(MessageHeaderEncoder.templateIdEncodingOffset());
        if (template == SetVersionEncoder.TEMPLATE_ID
                || (template == ActivateEncoder.TEMPLATE_ID && (buffer.getByte(ACTIVATE_RULES) & 0xFF) > 2)) {
            // Versions that nobody has would stop the exchange by design, so some node must be there to refuse them.
            start(new NodeAliveEncoder(), spare)
                    .oldestRules((short) 1)
                    .newestRules((short) 2)
                    .newestVersion(world.newestVersion());
            handler.onRecord(
                    ++sequence, nowNanos, RecordKind.SERVICE, 3, spare, 0, HEADER + NodeAliveEncoder.BLOCK_LENGTH);
        }
        if (kind == RecordKind.LOGIN) {
            world.loggedIn.add(writerId);
        }
        world.proposedAccountId = kind == RecordKind.SERVICE ? buffer.getInt(LIQUIDATE_ACCOUNT) : 0;
        handler.onRecord(++sequence, nowNanos, kind, writerId, buffer, 0, length);
        world.proposedAccountId = 0;
    }

    /** For when a price was observed: at or just beyond each limit on that, or nonsense. */
    long oddTime() {
        return dice.oneIn(3)
                ? dice.oneOf(0, 0, 0, 1, -1) * (dice.oneIn(2) ? 1 : Long.MAX_VALUE)
                : nowNanos + dice.oneOf(-5_000, -1_000, -300, 5_000) * MILLISECOND + dice.between(-1, 1);
    }

    void sendEmpty(RecordKind kind, int writerId) {
        int length = kind == RecordKind.TICK && unmeasuredTicks > 0 ? 1 : 0;
        unmeasuredTicks -= length;
        handler.onRecord(++sequence, nowNanos, kind, writerId, buffer, 0, length);
    }

    private <T extends MessageEncoderFlyweight> T start(T encoder, UnsafeBuffer target) {
        header.wrap(target, 0)
                .blockLength(encoder.sbeBlockLength())
                .templateId(encoder.sbeTemplateId())
                .schemaId(encoder.sbeSchemaId())
                .version(encoder.sbeSchemaVersion());
        encoder.wrap(target, HEADER);
        return encoder;
    }

    /** Returns the new length. */
    private int spoil(int length) {
        int newLength = damage(length);
        for (Feature feature : Feature.values()) {
            if (!world.features.isEmpty() && !world.uses(feature)) {
                feature.eraseFrom(buffer);
            }
        }
        return newLength;
    }

    private int damage(int length) {
        header.wrap(buffer, 0);
        switch (dice.between(0, 7)) {
            case 0 -> {
                header.templateId(dice.between(0, 70));
                return dice.oneIn(10) ? reframe(HEADER) : length;
            }
            case 1 -> header.version(dice.between(0, 3));
            case 2 -> buffer.putByte(dice.between(0, length - 1), (byte) dice.between(0, 255));
            case 3 -> buffer.putByte(dice.between(0, length - 1), (byte) dice.between(0, 5));
            case 4 -> {
                return dice.between(0, length + 2);
            }
            case 5 -> {
                int longer = length + dice.between(1, dice.oneOf(20, 200));
                buffer.putByte(dice.between(length, longer - 1), (byte) dice.between(0, 1));
                return reframe(longer);
            }
            default -> {
                return reframe(Math.max(HEADER, length - dice.oneOf(1, 7, 8, 8, 9, 30)));
            }
        }
        return length;
    }

    private int reframe(int length) {
        header.wrap(buffer, 0).blockLength(length - HEADER);
        return length;
    }
}
