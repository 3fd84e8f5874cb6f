package meridian.sequencer.raft;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.ServerFactory;

/** Ratis makes its transport from a class name. This is that class, and it hands over the one in the parameters. */
public final class RatisPlugin implements RpcType {
    private static final String TRANSPORT = "meridian.transport";

    static Parameters parametersFor(ServerFactory transport) {
        Parameters parameters = new Parameters();
        parameters.put(TRANSPORT, transport, ServerFactory.class);
        return parameters;
    }

    @Override
    public String name() {
        return RatisPlugin.class.getName();
    }

    @Override
    public ServerFactory newFactory(Parameters parameters) {
        return parameters.getNonNull(TRANSPORT, ServerFactory.class);
    }
}
