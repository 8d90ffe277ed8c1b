package org.ldfi.mesh.generator;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.InputException;

/**
 * The size and shape of a realistic mesh.
 *
 * @param pointCount the approximate number of injection points of the first request with no faults
 * @param depth the number of nested calls on the longest call path
 * @param maxFanOut the number of calls in the widest handlers
 * @param hotPercent the share of calls that go to three hot services
 * @param defectCount the number of planted defects; with none, no set of three faults fails
 * @param patterns the patterns of the mesh, or null for a random mixture
 * @param isFragile whether three faults can exhaust the budgets and breakers, and fail the subsystems
 */
public record RealisticMeshOptions(
        int serviceCount,
        int pointCount,
        int requestCount,
        int depth,
        int maxFanOut,
        int hotPercent,
        int defectCount,
        @Nullable Set<MeshPattern> patterns,
        boolean isFragile) {
    public static final int MAX_DEFECT_COUNT = 7;
    public static final int MAX_REQUEST_COUNT = 100_000;
    private static final int MIN_SERVICES_BEYOND_DEPTH = 20;
    private static final int MIN_POINTS_PER_SERVICE = 5;

    public RealisticMeshOptions {
        checkRange("the depth", depth, 3, 50);
        checkRange("the service count", serviceCount, depth + MIN_SERVICES_BEYOND_DEPTH, 5_000);
        checkRange("the point count", pointCount, MIN_POINTS_PER_SERVICE * serviceCount, 200_000);
        checkRange("the request count", requestCount, 1, MAX_REQUEST_COUNT);
        checkRange("the maximum fan-out", maxFanOut, 4, 1_000);
        checkRange("the hot percentage", hotPercent, 0, 100);
        checkRange("the defect count", defectCount, 0, MAX_DEFECT_COUNT);
        if (isFragile && defectCount == 0) {
            throw new InputException("a fragile mesh has failing sets, so its defect count must be at least 1");
        }
    }

    /** Returns options for exactly {@code newPatterns}, or for a random mixture if that is null. */
    public RealisticMeshOptions withPatterns(@Nullable Set<MeshPattern> newPatterns) {
        return new RealisticMeshOptions(
                serviceCount,
                pointCount,
                requestCount,
                depth,
                maxFanOut,
                hotPercent,
                defectCount,
                newPatterns,
                isFragile);
    }

    public RealisticMeshOptions withFragility(boolean newIsFragile) {
        return new RealisticMeshOptions(
                serviceCount,
                pointCount,
                requestCount,
                depth,
                maxFanOut,
                hotPercent,
                defectCount,
                patterns,
                newIsFragile);
    }

    int getBudgetLimit() {
        return isFragile ? 2 : 10;
    }

    int getBreakerThreshold() {
        return isFragile ? 3 : 5;
    }

    /** Returns the number of services beyond the fewest that the layers need. */
    int getSpareServiceCount() {
        return serviceCount - depth - MIN_SERVICES_BEYOND_DEPTH;
    }

    /** Returns the number of points beyond the fewest that the layers need. */
    int getSparePointCount() {
        return pointCount - MIN_POINTS_PER_SERVICE * serviceCount;
    }

    private static void checkRange(String parameter, int value, int min, int max) {
        if (value < min || value > max) {
            throw new InputException(parameter + " must be from " + min + " to " + max + ", but is " + value);
        }
    }

    /** Presets for the depth, the fan-out and the hot services. */
    public enum Shape {
        BALANCED(7, 12, 0),
        HOT(7, 20, 75),
        WIDE(6, 90, 0),
        DEEP(25, 12, 0);

        private final int depth;
        private final int maxFanOut;
        private final int hotPercent;

        Shape(int depth, int maxFanOut, int hotPercent) {
            this.depth = depth;
            this.maxFanOut = maxFanOut;
            this.hotPercent = hotPercent;
        }

        /** Returns options for a random mixture of patterns. */
        public RealisticMeshOptions createOptions(int serviceCount, int pointCount, int requestCount, int defectCount) {
            return new RealisticMeshOptions(
                    serviceCount, pointCount, requestCount, depth, maxFanOut, hotPercent, defectCount, null, false);
        }
    }
}
