package meridian.core.wire;

import meridian.core.state.State;
import meridian.protocol.Channel;

/** The three channels. */
public record Output(Responses responses, Feed feed, ClearingReports clearing) {
    public Output(State state, Transcript transcript) {
        this(state, transcript, new ClearingReports(state, new Outlets(Channel.CLEARING, transcript, state)));
    }

    private Output(State state, Transcript transcript, ClearingReports clearing) {
        this(
                new Responses(
                        new Outlets(Channel.RESPONSE, transcript, state),
                        new FixReports(new Outlets(Channel.CLEARING, transcript, state), clearing)),
                new Feed(new Outlets(Channel.FEED, transcript, state)),
                clearing);
        state.version.follow(() -> transcript.changeVersion(state.version.active()));
    }
}
