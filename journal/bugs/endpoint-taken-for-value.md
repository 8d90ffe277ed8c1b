# Two endpoints were taken for a generated value

Found by an independent model tester.

**How it showed.** `POST /signup` in the first request and `POST /signin` in later ones named every such call `backend.post._`. An accepted defect at `/charge`
then hid one at `/ship`.

**Cause.** Any two words of six letters or more that replaced each other gave a mask.

**Fix.** Words without a digit need a third variant, which a generated value has in the next run. A fault that names the mask confirms it too, so workers agree
and stored findings replay.

**Test.** `CoverageIT.twoEndpointsThatReplaceEachOtherAreNoGeneratedValue`.

**Cost.** The fault ids and finding ids of such calls change. Three endpoints in one position still give [a mask that covers
constants](path-mask-covers-constant.md).
