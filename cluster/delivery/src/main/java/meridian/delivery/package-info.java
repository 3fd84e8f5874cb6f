/**
 * How certified output, and answers to questions, get from replicas to front ends. A replica has {@link Outlets}, and
 * each thread of a front end has a {@link ReplicaPair}. See docs/front-ends.md.
 */
package meridian.delivery;
