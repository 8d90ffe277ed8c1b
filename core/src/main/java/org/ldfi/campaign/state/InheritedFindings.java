package org.ldfi.campaign.state;

import com.google.protobuf.ByteString;
import java.util.List;
import org.ldfi.campaign.proto.CampaignRecord;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.solver.Finding;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.proto.FindingMessage;

/**
 * The findings that another search version has published. The campaign's status lists each until the new search has confirmed
 * it again or is complete up to its size, so no cancellation or budget loses it.
 */
final class InheritedFindings {
    private InheritedFindings() {}

    /** Inherits the findings of an ended campaign, whose status has those that it had inherited itself. */
    static void inheritFromStatus(CampaignRecord.Builder record) {
        record.clearInheritedFindings();
        addFindings(record, decodeFindings(record.getStatusBuilder().getFindingsList()));
    }

    static void addFindings(CampaignRecord.Builder record, List<Finding> findings) {
        List<Finding> merged = Finding.mergeFindings(listFindings(record), findings, -1);
        record.clearInheritedFindings();
        merged.forEach(finding -> record.addInheritedFindings(SolverCodec.encodeFinding(finding)));
    }

    /** Adds the inherited findings to a {@code status} that has those of a search which is complete up to {@code completeSize}. */
    static void fillStatus(CampaignStatus.Builder status, CampaignRecord.Builder record, int completeSize) {
        if (record.getMayLackInheritedFindings()
                && completeSize < status.getSummary().getMaxFaults()) {
            status.addNotices(
                    "another version of ldfi saw the target give no answer, and did not log under which faults;"
                            + " such a finding is missing until the new search has found it again");
        }
        if (record.getInheritedFindingsCount() == 0) {
            return;
        }
        List<Finding> current = decodeFindings(status.getFindingsList());
        List<Finding> merged = Finding.mergeFindings(listFindings(record), current, completeSize);
        status.clearFindings().getSummaryBuilder().setConfirmedFindingCount(merged.size());
        merged.forEach(
                finding -> status.addFindings(SolverCodec.encodeFinding(finding).toByteString()));
        if (merged.size() > current.size()) {
            status.addNotices("another version of ldfi confirmed " + (merged.size() - current.size())
                    + " of these findings; their other fault sets and requests are known once the new search has"
                    + " confirmed them too");
        }
    }

    static List<Finding> decodeFindings(List<ByteString> items) {
        return items.stream()
                .map(item -> SolverCodec.decodeFinding(SolverCodec.parseMessage(FindingMessage.parser(), item)))
                .toList();
    }

    private static List<Finding> listFindings(CampaignRecord.Builder record) {
        return record.getInheritedFindingsList().stream()
                .map(SolverCodec::decodeFinding)
                .toList();
    }
}
