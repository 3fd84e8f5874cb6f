/** The stream between nodes: serving it from any number, and reading it from whichever server has it. */
package meridian.stream.net;
