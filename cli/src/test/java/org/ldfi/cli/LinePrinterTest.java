package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class LinePrinterTest {
    @Test
    void aFailedWriteEndsTheProducer() {
        PrintWriter out = new PrintWriter(new StringWriter());
        out.close();
        AtomicInteger lineCount = new AtomicInteger();
        Consumer<Consumer<String>> lines = sink -> {
            while (lineCount.incrementAndGet() < 1_000_000) {
                sink.accept("line");
            }
        };

        assertThat(LinePrinter.printLines(lines, out)).isEqualTo(ExitCode.INTERNAL_ERROR);
        assertThat(lineCount).hasValueLessThan(10_000);
    }
}
