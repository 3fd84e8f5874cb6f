/** The web console that every node serves. */
package meridian.operator.console;
