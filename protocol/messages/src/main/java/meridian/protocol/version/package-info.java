/** What each cluster version has. docs/versions.md explains them. */
package meridian.protocol.version;
