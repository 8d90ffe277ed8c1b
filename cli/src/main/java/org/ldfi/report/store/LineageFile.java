package org.ldfi.report.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The format of {@code lineage.bin}: varints for the format version and the delta count, then delimited deltas. */
final class LineageFile {
    private LineageFile() {}

    static void write(Path file, List<ByteString> deltas) {
        AtomicFiles.write(file, stream -> {
            CodedOutputStream output = CodedOutputStream.newInstance(stream);
            output.writeInt32NoTag(VersionedJson.FORMAT_VERSION);
            output.writeInt32NoTag(deltas.size());
            for (ByteString delta : deltas) {
                output.writeBytesNoTag(delta);
            }
            output.flush();
        });
    }

    static List<ByteString> read(Path file) {
        try (InputStream stream = OutputFiles.openFile(file)) {
            CodedInputStream input = CodedInputStream.newInstance(stream);
            VersionedJson.checkVersion(file, input.readInt32());
            List<ByteString> deltas = new ArrayList<>();
            for (int remainingCount = input.readInt32(); remainingCount > 0; remainingCount--) {
                deltas.add(input.readBytes());
            }
            return deltas;
        } catch (IOException e) {
            throw VersionedJson.createReadError(file, e);
        }
    }
}
