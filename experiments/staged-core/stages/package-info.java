/** Applies runs of requests on several threads, with the bytes that one would give. Start at {@link meridian.core.stages.Stages}. */
package meridian.core.stages;
