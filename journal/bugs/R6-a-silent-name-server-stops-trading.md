# R6: With host names in the cluster file, a silent name server stopped trading

Status: fixed.

Found by: a model's review of replicas and delivery, at c2afe8e.

## How it showed
Half a minute after the name server fell silent, orders had no outcome. Desks and replicas were all waiting in a look-up.

## Cause
`NodeConfig` looked a name up whenever it was asked for an address, and so did a link to an unresolved one. Duties do both.

## Fix
`HostNames` keeps each name's last address. A node looks up all its cluster's names as it starts, and again at `readdress`. Otherwise a name is looked up on another thread, at most every 30 s, and a failure changes nothing.

A review found that links with TLS still left a name that had no address to Netty, which looked it up on the duty's thread at every attempt. One retired machine in the cluster file was enough. Every kind of link now asks `HostNames`.

## Test
`SilentNameServerTest` and `UnknownNameTest`, which both hung before, and `HostNamesTest`. The reproduction says "gone".

## Cost
A name that has changed is noticed one connection attempt later. A node that starts while the name server is silent still waits for it.
