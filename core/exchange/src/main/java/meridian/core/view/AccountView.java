package meridian.core.view;

import java.util.List;

/** Balances and positions are in ascending ID. A position of size 0 is listed while it has open orders. */
public record AccountView(
        int id,
        int clearingSessionId,
        int firstSessionId,
        boolean blocked,
        boolean withdrawalsFrozen,
        int openOrders,
        int maxOpenOrders,
        int maxIcebergs,
        int feeTier,
        long liquidationCount,
        MarginView margin,
        List<BalanceView> balances,
        List<PositionView> positions) {}
