package meridian.sequencer.intake;

import java.util.List;
import java.util.Optional;
import java.util.function.IntSupplier;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.LinkMessages;
import meridian.protocol.DeskAddress;
import meridian.protocol.Envelope;
import meridian.protocol.RecordKind;
import meridian.protocol.links.PresentDecoder;
import meridian.protocol.links.PresentEncoder;
import meridian.protocol.links.SubmitDecoder;
import meridian.protocol.links.SubmitEncoder;
import meridian.protocol.sbe.ClearingLogonDecoder;
import meridian.protocol.sbe.ClearingResumeDecoder;
import meridian.protocol.sbe.DiskReportDecoder;
import meridian.protocol.sbe.DiskReportEncoder;
import meridian.protocol.sbe.GenesisDecoder;
import meridian.protocol.sbe.LiquidateDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.MoveWitnessesDecoder;
import meridian.protocol.sbe.MoveWitnessesEncoder;
import meridian.protocol.sbe.NodeActionDecoder;
import meridian.protocol.sbe.NodeAliveDecoder;
import meridian.protocol.sbe.ProvenLoginDecoder;
import meridian.protocol.sbe.ReserveClearingNumberDecoder;
import meridian.protocol.sbe.RiskAliveDecoder;
import meridian.stream.ingress.Batch;
import meridian.stream.ingress.DiskReporter;
import meridian.stream.ingress.IngressFrames;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Stands before the {@link Intake} of a cluster with keys, so that a node writes only what its roles need, and only under its
 * own ID. That a request comes from the front end which holds its session is for numbering to check.
 */
public final class InputRights implements LinkHandler {
    private static final long REPORT_INTERVAL_NANOS = 60_000_000_000L;

    private static final int ALL_RULES = 255;

    private final Node node;
    private final LinkHandler intake;
    private final IntSupplier voters;
    private final LinkMessages messages = new LinkMessages();
    private final UnsafeBuffer checkedFrame = new UnsafeBuffer(new byte[Batch.IN_FRAME + Batch.MAX_BYTES]);
    private final UnsafeBuffer copy = new UnsafeBuffer(checkedFrame, Batch.IN_FRAME, Batch.MAX_BYTES);
    private final SubmitEncoder submit = new SubmitEncoder();
    private final NodeAliveDecoder alive = new NodeAliveDecoder();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final ProvenLoginDecoder proven = new ProvenLoginDecoder();
    private long nextReportNanos;

    public InputRights(Node node, LinkHandler intake, IntSupplier voters) {
        this.voters = voters;
        this.node = node;
        this.intake = intake;
        nextReportNanos = node.clock().nanoTime();
    }

    @Override
    public void onOpen(Link link) {
        intake.onOpen(link);
    }

    @Override
    public void onFrame(Link link, DirectBuffer frame, int offset, int length) {
        int template = messages.read(frame, offset, length);
        boolean proven = link.peerId() != Link.UNPROVEN;
        if (proven && template == PresentDecoder.TEMPLATE_ID) {
            onPresent(link, messages.as(new PresentDecoder()).roles());
        } else if (proven
                && template == SubmitDecoder.TEMPLATE_ID
                && Batch.isWellFormed(frame, messages.bodyOffset(), messages.bodyBytes())) {
            onBatch(link, frame, messages.bodyOffset(), messages.bodyBytes());
        } else {
            intake.onFrame(link, frame, offset, length);
        }
    }

    /** Who reaches a sequencer decides where the lead goes. */
    private void onPresent(Link link, int claimedRoles) {
        int roles = node.member(link.peerId()).map(IngressFrames::claimsOpenTo).orElse(0);
        messages.begin(new PresentEncoder(), checkedFrame, 0).roles(claimedRoles & roles);
        intake.onFrame(link, checkedFrame, 0, LinkMessages.HEADER_BYTES + PresentEncoder.BLOCK_LENGTH);
    }

