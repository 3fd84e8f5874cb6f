package meridian.core.wire;

import meridian.core.state.State;
import meridian.protocol.Channel;

/** The three channels. */
public record Output(Responses responses, Feed feed, ClearingReports clearing) {
    public Output(State state, Transcript transcript) {
        this(
                new Responses(new Outlets(Channel.RESPONSE, transcript, state)),
                new Feed(new Outlets(Channel.FEED, transcript, state)),
                new ClearingReports(state, new Outlets(Channel.CLEARING, transcript, state)));
        state.version.follow(() -> transcript.changeVersion(state.version.active()));
    }
}
