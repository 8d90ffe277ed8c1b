package org.ldfi.cli;

import java.io.PrintWriter;
import java.util.function.Consumer;

/** Prints a list that may be very long, and stops soon after a write has failed, as on a closed pipe or a full disk. */
final class LinePrinter {
    /** A check flushes the writer. */
    private static final int LINES_PER_CHECK = 1024;

    private static final class WriteFailure extends RuntimeException {
        private static final long serialVersionUID = 1L;
    }

    private LinePrinter() {}

    /** Prints each line that {@code producer} passes to its argument, and returns the exit code. {@link Main} reports a failed write. */
    static int printLines(Consumer<Consumer<String>> producer, PrintWriter out) {
        long[] lineCount = {0};
        try {
            producer.accept(line -> {
                out.print(line + "\n");
                if (++lineCount[0] % LINES_PER_CHECK == 0 && out.checkError()) {
                    throw new WriteFailure();
                }
            });
            return ExitCode.OK;
        } catch (WriteFailure failure) {
            return ExitCode.INTERNAL_ERROR;
        }
    }
}