    private void onBatch(Link link, DirectBuffer frame, int offset, int length) {
        copy.putBytes(0, frame, offset, length);
        Optional<NodeConfig> writer = node.member(link.peerId());
        if (writer.isPresent() && mayWrite(writer.get(), length)) {
            messages.begin(submit, checkedFrame, 0);
            intake.onFrame(link, checkedFrame, 0, Batch.IN_FRAME + length);
        } else {
            report("node " + link.peerId() + " sent input that it has no right to");
            link.close();
        }
    }

    @Override
    public void onClose(Link link, String reason) {
        intake.onClose(link, reason);
    }

    private boolean mayWrite(NodeConfig writer, int length) {
        if (Batch.nodeId(copy, 0) != writer.id() || (Batch.releaseBefore(copy, 0) != 0 && !writer.isReplica())) {
            return false;
        }
        boolean takesOrders = writer.has(NodeRole.ORDERS);
        for (int input = Batch.HEADER_BYTES; input < length; input = Batch.nextInput(copy, input)) {
            RecordKind kind = Batch.kind(copy, input);
            boolean permitted = switch (kind) {
                case REQUEST -> takesOrders;
                case LOGIN -> takesOrders && isOwnLogin(writer, input);
                case LOGOUT ->
                    writer.has(NodeRole.GATEWAY)
                            || (takesOrders && Batch.clientOrderId(copy, input) == Batch.ONLY_IF_HELD);
                case SERVICE -> Batch.writerId(copy, input) == writer.id() && maySay(writer, input);
                case TICK -> false;
            };
            if (!permitted) {
                return false;
            }
            if (kind == RecordKind.LOGIN) {
                checkTicket(writer, input);
            }
        }
        return true;
    }

    /**
     * Numbering counts every login, and the core only those that it can read. One that it cannot would put their epochs out of
     * step, and nobody could log that session in again. A later release may append fields.
     */
    private boolean isOwnLogin(NodeConfig writer, int input) {
        int blockLength = Batch.payloadBytes(copy, input) - Envelope.HEADER_BYTES;
        if (blockLength < ProvenLoginDecoder.BLOCK_LENGTH) {
            return false;
        }
        header.wrap(copy, input + Batch.INPUT_HEADER_BYTES);
        ProvenLoginDecoder login = loginAt(input);
        return header.schemaId() == ProvenLoginDecoder.SCHEMA_ID
                && header.templateId() == ProvenLoginDecoder.TEMPLATE_ID
                && header.blockLength() == blockLength
                && DeskAddress.nodeId(login.gatewayId()) == writer.id()
                && DeskAddress.inToken(login.token()) == login.gatewayId();
    }

    private ProvenLoginDecoder loginAt(int input) {
        int block = input + Batch.INPUT_HEADER_BYTES + Envelope.HEADER_BYTES;
        return proven.wrap(copy, block, ProvenLoginDecoder.BLOCK_LENGTH, ProvenLoginDecoder.SCHEMA_VERSION);
    }

    private boolean maySay(NodeConfig writer, int input) {
        if (Batch.payloadBytes(copy, input) < Envelope.HEADER_BYTES) {
            return false;
        }
        return switch (Envelope.templateId(copy, input + Batch.INPUT_HEADER_BYTES)) {
            case NodeActionDecoder.TEMPLATE_ID -> true;
            case NodeAliveDecoder.TEMPLATE_ID ->
                writer.isReplica() || (writer.has(NodeRole.ORDERS) && standsInNoWay(input));
            case ReserveClearingNumberDecoder.TEMPLATE_ID,
                    ClearingLogonDecoder.TEMPLATE_ID,
                    ClearingResumeDecoder.TEMPLATE_ID ->
                writer.has(NodeRole.CLEARING) && checkReservation(writer, input);
            case DiskReportDecoder.TEMPLATE_ID ->
                (writer.has(NodeRole.SEQUENCER) || writer.has(NodeRole.RELAY)) && checkDiskReport(writer, input);
            case LiquidateDecoder.TEMPLATE_ID, RiskAliveDecoder.TEMPLATE_ID -> writer.has(NodeRole.RISK);
            case GenesisDecoder.TEMPLATE_ID -> writer.has(NodeRole.MATCHING);
            case MoveWitnessesDecoder.TEMPLATE_ID -> writer.has(NodeRole.MATCHING) && checkWitnesses(writer, input);
            default -> writer.isReplica();
        };
    }

