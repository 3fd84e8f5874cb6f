package meridian.core.view;

import meridian.protocol.sbe.SessionKind;

public record SessionView(
        int id,
        SessionKind kind,
        int accountId,
        byte[] credential,
        int epoch,
        boolean loggedIn,
        int gatewayId,
        int gatewayIncarnation,
        long nextClientOrderId,
        boolean cancelOnDisconnect,
        int ordersPerSecond,
        int burst,
        boolean disabled,
        int firmBps,
        boolean readOnly,
        long keyNonce,
        int roles) {}
