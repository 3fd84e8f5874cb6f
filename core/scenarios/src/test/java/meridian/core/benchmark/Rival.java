package meridian.core.benchmark;

import exchange.core2.core.common.CoreSymbolSpecification;
import exchange.core2.core.common.SymbolType;
import exchange.core2.core.common.cmd.OrderCommand;
import java.util.List;
import java.util.stream.IntStream;

/** exchange-core 0.5.3, set up with the same books and accounts. */
interface Rival extends AutoCloseable {
    void submit(OrderCommand command);

    /** Returns once everything submitted has been done. */
    default void drain() {}

    long trades();

    @Override
    default void close() {}

    static List<CoreSymbolSpecification> books(Case shape) {
        return IntStream.rangeClosed(1, shape.books())
                .mapToObj(book -> CoreSymbolSpecification.builder()
                        .symbolId(book)
                        .type(
                                Traffic.isPerpetual(book)
                                        ? SymbolType.FUTURES_CONTRACT
                                        : SymbolType.CURRENCY_EXCHANGE_PAIR)
                        .baseCurrency(Traffic.baseAsset(book))
                        .quoteCurrency(1)
                        .baseScaleK(1)
                        .quoteScaleK(1)
                        .takerFee(15)
                        .makerFee(0)
                        .marginBuy(Traffic.MID / 10)
                        .marginSell(Traffic.MID / 10)
                        .build())
                .toList();
    }
}
