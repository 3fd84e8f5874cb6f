"""The two ways to share out the roles. Each maps a kind of node to its roles and its number."""

FRONT_ENDS = {"gateway": "orders", "marketdata": "feeds", "dropcopy": "clearing"}
WITHOUT_A_CORE = ("sequencer", "relay", *FRONT_ENDS.values())
SEQUENCERS = 3


def one_role_each(**counts):
    return {role: ([role], count) for role, count in counts.items()}


SEQUENCE = one_role_each(sequencer=SEQUENCERS, relay=2)
SOCKETS = one_role_each(orders=3, feeds=2, clearing=2)
LAYOUTS = {
    "compact": SEQUENCE | {"matching": (["matching", "gateway", "marketdata", "dropcopy"], 3),
                           "risk": (["risk", "snapshotter"], 2)} | SOCKETS,
    "spread": SEQUENCE | one_role_each(matching=3, gateway=3, risk=2, marketdata=2, dropcopy=2, snapshotter=2) | SOCKETS,
}


def replicas_in(layout):
    return sum(count for kind, (_, count) in LAYOUTS[layout].items() if kind not in WITHOUT_A_CORE)
