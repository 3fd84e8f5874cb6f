package meridian.core.wire;

import meridian.core.state.State;
import meridian.protocol.Channel;
import meridian.protocol.OutputHandler;

/** The three channels. */
public record Output(Responses responses, Feed feed, ClearingReports clearing) {
    public Output(State state, Chain chain, OutputHandler handler) {
        this(
                new Responses(state, new Outlets(Channel.RESPONSE, chain, handler, state.version)),
                new Feed(state, new Outlets(Channel.FEED, chain, handler, state.version)),
                new ClearingReports(state, new Outlets(Channel.CLEARING, chain, handler, state.version)));
    }
}
