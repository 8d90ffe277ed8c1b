package org.ldfi.cli;

import java.io.PrintWriter;
import java.io.Writer;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Standard output or standard error. If a write is blocked after the deadline, as by a full pipe, that write and all later ones fail. */
final class DeadlineWriter extends PrintWriter {
    private final Sink sink;

    DeadlineWriter(PrintWriter stream) {
        this(new Sink(stream));
    }

    private DeadlineWriter(Sink sink) {
        super(sink, true);
        this.sink = sink;
    }

    /** Until this is called, writes take no other thread and have no deadline. */
    void setDeadline(BooleanSupplier hasPassed) {
        sink.hasDeadlinePassed = hasPassed;
    }

    @Override
    public boolean checkError() {
        flush();
        return sink.isAbandoned || sink.stream.checkError();
    }

    /** The lock of the {@link PrintWriter} orders its calls. */
    private static final class Sink extends Writer {
        final PrintWriter stream;
        volatile @Nullable BooleanSupplier hasDeadlinePassed;

        /** The abandoned thread holds the lock of {@link #stream}, so no other may use that again. */
        volatile boolean isAbandoned;

        Sink(PrintWriter stream) {
            this.stream = stream;
        }

        @Override
        public void write(char[] characters, int offset, int length) {
            write(new String(characters, offset, length), 0, length);
        }

        @Override
        public void write(String text, int offset, int length) {
            performWrite(() -> stream.write(text, offset, length));
        }

        @Override
        public void flush() {
            performWrite(stream::flush);
        }

        @Override
        public void close() {
            performWrite(stream::close);
        }

        private void performWrite(Runnable write) {
            BooleanSupplier hasPassed = hasDeadlinePassed;
            if (hasPassed == null) {
                write.run();
            } else if (!isAbandoned) {
                isAbandoned = !awaitWrite(
                        new BlockingCall<>("output", () -> {
                            write.run();
                            return true;
                        }),
                        hasPassed);
            }
        }

        /** Returns whether {@code call} has ended. An interrupt is kept for the caller, and loses no text. */
        private static boolean awaitWrite(BlockingCall<Boolean> call, BooleanSupplier hasPassed) {
            try {
                return call.awaitValue(thread -> hasPassed.getAsBoolean());
            } catch (TimeoutException e) {
                return false;
            } catch (InterruptedException e) {
                boolean hasEnded = awaitWrite(call, hasPassed);
                Thread.currentThread().interrupt();
                return hasEnded;
            }
        }
    }
}
