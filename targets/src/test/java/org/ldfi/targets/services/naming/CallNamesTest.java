package org.ldfi.targets.services.naming;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.model.FaultSet;
import org.ldfi.targets.services.config.ServicesFile.PortUse;
import org.ldfi.targets.services.config.ServicesFile.ProxyRules;
import org.ldfi.targets.services.config.ServicesFile.Readiness;
import org.ldfi.targets.services.config.ServicesFile.Service;
import org.ldfi.targets.services.history.Call;
import org.ldfi.targets.services.history.Observation;
import org.ldfi.targets.services.history.Observations;
import org.ldfi.targets.services.history.VaryingText;
import org.ldfi.targets.services.proxy.Protocol;

class CallNamesTest {
    private final CallNames names = new CallNames();

    @Test
    void twoRunsGiveEveryLaterValueOfAGeneratedPartOneName() {
        Random random = new Random(1);
        Supplier<String> generator =
                () -> "store.get.orders.%d.token=%x.size=2".formatted(random.nextInt(1 << 30), random.nextLong());

        names.learnMasks(
                createRun(generator.get(), "store.get.items.7"), createRun(generator.get(), "store.get.items.7"));

        for (int attempt = 0; attempt < 100; attempt++) {
            assertThat(names.applyMasks(generator.get())).isEqualTo("store.get.orders._.token=_.size=2");
        }
        assertThat(names.applyMasks("store.get.items.7")).isEqualTo("store.get.items.7");
        assertThat(names.pollChangedName()).isNull();
    }

    @ParameterizedTest
    @CsvSource({"16, ''", "32, ''", "18, /meta"})
    void base64ValuesWithSlashesInAPathGetOneName(int byteCount, String suffix) {
        for (int seed = 0; seed < 50; seed++) {
            Random random = new Random(seed);
            CallNames learned = new CallNames();
            ServiceNaming naming = createNaming(learned);
            Supplier<Observation> generator = () -> {
                byte[] value = new byte[byteCount];
                random.nextBytes(value);
                return createCallRun(naming, "/blobs/" + Base64.getEncoder().encodeToString(value) + suffix);
            };

            for (int pairIndex = 0; pairIndex < 4; pairIndex++) {
                learned.learnMasks(generator.get(), generator.get());
            }

            assertThat(Stream.generate(generator).limit(20).flatMap(Observation::streamCalls))
                    .map(Call::callName)
                    .containsOnly("store.put.blobs._" + suffix.replace('/', '.'));
        }
    }

    @Test
    void slashesBesideABase64ValueStaySeparators() {
        ServiceNaming naming = createNaming(names);
        names.learnMasks(
                createCallRun(naming, "/blobs/q83vEjRWeJCrze8SNFZ4kA=="),
                createCallRun(naming, "/blobs/ASNFZ4mrze8BI0VniavN7w=="));
        names.learnMasks(
                createCallRun(naming, "/pairs/q83vEjRWeJC/ze8SNFZ4"),
                createCallRun(naming, "/pairs/A7NfZ4mrze8/I0VniavN"));

        assertThat(Stream.of(
                                "/blobs/3q2x7wAR/kRVZneImaq7zA==",
                                "/blobs/3q2x7wAR/kRVZneImaq7zA==/meta",
                                "/blobs/statistics/by/region/eu1",
                                "/pairs/3q2x7wARkRV/neImaq7z")
                        .map(target -> naming.formatCallName("PUT", target, new byte[0])))
                .containsExactly(
                        "store.put.blobs._",
                        "store.put.blobs.3q2x7wAR-kRVZneImaq7zA==.meta",
                        "store.put.blobs.statistics.by.region.eu1",
                        "store.put.pairs._._");
    }

    @Test
    void otherEndpointsAndKnownIdsThatOnlySomeRunsCallKeepTheirNames() {
        names.publishNames(createRun("store.get.items.1", "store.get.items.2"));

        names.learnMasks(
                createRun("store.get.items.1", "store.get.load"), createRun("store.get.items.2", "store.get.save"));

        assertThat(names.getVersion()).isZero();
    }

    @Test
    void aMaskThatChangesAPublishedNameIsReportedOnce() {
        names.publishNames(createRun("store.get.bucket=1"));

        names.learnMasks(createRun("store.get.bucket=1"), createRun("store.get.bucket=2"));

        assertThat(names.pollChangedName()).isEqualTo("store.get.bucket=1");
        assertThat(names.pollChangedName()).isNull();
    }

    @Test
    void aCallThatHadOneAttemptIsSplitByReplicaOnlyOnceOverlapsWithoutAStallAreFrequent() {
        names.publishNames(createRun("store.get"));
        for (int index = 0; index < 12; index++) {
            names.separateRacingCalls(createRun("store.get").entry(), false);
        }
        List<Call> attempts = Stream.of(1, 2)
                .map(number -> new Call(
                        "store.get@" + number,
                        "store.get",
                        "store." + number,
                        "front.0",
                        "200",
                        "200",
                        number,
                        9,
                        9,
                        "/ ",
                        "",
                        0,
                        List.of()))
                .toList();
        Call entry = new Call("", "request", "front.0", null, "200", "200", 0, 9, 9, "", "", 0, attempts);

        names.separateRacingCalls(entry, true);
        names.separateRacingCalls(entry, true);
        for (int index = 0; index < 3; index++) {
            names.separateRacingCalls(entry, false);
        }
        assertThat(names.pollChangedName()).isNull();

        names.separateRacingCalls(entry, false);
        assertThat(names.pollChangedName()).isEqualTo("store.get");
    }

    @Test
    void thePresentTimeIsMaskedWithoutASecondRunAndOtherNumbersAreNot() {
        Instant now = Instant.now();
        String text = now.getEpochSecond() + ".25 " + now.toEpochMilli() + " 1234567890 2001-02-03";

        assertThat(VaryingText.maskText(text)).isEqualTo("_ _ 1234567890 2001-02-03");
    }

    private static ServiceNaming createNaming(CallNames callNames) {
        ProxyRules rules = new ProxyRules(Protocol.HTTP, false, List.of(), List.of());
        Service service =
                new Service("store", List.of(), null, new Readiness(PortUse.REQUIRED, null), false, null, rules);
        return new ServiceNaming(service, "store.0", rules, false, callNames);
    }

    private static Observation createCallRun(ServiceNaming naming, String target) {
        String name = naming.formatCallName("PUT", target, new byte[0]);
        Call call = new Call(
                name + "@1", name, "store.0", "front.0", "200", "200", 0, 0, 0, target + " ", "", 0, List.of());
        return Observations.createRun(true, FaultSet.EMPTY, List.of(call));
    }

    private static Observation createRun(String... callNames) {
        return Observations.createRun(true, FaultSet.EMPTY, callNames);
    }
}
