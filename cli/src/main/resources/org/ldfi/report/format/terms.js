// What the report's terms and the kinds of fault mean.
/* global createElement, createFieldList, createSection */
/* exported MISSING_EVIDENCE_TEXT, describeFaultKind, renderTerms */

const MISSING_EVIDENCE_TEXT = 'The faults cost the run a part of its trace, or its outcome. Such a run cannot be shown to pass, '
  + 'so it counts as a failure: in production the same faults would hide what happened.';

const FAULT_KIND_TEXTS = new Map([
  ['crash', 'One instance is down for the whole run, and refuses every call.'],
  ['drop-request', 'The request of one attempt is lost. The callee never sees it, and the caller waits for its timeout.'],
  ['drop-response', 'The callee does its work, but its response is lost, so the caller waits for its timeout.'],
  ['outage', 'Every instance of a service is down for the whole run.'],
  ['partition', 'One service cannot reach another for the whole run.'],
  ['crash-during', 'The called instance does its work, and crashes before its response is complete.'],
  ['crash-mid-response', 'The called instance crashes after half of its response body, or after the named number of messages.'],
  ['crash-before', 'The called instance crashes in the middle of its handler, just before the named step.'],
  ['error', 'One attempt gets status 503, and does not reach the callee.'],
  ['status', 'One attempt gets the named status, and does not reach the callee.'],
  ['delay-request', 'The request of one attempt reaches the callee only after the caller has given up.'],
  ['delay-response', 'The response of one attempt arrives only after the caller has given up.'],
  ['stall-response', 'The response of one attempt stops after its headers.'],
  ['reset', 'The callee does its work, and then the connection is reset. The instance stays up.'],
  ['hang', 'One instance accepts connections for the whole run, and never answers.'],
  ['zone-outage', 'Every instance in a zone is down for the whole run.'],
  ['host-outage', 'Every instance on a host is down for the whole run.'],
  ['service-error', 'A service answers every request with an error, and does no work.'],
  ['service-delay', 'A service does its work, and every response is late.'],
]);

const GLOSSARY = [
  ['Problem', 'The findings that one change in one place removes.'],
  ['Broken invariant', 'The system ends in a wrong state or gives a wrong answer, and does not merely fail the request.'],
  ['Finding', 'One cause of failure, with all the minimal failing sets that trigger it. One of them failed twice.'],
  ['Minimal failing set', 'Faults that together make a request fail, while any smaller part of them does not.'],
  ['Missing evidence', MISSING_EVIDENCE_TEXT],
  ['call@2', 'The second attempt of a call. A slash separates a call from one that is made within it.'],
  ['Experiment', 'One run of one request under one set of faults.'],
  ['Round', 'A step of the search whose experiments needed the results of the step before.'],
  ['Seed', 'A number that fixes the choices of the system under test, such as the replica that gets a call.'],
  ['Complete up to n', 'No minimal failing set of n faults or fewer is missing, for the listed requests, seeds and fault kinds.'],
];

function describeFaultKind(kind) {
  return FAULT_KIND_TEXTS.get(kind);
}

function renderTerms({result: {scope}}) {
  const kinds = [...scope.fault_kinds, ...scope.uncovered_fault_kinds];
  return createSection('terms', 'Terms', '',
    createElement('div.card.glossary', {}, createFieldList(GLOSSARY)),
    createElement('div.card.glossary.fault-kinds', {}, createElement('h3', {}, 'Kinds of fault'),
      createFieldList(kinds.map(kind => [kind, describeFaultKind(kind)]))));
}
