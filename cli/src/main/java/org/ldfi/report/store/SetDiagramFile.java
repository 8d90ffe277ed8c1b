package org.ldfi.report.store;

import com.google.protobuf.ByteString;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.ldfi.solver.diagram.DiagramCodec;
import org.ldfi.solver.diagram.FailingSetDiagram;
import org.ldfi.solver.proto.DiagramMessage;

/** The format of {@code failing-sets.bin}: one byte for the format version, then a {@link DiagramMessage} in gzip. */
public final class SetDiagramFile {
    private static final int FORMAT_VERSION = 3;

    private SetDiagramFile() {}

    static void write(Path file, FailingSetDiagram sets) {
        AtomicFiles.write(file, stream -> {
            stream.write(FORMAT_VERSION);
            compressDiagram(sets).writeTo(stream);
        });
    }

    public static ByteString compressDiagram(FailingSetDiagram sets) throws IOException {
        ByteString.Output compressed = ByteString.newOutput();
        try (OutputStream output = new GZIPOutputStream(compressed)) {
            DiagramCodec.encodeDiagram(sets).writeTo(output);
        }
        return compressed.toByteString();
    }

    public static FailingSetDiagram decompressDiagram(InputStream stream) throws IOException {
        return DiagramCodec.decodeDiagram(DiagramMessage.parseFrom(new GZIPInputStream(stream)));
    }

    static FailingSetDiagram read(Path file) {
        try (InputStream stream = new BufferedInputStream(OutputFiles.openFile(file))) {
            VersionedJson.checkVersion(file, stream.read(), FORMAT_VERSION);
            return decompressDiagram(stream);
        } catch (IOException e) {
            throw VersionedJson.createReadError(file, e);
        }
    }
}
