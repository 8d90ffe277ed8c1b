package org.ldfi.report.owner;

import java.util.List;

/**
 * The part of a report that one team or service acts on. A name that is both has one view.
 *
 * @param problemIds by rank
 * @param earlierFindingIds the findings of the baseline that the campaign does not list
 */
public record OwnerView(
        String name, boolean team, List<String> services, List<String> problemIds, List<String> earlierFindingIds) {}
