// The dashboard: the cluster's overview, or the campaign that the fragment names. It polls the server.
/* global createElement, createSection, formatNumber, formatCount */

const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 60000;
const STALE_AFTER_MS = 5000;
const TONES_BY_VERDICT = {'no-bug': 'good', 'bugs-found': 'bad', incomplete: 'impaired'};

/** `columns` holds [label, function of a row] pairs. */
function renderTable(columns, rows) {
  return createElement('div.card', {}, createElement('table.data-table', {},
    createElement('thead', {}, createElement('tr', {}, columns.map(([label]) => createElement('th', {}, label)))),
    createElement('tbody', {}, rows.map(row => createElement('tr', {},
      columns.map(([label, renderCell]) => createElement('td', {'data-label': label}, renderCell(row))))))));
}

function renderHeadline(id, tone, name, title, statistics, ...details) {
  return createElement(`section.card.verdict.${tone}`, {id},
    createElement('div.verdict-head', {},
      createElement('h1', {}, createElement('span.verdict-name', {}, name.toUpperCase()), title),
      createElement('div.statistics', {}, statistics.map(([value, label]) => createElement('div.statistic', {},
        createElement('b', {}, value === null ? 'unknown' : formatNumber(value)), createElement('span', {}, label))))),
    details);
}

function getTone(campaign) {
  return TONES_BY_VERDICT[campaign.verdict] ?? (campaign.state === 'running' ? 'accent' : 'impaired');
}

function renderState(campaign) {
  return createElement(`span.badge.${getTone(campaign)}`, {}, campaign.state_text);
}

/** A campaign's page has the reports of its parts. */
function renderReportLink(campaign) {
  if (campaign.part_count !== undefined) {
    return createElement('a', {href: `#campaign-${campaign.id}`}, formatCount(campaign.part_count, 'part'));
  }
  return campaign.state === 'ended' && createElement('a.report-link', {href: `campaigns/${campaign.id}/report.html`}, 'Open the report');
}

function renderCampaigns(campaigns, ...lastColumns) {
  return renderTable([
    ['campaign', campaign => createElement('a', {href: `#campaign-${campaign.id}`}, `Campaign ${campaign.id}`)],
    ['target', campaign => campaign.target],
    ['state', renderState],
    ['findings', campaign => formatNumber(campaign.finding_count)],
    ...lastColumns,
  ], campaigns);
}

function renderQueues(campaigns) {
  return [...new Set(campaigns.map(campaign => campaign.team))].sort().map(team => {
    const queue = campaigns.filter(campaign => campaign.team === team);
    return createSection(`team-${team}`, team === '' ? 'No team' : `Team ${team}`, `${formatCount(queue.length, 'running campaign')}.`,
      renderCampaigns(queue, ['priority', campaign => campaign.priority], ['progress', campaign => campaign.progress_text]));
  });
}

function renderOverview({cluster, running, ended, ended_count: endedCount, has_leader: hasLeader}) {
  const isHealthy = cluster.state === 'healthy';
  return [
    renderHeadline('health', isHealthy ? 'good' : 'bad', cluster.state,
      isHealthy ? 'The cluster can issue verdicts' : 'The cluster issues no verdict',
      [[cluster.live_worker_count, 'live workers'], [cluster.min_workers, 'required workers'], [cluster.running_campaign_count, 'running campaigns and parts']],
      cluster.blockers.map(({reason, remedy}) => createElement('p.callout', {}, reason, createElement('br', {}), createElement('b', {}, 'Remedy: '), remedy))),
    !hasLeader && createSection('no-leader', 'Campaigns', 'Only a leader can list the campaigns and serve their reports. They return when the cluster has one.'),
    renderQueues(running),
    endedCount > 0 && createSection('ended', 'Ended campaigns', `The last ${ended.length} of ${formatNumber(endedCount)}, by submission.`,
      renderCampaigns(ended, ['team', campaign => campaign.team], ['duration', campaign => campaign.duration_text], ['report', renderReportLink])),
  ];
}

