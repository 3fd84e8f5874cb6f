package meridian.core.admin;

import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import meridian.protocol.sbe.ActivateDecoder;

final class BookSets {
    private BookSets() {}

    /** The IDs in a request's set of books, ascending. */
    static int[] named(IntUnaryOperator byteAt) {
        return IntStream.range(0, ActivateDecoder.booksLength() * Byte.SIZE)
                .filter(book -> ((byteAt.applyAsInt(book / Byte.SIZE) >> (book % Byte.SIZE)) & 1) != 0)
                .toArray();
    }
}
