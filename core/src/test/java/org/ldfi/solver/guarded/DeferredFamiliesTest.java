package org.ldfi.solver.guarded;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.ldfi.solver.guarded.proto.FamilyList;
import org.ldfi.solver.guarded.proto.JobAnswer;

class DeferredFamiliesTest {
    private static final int NAME_COUNT = 100;

    /** The answers have over 200 MB, nearly all of it in names. */
    @Test
    void listsWithTheSameNamesShareThem() {
        DeferredFamilies families = new DeferredFamilies();
        for (int index = 0; index < 2000; index++) {
            families.addAnswer(createAnswer(ByteString.copyFromUtf8("body " + index)));
        }

        List<FamilyList> lists = families.listFamilies(0);
        assertThat(families.isComplete()).isTrue();
        assertThat(lists).hasSize(2000);
        assertThat(lists.get(7))
                .isEqualTo(createAnswer(ByteString.copyFromUtf8("body 7")).getDeferredFamilies(0));
        assertThat(lists.get(7).getNames(3)).isSameAs(lists.get(0).getNames(3));
    }

    @Test
    void listsPastTheLimitAreDropped() {
        DeferredFamilies families = new DeferredFamilies();
        JobAnswer answer = createAnswer(ByteString.copyFrom(new byte[1 << 20]));
        for (int index = 0; index < 200; index++) {
            families.addAnswer(answer);
        }

        assertThat(families.isComplete()).isFalse();
        assertThat(families.listFamilies(0)).isEmpty();
    }

    private static JobAnswer createAnswer(ByteString body) {
        FamilyList.Builder list = FamilyList.newBuilder().setBody(body);
        IntStream.range(0, NAME_COUNT).forEach(index -> list.addNamesBuilder().setAttempt("a".repeat(1000) + index));
        return JobAnswer.newBuilder().addDeferredFamilies(list).build();
    }
}
