/** What a run does to its cluster on purpose, and the proof that each fault landed. */
package meridian.harness.fault;
