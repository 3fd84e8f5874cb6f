package meridian.core.benchmark;

import exchange.core2.core.common.CoreSymbolSpecification;
import exchange.core2.core.common.MatcherEventType;
import exchange.core2.core.common.MatcherTradeEvent;
import exchange.core2.core.common.cmd.OrderCommand;
import exchange.core2.core.common.config.ExchangeConfiguration;
import exchange.core2.core.orderbook.OrderBookDirectImpl;
import exchange.core2.core.processors.MatchingEngineRouter;
import exchange.core2.core.processors.RiskEngine;
import exchange.core2.core.processors.SharedPool;
import exchange.core2.core.processors.journaling.DummySerializationProcessor;
import java.util.function.Consumer;

/** exchange-core's stages called in turn on one thread: its least CPU for a message, with no hand-off and no waiting. */
final class InlineRival implements Rival {
    private final RiskEngine risk;
    private final MatchingEngineRouter matching;
    private final Consumer<MatcherTradeEvent> fills;
    private long sequence;
    private long trades;

    InlineRival(Case shape, Consumer<MatcherTradeEvent> fills) {
        ExchangeConfiguration configuration =
                ExchangeConfiguration.defaultBuilder().build();
        SharedPool pool = SharedPool.createTestSharedPool();
        this.fills = fills;
        risk = new RiskEngine(0, 1, DummySerializationProcessor.INSTANCE, pool, configuration);
        matching = new MatchingEngineRouter(
                0, 1, DummySerializationProcessor.INSTANCE, OrderBookDirectImpl::new, pool, configuration);
        for (CoreSymbolSpecification book : Rival.books(shape)) {
            risk.getSymbolSpecificationProvider().addSymbol(book);
            matching.getOrderBooks()
                    .put(
                            book.symbolId,
                            new OrderBookDirectImpl(
                                    book,
                                    matching.getObjectsPool(),
                                    matching.getEventsHelper(),
                                    matching.getLoggingCfg()));
        }
        for (int account = 1; account <= shape.accounts(); account++) {
            risk.getUserProfileService().addEmptyUserProfile(account);
            for (int asset = 1; asset <= 1 + Traffic.BASE_ASSETS; asset++) {
                risk.getUserProfileService().balanceAdjustment(account, asset, Traffic.PLENTY, asset);
            }
        }
    }

    @Override
    public void submit(OrderCommand command) {
        risk.preProcessCommand(++sequence, command);
        matching.processOrder(sequence, command);
        risk.handlerRiskRelease(sequence, command);
        for (MatcherTradeEvent event = command.matcherEvent; event != null; event = event.nextEvent) {
            if (event.eventType == MatcherEventType.TRADE) {
                trades++;
                fills.accept(event);
            }
        }
    }

    @Override
    public long trades() {
        return trades;
    }
}
