package meridian.harness.fault;

import meridian.reference.check.Evidence.Outage;

/** A time in which one node was stopped on purpose or catching up from that, and so may be behind. */
record Absence(String node, Outage time) {}
