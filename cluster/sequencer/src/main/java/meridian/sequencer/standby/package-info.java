/** A sequencer in a cluster with two sites: standing by, being promoted, and being superseded. See {@code docs/standby.md}. */
package meridian.sequencer.standby;
