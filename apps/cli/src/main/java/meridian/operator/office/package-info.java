/** What a venue's back office does with accounts and money, whether a command, a file or the HTTP API asks for it. */
package meridian.operator.office;
