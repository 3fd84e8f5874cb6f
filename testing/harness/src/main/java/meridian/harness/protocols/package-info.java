/** The traders of a benchmark that use the web or FIX, their web servers, and the check of their answers. */
package meridian.harness.protocols;
