package org.ldfi.campaign.state;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.ldfi.campaign.ArchiveStore;

/** Stores blobs, and defers their deletion while a snapshot may read them. It is thread-safe. */
final class BlobPool {
    private final ArchiveStore store;
    private final List<ArchiveStore.Blob> deferredDeletions = new ArrayList<>();
    private int openSnapshotCount;

    BlobPool(ArchiveStore store) {
        this.store = store;
    }

    ArchiveStore.Blob storeBlob(ByteString data) {
        return store.store(data);
    }

    synchronized void deleteBlob(ArchiveStore.Blob blob) {
        if (openSnapshotCount == 0) {
            blob.delete();
        } else {
            deferredDeletions.add(blob);
        }
    }

    synchronized void openSnapshot() {
        openSnapshotCount++;
    }

    synchronized void closeSnapshot() {
        if (--openSnapshotCount == 0) {
            deferredDeletions.forEach(ArchiveStore.Blob::delete);
            deferredDeletions.clear();
        }
    }
}
