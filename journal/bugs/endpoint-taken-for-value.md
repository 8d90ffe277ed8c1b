# Two endpoints were taken for a generated value

Found by an independent model tester.

**How it showed.** `POST /signup` in the first request and `POST /signin` in later ones named every such call `backend.post._`. An accepted defect at `/charge`
then hid one at `/ship`.

**Cause.** Any two words of six letters or more that replaced each other gave a mask.

**Fix.** `EndpointWords` spares a word of only first requests and one of only later requests. A fault that names the mask confirms it, so workers agree and
stored findings replay. The first fix required three variants instead. Another independent model tester broke it with a word that a service chooses at its
start, and with ids beside the words.

A third tester found that the same word in another path or request still caused the mask. Words now count for each request and path prefix.

**Test.** `anEndpointKeepsItsNameIfAnotherPathOrRequestHasItsWord`,
`twoEndpointsThatReplaceEachOtherAreNoGeneratedValue` and `onlyTheVaryingSegmentOfAPathIsMasked` in `CoverageIT`.

**Cost.** The fault ids and finding ids of such calls change. Endpoints that alternate in later requests still give [a mask that covers
constants](path-mask-covers-constant.md).
