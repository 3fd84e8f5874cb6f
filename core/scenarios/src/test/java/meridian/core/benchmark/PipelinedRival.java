package meridian.core.benchmark;

import exchange.core2.core.ExchangeApi;
import exchange.core2.core.ExchangeCore;
import exchange.core2.core.common.MatcherEventType;
import exchange.core2.core.common.MatcherTradeEvent;
import exchange.core2.core.common.api.ApiAddUser;
import exchange.core2.core.common.api.ApiAdjustUserBalance;
import exchange.core2.core.common.api.ApiNop;
import exchange.core2.core.common.api.binary.BatchAddSymbolsCommand;
import exchange.core2.core.common.cmd.OrderCommand;
import exchange.core2.core.common.config.ExchangeConfiguration;
import exchange.core2.core.common.config.PerformanceConfiguration;

/** exchange-core as it is meant to be run: its throughput settings, with its stages on threads of their own. */
final class PipelinedRival implements Rival {
    private final ExchangeCore core;
    private final ExchangeApi api;
    private long trades;

    PipelinedRival(Case shape) {
        // Its threads would otherwise pin themselves to cores, whoever else is using them.
        PerformanceConfiguration performance = PerformanceConfiguration.throughputPerformanceBuilder()
                .threadFactory(PipelinedRival::daemon)
                .build();
        core = new ExchangeCore(
                (result, sequence) -> countTrades(result),
                ExchangeConfiguration.defaultBuilder()
                        .performanceCfg(performance)
                        .build());
        core.startup();
        api = core.getApi();
        api.submitBinaryDataAsync(new BatchAddSymbolsCommand(Rival.books(shape)))
                .join();
        for (int account = 1; account <= shape.accounts(); account++) {
            api.submitCommand(ApiAddUser.builder().uid(account).build());
            for (int asset = 1; asset <= 1 + Traffic.BASE_ASSETS; asset++) {
                api.submitCommand(ApiAdjustUserBalance.builder()
                        .uid(account)
                        .currency(asset)
                        .amount(Traffic.PLENTY)
                        .transactionId(asset)
                        .build());
            }
        }
    }

    @Override
    public void submit(OrderCommand order) {
        switch (order.command) {
            case PLACE_ORDER ->
                api.placeNewOrder(
                        0,
                        0,
                        0,
                        order.orderId,
                        0,
                        order.price,
                        order.reserveBidPrice,
                        order.size,
                        order.action,
                        order.orderType,
                        order.symbol,
                        order.uid);
            case MOVE_ORDER -> api.moveOrder(0, 0, 0, order.price, order.orderId, order.symbol, order.uid);
            case REDUCE_ORDER -> api.reduceOrder(0, 0, 0, order.size, order.orderId, order.symbol, order.uid);
            default -> api.cancelOrder(0, 0, 0, order.orderId, order.symbol, order.uid);
        }
    }

    @Override
    public void drain() {
        api.submitCommandAsync(ApiNop.builder().build()).join();
    }

    @Override
    public long trades() {
        return trades;
    }

    @Override
    public void close() {
        core.shutdown();
    }

    private void countTrades(OrderCommand result) {
        for (MatcherTradeEvent event = result.matcherEvent; event != null; event = event.nextEvent) {
            trades += event.eventType == MatcherEventType.TRADE ? 1 : 0;
        }
    }

    private static Thread daemon(Runnable stage) {
        Thread thread = new Thread(stage);
        thread.setDaemon(true);
        return thread;
    }
}
