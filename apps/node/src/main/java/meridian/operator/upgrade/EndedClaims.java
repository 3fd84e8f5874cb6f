package meridian.operator.upgrade;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import meridian.operator.cluster.NodeStatus;

/** A claim that any node has been told to withdraw is over, whoever still has a copy. */
record EndedClaims(Set<String> names) {
    static EndedClaims in(List<NodeStatus> all) {
        return new EndedClaims(all.stream()
                .flatMap(status -> status.texts(StopClaims.ENDED).stream())
                .collect(Collectors.toSet()));
    }

    /** The statuses as they would be if every node had been told. */
    static List<NodeStatus> leftOutOf(List<NodeStatus> all) {
        EndedClaims ended = in(all);
        return all.stream().map(keeper -> ended.leftOutOf(keeper, all)).toList();
    }

    private NodeStatus leftOutOf(NodeStatus keeper, List<NodeStatus> all) {
        if (!keeper.answered()) {
            return keeper;
        }
        ObjectNode json = keeper.json().deepCopy();
        for (NodeStatus claimed : all) {
            List<String> kept = StopClaims.keptBy(keeper, claimed.node());
            if (kept.stream().noneMatch(names::contains)) {
                continue;
            }
            ArrayNode standing = json.withObjectProperty(StopClaims.CLAIMANTS).putArray(claimed.name());
            kept.stream().filter(by -> !names.contains(by)).forEach(standing::add);
            if (standing.isEmpty() && claimed == keeper) {
                json.put(StopClaims.FACT, false);
            } else if (standing.isEmpty()) {
                json.withObjectProperty(StopClaims.OTHERS).remove(claimed.name());
            }
        }
        return new NodeStatus(keeper.node(), json);
    }
}
