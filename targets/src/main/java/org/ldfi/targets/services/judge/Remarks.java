package org.ldfi.targets.services.judge;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.ldfi.model.RunNotes;
import org.ldfi.model.RunNotes.Remark;
import org.ldfi.targets.services.config.ServicesFile;
import org.ldfi.targets.services.config.ServicesFile.Service;
import org.ldfi.targets.services.history.Baseline;
import org.ldfi.targets.services.history.Call;
import org.ldfi.targets.services.history.Observation;
import org.ldfi.targets.services.naming.CallNames;
import org.ldfi.targets.services.naming.CredentialDigests;
import org.ldfi.targets.services.run.ServiceEnvironment;

/** The statements that qualify a verdict on real services. They travel with the answer to the run without faults. */
public final class Remarks {
    private static final int MAX_LISTED_SERVICE_COUNT = 10;

    private Remarks() {}

    static List<Remark> listRemarks(ServicesFile file, Baseline baseline, Set<String> outsideResources) {
        List<Remark> remarks = new ArrayList<>();
        file.services()
                .forEach(service -> remarks.add(new Remark(service.name(), explainNoFault(file, baseline, service))));
        String seconds = BigDecimal.valueOf(file.timing().lateWindow().toMillis(), 3)
                .stripTrailingZeros()
                .toPlainString();
        remarks.add(createRemark("late work: calls were awaited for " + seconds
                + " s after a run (late_window_ms); a call that comes later is not covered"));
        addServices(
                remarks,
                file,
                Service::isStateless,
                "assumed to keep no state between requests, as the file promises: ");
        addServices(
                remarks,
                file,
                service -> !service.isStateless() && !file.canRestart(service),
                "never restarted, for lack of a 'start' command, so only state that showed in requests without faults was ruled out: ");
        remarks.add(
                createRemark(
                        "not covered: calls that bypass the proxies"
                                + (file.isStateless()
                                        ? ""
                                        : ", and behaviour that begins only after many requests or much time."
                                                + " Fault sets ran within about a hundred requests of a start; warm_up_requests moves them later")));
        if (!outsideResources.isEmpty()) {
            remarks.add(createRemark("outside the services file, so given no faults and not cleared by restarts: "
                    + outsideResources.stream().limit(MAX_LISTED_SERVICE_COUNT).collect(Collectors.joining(", "))));
        }
        if (file.hasUnkeyedCheck() && file.copyCount() == null) {
            remarks.add(createRemark(
                    "expect.command may read the state of other runs, so they run one at a time with whole restarts;"
                            + " put ${run_id} in the request to save that time"));
        }
        if (file.warmUpCount() > 0) {
            remarks.add(createRemark(
                    "the first " + file.warmUpCount() + " requests after a start got no faults (warm_up_requests)"));
        }
        String slowPath = baseline.getLastRun().slowPath();
        if (slowPath != null) {
            remarks.add(createRemark(slowPath + " times out even with no fault, so its success was not tested"));
        }
        if (!baseline.isUniform(false) && !baseline.isRandom()) {
            remarks.add(
                    createRemark("the first request after a start differs from later ones, and both were searched"));
        }
        return remarks;
    }

    /** Returns a remark for each kind of message that got no fault: background traffic and ignored calls. */
    static List<Remark> listCommandRemarks(ServiceEnvironment environment) {
        Stream<String> background = environment.names.listBackgroundCommands().stream()
                .map(name -> "the " + name + " commands that also arrive without any request got no faults");
        return Stream.of(background, environment.names.describeUntestedCalls().stream())
                .flatMap(Function.identity())
                .map(Remarks::createRemark)
                .toList();
    }

    /** Returns the remarks on the names of the calls of {@code runs}. */
    static List<Remark> listNameRemarks(List<Observation> runs) {
        List<Remark> remarks = new ArrayList<>(CallNames.describeSimilarCalls(runs));
        List<String> guessableNames = runs.stream()
                .flatMap(Observation::streamCalls)
                .filter(CredentialDigests::confirmsGuess)
                .map(Call::callName)
                .distinct()
                .toList();
        if (!guessableNames.isEmpty()) {
            remarks.add(
                    createRemark("the digests in these names confirm a guess of a short credential; set LDFI_DIGEST_KEY"
                            + " before you share the results: " + formatNames(guessableNames)));
        }
        return remarks;
    }

    /** Returns a remark for each open gap, unless a campaign has logged them. */
    public static List<Remark> listGaps(ServiceEnvironment environment) {
        return environment.profileLog.hasCampaign()
                ? List.of()
                : environment.gaps.listOpenGaps().stream()
                        .map(gap -> Remark.of(
                                Remark.Kind.GAP, gap.message() + (gap.remedy().isEmpty() ? "" : ". " + gap.remedy())))
                        .toList();
    }

    public static Optional<String> describeBackgroundCalls(ServiceEnvironment environment) {
        List<String> names = environment.untraced.listBackgroundCalls();
        return names.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        RunNotes.UNTESTED_PREFIX + formatNames(names)
                                + " (these calls also arrive without any request, and have no trace context,"
                                + " so they got no faults of their own. If they carry a request's work, as an outbox does, pass its trace context on)");
    }

    public static Remark createRemark(String text) {
        return new Remark("", text);
    }

    private static String explainNoFault(ServicesFile file, Baseline baseline, Service service) {
        if (service.proxyRules() == null) {
            return "it has 'proxy: false'; with 'protocol: tcp' instead, any protocol gets faults";
        }
        if (baseline.calledServices().contains(service.name())) {
            return "the campaign's options exclude its faults, or the campaign ended first";
        }
        return file.isEntry(service)
                ? "it receives the request, and only calls between services get faults"
                : "no run that could take one more fault called it through its proxy";
    }

    private static void addServices(
            List<Remark> remarks, ServicesFile file, Predicate<Service> isListed, String prefix) {
        List<String> names =
                file.services().stream().filter(isListed).map(Service::name).toList();
        if (!names.isEmpty()) {
            remarks.add(createRemark(prefix + formatNames(names)));
        }
    }

    private static String formatNames(List<String> names) {
        int otherCount = names.size() - MAX_LISTED_SERVICE_COUNT;
        return String.join(", ", names.subList(0, Math.min(names.size(), MAX_LISTED_SERVICE_COUNT)))
                + (otherCount > 0 ? " and " + otherCount + " more" : "");
    }
}
