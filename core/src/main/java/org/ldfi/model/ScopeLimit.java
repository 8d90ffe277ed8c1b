package org.ldfi.model;

/**
 * Something that no experiment of a campaign can test. The verdict states it, and does not depend on it.
 *
 * @param kind a stable label in kebab case
 * @param subject what tells the limits of one kind apart, or an empty string
 * @param message a clause that follows the words "not covered", without a final period
 */
public record ScopeLimit(String kind, String subject, String message) {}
