package meridian.replica.output;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import meridian.core.Core;
import meridian.core.view.SessionView;
import meridian.protocol.Channel;
import meridian.protocol.Envelope;
import meridian.protocol.OutputHandler;
import meridian.protocol.sbe.AccessChangingEncoder;
import meridian.protocol.sbe.ChangeCredentialDecoder;
import meridian.protocol.sbe.DisableSessionDecoder;
import meridian.protocol.sbe.LoginDecoder;
import meridian.protocol.sbe.LoginMadeByEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.TimelineEndedEncoder;
import meridian.protocol.version.KnownVersions;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * Warns front ends of a record that may end a session's access, ahead of that record's own output. They then send the session
 * nothing until they have checked its login again. Every replica warns alike, so whichever copy comes first has the warning.
 */
public final class AccessWarnings {
    /** The two requests have it in the same place. */
    private static final int SESSION_ID = Envelope.HEADER_BYTES + DisableSessionDecoder.sessionIdEncodingOffset();

    /** And both kinds of login have this. */
    private static final int START = Envelope.HEADER_BYTES + LoginDecoder.gatewayIncarnationEncodingOffset();

    private final UnsafeBuffer message =
            new UnsafeBuffer(new byte[Envelope.HEADER_BYTES + AccessChangingEncoder.BLOCK_LENGTH]);
    private final AccessChangingEncoder warning =
            new AccessChangingEncoder().wrapAndApplyHeader(message, 0, new MessageHeaderEncoder());
    private final UnsafeBuffer notice =
            new UnsafeBuffer(new byte[Envelope.HEADER_BYTES + LoginMadeByEncoder.BLOCK_LENGTH]);
    private final LoginMadeByEncoder madeBy =
            new LoginMadeByEncoder().wrapAndApplyHeader(notice, 0, new MessageHeaderEncoder());
    private final UnsafeBuffer ending =
            new UnsafeBuffer(new byte[Envelope.HEADER_BYTES + TimelineEndedEncoder.BLOCK_LENGTH]);
    private final TimelineEndedEncoder ended =
            new TimelineEndedEncoder().wrapAndApplyHeader(ending, 0, new MessageHeaderEncoder());
    private final Core core;
    private final OutputHandler output;

    public AccessWarnings(Core core, OutputHandler output) {
        this.core = core;
        this.output = output;
    }

    /** For just before the core applies a request. */
    public void beforeRequest(
            long sequence, long timeNanos, int writerId, DirectBuffer request, int offset, int length) {
        if (changesAccess(request, offset, length) && isOperator(writerId)) {
            warning.sequence(sequence).time(timeNanos).sessionId(request.getInt(offset + SESSION_ID, LITTLE_ENDIAN));
            int warningBytes = cutToActiveVersion(warning);
            output.onOutput(Channel.FEED, Channel.ACCESS_KEY, 0, message, 0, warningBytes);
            output.onOutput(Channel.CLEARING, Channel.ACCESS_KEY, 0, message, 0, warningBytes);
        }
    }

    /** Tells the gateway role which start of a front end has made a login. {@code LoggedIn} cannot, since every desk hears it. */
    public void beforeLogin(long sequence, long timeNanos, DirectBuffer login, int offset, int length) {
        if (length >= START + Integer.BYTES) {
            madeBy.sequence(sequence).time(timeNanos).gatewayIncarnation(login.getInt(offset + START, LITTLE_ENDIAN));
            output.onOutput(Channel.RESPONSE, Channel.ACCESS_KEY, 0, notice, 0, notice.capacity());
        }
    }

    /** The sequencers, as writer 0, write only to begin a timeline. Front ends then close every connection of the old one. */
    public void beforeService(long sequence, long timeNanos, int writerId) {
        if (writerId == 0 && core.control().started()) {
            ended.sequence(sequence).time(timeNanos);
            for (Channel channel : Channel.values()) {
                output.onOutput(channel, Channel.ACCESS_KEY, 0, ending, 0, cutToActiveVersion(ended));
            }
        }
    }

    /** A front end compares the copies of two replicas, which may run different releases. */
    private int cutToActiveVersion(MessageEncoderFlyweight encoded) {
        return KnownVersions.ALL.cutTo(core.control().version().active(), encoded);
    }

    private static boolean changesAccess(DirectBuffer request, int offset, int length) {
        int templateId = length < SESSION_ID + Integer.BYTES ? 0 : Envelope.templateId(request, offset);
        return templateId == ChangeCredentialDecoder.TEMPLATE_ID || templateId == DisableSessionDecoder.TEMPLATE_ID;
    }

    /** Anybody else is rejected, and must not be able to hold up another's feed by asking. */
    private boolean isOperator(int sessionId) {
        SessionView session = core.session(sessionId);
        return session != null && session.kind() == SessionKind.Operator;
    }
}
