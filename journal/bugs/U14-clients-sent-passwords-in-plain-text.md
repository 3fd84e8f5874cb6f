# U14: Our clients sent the password in plain text by default

Status: fixed.

Found by: trying the venue as a new user would.

## How it showed

The Java library sent its Login Request over plain TCP to any address, even to a port that wanted TLS. `trade.py` had no TLS at all.

## Cause

Only the nodes refused to work beyond loopback without TLS. A client has sent its password before a node can refuse it.

## Fix

The transport refuses to dial a client's port beyond loopback without TLS, which covers the library and the command line. Each client checks all its addresses when it is made, so a bad one
does not wait for a failover to show itself. `Tls.INSECURE`, or `MERIDIAN_INSECURE=1` for a program that is not to be changed, allows it. `trade.py` does the same, and speaks TLS when `MERIDIAN_TRUST` is set.

## Test

`PlainTcpTest`, `NettyNetworkTest.byDefaultAClientDoesNotConnectToAnotherMachineWithoutTls` and `PythonWireTest.itSendsNothingToAnotherMachineWithoutTls`.
[Journal 470](../470-taking-thirteen-fixes-out-again.md) has the failure without the fix.

## Cost

The clients of a cluster that runs with `--insecure` need the variable. A loopback port that is forwarded elsewhere cannot be told from any other.