    /** Returns false if it is too short. A node that could name its own quorum could halt the venue by itself. */
    private boolean checkDiskReport(NodeConfig writer, int input) {
        if (Batch.payloadBytes(copy, input) < Envelope.HEADER_BYTES + DiskReportDecoder.BLOCK_LENGTH) {
            return false;
        }
        int block = input + Batch.INPUT_HEADER_BYTES + Envelope.HEADER_BYTES;
        DiskReporter.describe(writer, node.cluster(), voters.getAsInt(), new DiskReportEncoder().wrap(copy, block));
        return true;
    }

    /** Returns false if it is too short. A replica that could name any witnesses could name itself alone. */
    private boolean checkWitnesses(NodeConfig writer, int input) {
        if (Batch.payloadBytes(copy, input) < Envelope.HEADER_BYTES + MoveWitnessesDecoder.BLOCK_LENGTH) {
            return false;
        }
        boolean mayMove = node.cluster().bothSitesVote() && writer.sharesASiteWith(node.config());
        List<NodeConfig> witnesses = mayMove ? node.site().firstWitnesses() : List.of();
        int block = input + Batch.INPUT_HEADER_BYTES + Envelope.HEADER_BYTES;
        MoveWitnessesEncoder move = new MoveWitnessesEncoder().wrap(copy, block);
        for (int i = 0; i < MoveWitnessesEncoder.witnessesLength(); i++) {
            move.witnesses(i, (short) (i < witnesses.size() ? witnesses.get(i).id() : 0));
        }
        return true;
    }

    /** A front end has no core, so it must hold up neither a switch of rules nor the venue's growth. */
    private boolean standsInNoWay(int input) {
        int block = input + Batch.INPUT_HEADER_BYTES + Envelope.HEADER_BYTES;
        if (Batch.payloadBytes(copy, input) < Envelope.HEADER_BYTES + NodeAliveDecoder.sentAtEncodingOffset()) {
            return false;
        }
        alive.wrap(copy, block, NodeAliveDecoder.BLOCK_LENGTH, NodeAliveDecoder.SCHEMA_VERSION);
        return alive.oldestRules() == 1 && alive.newestRules() == ALL_RULES && alive.heapMegabytes() == 0;
    }

    /** An honest front end may be given a ticket from the wrong secret. Refusing its batch would stop all its other sessions. */
    private void checkTicket(NodeConfig writer, int login) {
        int sessionId = Batch.writerId(copy, login);
        if (!node.tickets()
                .honours(
                        Batch.clientOrderId(copy, login),
                        writer.id(),
                        sessionId,
                        Batch.epoch(copy, login),
                        loginAt(login).passwordMark())) {
            Batch.voidLogin(copy, login);
            report(writer.name() + " logged session " + sessionId + " in without a good ticket");
        }
    }

    /** Returns false if it is too short. One without a good ticket is made void, like such a login. */
    private boolean checkReservation(NodeConfig writer, int input) {
        if (Batch.payloadBytes(copy, input)
                < Envelope.HEADER_BYTES + ReserveClearingNumberDecoder.confirmedEncodingOffset()) {
            return false;
        }
        int field = input
                + Batch.INPUT_HEADER_BYTES
                + Envelope.HEADER_BYTES
                + ReserveClearingNumberDecoder.sessionIdEncodingOffset();
        int sessionId = copy.getInt(field, ReserveClearingNumberDecoder.BYTE_ORDER);
        if (!node.tickets().honoursForFirm(Batch.clientOrderId(copy, input), writer.id(), sessionId)) {
            copy.putInt(field, 0); // No session has that ID.
            report(writer.name() + " asked for a number of session " + sessionId + " without a good ticket");
        }
        return true;
    }

    private void report(String detail) {
        long nowNanos = node.clock().nanoTime();
        if (nowNanos - nextReportNanos >= 0) {
            nextReportNanos = nowNanos + REPORT_INTERVAL_NANOS;
            node.admin().event("key_refused", 0, detail);
        }
    }
}
