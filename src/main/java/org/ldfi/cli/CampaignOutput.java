package org.ldfi.cli;

import java.io.PrintWriter;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignDirectoryWriter;
import org.ldfi.report.store.CampaignResult;

/** The last step of {@code run} and {@code export}: the output directory, the summary and the exit code. */
final class CampaignOutput {
    private CampaignOutput() {}

    static int publishResult(
            CampaignClient client, CampaignStatus status, CampaignDirectoryWriter writer, PrintWriter out) {
        ResultExporter.exportResult(client, status, writer);
        CampaignDirectory directory = writer.getDirectory();
        CampaignResult result = directory.readResult();
        ResultSummary.print(result, directory.getPath(), out);
        return ExitCode.ofCampaign(result.stopReason(), result.findings().size());
    }
}