function renderParts({parts, limits = []}) {
  return createSection('parts', 'Parts', 'The verdict above is that of all of them.',
    renderTable([
      ['part', part => part.name],
      ['state', part => part.id === undefined ? part.state_text : renderState(part)],
      ['findings', part => part.id !== undefined && formatNumber(part.finding_count)],
      ['report', part => part.state === 'running' ? part.progress_text : renderReportLink(part)],
    ], parts),
    limits.map(limit => createElement('p.callout', {}, `Not covered: ${limit}`)));
}

function renderCampaign(campaign) {
  const isRunning = campaign.state === 'running';
  const isDivided = campaign.parts !== undefined;
  return [
    renderHeadline('campaign', getTone(campaign), campaign.state_text, `Campaign ${campaign.id} on ${campaign.target}`,
      [[campaign.finding_count, 'findings'], [campaign.experiment_count, 'experiments'], [campaign.max_faults, 'maximum faults']],
      isRunning && createElement('p.muted', {}, campaign.progress_text),
      campaign.messages.map(message => createElement('p.callout', {}, message)),
      !isRunning && createElement('p.muted', {}, isDivided ? 'Each part has a report below' : renderReportLink(campaign),
        '. It has no baseline and no accepted findings. Its commands need the directory from ', createElement('code', {}, campaign.export_command))),
    campaign.findings.length > 0 && createSection('findings', isRunning ? 'Findings so far' : 'Findings', 'Each with one of its fault sets.',
      renderTable([
        ['id', finding => createElement('code', {}, finding.id)],
        ...isDivided ? [['part', finding => finding.part]] : [],
        ['reason', finding => finding.reason ?? finding.kind],
        ['faults', finding => finding.faults.length === 0 ? 'none' : finding.faults.map(fault => createElement('code.chip', {}, fault))],
      ], campaign.findings)),
    isDivided && renderParts(campaign),
  ];
}

/** Replaces only the nodes that differ, so that an update keeps the focus and the selection. */
function updateChildren(parent, newParent) {
  const newNodes = [...newParent.childNodes];
  [...parent.childNodes].slice(newNodes.length).forEach(node => node.remove());
  newNodes.forEach((newNode, index) => {
    const node = parent.childNodes[index];
    if (node === undefined) {
      parent.append(newNode);
    } else if (node.cloneNode().isEqualNode(newNode.cloneNode())) {
      updateChildren(node, newNode);
    } else {
      node.replaceWith(newNode);
    }
  });
}

function showError(message) {
  Object.assign(document.getElementById('error'), {hidden: message === '', textContent: `This page is not current: ${message}`});
  document.body.classList.toggle('stale', message !== '');
}

async function fetchView(campaignId) {
  // A relative URL would inherit the credentials in the page's URL, which fetch rejects.
  const path = campaignId === undefined ? 'status.json' : `campaigns/${campaignId}/status.json`;
  const response = await fetch(new URL(path, location.origin + location.pathname), {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS)});
  if (!response.ok) {
    throw new Error(await response.text());
  }
  return (campaignId === undefined ? renderOverview : renderCampaign)(await response.json());
}

let latestPollNumber = 0;

/** A later call, as after a change of the fragment, ends the polling of this one. */
async function pollServer() {
  const pollNumber = ++latestPollNumber;
  const runIfLatest = action => pollNumber === latestPollNumber && action();
  const staleTimer = setTimeout(runIfLatest, STALE_AFTER_MS, () => showError('waiting for the cluster.'));
  try {
    const view = await fetchView(/^#campaign-(\d+)$/.exec(location.hash)?.[1]);
    runIfLatest(() => {
      updateChildren(document.querySelector('main'), createElement('main', {}, view));
      document.getElementById('update-time').textContent = `Updated at ${new Date().toLocaleTimeString()}`;
      showError('');
    });
  } catch (error) {
    runIfLatest(() => showError(error.message));
  }
  clearTimeout(staleTimer);
  setTimeout(runIfLatest, POLL_INTERVAL_MS, pollServer);
}

addEventListener('hashchange', () => {
  document.querySelector('main').replaceChildren();
  pollServer();
});
pollServer();
