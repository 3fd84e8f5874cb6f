package meridian.platform.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
import java.util.Map;

/** A machine that dies closes nothing. Left alone, Linux keeps its link for a quarter of an hour, or for ever if the link is idle. */
final class DeadMachines {
    private static final int SILENCE_MILLIS = 10_000;

    private DeadMachines() {}

    /** The link also ends if the other process leaves its socket full for that long. */
    static void watch(Channel accepted) {
        accepted.config()
                .setOptions(Map.<ChannelOption<?>, Object>of(
                        EpollChannelOption.TCP_USER_TIMEOUT,
                        SILENCE_MILLIS,
                        EpollChannelOption.TCP_KEEPIDLE,
                        1,
                        EpollChannelOption.TCP_KEEPINTVL,
                        1,
                        ChannelOption.SO_KEEPALIVE,
                        true));
    }
}
